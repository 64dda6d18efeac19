# A scan that was chosen from a folder got the other scans' flats and darks too

Found by a model testing the file readers from outside. Its script was `chosen_scan_gets_other_scans_flats`.

**How it showed.** A folder with two scans is refused, with the advice to give `--projections`. With that, both scans' flats and darks were averaged. The slices were off by 6.6%, with no warning.

**Cause.** The pattern narrowed only the projections. Of the same kind: the other scan's list of angles was used if it was the only one, `--projections 's1_*'` took `s1_flat_*` for projections, and a `--flats` pattern that matched in the working directory hid the files in the scan's folder.

**Fix.** `sources/files/neighbours.py` tells from the names whether flats, darks or angles may be another scan's. Then the folder is refused, with the flag to give. The message suggests no pattern, since the series' own would match both scans again. One shared set is still used, with a note. Picking the set with the most similar name was rejected as a guess: `flat_before` need not belong to a sample called `before`. A pattern that matches in both places is refused.

**Cost.** Such folders need `--flats` and `--darks`. The note [must not stop a resume](resume-depended-on-a-neighbour.md).
A scan's number claims flats after any word, since `flat_001_*` passed for shared beside `proj_001_*` and `proj_002_*`. A first version refused `flat_1s_*` beside `sample1` (`stray_number_claims_flats`), and the second [took a neighbour's flats again](../engine/neighbours-flats-taken-again.md).

**Flats that are numbered straight through** have just the names of one shared set, so no rule about names can tell. Refusing every shared set would stop folders that 0.7.0 read rightly.
So the frames are asked, in `takings.py`: a series is one set only if no frame differs from the one before by over 0.5%, beyond noise. The same test settles names that only may hold a scan's number.
The tooth's flats and darks change by 0.01% at most.

A first version allowed five times the series' usual change, for a beam that flickers. With a flicker of 1% it let 50 of 101 pairs of sets through, up to 9% apart, and was dropped.
Now 22 of 400 random pairs pass, where all did before. They were drawn 1% to 10% apart, with 100 to 25,000 counts, and those that pass are at most 2.5% apart. Of 215 single sets in a beam without flicker, none is refused.
The cost is that shared flats in a beam that flickers by over about 0.2% need `--flats`, and that up to 32 frames are read twice.

**Tests.** In `tests/sources/test_other_scans.py`, the four from `test_a_scan_among_others_is_refused_until_its_flats_and_darks_are_named` on, and `test_flats_with_a_gap_in_their_numbers_may_be_two_scans`, and the three from `test_two_scans_flats_that_are_numbered_straight_through_are_not_averaged` on. In `tests/detector/test_one_name.py`, `test_a_scan_that_0_7_0_began_from_a_folder_of_several_resumes`.
