# Unmarked Dectris flats became darks

Found by models testing the bridges from outside, with `dectris_flats_saved_as_darks` and `dectris_equal_counts_swap_kinds`. Their first fixes left two cases open.

With `--order darks,flats,projections`, flats that were taken twice made the first ones darks, unless the counts differed and were given. One wrong count swapped the kinds too. The scan was complete.

Only series ids and counts decided, and those are the same for "darks, flats" and "flats, flats". The pixels are not. The bridge now takes the mean of one image of each unmarked series, and of the first
projection. If the darkest has under a tenth of the brightest, that decides the kinds. With less contrast, the ids and counts decide as before, and a series that cannot be of that kind is set aside.
Closing series are placed from their first image on, so that image can only forbid a kind: darks must be darker than the projections, and flats have a tenth of their counts.
Before, the next scan's darks stood in for closing flats that were left out. Now a scan whose first closing flat is blank goes without them.

Two drafts were dropped on paper. One called every bright series flats, which would have let a still image of the sample replace flats of the given count. The other took a factor of two for proof,
which flats that are taken again with another exposure also have.

The cost is that up to two images of a series are unpacked in the bridge, and up to 16 series wait for their projections. Unmarked flats with under half the first projection's counts are set aside.
The tests are those that use `unmarked`, in `tests/bridges/test_series.py`, and one in `test_dectris_bridge.py`.
