# Keeping a coordinator answering, whatever clients do

## The problem

A coordinator has one event loop, and its lead depends on a ledger write every 1.2 s. In 0.5.0 any client could take that loop:

- Six zipped bodies without a token stopped both coordinators for 11 s.
- A list with 1.7 million repeats was stored, and decoded again at each takeover.
- 500 unfinished bodies filled its memory.
- With 1,600 pollers over TLS, one stall made all of them give up and dial again. The handshakes kept it stalled for good.

## What was built

| Change | What it does by itself |
|---|---|
| No body is inflated. Each has a size, a time and a number of values, and a group's bodies share an allowance | The first three cases pass. The 500 bodies leave the coordinator at 81 MB |
| Clients' requests run in steps that are charged to their group, 2 ms in each turn of the loop (`net/turns.py`) | With 600 pollers or readers of a large recipe in one group, another group's status took at most 0.4 s |
| Nodes' connections are taken at once. Clients' wait, the newest first, and those that have left are dropped (`net/accepting.py`) | It was not measured without the turns |
| A standby passes requests on over one WebSocket | A poll through it costs the leader 0.40 ms in place of 0.51, and the standby 0.44 in place of 0.65 |
| All who wait for a look at a scan's frames go on together | Behind a lock, polls went through one in each turn. It was found by reading, and not measured alone |
| Clients' requests may have 16 calls to the ledger under way, and one group's 4 | 600 listings caused two takeovers in 12 s without it, and none with it |

`tls_poll_storm.py` of the stress cases, three runs each in turn, on a quiet 32-core AMD EPYC. Both coordinators share one core.

| Polls answered from 17 to 42 s after a pause of 3 s | 0.5.0 | Now |
|---|---|---|
| 1,600 pollers | 0% | 100% |
| The same with a busy loop on that core | 0% | 100% |
| 3,200 pollers | 0% | 52, 73 and 82% |

With 1,600, up to 44% of polls still time out while the pollers arrive and just after the pause. The core cannot shake hands any faster.

### Sharing answers

On a machine with more work than cores, that script still failed about half of its runs. Pollers who wait ask less often, so 1,600 of them are answered
within their 2 s only while the core serves over 800 a second. Below that they hang up, and their handshakes take the rest.
Polls of one status that wait for their turn now share one answer, which is begun after the last of them came. A standby passes on only that one.

| Polls answered, at a load of about 40 on 32 cores; one run each | Before | After |
|---|---|---|
| 1,600 pollers and a busy loop: in the worst 5 s | 47% | 79% |
| 3,200 pollers: from 17 to 42 s after the pause | Not run; 52 to 82% when quiet | 94% |

## Options that lost

| Option | Why not |
|---|---|
| A port or a process for nodes alone | Every configuration and firewall would change, and the farm's state would still be on one loop |
| A limit on requests in flight, or one request in each turn | A listing costs a thousand times a poll, and pays after its first `await`. Only metering every step bounds a turn |
| A cheaper key exchange | This machine's OpenSSL configuration prefers P-384, at 1.9 ms a handshake against 0.22 with X25519. That is still [the administrator's to choose](ledger-connections.md#options) |
| Answering statuses under the read lease | It saves the ledger write, but a stale `not_final` would then rest on clocks too |

## Wrong guesses

The first two were judged on a busy machine and with that lock in place, so their sizes are unsure.

- **Refusing early was expected to help.** A refusal costs nearly as much as a poll, and a refused poller comes back at once,
  at the other coordinator. One that waits asks less often. So the limit is 1.5 s, just before callers give up.
- **A handshake was taken for cheap.** Four in each turn took 8 ms or more beside 2 ms of requests, so those who were connected timed out
  and joined the queue. Now there is one in every second turn.
- **The loop was thought to be the only thing shared.** With short turns, listings still cost the lead, by filling the ledger client's slots.
- **A step of 0.1 s seemed harmless.** After a slow answer from the ledger, a standby allows the leader only 0.4 s. On a machine with
  four times more work than cores, decoding two million values caused seven takeovers in 50 s. Counting commas first ended those. There, 40 callers
  declaring scans of 30,000 angles still caused one takeover in about half of the runs.
- A rest of three times any long step made a group's own polls time out behind an admission of 0.4 s. It now lasts at most 0.25 s.
- That factor of three also held up 16 re-runs that were asked for at once behind 190 others, at 60 ms each. The last answer took 2.6 s, and some got 503.
  A rest as long as the step gave 1.2 s. Leaving finished stages out of forecasts, and a round of leasing out of each re-run's acceptance, gave 1.0 s. These are single runs on a busy machine.

## The leader's CPU for a request

`python -m tests.system.measure_polling`, on the same machine. The profile is flat: aiohttp, TLS and waking up take over half.

| ms for each, over TLS | 0.5.0 | Now |
|---|---|---|
| A status, at 200 a second | 0.85 to 0.99 | 1.00 to 1.04 |
| At 1,000 a second | 0.45 to 0.49 | 0.50 to 0.51 |
| A slice's redirect, at 200 a second | 0.56 to 0.63 | 0.54 to 0.63 |
| At 1,000 a second | 0.41 to 0.43 | 0.43 to 0.46 |

So the turns cost about 0.03 ms a request. At 200 a second nearly every status has a ledger write to itself, which is half of its cost.

Since those runs, polls that come together are gathered for up to 25 ms. A change, or a lone caller, never waits. Against a ledger in memory,
200 polls a second then took 22 to 28 writes a second in place of 57 to 99. The gain in CPU has not been shown: on a machine at a load of 140,
a status cost 0.62 to 0.81 ms with it and 0.58 to 0.70 without, since a slow ledger gathers polls anyway.

A name that the ledger lacks is now remembered. Eighty clients who awaited a scan had each read it in turn, which held up its `PUT` for 3 s.
