# Unmarked Dectris flats became darks

Found by models testing the bridges from outside, with `dectris_flats_saved_as_darks` and `dectris_equal_counts_swap_kinds`. Their first fixes left two cases open.

With `--order darks,flats,projections`, flats that were taken twice made the first ones darks, unless the counts differed and were given. One wrong count swapped the kinds too. The scan was complete.

Only series ids and counts decided, and those are the same for "darks, flats" and "flats, flats". The pixels are not. The bridge now takes the median brightness of up to eight images of each unmarked series, and that of the first
projection. If the darkest has under a tenth of the brightest, that decides the kinds. With less contrast, the ids and counts decide as before, and a series that cannot be of that kind is set aside.
For closing series, brightness can only forbid a kind: darks must be darker than the projections, and flats have a tenth of their counts.
Before, the next scan's darks stood in for closing flats that were left out.

The first version measured only the middle image. A model testing it from outside showed, with `one_dark_flat_makes_flats_darks`, that one flat without beam then made the whole series darks.
A series whose images disagree now goes by its id and count, and one fitting image lets a closing series in.

Two drafts were dropped on paper. One called every bright series flats, which would have let a still image of the sample replace flats of the given count. The other took a factor of two for proof,
which flats that are taken again with another exposure also have.

The cost is that up to eight images of a series are unpacked in the bridge, and up to 16 series wait for their projections. Unmarked flats with under half the first projection's counts are set aside.
The tests are those that use `unmarked`, in `tests/bridges/test_series.py`, and one in `test_dectris_bridge.py`.

A second model testing from outside lit only the last three of ten flats (`late_beam_makes_flats_darks`). They passed for darks, and the scan stayed in the spool.
So one lit image among dark ones now leaves the kind to the order.
