# `rod` got the flats or angles of `rod2`

Found by a model testing [an earlier fix](../files/other-scans-flats.md) from outside. Its script was `scan_whose_name_extends_ours`.

**How it showed.** With `--projections 'rod_*'`, the other scan's flats or list of angles were used. Slices were off by 4 to 85%, with exit 0.

**Cause.** Any image with the word `rod` passed for a part of this scan that was not chosen. Also, the 2 of `rod2` looked like the number of the frame `rod_2`. The other way round, `rod_flat` has no word that `rod2` lacks, so it passed for a shared set.

**Fix.** Only an image of the same series is a part of this scan. A number that names a scan is told from one that counts frames. A name that shares with this scan only what a scan with a shorter name has too is taken as that one's.

**Cost.** With `--projections`, a series such as `rod_align_*` counts as another scan, so several sets of flats beside it need `--flats`.

**Test.** `test_a_scan_whose_name_extends_anothers_is_another_scan` in `tests/sources/test_other_scans.py`.
