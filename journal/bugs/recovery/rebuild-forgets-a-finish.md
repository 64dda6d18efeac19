# A rebuild forgot that a series had been finished

Found by a model that tested restores from outside.

**How it showed.** The ledger was lost just after `finish` had been answered. The series came back unfinished, and stalled with no frame missing.

**Cause.** Only the next audit told the stores of its end.

**Fix.** `finish` saves the declaration on two machines before it answers, as a deletion does its tombstone.
The first form skipped a series with no frame yet, as a model that tested it from outside found.

**Cost.** One small synced write. At first `finish` succeeded even if that failed, as a model found by reading. It now gets 503 unless a store has taken it.
One copy will do if no second machine takes it within a second, and an audit makes the other. Sidecars may use a sixteenth of the reserve, so full stores take it too.

**Test.** `test_the_stores_have_a_series_end_once_its_finish_is_answered` and `test_a_finish_that_no_store_takes_is_not_answered_as_done`.
