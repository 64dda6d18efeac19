# A rebuild forgot that a series had been finished

Found by a model that tested restores from outside.

**How it showed.** The ledger was lost just after `finish` had been answered. The series came back unfinished, and stalled with no frame missing.

**Cause.** Only the next audit told the stores of its end.

**Fix.** `finish` saves the declaration on two machines before it answers, as a deletion does its tombstone.
The first form skipped a series with no frame yet, as a model that tested it from outside found.

**Cost.** One small synced write. If the stores do not take it within a second, `finish` succeeds all the same, and the audit writes it later.

**Test.** `test_the_stores_have_a_series_end_once_its_finish_is_answered`.
