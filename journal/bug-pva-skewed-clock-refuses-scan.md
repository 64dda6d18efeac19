# A camera's wrong clock can send a sound scan to `aside/`

Found by a model testing the bridges' fixes from outside, with `pva_skewed_clock_refuses_scan`. 0.7.0 completes the scan. **It is open, and no fix was tried.**

If the camera's clock is off and no recent frame has shown by how much, a run's frames may be as old as its start. If tomoscan then writes back its rounded `RotationStep` over 2 s
after that start, `timeline.py` cannot tell that this came before the first projection, and the scan is set aside. No frame is lost or misplaced.
`test_a_step_that_is_written_back_late_refuses_no_scan_of_a_camera_whose_clock_is_off`, in `tests/known_issues/test_bridge.py`, is expected to fail.
