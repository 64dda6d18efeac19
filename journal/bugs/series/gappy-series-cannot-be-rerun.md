# A series with gaps in many segments could not be re-run

**Found by** a model testing the core from outside.

**How it showed.** With gaps in 600 segments, `rerun --incomplete` never got an answer, and `cancel` took 33 s.

**Cause.** The leader loaded every such segment in turn, to look for frames that it had not heard of. They pushed each other out of its memory, so each retry began afresh.

**Fix.** It remembers each segment's gaps anyway. So it now reads only the blocks with those, 16 segments at a time, and loads a segment only if a frame has come. Ending a series skips the segments that an earlier attempt has ended.

**Cost.** None that is known. The 12,000 segments of the longest series were not tried.

**Test.** `test_a_segment_with_known_gaps_is_loaded_again_only_if_a_frame_has_filled_one`.
