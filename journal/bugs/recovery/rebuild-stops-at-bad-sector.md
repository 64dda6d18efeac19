# Rebuilding an index stopped at the pack's first bad sector

Script: `rebuild_stops_at_bad_sector`. Found by a model testing the stores' fixes from outside.

A store had lost a scan's index and one sector of its pack, and the other holder its disk. 39 frames and all slices were called lost, though one frame was damaged.

The examination of the pack ended at the first read error, and the store listed only what came before. A read that ended short of a bad sector could also pass for empty space.

Now it reads page by page and goes on. A blob that cannot be read is listed as damaged. A stretch that cannot be read gets no line in the index, so it is kept, and tried again whenever the index is read.
A pack with such a stretch and no other copy is summarised as unreadable and not as empty, so a drain waits until its scan is whole elsewhere.

A first attempt read only through the page cache, and still lost the damaged frame's neighbour, probably because the cache reads ahead. A read that fails is now repeated directly on the medium.

It costs up to six small reads in place of one for each blob that the index lacks. A pack with a large unreadable stretch is slow to examine. Neither was measured.

Tests: `test_a_bad_sector_in_a_pack_that_lacks_its_index_costs_one_blob_and_erases_nothing`, `test_a_pack_that_fails_through_the_cache_is_examined_on_the_medium` and
`test_a_pack_of_which_nothing_can_be_read_does_not_pass_for_empty` in `tests/store/test_failing_disks.py`.
