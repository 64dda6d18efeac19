# A pvAccess bridge missed a scan before its first frame, "with no loss"

Found by a model testing the bridges from outside, with `scan_before_first_frame_missed_with_no_loss`.

**How it showed.** tomoscan ran a scan while the camera was out of reach. The bridge had had no frame yet, and exited with 0.

**Cause.** A break was noted only between two frames.

**Fix.** Until a frame has come, the monitor itself tells the sequencer which runs began while it had no connection.

**Cost.** None is known.

**Test.** `test_a_run_while_the_camera_has_never_been_heard_is_a_loss` covers the sequencer's part.
