# A drop that the disk refused was called done

Found by `power_cuts` in `tests/store/test_real_disks.py`, which failed once in a full run of the tests.

In its last cut the file system turned read-only. Since [dying disks are drained](dying-disks-never-drain.md), a store stops listing the copies that it cannot drop,
and it also answered that they were dropped. After a restart they were back. That cause is inferred from the log: the assertion that failed also checks that nothing was lost.

Such a drop is now refused, as an erasure is. The copies still leave the listing, so the next audit has nothing to drop and a drain ends.

**Cost.** One more audit of each such scan.

**Tests.** Three tests of `tests/store/test_failing_disks.py` now expect the refusal. `power_cuts` is unchanged.

## It failed again

`power_cuts` failed once more, and a loop of it then failed in about one cut of a hundred. No written copy was ever lost. In all 8 failures that were timed, dropped copies came back,
and their drop had returned after the cut began: its sync overlapped ext4's shutdown and reported success. A real power cut would have ended the process first.
The test now takes such a drop's outcome for unknown, and still holds every other drop and every write to account. Its first version passed 612 cuts,
but excused the drops that began after the cut too, so a mutant that hid a refusal got through.
That mutant is now caught in some runs, and `tests/store/test_failing_disks.py` shows a refused drop every time.
