# A worker's forks kept memory that the worker then took again

**Found by** a model that tested wide scans from outside (`forks_outgrow_the_container`).

**How it showed.** A worker of two cores in 2,100 MB was killed for memory in three or four of eight scans of 4,096 columns.

**Cause.** A fork kept its freed sums until it had been idle for a second, and its heap for ten more. Meanwhile an exact pass took the whole budget anew in the main process.

**Fix.** Before the main process makes sums, each fork that has worked since the last time gives up what it has freed. The main process waits for that.

**Option that lost.** A fork could give its memory back after every task. A series would then pay for that with each volume.

**Cost.** An exact pass waits for one step of the forks. Their next sums fault some pages in again.

**It came back.** The script passed among the final checks of one commit, and failed in six of seven runs on the next, with no change to the worker. Samples of each process's memory showed why.
Forks that are still summing keep 200 to 400 MB each while an exact pass fills the main process, and the budget had no share for their heaps. It now takes 150 MB off the limit for each fork.
Five of five runs then passed. That figure comes from this one workload, whose peak is still near the limit.

**Cost of that.** In a container, a worker with forks has 150 MB a core less for its sums. The script took about 120 to 140 s in place of about 100. Workers with no limit are unchanged.

**Tests.** `tests/worker/test_forks.py`, and `test_forks_take_their_own_heaps_from_a_limit_and_nothing_without_one`.
