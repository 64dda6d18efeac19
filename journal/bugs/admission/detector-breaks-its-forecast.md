# A detector that was too fast, or stalled, cost a deadline

A model that tested 0.7.0 from outside found the first, with `overload/fast_sender_delays_others`. Another group's scan had a tail of 32 s against 15.
A model that listed the manual's admitted misses found the second.

**Cause.** The queue's order was fixed at acceptance. Admission spreads a scan's work over its declared length, but a sender that outran its rate put all of it before the later scans
at once. A scan that stalled went to the back, however much time those before it had.

**Fix.** `Reordering` judges such a scan's place again, by the same forecasts. The script's tail is now 0.3 s.

Sending every fast sender to the back would be simpler. But files are often sent faster than their `fps`, and one would then wait behind any long job that came after it. Scans that
are both too fast do not pass each other, or they would do so in turn.

At first a resumed scan could also pass those that were accepted before it. A model that reviewed the change saw that this broke the promise to earlier scans.

A model that tested the fix from outside found three gaps, which are closed.

| Script | Cause | Now |
|---|---|---|
| `punctual_slow_scan_taken_for_fast` | A slow scan's first frame, or a burst of flats, marked it as fast for good, so it was not protected | Only projections count, and gains are compared |
| `rerun_made_late` | Re-runs were left out, so a scan that resumed or was fast made them late | They pass it if they would be late |
| `catching_up_burst_unseen` | Gains were measured from the first schedule, not from where the sender had fallen to | They count from its lowest point |

**What cannot be kept.** A stalled scan holds no capacity, or an abandoned one would keep others out for good. If that capacity has been promised to a scan with no time to spare, the stalled one is late.

**Cost.** A fresh forecast of the queue at most three times a second, less often for a long queue, and only while such a scan needs a place. Each move rewrites the headers behind it.

**Tests.** Those on scans that resume and on fast senders in `tests/coordinator/test_queueing.py`.
