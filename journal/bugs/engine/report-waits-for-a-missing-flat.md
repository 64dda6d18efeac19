# A scan that lacked one flat or dark had an empty report

Admitted in the manual.

**Cause.** A checked row takes its frames in order, and early answers waited for every opening flat and dark.

**Fix.** Once frames pause, an early answer goes by those that have come, if there is one of each kind. The last answer is made as before.
A model testing the fix from outside found that later flats were then misnumbered in the advice. They now keep their numbers.

**Tests.** The last two in `tests/worker/test_checking.py`, and `test_a_scan_that_lacks_its_first_dark_and_a_flat_has_a_report`.
