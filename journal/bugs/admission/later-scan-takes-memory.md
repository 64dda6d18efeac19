# A later scan kept an earlier one out of the workers' memory

A model that tested 0.7.0 from outside found it, with `overload/later_scan_takes_memory`. A scan that waited its turn had a tail of 46 s against 30.

**Cause.** A backlog is leased task by task, and a live scan at once. So a later live scan took all the memory, and then each piece that came free. The forecast
assumed that memory goes in the queue's order. The same happened to the rows of a lost worker.

**Fix.** An earlier scan that has no room takes it from later ones, beginning with the leases that have done least. One with all its frames takes room for one
task on a worker. One that acquires takes it only from scans that acquire too, and that it cannot wait for, so two scans never take the same memory in turn.
The script's tail is now 15.0 s, against 14.5 s with no later scan.

Reserving memory would repeat no work. But it would leave memory unused behind every backlog, and would not help a lost worker's rows.

**Cost.** The evicted sums are made again. A later scan's forecast had not counted on that memory.

**The first fix made re-runs late.** A re-run that is passed had counted on it. A model that tested the fix from outside saw 21 s of work take 60 s, with `rerun_evicted_again_and_again`.
Where memory is short, a scan now passes only those that have the time to make their sums again. That run takes 21 s, and its test is in `tests/coordinator/test_queueing.py`.

**Tests.** `test_a_later_live_scan_does_not_keep_the_memory_of_one_that_waited_its_turn` and the next in `tests/coordinator/test_scheduling.py`.
