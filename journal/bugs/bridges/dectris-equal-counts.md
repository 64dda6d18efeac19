# Unmarked Dectris darks became flats if there were as many of each

Found by a model testing the bridges' fixes from outside, with `dectris_equal_counts_swap_kinds`. No release had it.

With `--flats 5` and no `--darks`, five darks counted as flats, and the later series replaced the earlier. The scan was complete with its darks as flats, or without darks.

The fix for flats that are taken twice had let a match with one given count decide, although the other kind's count was unknown. Now a count that is not given
may be any, so such a series is told by `--order`. Its count decides only if it is the one unmarked series left, and the other kind already has one.
`test_one_given_count_does_not_tell_unmarked_darks_from_as_many_flats`, in `tests/bridges/test_series.py`, shows it.

That left two cases: flats that are taken again, with equal numbers, and one count that is wrong. [Brightness now decides them](dectris-unmarked-kinds.md).

The cost is that one given count no longer tells a series' kind by itself, so a series that is not where `--order` puts it can be set aside.
