# `watch` took the wrong scan for a file's own

Found by a model testing the unattended commands from outside. Its scripts: `watch_drops_scan_that_it_cancelled`, `watch_vouches_for_stale_results`, `watch_resends_a_deleted_scan`, `watch_resends_all_after_new_flats`.

**How it showed.** `watch` cancelled a scan whose pixel size came late, took that for the user's wish, and exited with 0. It called old slices those of a corrected file, and a crop the export. It also sent a deleted scan again, and every old scan after the shared flats were renewed.

**Cause.** It compared frames and angles, but no other setting, and it compared flats that were not the file's. Following passed over every deleted or cancelled name. Any export with the scan's id counted.

**Fix.** It compares all that the file itself says, with the function that the follower uses. Comparing all settings would send every old scan again after a change of flags.

That comparison alone cannot tell who cancelled a scan, since a user may cancel one whose file then leaves its plan. So the note in the cache says whether `watch` gave up, and is written first. Without a note the comparison decides. An export must have the bits that were asked for, and no crop or grey range.

**Cost.** Notes of 0.9.0 no longer match, so each file is read once more. If the cache is lost, a scan that the user cancelled and whose file then left its plan is sent again.

**Tests.** In `tests/system/test_watching.py`, those on a pixel size that comes last, a scan that the user ends, and new shared flats.
