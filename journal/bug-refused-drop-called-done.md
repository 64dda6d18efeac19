# A drop that the disk refused was called done

Found by `power_cuts` in `tests/store/test_real_disks.py`, which failed once in a full run of the tests.

In its last cut the file system turned read-only. Since [dying disks are drained](bug-dying-disks-never-drain.md), a store stops listing the copies that it cannot drop,
and it also answered that they were dropped. After a restart they were back. That cause is inferred from the log: the assertion that failed also checks that nothing was lost.

Such a drop is now refused, as an erasure is. The copies still leave the listing, so the next audit has nothing to drop and a drain ends.

**Cost.** One more audit of each such scan.

**Tests.** Three tests of `tests/store/test_failing_disks.py` now expect the refusal. `power_cuts` is unchanged.
