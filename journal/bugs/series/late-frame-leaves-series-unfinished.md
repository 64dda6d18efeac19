# A series with every frame stayed unfinished

A model found it while testing series from outside.

**How it showed.** A long series got its missing frames resent, and a store crashed just after acknowledging them. The series stayed at 38 of 40 volumes with idle workers, until the leader was restarted.

**Cause.** The leader remembers the first volume that may be ready, and set that back only when a frame was reported or looked for. A frame that came into memory with its segment was counted, and nothing more.

**Fix.** It is set back where the count rises, in `Segments.changed`, which every way of learning a frame passes. That covers the re-runs that follow the series too. It costs nothing.

**Test.** `test_a_frame_that_comes_with_its_loaded_segment_opens_its_volumes_also_in_a_rerun` in `tests/coordinator/test_segments.py`.
