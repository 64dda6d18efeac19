# A series whose frames had stopped kept other groups out

Found by a model testing admission from outside, with `rerun_of_stalled_series_blocks_scans` and `unfinished_series_blocks_other_groups`.

**How it showed.** A re-run followed a series that stalled, and the idle cluster refused 16 s of work. A series with a backlog lacked one frame, and a scan of one second's work was refused.

**Cause.** Neither can stall, since stalling ends all work. So both were forecast as if frames still came. Nothing passed a scan that lacked frames, and a following re-run's whole length was held against one deadline.

**Fix.** A series `has_stopped` once it or its source has been silent for as long as would stall a scan. It then counts only for the volumes that have their frames, lists its gaps, and is passed like a scan that has all its frames.
When frames come again, it gets a new place as a stalled scan does. A following re-run is passed if each of its volumes is still in time.

**Weighed.** Calling it `stalled` at once. Clients take that state to mean that no more will be published, so it stays `acquiring` until its backlog is done.

**Cost.** A series that resumes may wait for the scans that were accepted meanwhile.

**Tests.** The first three in `tests/coordinator/test_series_forecasts.py`.
