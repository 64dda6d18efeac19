# A list of angles for all frames shifts every angle if it ends one off

**Found by** a model testing the fixes of files from outside, with `angles_left.py lagging` and `planned`. **It is open.**

**How it shows.** A stack has 10 flats and 200 projections, and is read with `--flats 0:10`. With room for 240, 210 frames and 209 angles, the slices are off by 49%.
With room for 220, 209 frames and 210 angles, they are off by 50%. Both exit with 0, and the note says that the projections keep their own angles.

**Cause.** The list is taken for the projections' alone. 0f238aa refuses lists that could be either, but not one that is shorter than the written frames, or as long as the room for projections.

**Tried.** Only that commit. Refusing every list that is longer than the written projections would close the first case, and was not tried. The second has the counts of a sound scan that stopped early.

**Test.** `test_a_list_for_all_frames_that_ends_one_off_shifts_no_angle` is expected to fail.
