# With `sharp`, late rings were off by up to 0.13 of the noise

Found by a model testing from outside, in 11 of about 55 sharp scans, all with many angles. The bound is 0.033.

**Cause.** The decoder's formula fades late lines out over the grid's outermost 16 cells. The usual filter has rolled off there, but a sharp one has its greatest gain. With many even angles, no residual was coded that far out.
None of the trials that the estimates were fitted to was sharp.

**Fix.** A sharp scan always codes the whole residual, as one with few angles does. The 104 cases of that tester's that are summed in sectors now differ by at most 0.018.

**Test.** `test_a_sharp_filter_keeps_the_bound_with_many_angles`.
