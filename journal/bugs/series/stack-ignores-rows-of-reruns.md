# A stack ignored the first rows of re-runs

Found by a model testing the clients from outside, with `stack_ignores_rows_of_reruns`.

Re-runs of the rows 20:64 and 0:50 were stacked by their stage's heights. A screw with a pitch of 20 rows was joined at z 32 in place of 12, with no doubt. A grainy sample was refused.

A re-run has its original's metadata, so its height is that of the whole detector. The stack took it for that of the first slice.
It now adds each re-run's first slice, whichever way the stage counts, and also to `--heights-mm`. `--offsets` name first slices already, and stay as given.

`test_reruns_of_some_rows_lie_that_far_below_their_stages_height` shows it, in both directions and with binning.
