# Two promises on overload had been narrowed

**Found by** a model that compared the page of promises with that of 0.9.0. Both have their old words again. **Neither holds in every case**, and `tests/known_issues/test_sharing.py` has their expected failures.

## `others_get_in`: a scan that is still sending never loses its place

**Cause.** A rescued scan passed every scan that could spare the time, even one that was sending as it had declared.

**Fix.** Those now move up with it, unless some scan would then be late. `test_a_rescued_scan_passes_none_that_is_sending_as_it_declared` shows it. It costs a third forecast while the queue is not in the order of deadlines.

**What cannot hold.** Let a sending scan's sums begin again, so that it has 14 s of work at once. A later scan ends 3 s after that, with a deadline of 8 s.
If the first keeps its place, the second breaks `deadline_met`. If it gives way, neither is late. So it gives way.

## `earlier_scans_undelayed`: a rush costs an earlier scan at most 2 s

Re-runs and scans with long deadlines were passed in 0.9.0 too, and its page on admission said so.

**What cannot hold.** Let a scan with all its frames have 39 s of all the workers' time left. Ten other groups each bring 0.65 s, with a deadline of 30 s.
`others_get_in` demands that all are accepted and in time, so their work is done before the long scan's end. That scan then loses 6.5 s, whatever the scheduler does. The stage shows just that figure.
A re-run in its place meets the same promise, and the one that live scans pass re-runs.
