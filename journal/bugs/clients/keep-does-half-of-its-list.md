# `keep` did half of its list, and did not say so

Found by a model using the commands as a scientist would (`daily/keep_half_works_and_does_not_say`).

**How it showed.** `keep --undo A TYPO B` told only of the typo. A would now expire.

**Cause.** It printed once, after the last scan.

**Fix.** Like `delete`, it first checks every name. If a later request fails all the same, it prints what it has done before the error.

**Test.** `test_keep_changes_nothing_if_one_of_its_names_is_mistyped` in `tests/export/test_managing.py`.
