# Why two kinds of check failed now and then

## The rush was never refused

`overload --scarce memory` sized its rush by the times of two batches, of one scan and of nine. Their difference was to leave out the time that a batch takes to begin.
But the nine send their frames side by side, and the memory holds only the first one's sums. So the workers wait for its frames: it ended after 3.8 s, and a lone scan after 1.2.

A scan thus counted as 1.24 s, while the batch and the rush both finished one every 0.92 s. The rush was 1.26 times the capacity, and not 1.7. On six cores, 6 of its 137 scans were refused, and the worst tail was 30 s.
With a slower start, all of it fits, and the cluster is right to refuse none. **The check was wrong.**

It now goes by the time from one scan's end to the next, if that is less. So the rush can only be heavier than it was, and `fitting_work_accepted` only stricter. The light load after the rush keeps the earlier pace.
One run of that form, on five cores of a busy machine, broke `fitting_work_accepted`. Two of its 61 refusals came with 28.5 s of work, for `stores`.
**Test.** `test_a_scan_s_turn_leaves_out_the_time_that_its_batch_took_to_begin`.

## The promised times after a fault

Seeds 20 and 28 had missed them on crowded cores, with no proven cause. These runs had four cores. The kernel's counts for each main thread were read every 10 s.

| | Seed 20 alone | Seed 20 beside 28 | Seed 28 beside 20 |
|---|---|---|---|
| Longest silence, against 3 s | 1.56 | **3.04** | **3.73** |
| Slowest read, against 5 s | 3.99 | 4.51 | **6.17** |
| A slice's median time just before the fault, s | Not kept | 1.17 | 0.87 |
| The coordinators' wait for a core, for each second that they ran | 0.4 to 0.8 s | 1.3 to 2.7 s | The same |
| The checker's own | 0.7 to 1.4 s | 2.4 to 5.5 s | The same |

**The cause is a lack of cores.** A reader gives each endpoint 1 s, and reads took about that long before any machine was lost. The coordinators need up to a whole core for this workload, and got about half of one.
The promise asks for processors to spare, so no fix was made. Longer timeouts would miss the same times, and shorter ones depose busy leaders.

The crowded seed 20 also broke `everything_finishes`, as seed 1 once had. Seed 1 was not run again.
`test_two_clusters_on_four_cores_each_get_over_the_loss_of_a_machine_in_the_promised_times` has these two runs, and is expected to fail.

[The leader's own pause](../clients/paused-readers-give-up.md) was found later, and may have been most of those medians.
