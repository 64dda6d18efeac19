# One height of several was refused as helical

Found by a model testing input files from outside, with `picked_height_is_called_helical`.

Motion and the stage's position were read from all of a file's projections, before `--turn` or `--pick-projections` was applied. Both now go by the chosen ones.

That alone would have let a re-run mix the heights, since a scan keeps the projections that it does not use. So a file that moves elsewhere is cut to the chosen projections, as a long one is.
`test_one_height_of_several_is_a_scan_of_its_own` shows it.
