# Darks that were never written replaced the real ones

Found by a model testing the file readers from outside, with `unwritten_darks_oust_real_ones`. A scan stopped before its 11 closing darks, in a stack that was laid out for them. Its 10 real darks were left out as lit, and the error was 0.315 instead of 0.018.

**Cause.** A photon counter's darks are zeros too, so the engine believes the majority.

**Fix.** The frames do not show which reading is right, so the file is refused with the skips for both. That takes two or more like darks that are dimmer than the sample, followed by more that are zeros.
If the only darks are zeros at the stack's end, a note says that the dark level is taken as zero. Changing the engine's rule was rejected, since it would change the bytes of scans that 0.7.0 began.

**Cost.** A photon counter whose first darks are evenly and dimly lit needs `--skip-darks`. One whose only darks follow the projections in one stack gets the note. At first that note stopped the resume of a `submit` that 0.7.0 began (`new_note_blocks_resuming`), and now a resume does not compare it.

**Tests.** `test_darks_that_may_never_have_been_written_do_not_outvote_the_others` and the one after it, in `tests/sources/test_unwritten.py`.
