# With `sharp`, late rings were off by up to 0.13 of the noise

Found by a model testing from outside, in 11 of about 55 sharp scans, all with many angles. The bound is 0.033.

**Cause.** The decoder's formula fades late lines out over the grid's outermost 16 cells. The usual filter has rolled off there, but a sharp one has its greatest gain. With many even angles, no residual was coded that far out.
None of the trials that the estimates were fitted to was sharp.

**Fix.** A sharp scan always codes the whole residual, as one with few angles does. The 104 cases of that tester's that are summed in sectors now differ by at most 0.018.

**Test.** `test_a_sharp_filter_keeps_the_bound_with_many_angles`.

## A half turn that stops short

More trials found 0.084 for 170 degrees with strong rings. The two end projections take the gap's weight, and the formula spread that over all directions, where no residual was coded. It now goes by the other projections' weights.
The test is `test_rings_keep_the_bound_if_the_end_projections_stand_in_for_a_gap`.
