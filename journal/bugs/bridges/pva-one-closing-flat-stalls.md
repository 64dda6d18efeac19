# A scan with a single closing flat stalled

Found by a model testing the bridges' fixes from outside, with `pva_one_closing_flat_stalls`. No release had it.

Where ids restart and live view takes over 0.4 s a frame, every such scan stalled. Live view's second frame has no pace to compare with, so it passed for another start of the
camera, and live view's pace stayed unknown. Now the ids decide there. `test_a_single_closing_flat_is_used_although_ids_restart_and_live_view_is_slow`, in `tests/bridges/test_sequence.py`, shows it.

The script's `--at-once` [cannot be fixed](pva-streams-with-two-readings.md). Its ids run on, and one frame of live view follows the flat before the next scan. No flat and two frames of live view look the same, so the flat is set aside.

No cost of the fix is known. It adds no wait.
