# A fill value hid that frames were never written

Found by a model testing the file readers from outside.

**How it showed.** A scan stopped early, in a stack with a fill value such as 65535 or NaN. Its last frames were left out as bad, and the scan was not marked incomplete.

**Cause.** A frame counted as written if the file had storage for it. It has that in a contiguous stack, or in a chunk with written frames.

**Fix.** There, a frame that holds nothing but the fill value counts as never written, unless all frames are so.

A model testing the first fix found three faults (`fill_value_regressions`). An undefined fill value or damage in an unused row got the file refused,
and a virtual dataset searched its whole source for each mapping.

**Cost.** A frame that is saturated all over with the fill value counts as lost. Opening such a stack reads one row of each frame. If it is compressed, that unpacks its chunks once more.

**Test.** `test_frames_that_hold_only_the_fill_value_were_never_written` in `tests/sources/test_unwritten.py`. The three faults have
`test_only_the_wanted_frames_are_searched_for_a_fill_value` and the two after it.
