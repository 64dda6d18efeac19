# Slow live view completed a step scan

Found by a model testing the bridges' fixes from outside, with `pva_slow_live_view_completes_scan`. 0.7.0 has it too.

A step scan ended one projection early. Live view began about one step later, and then ran more slowly than the scan. Its first frame became the last projection, with exit status 0.

The step to live view's second frame was late by the scan's rhythm, and so passed for a stop of the camera. Now it does not, if it is just the pace that live view goes on
to keep, unless the last frame is linked to proved ones. `test_live_view_that_is_slower_than_a_step_scan_does_not_pass_for_a_stop_of_the_camera`, in `tests/bridges/test_sequence.py`, shows it.

The cost is that a sound step scan stalls if live view's first frame comes one period of its own after the last projection, within 0.03 s. That is the same stream.

Live view whose period was over `--pause-s` and two steps still passed for a stopped camera. A last frame that is not linked to the one before it now waits five times `--pause-s` for two more frames.
So a step scan, or one with a single closing frame, ends 10 s after its last frame and not about 3 s, unless live view or the next scan follows.
`test_live_view_that_takes_seconds_for_a_frame_does_not_complete_a_step_scan` shows it. Still slower live view [stays open](pva-streams-with-two-readings.md).

No more scans stall for it. `python -m benchmarks.tomoscan_stories` gives the same counts before and after. So do 500 fresh seeds of the random days for each fault:
all 1,004 scans without a fault are complete, 950 with late frames, and 978 with stalled links.
