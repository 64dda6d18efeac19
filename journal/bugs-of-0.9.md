# The bugs of 0.9.0

This is the state of every bug that is known in a298c45c.

## What the fixes cost

[The quarter scan](../docs/performance.md#a-quarter-scan-on-one-machine) ran three times in turn with a298c45c, on 32 virtual cores. Every slice was right. The runs differ more than the versions do.

| | Tail, s | The nodes' core-seconds |
|---|---|---|
| a298c45c | 7.75, 3.01, 2.16 | 264, 200, 174 |
| 12033b91 | 4.23, 2.16, 3.36 | 210, 179, 208 |

A followed scan's tail rose from about 1 s to between 4.0 and 6.6 s, which was not timed in turn. Each entry has its other costs.

## New bugs

Models found these while testing a298c45c from outside. Their records of requests under faults showed no lost frame and no wrong slice.

| Bug | State |
|---|---|
| `restore_revives_revoked_token`: if a member had no vote at the backup, the others serve before `accept-loss`. A revoked token then deleted a scan | Open |
| `restore_shuts_out_rejoined_stores`: stores that rejoined after the backup stay out, and their frames are called lost | Open |
| `restore_hides_missed_events`: events' numbers are used again | Open |
| `five_members_stop_with_one_down`, if two others restart | Open |
| A spool of 0.7.0 drops borrowed darks | [Fixed](bug-old-spool-drops-previous-darks.md) |
| A cancelled `put_frame` still reads its pixels | [Fixed](bug-cancelled-frame-is-still-read.md) |

## Leads

These come from reading, or were seen once.

- Direct writes do not fall back on `EINVAL`, as on a disk with 8 kB sectors.
- During a change of the secret, the leader believes the key for links that a standby names.
- `--select` does not look for gaps in the frames' ids. A ledger member's move needs a leader that has its old entry.
- One scan that cannot be loaded may hold up the events. A leader that dies while `rebuild` has halted scans may leave them stalled. `rebuild` does not notice an unmounted second tree.

## The known bugs

Each linked entry names its tests. Each script that is not fixed is an expected failure in `tests/known_issues/table.py`. A and P are rows of the lists of admitted faults and of the page's.

| Kind | Bug | State | Entry |
|---|---|---|---|
| Keep, first | `copies/cancelled_series_erases_flats` | fixed | [cancelled-series-erases-flats](bug-cancelled-series-erases-flats.md) |
| Keep, first | `copies/both_copies_on_one_machine` | fixed | [both-copies-on-one-machine](bug-both-copies-on-one-machine.md) |
| Keep, first | `suspected/slices_on_one_machine_stop_the_scan` | fixed | [both-copies-on-one-machine](bug-both-copies-on-one-machine.md) |
| Keep, first | `copies/rack_hiccup_leaves_one_rack` | fixed | [rack-hiccup-leaves-one-rack](bug-rack-hiccup-leaves-one-rack.md) |
| Keep, first | `history/both_copies_stay_in_one_rack` | fixed | [rack-hiccup-leaves-one-rack](bug-rack-hiccup-leaves-one-rack.md) |
| Keep, first | `copies/join_does_not_spread_new_rack` | fixed | [join-misses-older-files](bug-join-misses-older-files.md) |
| Keep, first | `recovery/join_misses_a_move` | fixed | [join-misses-older-files](bug-join-misses-older-files.md) |
| Keep, first | `copies/moved_stores_old_self_takes_frames` | fixed | [moved-stores-old-self](bug-moved-stores-old-self.md) |
| Keep, first | `series/backup_at_series_end_loses_volumes` | fixed | [backup-at-a-series-end](bug-backup-at-a-series-end.md) |
| Keep, first | `recovery/series_backup_lacks_manifests` | fixed | [backup-at-a-series-end](bug-backup-at-a-series-end.md) |
| Keep, first | `suspected/rebuild_misses_a_just_ended_series` | fixed | [backup-at-a-series-end](bug-backup-at-a-series-end.md) |
| Keep, first | `outside/second_copies_go_to_bare_mount_point` | fixed | [second-copies-on-a-bare-mount-point](bug-second-copies-on-a-bare-mount-point.md) |
| Keep, first | `copies/drained_rack_costs_third_copies` | fixed | [drained-rack-costs-third-copies](bug-drained-rack-costs-third-copies.md) |
| Keep | `suspected/lost_ledger_drops_unfinished_scans` | not reached |  |
| Keep | `recovery/rebuild_gives_up_on_a_slow_scan` | fixed | [rebuild-invents-volumes](bug-rebuild-invents-volumes.md) |
| Keep | `suspected/ledger_snapshot_serves_the_past` | not reached |  |
| Keep | `copies/missing_copy_waits_for_grace` | fixed | [missing-copy-waits-for-grace](bug-missing-copy-waits-for-grace.md) |
| Keep | `history/running_series_lacks_third_copies` | fixed | [running-series-lacks-third-copies](bug-running-series-lacks-third-copies.md) |
| Keep | `outside/failed_mend_waits_for_next_scrub` | fixed, with only its script for a test | [second-copies-on-a-bare-mount-point](bug-second-copies-on-a-bare-mount-point.md) |
| Keep | A5, of the kind: Missing copies wait: for another holder's grace, behind a group's small scans, on busy stores, or for the next scrub | fixed | |
| Keep | A10, of the kind: Missing copies wait: for another holder's grace, behind a group's small scans, on busy stores, or for the next scrub | partly fixed | |
| Keep | `series/running_series_leaves_the_stores` | fixed | [running-series-leaves-the-stores](bug-running-series-leaves-the-stores.md) |
| Keep | `outside/rotten_slices_never_recomputed` | not reached |  |
| Keep | `suspected/upgrade_leaves_lost_slices_lost` | not reached |  |
| Keep | A7, of the kind: Archiving may leave both copies on one plain disk. A folder may get new data before its format's mark | partly fixed | |
| Keep | A11, of the kind: Archiving may leave both copies on one plain disk. A folder may get new data before its format's mark | not reached | |
| Compute, first | `sectors/late_frame_hides_skipped_blanks` | fixed | [late-frame-hides-skipped-blanks](bug-late-frame-hides-skipped-blanks.md) |
| Compute, first | `suspected/damaged_scratch_gives_wrong_slices` | not reached |  |
| Compute, first | `inputs/sound_degrees_read_as_radians` | fixed | [sound-degrees-read-as-radians](bug-sound-degrees-read-as-radians.md) |
| Compute, first | `inputs/series_outruns_the_rotation_settings` | fixed | [series-outruns-the-rotation-settings](bug-series-outruns-the-rotation-settings.md) |
| Compute, first | `inputs/selected_time_step_gets_first_angles` | fixed | [selected-time-step-gets-first-angles](bug-selected-time-step-gets-first-angles.md) |
| Compute, first | `inputs/long_file_misplaces_closing_flats` | fixed | [long-file-misplaces-closing-flats](bug-long-file-misplaces-closing-flats.md) |
| Compute, first | `inputs/lost_frame_at_the_end_of_a_time_step` | fixed | [lost-frame-at-the-end-of-a-time-step](bug-lost-frame-at-the-end-of-a-time-step.md) |
| Compute, first | `unattended/stack_joins_in_the_wrong_order` | fixed | [stack-trusts-empty-overlaps](bug-stack-trusts-empty-overlaps.md) |
| Compute, first | `unattended/stack_moves_a_true_offset_by_a_period` | fixed | [stack-trusts-empty-overlaps](bug-stack-trusts-empty-overlaps.md) |
| Compute, first | `unattended/stack_shifts_scan_by_noise` | fixed | [stack-trusts-empty-overlaps](bug-stack-trusts-empty-overlaps.md) |
| Compute, first | `unattended/stack_drops_slices_above_the_top` | fixed | [stack-trusts-empty-overlaps](bug-stack-trusts-empty-overlaps.md) |
| Compute, first | `inputs/stack_blends_unlit_rows` | fixed | [stack-blends-unlit-rows](bug-stack-blends-unlit-rows.md) |
| Compute, first | A28, of the kind: `export --stack` swaps, shifts, darkens or drops slices | partly fixed | |
| Compute, first | `sectors/sweep_drops_closing_flats` | fixed | [sweep-drops-closing-flats](bug-sweep-drops-closing-flats.md) |
| Compute, first | `viewers/restored_ledger_gives_zeros` | fixed | [restored-ledger-gives-zeros](bug-restored-ledger-gives-zeros.md) |
| Compute | `series/volume_forgets_measured_angles` | fixed | [volumes-forget-their-frames](bug-volumes-forget-their-frames.md) |
| Compute | `series/volume_forgets_blank_frames` | fixed | [volumes-forget-their-frames](bug-volumes-forget-their-frames.md) |
| Compute | `suspected/failed_volume_forgets_its_reason` | fixed | [volumes-forget-their-frames](bug-volumes-forget-their-frames.md) |
| Compute | `inputs/series_recipe_forgets_spoilt_volumes` | not reached |  |
| Compute | `commands/series_export_drops_warnings` | not reached |  |
| Compute | P2, of the kind: A volume forgets its measured angles, its skipped frames and why it failed. Exports and the page drop its warnings | not reached | |
| Compute | `series/missing_volume_called_complete` | fixed | [volumes-forget-their-frames](bug-volumes-forget-their-frames.md) |
| Compute | `series/exported_frames_give_other_volumes` | not reached |  |
| Compute | `unattended/exported_series_forgets_first_projection` | not reached |  |
| Compute | `commands/simulated_file_forgets_its_windows` | not reached |  |
| Compute | `inputs/late_rings_ignore_filled_pixels` | not reached |  |
| Compute | A16, of the kind: A late correction is 17 times over its bound if a pixel sticks | not reached | |
| Compute | `commands/rerun_of_one_turn_keeps_blended_centre` | not reached |  |
| Compute | P6, P10, of the kind: A re-run of one turn keeps the centre of both. The page sweeps another volume, or re-runs other rows, than those on show | not reached | |
| Compute | `sectors/measured_angles_freeze_previews` | not reached |  |
| Compute | `commands/sweep_mixes_pictures_of_other_settings` | not reached |  |
| Compute | A13, A14, of the kind: The centre is wrong with no doubt, as in 4 of 30 half acquisitions of parallel sheets, or is not the better one that its warning names | not reached | |
| Compute | A15, A20, A26, A27, A30, A32, of the kind: Mislabelled flats, bad frames, a tilt or guessed angles give wrong slices, some with no warning | not reached | |
| Compute | `inputs/four_axes_only_in_plain_dxchange` | not reached |  |
| Compute | `inputs/series_with_both_end_points_refused` | not reached |  |
| Compute | `inputs/picked_height_is_called_helical` | not reached |  |
| Compute | `inputs/short_scan_of_a_pin_refused` | not reached |  |
| Compute | `inputs/rounded_angles_through_zero_refused` | not reached |  |
| Compute | `inputs/late_projections_cannot_be_picked` | fixed | [late-projections-cannot-be-picked](bug-late-projections-cannot-be-picked.md) |
| Feed, first | `unattended/follow_mixes_two_acquisitions` | fixed | [two-acquisitions-in-one-file](bug-two-acquisitions-in-one-file.md) |
| Feed, first | `unattended/watch_mixes_a_retaken_folder` | fixed | [running-scan-taken-for-finished](bug-running-scan-taken-for-finished.md) |
| Feed, first | `unattended/submit_mixes_an_overwritten_file` | fixed | [two-acquisitions-in-one-file](bug-two-acquisitions-in-one-file.md) |
| Feed, first | `suspected/submit_sends_zeros_of_an_emptied_file` | fixed | [two-acquisitions-in-one-file](bug-two-acquisitions-in-one-file.md) |
| Feed, first | `unattended/refused_file_spoils_a_stalled_series` | fixed | [refused-file-spoils-a-series](bug-refused-file-spoils-a-series.md) |
| Feed, first | `detectors/two_senders_mix_one_scan` | open: designs weighed, none built | [two-senders-mix-one-scan](bug-two-senders-mix-one-scan.md) |
| Feed, first | `unattended/follow_locks_the_writer_out` | fixed | [readers-lock-the-writer-out](bug-readers-lock-the-writer-out.md) |
| Feed, first | `unattended/follow_ends_a_running_scan` | fixed | [running-scan-taken-for-finished](bug-running-scan-taken-for-finished.md) |
| Feed, first | `unattended/watch_ignores_linked_data_files` | fixed | [running-scan-taken-for-finished](bug-running-scan-taken-for-finished.md) |
| Feed, first | `suspected/watch_exports_part_of_a_paused_scan` | fixed | [running-scan-taken-for-finished](bug-running-scan-taken-for-finished.md) |
| Feed, first | `unattended/watch_drops_scan_that_it_cancelled` | fixed | [watch-mistakes-whose-scan-it-is](bug-watch-mistakes-whose-scan-it-is.md) |
| Feed, first | `unattended/watch_skips_scans_by_their_names` | fixed | [watch-skips-scans](bug-watch-skips-scans.md) |
| Feed, first | `unattended/watch_skips_unreadable_folders` | fixed | [watch-skips-scans](bug-watch-skips-scans.md) |
| Feed, first | `detectors/pva_frames_out_of_order` | fixed | [pva-frames-out-of-order](bug-pva-frames-out-of-order.md) |
| Feed, first | `detectors/pva_ignored_trigger_shifts_angles` | partly fixed | [pva-ignored-trigger](bug-pva-ignored-trigger.md) |
| Feed, first | `detectors/dectris_flats_of_a_missed_scan` | fixed | [dectris-break-overtakes-messages](bug-dectris-break-overtakes-messages.md) |
| Feed, first | `detectors/pva_darks_of_a_missed_scan` | fixed | [pva-break-leaves-no-trace](bug-pva-break-leaves-no-trace.md) |
| Feed, first | `detectors/pva_series_cut_short_called_whole` | fixed | [pva-break-leaves-no-trace](bug-pva-break-leaves-no-trace.md) |
| Feed, first | `detectors/dectris_series_cut_short_called_whole` | fixed | [dectris-break-overtakes-messages](bug-dectris-break-overtakes-messages.md) |
| Feed, first | `detectors/whole_scan_missed_with_no_loss` | fixed | [whole-scan-missed-with-no-loss](bug-whole-scan-missed-with-no-loss.md) |
| Feed | `suspected/followed_file_with_wrong_angles_is_exported` | fixed | [two-acquisitions-in-one-file](bug-two-acquisitions-in-one-file.md) |
| Feed | `unattended/watch_vouches_for_stale_results` | fixed | [watch-mistakes-whose-scan-it-is](bug-watch-mistakes-whose-scan-it-is.md) |
| Feed | `unattended/follow_misses_a_late_flip` | fixed | [two-acquisitions-in-one-file](bug-two-acquisitions-in-one-file.md) |
| Feed | `unattended/follow_keeps_wrong_metadata` | fixed | [two-acquisitions-in-one-file](bug-two-acquisitions-in-one-file.md) |
| Feed | `detectors/series_stopped_early_never_sent` | fixed | [series-stopped-early-never-sent](bug-series-stopped-early-never-sent.md) |
| Feed | `detectors/series_stopped_early_awaits_closing_flats` | not reached |  |
| Feed | `detectors/series_after_many_turns_never_sent` | fixed | [series-after-many-turns-never-sent](bug-series-after-many-turns-never-sent.md) |
| Feed | `detectors/killed_pva_bridge_loses_frames` | not reached |  |
| Feed | `detectors/damaged_state_strands_spool` | fixed | [damaged-state-strands-spool](bug-damaged-state-strands-spool.md) |
| Feed | `detectors/unreachable_lender_blocks_later_scans` | not reached |  |
| Feed | A3, of the kind: A killed bridge loses frames. A damaged file, or one scan's lender, holds up the whole spool | not reached | |
| Feed | `detectors/pva_early_edit_drops_darks` | fixed | [pva-early-edit-drops-darks](bug-pva-early-edit-drops-darks.md) |
| Feed | `detectors/unfitting_darks_taken_as_zero` | fixed | [unfitting-darks-taken-as-zero](bug-unfitting-darks-taken-as-zero.md) |
| Feed | `unattended/watch_resends_a_deleted_scan` | fixed | [watch-mistakes-whose-scan-it-is](bug-watch-mistakes-whose-scan-it-is.md) |
| Feed | `unattended/watch_resends_all_after_new_flats` | fixed | [watch-mistakes-whose-scan-it-is](bug-watch-mistakes-whose-scan-it-is.md) |
| Feed | `unattended/watch_is_late_with_a_dead_last_row` | fixed | [running-scan-taken-for-finished](bug-running-scan-taken-for-finished.md) |
| Feed | `unattended/follow_waits_a_minute_without_theta` | open: a shorter wait would miss late angles |  |
| Finish, first | `series/late_frame_deadlocks_the_workers` | not reached |  |
| Finish, first | `sectors/closing_flats_jam_staging` | fixed | [closing-flats-jam-staging](bug-closing-flats-jam-staging.md) |
| Finish, first | `leader/queued_reruns_keep_cluster_leaderless` | not reached |  |
| Finish, first | `leader/reruns_of_two_groups_depose_leader` | open, although its script has passed |  |
| Finish, first | `viewers/viewing_keeps_what_it_served` | fixed | [viewing-keeps-what-it-served](bug-viewing-keeps-what-it-served.md) |
| Finish, first | `series/late_frame_leaves_series_unfinished` | fixed | [late-frame-leaves-series-unfinished](bug-late-frame-leaves-series-unfinished.md) |
| Finish | `copies/left_store_stops_scan` | fixed | [left-store-stops-scan](bug-left-store-stops-scan.md) |
| Finish | `sectors/departed_store_fails_the_scan` | not reached |  |
| Finish | `history/losing_a_vote_stalls_the_ledger` | not reached |  |
| Finish | A36, A37, of the kind: A busy leader loses the lead. A ledger member that loses its vote can stall the rest | not reached | |
| Finish | `suspected/third_rack_stops_the_fallback` | fixed | [third-rack-stops-the-fallback](bug-third-rack-stops-the-fallback.md) |
| Finish | `sectors/forks_outgrow_the_container` | not reached |  |
| Finish | `sectors/spilled_scan_thrashes_in_exact_pass` | not reached |  |
| Finish | `sectors/scratch_disk_errors_kill_the_worker` | not reached |  |
| Finish | `viewers/hung_archive_stalls_other_views` | not reached |  |
| Finish | `viewers/hung_disk_stalls_sound_stores_views` | not reached |  |
| Finish | `viewers/cut_off_home_keeps_its_chunks` | not reached |  |
| Finish | `viewers/silent_store_stalls_zarr` | not reached |  |
| Finish | `viewers/killed_viewing_parent_never_returns` | not reached |  |
| Finish | `viewers/client_gives_up_on_a_slow_region` | not reached |  |
| Finish | `viewers/crowd_of_viewers_gets_refused` | not reached |  |
| Finish | `limits/archived_wide_slice_cannot_be_read` | not reached |  |
| Finish | `outside/conda_python_pins_view_cache` | not reached |  |
| Finish | `series/ended_series_cannot_be_exported` | not reached |  |
| Finish | `unattended/ended_series_cannot_be_exported` | not reached |  |
| Finish | `series/one_lost_frame_stops_export_of_frames` | not reached |  |
| Finish | `suspected/eight_failed_volumes_end_a_series` | not reached |  |
| Finish | `suspected/volume_lacking_a_frame_cannot_be_made` | not reached |  |
| Finish | `series/rerun_of_short_series_refused` | not reached |  |
| Finish | `series/sweep_of_series_rerun_fails` | not reached |  |
| Finish | P3, P4, P9, of the kind: A series' volumes cannot be made, re-run or swept | not reached | |
| Finish | `series/preview_keeps_series_from_stalling` | not reached |  |
| Finish | `detectors/client_volumes_never_returns` | not reached |  |
| Finish | `sectors/center_guess_stops_small_previews` | not reached |  |
| Finish | `commands/measured_angles_give_no_running_report` | not reached |  |
| Finish | `commands/one_missing_frame_freezes_report` | not reached |  |
| Finish | P7, of the kind: A running scan gets no preview, cuts or report | not reached | |
| Finish | A35, A39, A42, A44, of the kind: Requests time out after a loss of power. An upgrade fails a half published scan. A member's recovery is untried, and repairs can take a stalled scan's room | not reached | |
| Operate, first | `recovery/rebuild_invents_volumes` | fixed | [rebuild-invents-volumes](bug-rebuild-invents-volumes.md) |
| Operate, first | `suspected/takeover_in_rebuild_invents_volumes` | fixed | [rebuild-invents-volumes](bug-rebuild-invents-volumes.md) |
| Operate, first | `recovery/one_unreadable_folder_stops_rebuild` | fixed | [one-bad-item-stops-rebuild](bug-one-bad-item-stops-rebuild.md) |
| Operate, first | `outside/rotten_bundle_stops_rebuild` | fixed | [one-bad-item-stops-rebuild](bug-one-bad-item-stops-rebuild.md) |
| Operate, first | `recovery/rebuild_skips_the_archive` | fixed | [one-bad-item-stops-rebuild](bug-one-bad-item-stops-rebuild.md) |
| Operate | `recovery/rebuild_forgets_deletions` | not reached |  |
| Operate | `suspected/deleted_scan_stays_on_an_old_disk` | not reached |  |
| Operate | `suspected/restore_reorders_publications` | open, although its script has passed |  |
| Operate | A90, of the kind: A restore reorders publications, so a reader misses slices | not reached | |
| Operate | `recovery/restore_unarchives_a_series` | fixed | [rebuild-invents-volumes](bug-rebuild-invents-volumes.md) |
| Operate | `suspected/restored_series_called_unreachable` | open, although its script has passed |  |
| Operate | `recovery/rebuild_announces_deleted_scans` | fixed | [rebuild-invents-volumes](bug-rebuild-invents-volumes.md) |
| Operate | `recovery/upgrade_rewrites_who_made_a_scan` | not reached |  |
| Operate | `recovery/manual_cannot_restore_a_series` | fixed | [backup-at-a-series-end](bug-backup-at-a-series-end.md) |
| Operate | `recovery/serve_without_forgets_the_first` | not reached |  |
| Operate | `copies/hung_disk_drain_waits_for_scan` | not reached |  |
| Operate | `copies/detached_disk_never_drains` | not reached |  |
| Operate | `copies/refused_frame_blocks_drain` | not reached |  |
| Operate | `series/refused_frame_blocks_a_drain` | not reached |  |
| Operate | `sectors/drafts_hold_up_a_drain` | not reached |  |
| Operate | `recovery/dead_store_can_never_leave` | not reached |  |
| Operate | `limits/wide_slice_never_drains` | not reached |  |
| Operate | A45, of the kind: A drain or a `leave` never ends | not reached | |
| Operate | `recovery/refused_leave_drains_a_store` | not reached |  |
| Operate | `outside/versioned_bucket_stops_archiving` | not reached |  |
| Operate | `outside/full_bucket_cannot_be_emptied` | not reached |  |
| Operate | `outside/throttled_bucket_grows_for_ever` | not reached |  |
| Operate | `outside/quoted_etag_spins_for_ever` | not reached |  |
| Operate | `outside/begin_archive_never_checks_listing` | not reached |  |
| Operate | `outside/newer_python_cannot_read_bucket` | not reached |  |
| Operate | `outside/hung_bucket_keeps_store_from_stopping` | not reached |  |
| Admit, first | `admission/fast_series_delays_others` | not reached |  |
| Admit, first | `admission/reader_of_later_scan_takes_the_link` | not reached |  |
| Admit | `admission/sectors_take_the_link_unforeseen` | not reached |  |
| Admit | `admission/second_pass_delays_others` | not reached |  |
| Admit | `sectors/second_pass_misses_the_deadline` | not reached |  |
| Admit | `admission/frames_of_zeros_delay_others` | not reached |  |
| Admit | `admission/slow_cold_scan_delays_others` | not reached |  |
| Admit | A62, of the kind: Work that no forecast has goes first: early sectors, second passes, restarted sums, and a scan that lost time | not reached | |
| Admit | `admission/series_with_gaps_delays_others` | not reached |  |
| Admit | `admission/overlapping_windows_are_late` | not reached |  |
| Admit | `admission/series_with_flats_last_is_late` | not reached |  |
| Admit | `admission/phase_sweep_misses_deadline` | not reached |  |
| Admit | A55, of the kind: Series and sweeps are forecast wrongly | not reached | |
| Admit | `outside/series_rerun_ignores_slow_archive` | not reached |  |
| Admit | `outside/slowest_archive_counts_as_instant` | open, although its script has passed |  |
| Admit | `admission/rerun_of_stalled_series_blocks_scans` | not reached |  |
| Admit | `admission/unfinished_series_blocks_other_groups` | not reached |  |
| Admit | `admission/takeover_restarts_a_series` | not reached |  |
| Admit | `admission/series_backlog_is_backed_up` | not reached |  |
| Admit | A52, A54, A56, A57, A58, of the kind: Stores that are short of CPU or disk make scans late, and promised times are missed under load | not reached | |
| Admit | `overload/slow_worker_never_backed_up` | not reached |  |
| Admit | A53, of the kind: The long day has never passed | not reached | |
| Tell, first | `viewers/old_token_outlives_change_of_secret` | fixed | [old-token-outlives-change-of-secret](bug-old-token-outlives-change-of-secret.md) |
| Tell, first | P1, of the kind: The page's link to one volume opens the whole series | fixed | |
| Tell | `viewers/link_answers_after_410` | not reached |  |
| Tell | A47, A49, of the kind: A link answers after its scan's 410. The operator's links cannot be revoked, and the manual sends that token to the stores | not reached | |
| Tell | `viewers/convoy_mixes_up_its_answers` | not reached |  |
| Tell | `series/archived_event_comes_too_early` | not reached |  |
| Tell | `history/archived_event_of_series_is_early` | not reached |  |
| Tell | `series/rerun_counts_frames_never_sent` | not reached |  |
| Tell | `history/rerun_of_series_miscounts_frames` | not reached |  |
| Tell | `series/late_finish_counts_as_missed_deadline` | not reached |  |
| Tell | `history/late_finish_counts_as_missed_deadline` | not reached |  |
| Tell | `history/takeover_gives_series_a_false_tail` | not reached |  |
| Tell | P5, P8, P11, of the kind: A series' counts, tail and deadline are false | not reached | |
| Tell | `viewers/store_never_refuses_broken_heads` | not reached |  |
| Tell | `viewers/crawling_reader_is_never_dropped` | not reached |  |
| Tell | `history/finish_beside_delete_hits_assertion` | not reached |  |
| Tell | `copies/deletion_logs_a_false_restore` | not reached |  |
| Tell | `commands/rerun_names_replaced_sources` | not reached |  |
| Tell | `commands/volume_commands_give_no_reason` | not reached |  |
| Tell | A31, A34, A63, of the kind: Errors, logs, recipes and advice mislead | not reached | |
| Tell | `commands/openapi_lacks_parts_of_interface` | not reached |  |
| Tell | A65 to A71, of the kind: The documents are untrue, or disagree | not reached | |

## Further fixes

- [a-step-that-took-no-time](bug-a-step-that-took-no-time.md): A step that took no time failed its task.
- [archive-on-one-disk](bug-archive-on-one-disk.md): The stores gave up their copies for an archive on one disk.
- [cancelled-frame-is-still-read](bug-cancelled-frame-is-still-read.md): A cancelled `put_frame` still read its pixels.
- [copies-wait-for-other-work](bug-copies-wait-for-other-work.md): Missing copies waited for other work, with no bound.
- [fresh-file-called-changed](bug-fresh-file-called-changed.md): A fresh file was said to have changed.
- [link-to-a-volume-opens-the-series](bug-link-to-a-volume-opens-the-series.md): The page's link to one volume opened the whole series.
- [old-spool-drops-previous-darks](bug-old-spool-drops-previous-darks.md): A scan in a spool of 0.7.0 got a dark level of zero.
- [probe-divides-by-zero](bug-probe-divides-by-zero.md): A worker's probe could divide by zero.
