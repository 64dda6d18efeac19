# A rush behind a full link made accepted scans late

A model that tested 0.7.0 from outside found it, with `overload/rush_behind_full_link`. Behind 15 MB/s, the first scan's tail went from 5 s to 16 s, and up to six
of ten scans missed 20 s. The manual had it as a known miss with no cause.

**Cause.** While the link is under 80% full, every scan may keep one transfer going on each worker. But bytes count when a transfer ends, and the flow was that of the last
second. With slices that take seconds, a full link read as empty, so all scans shared it evenly. That made transfers longer still.

**Fix.** `Slack` adds up what the link could have carried and did not. Later scans get their transfer only once that is more than one transfer on each worker, which is all that
can be under way unseen. Dropping the rule would also have passed the script, but then one stuck scan stops all others.

| At a load of 108 on 32 cores | The first scan's delay | Late | The link's gauge, MB/s |
|---|---|---|---|
| With the fix | 0.7 s | 0 of 9 | 15.0 to 16.2 |

**Cost.** Behind a scan that cannot use its window, later ones wait a quarter longer than those transfers would have taken, once.

**Wrong guess.** I first let the sum start from 0.35 s of the link's rate, which opened the windows just before three long slices had crossed.

**Test.** `test_a_link_that_is_full_of_long_transfers_is_not_taken_for_an_empty_one` in `tests/coordinator/test_windows.py`.

**On full cores.** With three more clusters on its six cores, at a load of 120, one run of the script had 2 of 9 scans late by 0.1 s. By itself on three cores it passed.
