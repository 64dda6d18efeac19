# Behind 190 re-runs, a refusal took over a second

A model that put 0.7.0 under stress found it, with `overload/admission_storm`. Sixteen callers ask for re-runs at once.

**Cause.** The refusals were quick, but waited behind ten acceptances on the leader's loop. Each of those passed the whole backlog, so the next had to forecast all of it again,
in 40 ms. Each also ran the scheduler over the whole queue.

**Fix.** While the outlooks last, re-runs that were just put in are taken to be at the back, and their work counts against all who are passed. That errs on the safe side, and a re-run that it
would refuse gets the exact forecast. Behind over 32 scans, a new re-run waits for the next tick to get its rows.

| The slowest refusal | Load on 32 cores |
|---|---|
| 1.0 s before | 21 |
| 1.1 s with only the first change | 147 |
| 0.4 s with both | 93 |

**Cost.** Such a re-run begins up to a tick later.

**Test.** The last in `tests/coordinator/test_queueing.py` counts the forecasts.
