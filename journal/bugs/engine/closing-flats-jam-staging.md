# Closing flats filled the staging room, and no projection was fetched

**Found by** a model testing wide scans from outside (`closing_flats_jam_staging`).

**How it showed.** A re-run with 100 closing flats never got a slice. Its workers were idle, and health said that all was well.

**Cause.** Frames were fetched by position, where all flats come first, but closing flats are added last. With no room left, only the frames that are needed soon are fetched. That test compared a position with a place in the order of adding.

**Fix.** A job keeps its unfetched frames by their places in its own order. So the next frame that its sums need is always the next to be fetched, and needs no room.

**Cost.** Four bytes a frame for each job.

**Test.** `test_closing_flats_keep_no_projection_from_being_fetched` in `tests/worker/test_same_bytes_as_reconstruct.py`.
