# One bad projection failed a series' later volumes

**Found by** a model testing the core from outside. A step raised on one projection of a series with overlapping windows. The series failed with 4 of
its 41 sound volumes.

**Cause.** The guard against a series that kills workers counted each window with that projection as a new failure. It then tried the next in order,
which had the same projection, and gave up after three.

**Fix.** A step's refusal counts once for windows that overlap, since it kills no worker. When the guard does act, it tries the volume that is farthest
from all that have failed. Not counting a step's refusals at all was rejected: a step that hangs on every volume would then hold a long series for days.

**Cost.** A step that fails everywhere is tried on at least eight windows' worth of volumes. With several stretches that kill workers, a short sound
one between them can still be left for a re-run.

**Test.** `tests/coordinator/test_series_bad_frames.py`.
