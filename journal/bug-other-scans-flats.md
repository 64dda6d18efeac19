# A scan that was chosen from a folder got the other scans' flats and darks too

Found by a model testing the file readers from outside. Its script was `chosen_scan_gets_other_scans_flats`.

**How it showed.** A folder with two scans is refused, with the advice to give `--projections`. With that, both scans' flats and darks were averaged. The slices were off by 6.6%, with no warning.

**Cause.** The pattern narrowed only the projections. Of the same kind: the other scan's list of angles was used if it was the only one, `--projections 's1_*'` took `s1_flat_*` for projections, and a `--flats` pattern that matched in the working directory hid the files in the scan's folder.

**Fix.** `sources/files/neighbours.py` tells from the names whether flats, darks or angles may be another scan's. Then the folder is refused, with the flag to give. The message suggests no pattern, since the series' own would match both scans again. One shared set is still used, with a note. Picking the set with the most similar name was rejected as a guess: `flat_before` need not belong to a sample called `before`. A pattern that matches in both places is refused.

**Cost.** Such folders need `--flats` and `--darks`. The note is printed, and [is no part of a submitted scan's settings](bug-resume-depended-on-a-neighbour.md).

**Still open.** A gap in the flats' numbers is refused, but two scans' flats that are numbered straight through are averaged, with the note. Their names are just those of one shared set. Refusing every shared set would stop folders that 0.7.0 read rightly.

**Tests.** In `tests/sources/test_other_scans.py`, the four from `test_a_scan_among_others_is_refused_until_its_flats_and_darks_are_named` on, and `test_flats_with_a_gap_in_their_numbers_may_be_two_scans`. In `tests/detector/test_one_name.py`, `test_a_scan_that_0_7_0_began_from_a_folder_of_several_resumes`. The open case is in `tests/known_issues/test_files.py`.
