# A sweep's folder mixed pictures of other settings

Found by a model testing the commands from outside, with `sweep_mixes_pictures_of_other_settings`.

A folder was known by its scan, its row and the swept setting. A second sweep with another filter left 8 old pictures among its 5.

`sweep.txt` now has the other settings too, and a folder with other ones is refused. Emptying it would have spared the user a flag, but erases pictures that may be wanted for a comparison.
`test_only_sweeps_with_the_same_other_settings_share_a_folder` shows it.
