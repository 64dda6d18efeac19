# A refused file added frames to a stalled series

Found by a model testing the unattended commands from outside. Its scripts: `refused_file_spoils_a_stalled_series`.

**How it showed.** A wrong file was refused, but left 5 to 510 frames in a stalled series, which its own file could then never finish.

**Cause.** `saved_frames` took every frame that `missing_frames` does not list for saved. A series lists only some. So the round that should only compare also sent new frames.

**Fix.** The list is used only if it and the count of saved frames add up to the whole scan. Otherwise each frame is asked for.

**Cost.** One request for each saved frame, when a stalled series is resumed.

**Tests.** `test_a_stalled_series_holds_only_the_frames_that_came`.
