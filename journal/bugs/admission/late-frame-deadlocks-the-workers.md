# One late frame of a series deadlocked the workers

**Found by** a model that tested series from outside (`late_frame_deadlocks_the_workers`).

**How it showed.** A series paused just before a volume's end, and a late frame of an earlier volume came. That volume was never made, the series never stalled, and another group's scan never finished. Health said that all was well.

**Cause.** The unfinished volume held all the memory, and the whole one queued behind it. A series with a whole volume cannot stall, so nothing freed the memory.

**Fix.** Within a series, volumes that wait for frames go last, so whole ones take their memory.

**The next such bug.** Health now raises `scan_stuck` for a scan or volume that has its frames and makes no progress for 30 s, unless it waits behind one that moves.

**Cost.** If memory is full, the unfinished volume's sums are made again.

**Tests.** `test_a_volume_that_gets_a_late_frame_takes_the_memory_of_one_that_waits` in `tests/coordinator/test_standing.py`, and `tests/coordinator/test_headway.py`.
