# A master file gave its other scan if one entry's file was missing

Found by a model testing the file readers from outside, with `missing_entry_gives_the_other_scan`.

It was the same while the newest entry's writer still had its file open.

**Cause.** Entries that could not be opened were passed over, so the remaining one seemed to be the only one.

**Fix.** A broken link beside the only entry has the file refused, until `--entry` names a scan.

**Cost.** That holds also if the link leads to no scan.

**Test.** `test_a_scan_is_not_taken_for_the_only_one_if_another_is_behind_a_broken_link` in `tests/sources/test_unwritten.py`.
