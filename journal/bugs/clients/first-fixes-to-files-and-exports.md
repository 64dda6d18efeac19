# The first fixes to files and exports broke other cases

Found by a model that read those fixes and tested them from outside. Its scripts are named below, and the tests replace them. All but the last were new since 0.7.0.

| Script | What happened | Cause | Now |
|---|---|---|---|
| `old_skipped_half_turn_changes_width` | A re-run of a scan of 0.7.0, or its exported frames, gave narrower slices than were published | Planning a re-run dropped the mark that keeps an old scan's width, and an old file had none | The mark stays. New files always have `blank_projections`, so one without it is old |
| `range_overrules_counter_for_closing_flats` | A drift was followed backwards | The range's order was taken for the order in time | A counter beside the angles gives that order |
| `short_counter_after_a_clock_misordered` | Frames were misordered, and called lost | The clock before a counter was ignored | A clock that falls once, where the counter jumps, shows the wrap |
| `export_as_stored_gets_mirrored_flats` | Borrowed flats were mirrored | Every export was taken for upright | Only one whose notes say that it was flipped back is |
| `old_binned_tiffs_not_recognised` | A whole export of 0.7.0 was refused | Only the new names were looked for | The old ones count too |
| `angle_range_refused_for_early_stop` | `--angle-range` was refused for a scan that stopped early | Every lost frame was sought between the first angle and the last | Some may be outside them |
| `reconstruct_replaces_a_pipe_or_link` | `--out` replaced a named pipe | The new hand-over went round that check | It is checked first |
| `frames_refused_before_the_picked_turn` | A scan that was cancelled before its turn could not export its frames | The empty pick was refused | The pick is dropped, with a note |

The same model saw a range refused for names with a counter and an encoder's uneven angles. The counter now places those, if the angles show no gap.

Three cases of `tests/model/test_places.py` had expected that refusal for frames lost at the ends. They now check the angles, which run from the first projection that is there, as for a file.

**Cost.** Where a counter and a list of angles have different orders, `rerun --angles` needs the list in the counter's order.

**Tests.** `tests/sources/test_places.py`, `tests/export/test_vouching.py`, `tests/export/test_frames.py` and `tests/coordinator/test_derived_settings.py`.
