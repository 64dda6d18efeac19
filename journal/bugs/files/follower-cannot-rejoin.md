# A follower could not carry on with its own scan

Found by a model testing the connectors from outside, with `follow_cannot_resume_a_wide_scan`, `follow_cannot_resume_after_a_blank_flat` and `watch_abandons_scan_after_new_flags`.

**How it showed.** After a restart, `submit --follow` said "exists with other settings" for ever. `watch` sent the scan again as `NAME~2`, and left the first stalled. That took a wide scan whose centre had been found, a flat of zeros, or new flags for `watch`.

**Cause.** The follower rebuilt its declaration from the recipe, which also has what the cluster has found out since: a `center_guess`, skipped blanks and notes on them.

**Fix.** `joining.declarations` takes those out again. Where the recipe does not show whether they were declared, it offers both forms, and the leader compares. `watch` keeps a begun scan's recipe, and cancels an unfinished scan of its path that it cannot join.
It does the same if the path is gone, which settles the lead of a folder that is renamed while it is followed.

**Cost.** Up to three more requests at a restart. A scan whose network disk is away for longer than `--quiet-s` is sent again under a new name.

**Tests.** `test_a_scan_that_is_begun_is_carried_on_with_its_own_settings`, the one after it, and `test_a_wide_scan_is_still_its_files_once_its_centre_is_found`.
