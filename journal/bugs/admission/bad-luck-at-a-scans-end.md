# A lost worker or a late frame at a scan's end made it late

A model that tested 0.7.0 from outside found both, on a lone scan with a deadline of 15 s.

| Script in `overload/` | Forecast | Tail | Cause |
|---|---|---|---|
| `worker_lost_late_in_scan` | 0.5 s | 20.8 s | The forecast's worker was missing from the start. One that is lost at the end takes its sums with it |
| `frame_resent_last` | 0.0 s | 25.7 s | Frames are added in order, and the forecast took every saved frame to be computable |

**Fix.** In a third outlook, one share of each scan is added only after its last frame. In the outlook with bad data, the first missing frame comes last. Both scripts' scans are now refused, and the largest that are accepted end in time.
The scheduler gives a live scan enough workers that a share takes at most half the deadline. My first rule only let the others redo a lost share in time. That left a slow scan on
too few workers for a frame that comes last, though the forecast counted on all.

| Option | Why not |
|---|---|
| Add frames in any order | Sums of floats would then differ from one machine's |
| Keep each sum on two workers | It repeats all the work, with no fault |
| Save sums now and then | A new feature, and the sums are larger than the slices |

**The first fix was wrong for later scans.** It changed the outlook with a lost machine, and added none. A model that tested it from outside showed, with `lost_sums_of_earlier_scan_forgotten`,
that the allowance vanished as a scan neared its end, since its sums counted as done. It also took an earlier scan to need less of the cores until then. Both outlooks now leave out the sums of the worker that has most.

**Cost.** A forecast takes half as long again. `flats_last: false` no longer gets a scan accepted whose computing takes longer than its deadline. Such a scan needs a longer `deadline_s`, as it already did with the default.
Work of under 30 s still fits. The Kestrel scan is accepted on 16 workers of 50 GUPS, and on 64 that take 1.5 s a slice. That is the cost that the design assumes: 16 MB take 1 s of a 64th of the link, which is 40% of the time.
At 2 s a slice it needs a longer deadline, since a first frame that came last would leave 64 s of work.

| Simulated shifts, seeds 41, 42 and 43 | Refused by 0.7.0 | Now | Worst tail before, against 20 s | Now |
|---|---|---|---|---|
| Compute, 60% | 0 | 0 | 9.4 s | 9.4 s |
| Link, 60% | 0 | 0 | 5.2 s | 5.0 s |
| Compute, 200% | 21 | 21 | 15.6 s | 15.6 s |
| Link, 200% | 17 | 17 | 13.2 s | 13.2 s |

**Two scripts contradict each other.** `frame_resent_last` has 36 rows and 600 angles, which take 24 s on its cluster. It can only be refused, and so is its control, which declares the same scan. `slow_worker_never_backed_up`
demands that 39 rows and 720 angles are accepted, on the same cluster with the same deadline. That scan would also be late if a worker were lost at its end, since seven rows take 16.5 s.
[Its fix](stragglers-never-backed-up.md) was shown with the script unchanged, which now stops at its set-up. With 300 angles at 40 frames a second it is accepted and tighter,
since the others have no time to spare. `tests/coordinator/test_judge.py` has such a case, with 320 angles at 25 frames a second, since a model that tested it saw that the simulated workers met the
deadline with 300 even without the fix. Its tail goes from 16.7 s to 8.2 s.

| With 300 angles | Tail, against 15 s |
|---|---|
| 0.7.0 | 19.6 s |
| Now | 12.4 s |
| Now, with that worker killed | 13.4 s |

**Tests.** Those named `test_a_scan_that_is_accepted_meets_its_deadline_if_...` in `tests/coordinator/test_admission.py`. Three tests there expected heavy scans to be accepted.
One now expects a refusal, one gives its scan a longer deadline, and one has a tenth fewer rows.
