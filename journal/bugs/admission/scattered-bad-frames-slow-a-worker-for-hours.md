# Bad frames that differ from row to row slowed workers almost to a stop

Found by a model that was trying a large scan with the worst pattern of bad frames, after fixing
[the flickering beam](../engine/flickering-beam-stops-cluster.md). It has no script of its own.

**How it showed.** A scan had 2,048 rows of 16 columns and 30,000 projections, and each row lacked the beam in its own
third of them. No slice came in 400 s, and the forecast was 11 hours. With 512 rows it took 70 s.

**Cause.** After each chunk the engine looked for the neighbours of bad frames, through every angle of every row,
however few frames the chunk had. A worker sizes chunks by its measured speed. So slow steps made smaller chunks, which
made the speed lower still.

**Fix.** Small chunks are kept whole until they come to 256 frames or 4 MiB, and only then sorted out. More frames are
kept in between, and none fewer, so slices have the same bytes. The same scan then completed in 317 s, on three cores that it
shared with tests, with no change of leader. Chunks still get small, and its forecast was still hours too long.

**Cost.** Up to 4 MiB more for each task that has met a bad frame.

**Test.** `tests/engine/test_small_chunks.py`.
