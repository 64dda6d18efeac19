# A series never forgot its pending frames

Found by a model testing from outside (`ahead/volume_ignores_second_copy`, `ahead/volume_waits_for_pending_copy`, `ahead/failing_volume_never_fails`).

**How it showed.** One cut path hung a slow series' volumes, and a failing volume was tried without end.

**Cause.** A volume takes its frames in bulk, by `remember_new`, which assumed that none is pending. So orders went on naming the one store that a frame had come to, and errors were put down to pending frames.

**Fix.** `Scan.remember_new` settles them, as `Scan.remember` does.

**A wrong guess.** A first test cut the worker off from that store, with one last frame. It passed on the old code too, probably since the worker fetches at once when it hears of the record. The test now looks at the orders.

**Test.** `test_a_volumes_frame_is_no_longer_pending_once_it_is_saved` in `tests/system/test_pending_frames.py`.
