# A worker whose scratch disk hung never computed again

**Found by** a model testing the core from outside. With `TMPDIR` frozen, the worker passed for sound, and even scans that need no disk got no slice.

**Cause.** Only an `OSError` gave the disk up. A write that never returned held the lane that all sums and the worker's own test wait for.

**Fix.** Each call to that disk runs on a thread that can be left behind, and raises after 10 s. The worker then goes on without the disk, as after any
other fault of it. Files are closed on such threads too. Setting the worker aside was rejected: a lone worker would still compute nothing.

**Cost.** A thread is started for each batch of reads or writes of spilled sums. A disk that stalls for 10 s is shunned for ten minutes.

**Test.** `tests/worker/test_spilling.py`.
