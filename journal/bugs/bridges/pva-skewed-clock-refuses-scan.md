# A camera's wrong clock can send a sound scan to `aside/`

Found by a model testing the bridges' fixes from outside, with `pva_skewed_clock_refuses_scan`. 0.7.0 completes the scan.

If the camera's clock is off and no recent frame has shown by how much, a run's frames may be as old as its start. If tomoscan then writes back its rounded `RotationStep` over 2 s
after that start, `timeline.py` cannot tell that this came before the first projection, and the scan is set aside. No frame is lost or misplaced.

Frames that were held up come in a burst. So a frame that comes after a silence, with the same delay as the quickest, now confirms the clock for dating such an edit. Dropping frames keeps the stricter rule.
Flats and darks are no longer refused for a doubt about the angles. `test_a_frame_that_comes_in_its_time_after_a_silence_dates_a_late_write_back` shows both.

A scan without leading flats or darks has no such frame. That case first passed for one with two readings, but only its first frame is the same in both. Frames that were held up gain on the camera,
and others keep its pace. So that projection now waits for later ones, and a second of them with its own delay confirms the clock.
The tests are `test_later_frames_that_keep_the_cameras_pace_date_a_late_write_back` and `test_a_late_write_back_refuses_no_scan_whose_first_projection_shows_the_clock`.

The cost is that such a scan begins 1.5 s later, and is still set aside if it lasts under a second. A backlog that drains within 6% of the camera's pace would pass for none.
That gives wrong angles only if the step was also edited for the next scan during that backlog.
