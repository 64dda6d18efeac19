# A scan got flats that had another scan's number

Found by a model testing the file readers from outside, with `neighbours_flats_taken_again`. It was a regression from sparing stray numbers in [the rule for other scans' flats](../files/other-scans-flats.md).

**How it showed.** The stack `proj_001.tif` was reconstructed with `flat_002.tif`, beside `proj_002.tif`. The slice was off by 9%, with only the note that the flats are shared.

**Cause.** Each name's last number was taken for its counter, though it may be the scan's. And numbers were compared as text, so `flat_2` was not `proj_002`'s.

**Fix.** That rule is undone: another scan's number claims flats wherever it stands, by its value. There are three narrow exceptions: an exposure such as `1s`,
a name that has this scan's own word and number, and the padded 0 or 1 of a single frame such as `flat_00001.tif`, unless the other scan's number is written just so.

**Cost.** A series such as `flat_00001_*` or `flat_1mm_*` beside `sample1_*` needs `--flats` again. It cannot be told from `flat_002_*` beside `proj_2_*`.
A test case that read the first now has the single frame that `stray_number_claims_flats` had.

**Tests.** The three from `test_another_scans_number_claims_flats_wherever_and_however_it_is_written` on, in `tests/sources/test_other_scans.py`.
