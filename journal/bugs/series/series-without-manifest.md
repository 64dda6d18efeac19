# A series without its own manifest gave nothing

**Found by** a model testing series from outside. Sound flats, projections and slices got 503, and were called lost.

**Cause.** Reading without a manifest gave up on any series, and the whole series was counted against the folder of its flats and darks.

**Fix.** The header's summary says which segment has a frame or slice, and that segment's header vouches for its blobs. The series' own folder counts
only for flats and darks.

**Cost.** For a series that was never finished, the alarm names the manifest but cannot count its flats.

**Test.** `test_a_series_without_its_own_manifest_gives_its_frames_and_slices`.
