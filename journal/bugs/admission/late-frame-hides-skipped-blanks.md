# Sums were finished under other settings than they were begun with

**Found by** a model testing wide scans from outside (`late_frame_hides_skipped_blanks`).

**How it showed.** A scan with measured angles ended in two frames of zeros, and one ordinary projection came after them. Half of its slices were published 1.8% off those of `reconstruct`.

**Cause.** Sums began again only if `KnownScan.take_frames` said that it had just skipped more frames. Two places in it did the skipping, and only one was watched.

**Fix.** No change is reported any more. With all orders, `Job.can_finish` compares the settings that its sums were begun with and those that the scan has now. The scan's settings are worked out in one place.

**Cost.** None. The new job also takes over the old one's staged frames, which used to be fetched again.

**Test.** `test_blanks_are_skipped_though_a_late_projection_brings_the_last_angle` in `tests/worker/test_same_bytes_as_reconstruct.py`. `test_random_scans` there compares a worker with `reconstruct` over random recipes, sweeps, blanks, measured angles and orders of arrival. `WORKER_SEEDS` sets how many.
