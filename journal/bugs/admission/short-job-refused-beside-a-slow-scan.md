# A short job was refused beside a slow scan that filled the memory

Found by a model testing admission from outside. It was a regression from making the forecast count only on memory that the scheduler really lends.

**How it showed.** On six workers, 13 s of work was refused for `memory`, which breaks `fitting_work_accepted`.

**Why that fix was not undone.** The old bug was worse. The same job was accepted, and had a tail of 99.5 s against a deadline of 60, with no warning.
A refusal comes at once, before any frame is taken, and the sender can ask again.

**Cause.** A slow scan lent its memory only if it could wait twice for the borrower's whole time on one worker, however many workers shared that work.

**Fix.** The scheduler goes by one worker's share, and the forecast by the busiest worker's. In 320 random mixes of scans on the leader's core, 1,492 were accepted and none was late.
Before, 1,259 were accepted, and five mixes had a late one. None was late in over 500 more mixes. Some mixes had re-runs, closing flats, a slow or lost worker, or a thin link. None had phase retrieval.

**Cost.** A slow scan gives up its sums more often, and makes them again. In 84 mixes where its tail was compared, that grew by 0.3 s at most.

**Still open.** The margin is smaller, but there is one. So 25 s of work is still refused if the slow scan has a minute to go, which is too long to wait for and too short to lend.

Those five mixes led to another bug, which this fix only makes rarer. The forecast takes any free memory to give a scan all the cores. If a slow scan fills four workers of six, and is too near its end to lend,
a later scan has two: its tail was 16.8 s for a deadline of 10, with and without this fix. A cure needs the forecast to know each worker's memory, and was not tried.

**Tests.** `test_a_short_job_is_accepted_beside_a_slow_scan_that_fills_the_memory`. `test_25_s_of_work_is_accepted_beside_a_slow_scan_that_fills_the_memory_for_a_minute`
and `test_a_scan_is_not_late_if_only_some_workers_have_memory_for_it` are expected to fail.

**In 0.9.0** the second is fixed. The leases show which workers are full of the sums of detectors that end later, and the forecast passes a new scan's computing through the other workers' time alone. It does not count on borrowing from only some workers, so it may refuse a scan that would have fitted.
The first is fixed too. The scheduler asked a lender to spare twice the borrower's whole time, even when the borrower was nearly done. It now asks for 1.5 times what is left.
