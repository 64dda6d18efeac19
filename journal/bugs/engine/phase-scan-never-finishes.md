# A scan with margins never finished if its tasks were lower than the margin

Found by two models that tested the cluster from outside: `control/phase_scan_never_finishes` and
`access/scan_with_margins_never_finishes`.

**How it showed.** With phase retrieval or a tilt, and workers with little memory, the first tasks were published and
then nothing. There was no warning.

**Cause.** `WaitingRows` joins runs of waiting rows across gaps that the margins would be read for anyway. It then took
the rows nearest the middle, which were the gap. That lease was dropped as needless, and granted again in the same tick.

**Fix.** Every task, and every run that is left, begins and ends with a waiting row. It costs nothing.

**Test.** `test_tasks_that_are_lower_than_their_margins_get_through_the_scan` in `tests/coordinator/test_progress.py`.
