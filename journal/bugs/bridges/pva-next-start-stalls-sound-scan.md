# A sound scan with a late frame stalled if the next began at once

Found by a model testing the bridges' fixes from outside, with `pva_next_start_stalls_sound_scan`. No release had it.

The frames after a late one wait until the camera stops at exactly the last. That took 2 s of silence, and the next scan's start cut those short, since it
would end live view too. So all of them went to `aside/`.

Now the silence before that start counts, if it is longer than a step and a quarter and 0.1 s, and the next frame's id shows that none was lost in it. Live view would have gone on
until the start. `test_a_camera_that_fell_silent_before_the_next_start_has_stopped_by_itself`, in `tests/bridges/test_sequence.py`, shows both sides.

Such a scan still stalls if the next is started sooner than that.

The fix costs no time. Its risk is that live view which is stopped at exactly the missing count, just before the next start, now completes a scan sooner than after 2 s of silence.
