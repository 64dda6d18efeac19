# The Bluesky callback mixed cameras, and gave frames the wrong angles

Found by two models, one testing what the product assumes of outside software and one with public formats.

| Script | How it showed, and why | The fix | Its test |
|---|---|---|---|
| `bluesky_two_cameras_mix_one_scan` | One scan had frames of two cameras. Name and acquisition came from the run alone | Both have the detector in them. Each Streamer opens its scans apart from the client's other users, whose `open` could replace its acquisition | `test_two_cameras_never_share_a_scan` |
| `bluesky_lost_frames_shift_angles` | After a lost frame, all others had their neighbours' angles. Ids were not read | A frame gets its trigger's slot, so the scan does not complete | `test_a_frame_gets_the_slot_and_the_angle_of_its_trigger`, `test_lost_frames_leave_their_slots_empty_although_spare_triggers_fill_the_count` |
| `bluesky_takes_wrong_encoder_samples` | A half turn became 45 degrees. The number of samples in a reading was ignored | The mean of its own samples | `test_an_angle_is_the_mean_of_its_own_samples` |
| `bluesky_keeps_frames_taken_without_beam` | Dark first attempts stayed, and their retakes were dropped in silence | The run goes on in a new scan | `test_readings_that_are_retaken_after_a_pause_replace_those_that_were_saved` |

A model that tested these fixes found two more, which 0.11.0 has too.

- A fly scan that is flown again has the first flight's uncollected frames in front, and Bluesky's documents number them as the new one's. Only the surplus shows it, so the last projection now waits for the run's end, and the scan is cancelled if there is one.
  Dropping as many from the front would be a guess, since spare triggers give a surplus too. `test_a_fly_scan_with_more_frames_than_were_planned_does_not_complete` shows it.
- Counts over 32,767 in int16 were saved as negative. They are now judged by the files' rule. `test_counts_that_have_wrapped_in_a_signed_type_are_saved_as_they_were_taken` shows it.

It also found a fault of the fix for retakes: a later run's `flats_from` named the discarded take, and got its spoilt flats. A run now borrows from the last take of an earlier one, once that is sent.
`test_a_later_run_borrows_the_flats_that_were_retaken` shows it.
