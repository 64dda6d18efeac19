# Answers changed with a takeover, a restore or `finalize`

Found on 0.11.0 by two models that tested it from outside.

| Script, and how it showed | Cause | Fix | Test |
|---|---|---|---|
| `rebuild_lists_old_scans_as_newest` | Unfinished scans got their numbers after all ended ones | They get them in one order. Only running re-runs come last | `tests/system/test_restoring.py` |
| `takeover_changes_usage`: a deleted scan's bytes were not counted | It was not in memory | Its header has them | The same |
| `restore_calls_archived_slices_lost` | An archive that had more of a scan counted as unread | What it has is unreachable, and not lost | The same |
| `usage_counts_before_finalize` | Sums were gathered at any version | They are dropped before version 8 | `tests/coordinator/test_earlier_versions.py` |
| `scans_since_an_old_restore_never_expire` | 0.10.0 noted no epoch | `finalize` notes the epoch in which keeping began. A cluster that 0.11.0 finalised still needs `keep --undo` | The same |
| `rerun_repeat_refused_after_finalize` | Only the first request was put in the old form | Either form is a repeat, if the re-run has no correction | The same |
| `recipe_of_an_ended_scan_changes`: `17733` became `17733.0` | An integer in a float's field | A float | The script |
