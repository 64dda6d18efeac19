# The leader accepted more than it could handle

Models that ran 0.11.0's fault seeds, its facility benchmark and a design review found it: A27 and A28, with `brink/open_scans_fill_the_leader` and `brink/leader_accepts_more_volumes_than_it_can_handle`.
With a quarter of a core and 300 tiny scans on offer, it refused none, and 50 of about 90 were late or failed. A49, repairs that did not end in time, was put down to the same cause.

**Cause.** Admission could not see the leader's thread, and counted on a whole core for records. Each acceptance and status forecast the whole queue. Scans that fell behind were all placed again in one tick, which made others fall behind.

**Fix.**

- A leader whose scans fill 60% of its thread refuses, before any forecast.
- Records are priced by the share of a core that it gets. A series may have 60% of that, and further tasks and workers cost records too.
- Light scans are left out of each other's forecasts in a long queue. Rounds are then fewer, and at most eight scans are placed again at once.
- No scan passes one that is behind its forecast. None is accepted beside one that is far behind, while the stores or the leader are busy.

**What lost.**

| Tried | Why not |
|---|---|
| The share of time in which the thread runs or waits, alone | One group's pollers, or a survey, would shut out every scan. So would a crowded machine with an idle leader |
| The share of a core from those waits | A thread that mostly sleeps waits at each waking. It read 0.04 beside one busy process and 0.14 beside six. So a probe measures it |
| Counting only ticks | Under overload they get rarer, and acceptances take half of the thread. 36 of 185 scans were late |

| 300 tiny scans in 25 s, on a crowded machine | Accepted | 429 | 503 or no answer | Late |
|---|---|---|---|---|
| A quarter of a core, before | 81 to 101 | 0 | 199 to 219 | 50 to 52 |
| After | 51 | 239 | 10 | 0 |
| A whole core, before | 198 to 235 | 0 | 65 to 102 | 0 |
| After | 232 | 68 | 0 | 0 |

With 99 open scans, another group's scan is accepted in 44 ms, from 400. A leader with a seventh of a core offers the series 53 volumes a second, from 200, and keeps its deadline.

**Cost.** A long series of one-slice volumes gets at most about 400 a second. A leader that waits for a core spends up to 5% of its share on probes. Behind over 32 scans, a new one may wait 0.5 s for its rows.
A facility's leader now refuses at 60%, where one run had kept its deadlines at 79%. That was not measured.

**Test.** `tests/coordinator/test_full_leader.py`.

**A bug in the fix.** A model testing it from outside re-ran a series with no deadline. That ran flat out and filled the leader, so 15 of 20 tiny scans of another group were refused.
Such a series now opens fewer volumes as the leader fills. A switch at 40% still refused 1 of 20, since each release opened a burst. A slope from 20% to 40% refused none, in one run on less crowded cores.
`test_a_series_without_a_deadline_gives_way_before_the_leader_would_refuse_others` shows it.
