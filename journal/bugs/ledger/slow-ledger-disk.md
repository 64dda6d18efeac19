# One slow ledger disk turned a restart into an outage

A model testing the cluster from outside found it, also on 0.9.0. It delayed each sync of one member with `strace`.

**How it showed.**

1. Beside a disk with 0.5 s a sync, the cluster served at full speed, `can_lose` was 1 and `ready` passed. Once another member was stopped, every request got 503.
2. At 1 s a sync, that member had not rejoined after 120 s.
3. At 0.6 s, nothing was served for 150 s after all three had restarted, if the slow one had the newest copy.

Nothing was lost.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A member counted as a spare if it committed at all | Each tells the median of its last 11 one-second sync times. Above 0.1 s it is up, but counts for neither `can_lose`, `can_lose_racks` nor `ready` |
| A leader that needs the slow member does not hear it within etcd's 0.5 s, and resigns. So only the slow one can stay in the lead, and it kept handing that over | Above 0.2 s it keeps the lead while the others are no majority |
| A change of seats was cancelled after 5 s. If adding the new seat outlasted the attempt, the next attempt gave that seat up | The wait doubles up to 20 s, and a new seat renews the attempt's time |
| At 2 s a sync, elections fail, or commits outlast etcd's own 6 s | If nothing has committed for 15 s in all while a voter waits to rejoin, and all others answer, the slow member stops its etcd. They found a new cluster, as after any second restart |
| The founder was chosen without regard to its disk | A stopped member times up to three syncs. If each takes over 0.2 s, another fetches its copy and founds |

**The threshold.** Two of three members ran, one with delayed syncs, for 16 s each on a crowded machine. Three senders and two readers each waited for their answers.

| Delay | Frames saved, refused | Reads served, refused |
|---|---|---|
| 0.05 s | 99, 0 | 66, 0 |
| 0.1 s | 50, 0 | 23, 0 |
| 0.15 s | 34, 0 | 11, 65 |
| 0.2 s | 28, 0 | 6, 252 |
| 0.3 s | 3, 11 | 0, 545 |

**Afterwards,** the cluster served again so long after the stopped member was started, in single runs: 24 s at 0.5 s a sync, 54 s at 0.7 s, 59 s at 1 s and 98 s at 2 s. After a restart of all three at 0.6 s it took 18 s.

**Failed attempts.** The first guess was that only the waits were too short. With 40 s, nothing rejoined at 1 s a sync, and etcd's status showed that it had no leader.
Letting the slow member stop after 5 s without a leader, whatever the seats, cured 1 s and failed at 0.7 s. The joiner's seat had been removed by then, so it was not invited, and each new cluster had the same two voters.
Waiting for 15 s on end without a leader failed at 2 s, where the slow member led and its commits timed out.
Inviting a member without a seat would weaken the proof that no write is lost. A longer election timeout would slow every takeover, and was not tried.

**Cost.** `ready` does not pass for three members until the slow disk is mended. A disk takes six figures to count as slow, and six to count as quick again.
A change of seats that a paused sponsor never answers can hold a joiner for 20 s, if the ones before it were slow too. A member of 0.9.0 tells neither figure, so it counts as quick, and the founder is then chosen as before.
If the joiner has lost its seat already, only the ordinary rejoin is left. That took 110 s at 1.4 s a sync. On a slower disk it may not end until the disk is mended.
While a majority needs a slow disk, the cluster still serves little or nothing. With three members that is a second fault.

**Tests.** Those with `slow` in their names in `tests/ledger/test_etcd_pace.py`, `tests/ledger/test_rules.py`, `tests/local/test_readiness.py` and `tests/coordinator/test_health.py`.
