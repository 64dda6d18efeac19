# Settings were merged and compared in several ways

Found by a model that used the commands for a day's work.

| Script | How it showed, and why | The fix | Its test |
|---|---|---|---|
| `watch_never_exports_a_wide_scan`, `watch_takes_equal_settings_for_others` | `watch` refused an export for "other flags" that were the same. `unlike` compared raw values, and excused the cluster's own guess of the centre on one side only | It compares what is in effect, on both sides | `test_a_wide_scan_whose_centre_was_searched_for_is_exported_at_a_later_start_with_equal_flags` |
| `submit_cannot_finish_a_followed_scan`, found three times | `submit` had its own rule for joining a scan, which minded `fps` and the deadline. It also dropped `--metadata` in silence | That rule is deleted, and it joins as a follower does | `test_submit_finishes_what_a_program_began_with_settings_that_give_the_same_slices` |
| `like_centre_beats_later_flags` | A centre from `--like` beat `--center-guess`, and got `--center-from` and `--around` refused. So did `closing_flats` with `--flats-from` | Those flags are a source in `in_turn`, like any other | `test_any_later_word_on_the_centre_or_the_flats_overrides_another_scans` |
| `sweep_advises_the_wrong_coefficient` | The advice after a sweep of C2 set C1. It named only the flag | It spells out the whole setting | `test_a_sweeps_advice_gives_the_slice_that_was_picked`, `tests/export/test_advice.py` |
| `settings_file_drops_a_given_centre`, `like_fails_once_the_original_is_gone` | A re-run's recipe did not say whether its centre was given. `--settings` guessed no, and `--like` asked the original | Its origin records that, and both use one function. For an earlier re-run, `--like` still asks, and a centre in doubt is named in a warning | `test_a_reruns_recipe_passes_on_a_given_centre_by_either_way_also_without_its_original` |
