# Frames in a series' old gaps are counted late

**Found by** a model testing series from outside. **It is open.**

**How it showed.** A stalled series had a gap in each of 12 segments. They were filled through a store that was cut off from the coordinators, and from nothing else. The status lacked some for 5 s, and with 40 segments for 20 s. None was lost.

**Cause.** No report tells the leader of such frames, and each of its looks at the ledger takes in only one resting segment.

**No fix was tried.** Looking in all of them would cost a read of the ledger for each segment with a gap, several times a second. A series can have thousands, also with no fault.

**Test.** `test_one_look_finds_the_frames_that_an_unheard_store_has_put_in_a_series_gaps` is expected to fail.
