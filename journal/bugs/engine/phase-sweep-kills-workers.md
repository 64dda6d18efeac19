# Tasks took more memory than was planned for them

Found by a model that tested the cluster from outside: `control/phase_sweep_kills_workers`.

**How it showed.** A sweep of `paganin` over 30 values got workers with 1 GB killed 40 times in a minute.

**Cause.** Each value has a sum of its own, with the darks and flats of all its margins, but margins were counted once
for a task. Measuring other tasks showed more that was not counted: the darks and flats of a task's own rows, its first
64 projections, and finding stripes, which takes 1.3 kB for each pixel of each line. With phase retrieval and ring
removal, a task that was planned with 116 MB took 234 MB. A chunk also had 16 frames however tall its band was.

**Fix.** `engine/footprint.py` counts all of these, for scheduling and admission alike. A chunk holds at most an eighth
of the memory for staging, or 8 MB.

**Cost.** A row is planned with a few percent more memory, and with about 14% more if rings are removed. A scan whose
single row does not fit is refused, where it might have got through on the worker's slack.

**Tests.** `tests/engine/test_footprint.py` measures real sums. `tests/worker/test_conveyor.py` has the chunks.
