# One shared set of flats was refused beside three scans, or for `rod2` beside `rod`

A regression from [an earlier fix](../series/scan-whose-name-extends-another.md). A model testing that from outside found it, with the script `shared_flats_refused_with_three_scans`.

**Cause.** `scan2/img_7` and `scan3/img_7` are one series in which each frame's number occurs twice, so those numbers passed for names of scans. Also, `rod/img` claimed `flats/img` from `rod2/img` by the word `img` alone.

**Fix.** The number with the most values in a series counts its frames, and names no scan. If two scans' files are named alike, only the words of the folder can claim flats. Undoing the earlier fix was rejected, since its bug gave wrong slices.

`flat_rod_2` read like a flat of `rod2`, and was refused for `rod`. A series with only a counter is now another scan's if half of its names are.

**Cost.** None is known.

**Tests.** `test_one_set_of_flats_serves_scans_whose_files_are_named_alike` in `tests/sources/test_other_scans.py`. The test after it shows what is still refused. `test_flats_that_are_named_for_rod_serve_it_beside_rod2` is there too.
