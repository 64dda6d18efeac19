# A rush on slow disks delayed earlier scans

The manual of 0.7.0 admitted it, and `python -m checker overload --scarce disk` shows it on a busy machine: earlier scans ended up to 3.05 s later, against 2.

**Cause.** Their frames never waited at the gate. But later scans kept the window full, so each frame took 0.25 to 0.4 s. With 8 connections, a detector then sends at most 32 frames a second, and these needed 38.

**Fix.** A scan *slips* while its frames are 0.15 to 3 s late and it has kept two thirds of its declared rate. For a second after such a frame, later scans that have had to wait fill only 0.4 of the window.
Nothing changes unless there is a queue, and a scan that is far behind holds up nobody.

| Delay of earlier scans | With a rush of 15 s, two runs side by side | The whole check, one run |
|---|---|---|
| Before | 1.69 and 1.82 s | 3.05 s, on a busier machine |
| Later scans yield | 1.13 and 1.65 s | |
| And the earlier scan's slices keep their quarter meanwhile (**chosen**) | | 1.01 s |

In these runs, a refused scan of the check's batch of nine was offered again. The first version shut out the earlier scan's own slices, since they got their quarter only when frames filled three.

**Cost.** The disks took about 300 frames a second either way. Where a smaller window lowers throughput, later scans lose that while an earlier one slips. A detector that is only a little slower than it declared counts as slipping until it is 3 s late.

**Left.** Where [nothing waits at the gate](bug-starved-stores-collapse.md#eight-scans-that-each-get-an-eighth), or a scan never kept its rate, it gets only its share of what is in service.

**Tests.** `test_later_scans_yield_for_a_second_to_one_that_slips_but_its_slices_do_not` and `test_a_scan_slips_only_while_it_is_a_little_late_and_has_mostly_kept_its_rate`.
