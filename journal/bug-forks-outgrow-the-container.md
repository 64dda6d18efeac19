# A worker's forks kept memory that the worker then took again

**Found by** a model that tested wide scans from outside (`forks_outgrow_the_container`).

**How it showed.** A worker of two cores in 2,100 MB was killed for memory in three or four of eight scans of 4,096 columns.

**Cause.** A fork kept its freed sums until it had been idle for a second, and its heap for ten more. Meanwhile an exact pass took the whole budget anew in the main process.

**Fix.** Before the main process makes sums, each fork that has worked since the last time gives up what it has freed. The main process waits for that.

**Option that lost.** A fork could give its memory back after every task. A series would then pay for that with each volume.

**Cost.** An exact pass waits for one step of the forks. Their next sums fault some pages in again.

**Test.** `tests/worker/test_forks.py`.
