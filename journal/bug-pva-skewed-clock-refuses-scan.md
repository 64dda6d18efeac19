# A camera's wrong clock can send a sound scan to `aside/`

Found by a model testing the bridges' fixes from outside, with `pva_skewed_clock_refuses_scan`. 0.7.0 completes the scan.

If the camera's clock is off and no recent frame has shown by how much, a run's frames may be as old as its start. If tomoscan then writes back its rounded `RotationStep` over 2 s
after that start, `timeline.py` cannot tell that this came before the first projection, and the scan is set aside. No frame is lost or misplaced.

Frames that were held up come in a burst. So a frame that comes after a silence, with the same delay as the quickest, now confirms the clock for dating such an edit. Dropping frames keeps the stricter rule.
Flats and darks are no longer refused for a doubt about the angles. `test_a_frame_that_comes_in_its_time_after_a_silence_dates_a_late_write_back` shows both.
A scan without leading flats or darks has no such frame, and [stays open](bug-pva-streams-with-two-readings.md).
