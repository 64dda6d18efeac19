# The second fixes to the connectors broke other cases

Found by a model that read those fixes and tested them from outside.

| Script | Cause | Now |
|---|---|---|
| `stamps_that_catch_up_lose_the_scan` | `Jumps` never asked whether a lag lasts, and `Pace` took slow gains among scattered stamps for the stage's | Both compare later frames with the old beat, if that was even |
| `rounded_stamps_are_called_ignored_triggers` | One tick of the clock was a whole period | `Jumps` ignores an excess of just 1 ms |
| `stray_old_client_fails_a_sound_scan` | A client of 0.9.0 cannot say that it has added nothing | Its refusals do not count, so it has no more protection than in 0.9.0 |
| `live_senders_meet_and_complete_a_mixture` | Only slots from before the join counted | The client says whether a slot is its own, and any other counts |
| `joined_scan_misses_its_deadline` | The wait ignored the deadline | It takes a quarter of that at most |
| `watch_cancels_anothers_running_scan`, `two_watches_cancel_each_other` | Any conflict cancelled a scan of the same path | Only a stalled one is cancelled for that |
| `watch_cancels_begun_scan_for_new_metadata` | A begun scan kept only its recipe | It keeps its metadata too. With other `--flats` it is still sent again |
| `watch_resends_deleted_scan_of_another_folder` | Only the files' names were compared | Their real paths are |
| `dectris_scan_takes_next_scans_flats` | With one short series left out, nothing says which scan lacks it | The log names the scan, and the exit status is 3 |

**Tests.** The last ones of `test_order.py`, `test_stranding.py`, `test_two_senders.py`, `test_joining_senders.py` and `test_watching.py`.
