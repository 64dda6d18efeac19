# `watch` exported a volume that its flags did not give

**Found by** a model that used `watch` as a scientist would, in `shift/watch_exports_the_old_volume`.

**How it showed.** `watch --once` with another filter and another export folder wrote the old volume there, said nothing, and exited with 0.

**Cause.** Other flags rightly make no old scan another, or each restart would send a visit again. But the export that followed never looked at the flags.

**Fix.** When the flags are not those in its note, `watch` compares the scan's recipe and lenders with what they would give. If anything differs it says what, and writes no new export.
A re-run in its place was not chosen: it cannot undo every setting, such as a given centre, and a restart with one more flag would compute a whole visit again.

**Test.** `test_no_export_is_made_of_a_scan_that_the_flags_would_not_give`.
