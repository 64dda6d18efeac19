# Whole retakes over modules with a gap leave out all other frames

**Found by** a model testing the fixes of files from outside, with `angles_left.py wholeretake`. **It is open, and no fix was tried.**

**How it shows.** 200 frames are mapped as two modules with a gap, and 20 retakes as whole frames. Only the retakes are used, with the note `Incomplete: 180 of 200`.

**Cause.** `_virtual_frames` takes the fullest frame for the norm, and the retakes cover the gap too.

**Test.** `test_whole_retakes_over_modules_with_a_gap_leave_the_other_frames` is expected to fail.
