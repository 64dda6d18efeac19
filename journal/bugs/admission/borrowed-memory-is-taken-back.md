# A scan that counted on borrowing memory was late

A model that worked on the scheduler found it with random mixes of scans, on the leader's core. The rule is as old as 0.7.0.

**How it showed.** Three workers with memory for 18 or 36 rows were offered eight scans that last 2 to 40 s, with no fault. In 17 of 60 mixes an accepted scan was late, by up to 15 s.
With borrowing left out of the forecast, none of those was.

**Cause.** The forecast took a scan to have all the memory from its last frame on, if any earlier scan ended late enough. The scheduler lends far less:

- It wants twice the borrower's time on one worker to spare, and the forecast reckoned with all workers.
- It stops lending as the lender nears its end, however long the borrower has queued for cores.
- Only memory that the slow scan really holds can be lent, and it may itself be waiting for that.

**Fix.** The forecast has a curve of the memory that can be lent. A scan borrows only if that is nearly all, from its last frame until its end and the scheduler's margin. Otherwise it waits for free memory.
None of 150 mixes is now late.

**Wrong guess.** I first looked at the curve only at the end of that time. One mix was still late, since a second slow scan was lending by then, after a gap.

**Two more of the kind.** I then added re-runs, closing flats and a thin link to the mixes. Two of over 200 were late, and none of another 120 after these fixes.

- A live scan passed a re-run whose work it left time for, but held all the memory until its own last frame. The re-run took 47 s of its 30. Where a live scan leaves no memory, those that it passes are now forecast again.
- The fix above had a gap. A scan that is forecast to wait may borrow all the same, and then goes before a later borrower. Later scans now count on only what it leaves in both cases.

**Memory that was not free.** A model testing from outside then had a tail of 99.5 s, against a forecast of 5.1, beside a slow scan with 20 flats and 20 darks (`forecast_sees_memory_that_is_taken.py`).
The forecast counted only the sums, and the scheduler also flats, darks and margins, which were half as much again. Both now go by `task_bytes`, in whole rows on each worker.
The test is `test_a_slow_scans_flats_and_darks_count_towards_the_memory_that_it_holds`.

These fixes had [a short job refused](short-job-refused-beside-a-slow-scan.md), which is mended too.

**Cost.** In the first 60 mixes, the first fix left 315 scans accepted, for 384. A scan that tries to borrow and cannot is forecast twice. Nothing changes while memory is free.

**Tests.** `test_scans_that_count_on_borrowing_slower_ones_memory_meet_their_deadlines`, the test after it, and `test_a_live_scan_that_would_hold_all_the_memory_for_long_does_not_pass_a_rerun`. `test_a_slow_detectors_sums_do_not_keep_a_small_scan_out` still passes.
