# The bugs of 0.9.0

This is the state of every bug that is known in a298c45c, or was found in its fixes. [The known issues](../docs/known-issues.md) have the open ones.

## What the fixes cost

[The quarter scan](../docs/performance.md#a-quarter-scan-on-one-machine) ran three times in turn with a298c45c, on 32 virtual cores. Every slice was right.

| Commit | Tail, s | The nodes' core-seconds |
|---|---|---|
| a298c45c | 6.61, 3.18, 2.26 | 245, 186, 171 |
| d53b558f | 3.64, 2.64, 2.01 | 199, 183, 172 |

With one coordinator, and so with SQLite, a later commit gave this. Every slice was right again.

| Commit | Tail, s | The nodes' core-seconds | Recording a frame, ms | Acknowledgements at p50, s |
|---|---|---|---|---|
| a298c45c | 7.45, 3.74, 2.35 | 254, 188, 180 | 7, 48, 54 | 2.89, 0.25, 0.27 |
| 7a4b7658 | 4.05, 2.64, 2.19 | 192, 176, 171 | 73, 120, 108 | 0.44, 0.39, 0.36 |

With three coordinators again, and once stores also saved marks for etcd and receipts of frames, it gave this. Every slice was right.

| Commit | Tail, s | First look, s | The nodes' core-seconds | Recording a frame, ms | Acknowledgements at p99, s |
|---|---|---|---|---|---|
| a298c45c | 8.60, 4.01, 2.42 | 6.12, 2.60, 1.14 | 291, 216, 188 | 57, 131, 126 | 5.15, 0.90, 0.74 |
| 87cede87 | 5.08, 3.17, 3.16 | 4.44, 2.88, 2.63 | 228, 195, 193 | 161, 196, 191 | 2.46, 1.24, 1.10 |

Tails and CPU differ more between runs than between versions. Recording a frame takes about 65 ms longer, probably for those syncs. In the last two runs of each, the sender's backlog rose from 290 and 233 frames to 398 and 369.
The data was in memory, so a real disk's syncs come on top.

A followed scan's tail rose from about 1 s to between 4.0 and 6.6 s, which was not timed in turn. Each entry has its other costs.

## New bugs

Models found these while testing from outside. Their records of requests under faults showed no lost frame and no wrong slice, and nearly all finds came from reading the code.
**Every group of fixes that was tested had bugs of its own.** The first eight models found 45. Of the next nine, three found 20 in new parts, and six found 33 in the latest fixes.
Those included a sound sheet that lost 60 views, a sound fly scan that lost 200 projections, and `watch` cancelling another command's scan.

Of eight more, three found 22, with two losses of acknowledged frames after a restore. The other five found 23 in the latest fixes. Two fixes were worse than their bugs, and were undone:
rounding by the noise made scans late, and a keener judge of two senders failed sound scans. With it went the catching of a retake over plain HTTP that stops at its first 409.

The [further entries](#further-entries) tell of those that are fixed. These are not:

| Bug | State |
|---|---|
| `rebuild` leaves out a frame if another store had answered 503 for other pixels in its place | Open if the disk with its receipt was lost too |
| Blocked views at the ends of half a turn spoil the centre | Not attempted. The search could skip them |
| A coarse clock passes for an ignored trigger | Open at just over one tick a frame |
| A group's resumed scans exceed its share | They wait for a place, until they have all their frames |
| A clean restart of the pvAccess bridge, just after a scan's flats, leaves that scan in the spool | `deliver` sends it. In 0.9.0 it began without its darks |
| A sound file that begins with a wide step from 0 is refused | Rarer now. It is the price of [finding unwritten angles](bug-angles-guessed-in-files.md) |
| One of two heights is refused, if its frames also fit a stage that turned on | The refusal gives the flag for each reading |
| zarr-python 2 reads zeros while a coordinator is down, and tensorstore follows no redirect | The readers cause both. Only documented |

## Changed checks

Models that wrote none of them read the changes to the checks of a298c45c, up to f495d9ac. The first found four weaker ones, and its stricter forms have replaced them. One had hidden a real bug.
The second named eight. [A third](review-of-changed-checks.md) covers what was done about those, all changes up to 87cede87, and the eased checks of 0.9.0.
By its verdict A73 to A75, A78, A79, A83 and A84 are restored, and A76, A77, A82 and A85 only partly. A80 and A81 have other demands now.
A fourth read the changes up to 393ee073, and accepted the replacement of `restored_series_called_unreachable`. It found four weaker files, which now have the forms that it asked for.

`overload --scarce stores` passes only with a slower pace, and the old one is an expected failure. The five promises that had been narrowed have their words back.
[Two of them](bug-two-promises-were-narrowed.md) still do not hold in every case.

The second accepted the proofs that nothing can be done for an abandoned scan's room, for two old disks, or for triggers without tomoscan, and that flats need no scaling. For the second, `no_orphans` has a new exception.
It doubts that a series' run allows 900 s to mend damage, that its audit merges folders, and that a late `theta` is missed.

`test_the_operator_s_word_on_a_member_holds_for_the_nodes_on_its_host` failed twice by chance. A race in `serve-without` was blamed, and a fix for that did not help and was undone.
The marks showed that one stand-in node had been served, and had then stopped calling. The other waits for such a call. Both now keep calling, as real nodes do.

## What is not verified

The scripts last ran by section, on several commits from 715e8f1c on, and on a crowded machine.

| Section | Pass | With `--control` | The others |
|---|---|---|---|
| Keep and Operate | 50 of 51 | 50 | `restored_series_called_unreachable` expects frames to be lost, and has a replacement |
| Compute | 33 of 33 | 33 | |
| Feed | 34 of 36 | 36 | `two_senders_mix_one_scan` cannot pass. `killed_pva_bridge_loses_frames` passed 12 of 17 runs on three cores |
| Finish | 34 of 34 | 34 | |
| Admit | 16 of 17 | 17 | `second_pass_misses_the_deadline` took 45.35 s against 45, and 42.9 s alone |
| Tell | 17 of 17 | 17 | |
| Fixed in earlier releases | 177 of 180 | Not run | `slow_worker_never_backed_up` is refused. So was the scan of `repair_takes_running_scans_room`. That of `deadline_reported_kept` seems to have ended just before its fault |

- `overload` passed for all five resources on 88022a29. `link` and `memory` later failed twice on crowded cores, mostly by refusing work that fits. So did the short `day`, once.
- Seeds 101 and 104 passed. Seed 1 broke three rules once on shared cores, and then passed alone. Seeds 20 and 28 failed on crowded cores. No cause is proven.
- The outside record judges 173 of the 445 promises. On ba9c3b4f its only breach was a sound scan that failed as a mixture, and it has not run since that judge was changed.
- A loaded upgrade from 0.9.0, with going back and finalising, passed once on the code of 87498720.
- The fixes after ba9c3b4f have not been tested from outside. Several new tests of rebuilds and bridges were never seen to fail, and the fix for a rebuild without its archive has no test.
- No test catches the undoing of 68dd7752, or of the centre review's exception for opaque parts.
- etcd's quota, an archive on NFS, and pvAccess spools from before 0.9.0 have not been tried.

## Leads

These come from reading, or were seen once. [Copies](bug-leads-on-copies-and-recovery.md), [the leader](leads-on-the-leader-and-limits.md) and [the connectors](connector-leads.md) have lists of their own.

- A cancelled, archived series' report sometimes changes after a restore. Data was called lost for 1.5 s around a bucket's outage after one.
- After going back to 0.9.0, a re-run's recipe had other angles than its original's, with the same bytes.
- Before the last changes to the engine, one full turn's right centre was overruled, and two plates lost sound views.
- In one overloaded run, most frames timed out for 100 s after the faults had ended. A frame that was sent just as a rack paused got no answer for 30 s.
- A sweep of 100,000 measured projections was unfinished after 100 s, while `time_left_s` said 0.4. With 600 stalled scans of so many angles, `rebuild` took over 150 s.
- While scans lack their manifests, `ready` may time out on their repair, and not say `Data is LOST` as the steps for restoring data expect.
- When 900 scans resume, lists call some stalled for 10 s. A `DELETE` during a rebuild makes it name that scan as lacking.
- Two senders may mix one's flats with the other's projections. A slow followed scan may stall while it awaits `theta`.

## The known bugs

Each linked entry names its tests. A and P are rows of the lists of admitted faults and of the page's.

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
| Keep | `suspected/lost_ledger_drops_unfinished_scans` | fixed | [lost-ledger-strands-unfinished-scans](bug-lost-ledger-strands-unfinished-scans.md) |
| Keep | `recovery/rebuild_gives_up_on_a_slow_scan` | fixed | [rebuild-invents-volumes](bug-rebuild-invents-volumes.md) |
| Keep | `suspected/ledger_snapshot_serves_the_past` | fixed, but for what [cannot be noticed](../docs/ledger.md#limits) | [snapshot-serves-the-past](bug-snapshot-serves-the-past.md) |
| Keep | `copies/missing_copy_waits_for_grace` | fixed | [missing-copy-waits-for-grace](bug-missing-copy-waits-for-grace.md) |
| Keep | `history/running_series_lacks_third_copies` | fixed | [running-series-lacks-third-copies](bug-running-series-lacks-third-copies.md) |
| Keep | `outside/failed_mend_waits_for_next_scrub` | fixed | [second-copies-on-a-bare-mount-point](bug-second-copies-on-a-bare-mount-point.md) |
| Keep | A5, of the kind: Missing copies wait: for another holder's grace, behind a group's small scans, on busy stores, or for the next scrub | fixed |  |
| Keep | A10, of the kind: Missing copies wait: for another holder's grace, behind a group's small scans, on busy stores, or for the next scrub | fixed, unless the third copies would not all fit | [third-copies-stop-at-the-mark](bug-third-copies-stop-at-the-mark.md) |
| Keep | `series/running_series_leaves_the_stores` | fixed | [running-series-leaves-the-stores](bug-running-series-leaves-the-stores.md) |
| Keep | `outside/rotten_slices_never_recomputed` | fixed | [rotten-slices-never-recomputed](bug-rotten-slices-never-recomputed.md) |
| Keep | `suspected/upgrade_leaves_lost_slices_lost` | fixed | [lost-slice-of-0.8-stays-lost](bug-lost-slice-of-0.8-stays-lost.md) |
| Keep | A7, of the kind: Archiving may leave both copies on one plain disk. A folder may get new data before its format's mark | fixed for new archives. Those in use go on working, and may have one disk |  |
| Keep | A11, of the kind: Archiving may leave both copies on one plain disk. A folder may get new data before its format's mark | fixed |  |
| Compute, first | `sectors/late_frame_hides_skipped_blanks` | fixed | [late-frame-hides-skipped-blanks](bug-late-frame-hides-skipped-blanks.md) |
| Compute, first | `suspected/damaged_scratch_gives_wrong_slices` | fixed | [damaged-scratch](bug-damaged-scratch.md) |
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
| Compute, first | A28, of the kind: `export --stack` swaps, shifts, darkens or drops slices | fixed, unless the details are lost in the noise of the whole overlap | [stack-goes-by-four-slices](bug-stack-goes-by-four-slices.md) |
| Compute, first | `sectors/sweep_drops_closing_flats` | fixed | [sweep-drops-closing-flats](bug-sweep-drops-closing-flats.md) |
| Compute, first | `viewers/restored_ledger_gives_zeros` | fixed | [restored-ledger-gives-zeros](bug-restored-ledger-gives-zeros.md) |
| Compute | `series/volume_forgets_measured_angles` | fixed | [volumes-forget-their-frames](bug-volumes-forget-their-frames.md) |
| Compute | `series/volume_forgets_blank_frames` | fixed | [volumes-forget-their-frames](bug-volumes-forget-their-frames.md) |
| Compute | `suspected/failed_volume_forgets_its_reason` | fixed | [volumes-forget-their-frames](bug-volumes-forget-their-frames.md) |
| Compute | `inputs/series_recipe_forgets_spoilt_volumes` | fixed | [results-drop-warnings-of-volumes](bug-results-drop-warnings-of-volumes.md) |
| Compute | `commands/series_export_drops_warnings` | fixed | [results-drop-warnings-of-volumes](bug-results-drop-warnings-of-volumes.md) |
| Compute | P2, of the kind: A volume forgets its measured angles, its skipped frames and why it failed. Exports and the page drop its warnings | fixed |  |
| Compute | `series/missing_volume_called_complete` | fixed | [volumes-forget-their-frames](bug-volumes-forget-their-frames.md) |
| Compute | `series/exported_frames_give_other_volumes` | fixed | [files-forget-their-series](bug-files-forget-their-series.md) |
| Compute | `unattended/exported_series_forgets_first_projection` | fixed | [files-forget-their-series](bug-files-forget-their-series.md) |
| Compute | `commands/simulated_file_forgets_its_windows` | fixed | [files-forget-their-series](bug-files-forget-their-series.md) |
| Compute | `inputs/late_rings_ignore_filled_pixels` | fixed | [late-rings-ignore-filled-pixels](bug-late-rings-ignore-filled-pixels.md) |
| Compute | A16, of the kind: A late correction is 17 times over its bound if a pixel sticks | one more cause is fixed. The rest was tried, and failed | [a-30th-of-the-noise](bug-a-30th-of-the-noise.md) |
| Compute | `commands/rerun_of_one_turn_keeps_blended_centre` | fixed | [rerun-keeps-what-it-replaces](bug-rerun-keeps-what-it-replaces.md) |
| Compute | P6, P10, of the kind: A re-run of one turn keeps the centre of both. The page sweeps another volume, or re-runs other rows, than those on show | fixed |  |
| Compute | `sectors/measured_angles_freeze_previews` | fixed | [measured-angles-freeze-previews](bug-measured-angles-freeze-previews.md) |
| Compute | `commands/sweep_mixes_pictures_of_other_settings` | fixed | [sweep-mixes-pictures](bug-sweep-mixes-pictures.md) |
| Compute | A13, A14, of the kind: The centre is wrong with no doubt, as in 4 of 30 half acquisitions of parallel sheets, or is not the better one that its warning names | partly fixed: none of 1,480 hard scans is wrong without a doubt, but 109 are with one |  |
| Compute | A15, A20, A26, A27, A30, A32, of the kind: Mislabelled flats, bad frames, a tilt or guessed angles give wrong slices, some with no warning | partly fixed. Faint samples in flats, shuffled faint frames, A26 and a first angle were tried, and failed | [range-stretches-over-a-stopped-scan](bug-range-stretches-over-a-stopped-scan.md) |
| Compute | `inputs/four_axes_only_in_plain_dxchange` | fixed | [four-axes-only-in-plain-dxchange](bug-four-axes-only-in-plain-dxchange.md) |
| Compute | `inputs/series_with_both_end_points_refused` | fixed | [series-with-both-end-points-refused](bug-series-with-both-end-points-refused.md) |
| Compute | `inputs/picked_height_is_called_helical` | fixed | [picked-height-is-called-helical](bug-picked-height-is-called-helical.md) |
| Compute | `inputs/short_scan_of_a_pin_refused` | fixed | [short-scan-of-a-pin-refused](bug-short-scan-of-a-pin-refused.md) |
| Compute | `inputs/rounded_angles_through_zero_refused` | fixed | [rounded-angles-through-zero-refused](bug-rounded-angles-through-zero-refused.md) |
| Compute | `inputs/late_projections_cannot_be_picked` | fixed | [late-projections-cannot-be-picked](bug-late-projections-cannot-be-picked.md) |
| Feed, first | `unattended/follow_mixes_two_acquisitions` | fixed | [two-acquisitions-in-one-file](bug-two-acquisitions-in-one-file.md) |
| Feed, first | `unattended/watch_mixes_a_retaken_folder` | fixed | [running-scan-taken-for-finished](bug-running-scan-taken-for-finished.md) |
| Feed, first | `unattended/submit_mixes_an_overwritten_file` | fixed | [two-acquisitions-in-one-file](bug-two-acquisitions-in-one-file.md) |
| Feed, first | `suspected/submit_sends_zeros_of_an_emptied_file` | fixed | [two-acquisitions-in-one-file](bug-two-acquisitions-in-one-file.md) |
| Feed, first | `unattended/refused_file_spoils_a_stalled_series` | fixed | [refused-file-spoils-a-series](bug-refused-file-spoils-a-series.md) |
| Feed, first | `detectors/two_senders_mix_one_scan` | partly fixed. Its script cannot pass, since its calls are those of a sound resumption | [two-senders-mix-one-scan](bug-two-senders-mix-one-scan.md) |
| Feed, first | `unattended/follow_locks_the_writer_out` | fixed | [readers-lock-the-writer-out](bug-readers-lock-the-writer-out.md) |
| Feed, first | `unattended/follow_ends_a_running_scan` | fixed | [running-scan-taken-for-finished](bug-running-scan-taken-for-finished.md) |
| Feed, first | `unattended/watch_ignores_linked_data_files` | fixed | [running-scan-taken-for-finished](bug-running-scan-taken-for-finished.md) |
| Feed, first | `suspected/watch_exports_part_of_a_paused_scan` | fixed | [running-scan-taken-for-finished](bug-running-scan-taken-for-finished.md) |
| Feed, first | `unattended/watch_drops_scan_that_it_cancelled` | fixed | [watch-mistakes-whose-scan-it-is](bug-watch-mistakes-whose-scan-it-is.md) |
| Feed, first | `unattended/watch_skips_scans_by_their_names` | fixed | [watch-skips-scans](bug-watch-skips-scans.md) |
| Feed, first | `unattended/watch_skips_unreadable_folders` | fixed | [watch-skips-scans](bug-watch-skips-scans.md) |
| Feed, first | `detectors/pva_frames_out_of_order` | fixed | [pva-frames-out-of-order](bug-pva-frames-out-of-order.md) |
| Feed, first | `detectors/pva_ignored_trigger_shifts_angles` | fixed. Among very uneven stamps only a doubt is listed, and now and then none | [pva-ignored-trigger](bug-pva-ignored-trigger.md), [ignored-trigger-with-no-doubt](bug-ignored-trigger-with-no-doubt.md) |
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
| Feed | `detectors/series_stopped_early_awaits_closing_flats` | fixed | [series-awaits-closing-flats](bug-series-awaits-closing-flats.md) |
| Feed | `detectors/series_after_many_turns_never_sent` | fixed | [series-after-many-turns-never-sent](bug-series-after-many-turns-never-sent.md) |
| Feed | `detectors/killed_pva_bridge_loses_frames` | fixed, unless the bridge is behind | [killed-pva-bridge-loses-places](bug-killed-pva-bridge-loses-places.md) |
| Feed | `detectors/damaged_state_strands_spool` | fixed | [damaged-state-strands-spool](bug-damaged-state-strands-spool.md) |
| Feed | `detectors/unreachable_lender_blocks_later_scans` | fixed | [unreachable-lender-blocks-later-scans](bug-unreachable-lender-blocks-later-scans.md) |
| Feed | A3, of the kind: A killed bridge loses frames. A damaged file, or one scan's lender, holds up the whole spool | partly fixed: frames are synced after 1 s |  |
| Feed | `detectors/pva_early_edit_drops_darks` | fixed | [pva-early-edit-drops-darks](bug-pva-early-edit-drops-darks.md) |
| Feed | `detectors/unfitting_darks_taken_as_zero` | fixed | [unfitting-darks-taken-as-zero](bug-unfitting-darks-taken-as-zero.md) |
| Feed | `unattended/watch_resends_a_deleted_scan` | fixed | [watch-mistakes-whose-scan-it-is](bug-watch-mistakes-whose-scan-it-is.md) |
| Feed | `unattended/watch_resends_all_after_new_flats` | fixed | [watch-mistakes-whose-scan-it-is](bug-watch-mistakes-whose-scan-it-is.md) |
| Feed | `unattended/watch_is_late_with_a_dead_last_row` | fixed | [running-scan-taken-for-finished](bug-running-scan-taken-for-finished.md) |
| Feed | `unattended/follow_waits_a_minute_without_theta` | fixed: it waits 45 s, and does not stall |  |
| Finish, first | `series/late_frame_deadlocks_the_workers` | fixed | [late-frame-deadlocks-the-workers](bug-late-frame-deadlocks-the-workers.md) |
| Finish, first | `sectors/closing_flats_jam_staging` | fixed | [closing-flats-jam-staging](bug-closing-flats-jam-staging.md) |
| Finish, first | `leader/queued_reruns_keep_cluster_leaderless` | fixed | [busy-leader-deposed](bug-busy-leader-deposed.md) |
| Finish, first | `leader/reruns_of_two_groups_depose_leader` | fixed | [busy-leader-deposed](bug-busy-leader-deposed.md) |
| Finish, first | `viewers/viewing_keeps_what_it_served` | fixed | [viewing-keeps-what-it-served](bug-viewing-keeps-what-it-served.md) |
| Finish, first | `series/late_frame_leaves_series_unfinished` | fixed | [late-frame-leaves-series-unfinished](bug-late-frame-leaves-series-unfinished.md) |
| Finish | `copies/left_store_stops_scan` | fixed | [left-store-stops-scan](bug-left-store-stops-scan.md) |
| Finish | `sectors/departed_store_fails_the_scan` | fixed | [departed-store-fails-the-scan](bug-departed-store-fails-the-scan.md) |
| Finish | `history/losing_a_vote_stalls_the_ledger` | fixed | [losing-a-vote-stalls-the-ledger](bug-losing-a-vote-stalls-the-ledger.md) |
| Finish | A36, A37, of the kind: A busy leader loses the lead. A ledger member that loses its vote can stall the rest | the cause is fixed. A rush of tiny frames still swamps stores that share their cores |  |
| Finish | `suspected/third_rack_stops_the_fallback` | fixed | [third-rack-stops-the-fallback](bug-third-rack-stops-the-fallback.md) |
| Finish | `sectors/forks_outgrow_the_container` | fixed | [forks-outgrow-the-container](bug-forks-outgrow-the-container.md) |
| Finish | `sectors/spilled_scan_thrashes_in_exact_pass` | fixed | [spilled-scan-thrashes](bug-spilled-scan-thrashes.md) |
| Finish | `sectors/scratch_disk_errors_kill_the_worker` | fixed | [damaged-scratch](bug-damaged-scratch.md) |
| Finish | `viewers/hung_archive_stalls_other_views` | fixed | [views-wait-for-each-other](bug-views-wait-for-each-other.md) |
| Finish | `viewers/hung_disk_stalls_sound_stores_views` | fixed | [views-wait-for-each-other](bug-views-wait-for-each-other.md) |
| Finish | `viewers/cut_off_home_keeps_its_chunks` | fixed | [cut-off-home](bug-cut-off-home.md) |
| Finish | `viewers/silent_store_stalls_zarr` | fixed | [views-wait-for-each-other](bug-views-wait-for-each-other.md) |
| Finish | `viewers/killed_viewing_parent_never_returns` | fixed | [viewing-parent-never-returns](bug-viewing-parent-never-returns.md) |
| Finish | `viewers/client_gives_up_on_a_slow_region` | fixed | [slow-region-taken-for-silence](bug-slow-region-taken-for-silence.md) |
| Finish | `viewers/crowd_of_viewers_gets_refused` | fixed | [crowd-of-viewers-refused](bug-crowd-of-viewers-refused.md) |
| Finish | `limits/archived_wide_slice_cannot_be_read` | fixed | [archived-wide-slice](bug-archived-wide-slice.md) |
| Finish | `outside/conda_python_pins_view_cache` | fixed | [conda-pins-view-cache](bug-conda-pins-view-cache.md) |
| Finish | `series/ended_series_cannot_be_exported` | fixed | [ended-series-cannot-be-exported](bug-ended-series-cannot-be-exported.md) |
| Finish | `unattended/ended_series_cannot_be_exported` | fixed | [ended-series-cannot-be-exported](bug-ended-series-cannot-be-exported.md) |
| Finish | `series/one_lost_frame_stops_export_of_frames` | fixed | [ended-series-cannot-be-exported](bug-ended-series-cannot-be-exported.md) |
| Finish | `suspected/eight_failed_volumes_end_a_series` | fixed | [eight-failures-end-a-series](bug-eight-failures-end-a-series.md), [crashed-worker-delays-a-verdict](bug-crashed-worker-delays-a-verdict.md) |
| Finish | `suspected/volume_lacking_a_frame_cannot_be_made` | fixed | [volume-lacking-a-frame](bug-volume-lacking-a-frame.md) |
| Finish | `series/rerun_of_short_series_refused` | fixed | [reruns-of-series-refused](bug-reruns-of-series-refused.md) |
| Finish | `series/sweep_of_series_rerun_fails` | fixed | [reruns-of-series-refused](bug-reruns-of-series-refused.md) |
| Finish | P3, P4, P9, of the kind: A series' volumes cannot be made, re-run or swept | fixed |  |
| Finish | `series/preview_keeps_series_from_stalling` | fixed | [preview-keeps-series-from-stalling](bug-preview-keeps-series-from-stalling.md) |
| Finish | `detectors/client_volumes_never_returns` | fixed | [client-mishandles-volumes](bug-client-mishandles-volumes.md) |
| Finish | `sectors/center_guess_stops_small_previews` | fixed | [center-guess-stops-small-previews](bug-center-guess-stops-small-previews.md) |
| Finish | `commands/measured_angles_give_no_running_report` | fixed | [running-report-freezes](bug-running-report-freezes.md) |
| Finish | `commands/one_missing_frame_freezes_report` | fixed | [running-report-freezes](bug-running-report-freezes.md) |
| Finish | P7, of the kind: A running scan gets no preview, cuts or report | fixed |  |
| Finish | A35, A39, A42, A44, of the kind: Requests time out after a loss of power. An upgrade fails a half published scan. A member's recovery is untried, and repairs can take a stalled scan's room | A35 is put down to the checker. A39 is fixed from 0.8.0 on. A42 holds. A44 has a proof that no fix is possible |  |
| Operate, first | `recovery/rebuild_invents_volumes` | fixed | [rebuild-invents-volumes](bug-rebuild-invents-volumes.md) |
| Operate, first | `suspected/takeover_in_rebuild_invents_volumes` | fixed | [rebuild-invents-volumes](bug-rebuild-invents-volumes.md) |
| Operate, first | `recovery/one_unreadable_folder_stops_rebuild` | fixed | [one-bad-item-stops-rebuild](bug-one-bad-item-stops-rebuild.md) |
| Operate, first | `outside/rotten_bundle_stops_rebuild` | fixed | [one-bad-item-stops-rebuild](bug-one-bad-item-stops-rebuild.md) |
| Operate, first | `recovery/rebuild_skips_the_archive` | fixed | [one-bad-item-stops-rebuild](bug-one-bad-item-stops-rebuild.md) |
| Operate | `recovery/rebuild_forgets_deletions` | fixed | [rebuild-forgets-deletions](bug-rebuild-forgets-deletions.md) |
| Operate | `suspected/deleted_scan_stays_on_an_old_disk` | fixed. Two old disks have a proof that no fix is possible | [rebuild-forgets-deletions](bug-rebuild-forgets-deletions.md) |
| Operate | `suspected/restore_reorders_publications` | fixed | [restore-reorders-publications](bug-restore-reorders-publications.md) |
| Operate | A90, of the kind: A restore reorders publications, so a reader misses slices | fixed |  |
| Operate | `recovery/restore_unarchives_a_series` | fixed | [rebuild-invents-volumes](bug-rebuild-invents-volumes.md) |
| Operate | `suspected/restored_series_called_unreachable` | fixed. Its script now reaches no verdict, since the frames that it expects to be lost come back | [restored-series-called-unreachable](bug-restored-series-called-unreachable.md) |
| Operate | `recovery/rebuild_announces_deleted_scans` | fixed | [rebuild-invents-volumes](bug-rebuild-invents-volumes.md) |
| Operate | `recovery/upgrade_rewrites_who_made_a_scan` | fixed | [upgrade-rewrites-who-made-a-scan](bug-upgrade-rewrites-who-made-a-scan.md) |
| Operate | `recovery/manual_cannot_restore_a_series` | fixed | [backup-at-a-series-end](bug-backup-at-a-series-end.md) |
| Operate | `recovery/serve_without_forgets_the_first` | fixed | [serve-without-forgets-the-first](bug-serve-without-forgets-the-first.md) |
| Operate | `copies/hung_disk_drain_waits_for_scan` | fixed | [drains-that-never-end](bug-drains-that-never-end.md) |
| Operate | `copies/detached_disk_never_drains` | fixed | [drains-that-never-end](bug-drains-that-never-end.md) |
| Operate | `copies/refused_frame_blocks_drain` | fixed | [drains-that-never-end](bug-drains-that-never-end.md) |
| Operate | `series/refused_frame_blocks_a_drain` | fixed | [drains-that-never-end](bug-drains-that-never-end.md) |
| Operate | `sectors/drafts_hold_up_a_drain` | fixed | [drains-that-never-end](bug-drains-that-never-end.md) |
| Operate | `recovery/dead_store_can_never_leave` | fixed | [drains-that-never-end](bug-drains-that-never-end.md) |
| Operate | `limits/wide_slice_never_drains` | fixed | [drains-that-never-end](bug-drains-that-never-end.md) |
| Operate | A45, of the kind: A drain or a `leave` never ends | fixed |  |
| Operate | `recovery/refused_leave_drains_a_store` | fixed | [refused-leave-drains-a-store](bug-refused-leave-drains-a-store.md) |
| Operate | `outside/versioned_bucket_stops_archiving` | fixed | [versioned-bucket-stops-archiving](bug-versioned-bucket-stops-archiving.md) |
| Operate | `outside/full_bucket_cannot_be_emptied` | fixed | [full-bucket-cannot-be-emptied](bug-full-bucket-cannot-be-emptied.md) |
| Operate | `outside/throttled_bucket_grows_for_ever` | fixed | [throttled-bucket-grows-for-ever](bug-throttled-bucket-grows-for-ever.md) |
| Operate | `outside/quoted_etag_spins_for_ever` | fixed | [quoted-etag-spins-for-ever](bug-quoted-etag-spins-for-ever.md) |
| Operate | `outside/begin_archive_never_checks_listing` | fixed | [quoted-etag-spins-for-ever](bug-quoted-etag-spins-for-ever.md) |
| Operate | `outside/newer_python_cannot_read_bucket` | fixed | [newer-python-cannot-read-bucket](bug-newer-python-cannot-read-bucket.md) |
| Operate | `outside/hung_bucket_keeps_store_from_stopping` | fixed | [hung-bucket-keeps-store-from-stopping](bug-hung-bucket-keeps-store-from-stopping.md) |
| Admit, first | `admission/fast_series_delays_others` | fixed | [fast-series-delays-others](bug-fast-series-delays-others.md) |
| Admit, first | `admission/reader_of_later_scan_takes_the_link` | fixed | [reader-takes-the-link](bug-reader-takes-the-link.md) |
| Admit | `admission/sectors_take_the_link_unforeseen` | fixed | [unforeseen-work-goes-first](bug-unforeseen-work-goes-first.md) |
| Admit | `admission/second_pass_delays_others` | fixed | [unforeseen-work-goes-first](bug-unforeseen-work-goes-first.md) |
| Admit | `sectors/second_pass_misses_the_deadline` | fixed for phase retrieval with closing flats | [second-pass-misses-the-deadline](bug-second-pass-misses-the-deadline.md) |
| Admit | `admission/frames_of_zeros_delay_others` | fixed | [unforeseen-work-goes-first](bug-unforeseen-work-goes-first.md) |
| Admit | `admission/slow_cold_scan_delays_others` | fixed | [unforeseen-work-goes-first](bug-unforeseen-work-goes-first.md) |
| Admit | A62, of the kind: Work that no forecast has goes first: early sectors, second passes, restarted sums, and a scan that lost time | fixed |  |
| Admit | `admission/series_with_gaps_delays_others` | fixed | [series-forecast-as-even-load](bug-series-forecast-as-even-load.md) |
| Admit | `admission/overlapping_windows_are_late` | fixed | [series-forecast-as-even-load](bug-series-forecast-as-even-load.md) |
| Admit | `admission/series_with_flats_last_is_late` | fixed | [series-forecast-as-even-load](bug-series-forecast-as-even-load.md) |
| Admit | `admission/phase_sweep_misses_deadline` | fixed | [margins-miscounted](bug-margins-miscounted.md) |
| Admit | A55, of the kind: Series and sweeps are forecast wrongly | open, and not attempted. It did not show in five runs |  |
| Admit | `outside/series_rerun_ignores_slow_archive` | fixed | [slow-archive-counts-as-quick](bug-slow-archive-counts-as-quick.md) |
| Admit | `outside/slowest_archive_counts_as_instant` | fixed | [slow-archive-counts-as-quick](bug-slow-archive-counts-as-quick.md) |
| Admit | `admission/rerun_of_stalled_series_blocks_scans` | fixed | [stopped-series-keeps-others-out](bug-stopped-series-keeps-others-out.md) |
| Admit | `admission/unfinished_series_blocks_other_groups` | fixed | [stopped-series-keeps-others-out](bug-stopped-series-keeps-others-out.md) |
| Admit | `admission/takeover_restarts_a_series` | fixed | [takeover-restarts-a-series](bug-takeover-restarts-a-series.md) |
| Admit | `admission/series_backlog_is_backed_up` | fixed | [series-backlog-is-backed-up](bug-series-backlog-is-backed-up.md) |
| Admit | A52, A54, A56, A57, A58, of the kind: Stores that are short of CPU or disk make scans late, and promised times are missed under load | A57's readers are fixed, and A52 and A56 partly. Their rest and A54 were tried, and failed. A58 was not attempted | [refusals-wait-behind-readers](bug-refusals-wait-behind-readers.md) |
| Admit | `overload/slow_worker_never_backed_up` | fixed | [forecasts-left-open](bug-forecasts-left-open.md) |
| Admit | A53, of the kind: The long day has never passed | open: its last run kept the limits on memory, but not those on open files or, on shared cores, on time |  |
| Tell, first | `viewers/old_token_outlives_change_of_secret` | fixed | [old-token-outlives-change-of-secret](bug-old-token-outlives-change-of-secret.md) |
| Tell, first | P1, of the kind: The page's link to one volume opens the whole series | fixed |  |
| Tell | `viewers/link_answers_after_410` | fixed | [link-answers-after-410](bug-link-answers-after-410.md) |
| Tell | A47, A49, of the kind: A link answers after its scan's 410. The operator's links cannot be revoked, and the manual sends that token to the stores | fixed |  |
| Tell | `viewers/convoy_mixes_up_its_answers` | fixed | [convoy-mixes-answers](bug-convoy-mixes-answers.md) |
| Tell | `series/archived_event_comes_too_early` | fixed | [series-tells-false-figures](bug-series-tells-false-figures.md) |
| Tell | `history/archived_event_of_series_is_early` | fixed | [series-tells-false-figures](bug-series-tells-false-figures.md) |
| Tell | `series/rerun_counts_frames_never_sent` | fixed | [series-tells-false-figures](bug-series-tells-false-figures.md) |
| Tell | `history/rerun_of_series_miscounts_frames` | fixed | [series-tells-false-figures](bug-series-tells-false-figures.md) |
| Tell | `series/late_finish_counts_as_missed_deadline` | fixed | [series-tells-false-figures](bug-series-tells-false-figures.md) |
| Tell | `history/late_finish_counts_as_missed_deadline` | fixed | [series-tells-false-figures](bug-series-tells-false-figures.md) |
| Tell | `history/takeover_gives_series_a_false_tail` | fixed | [series-tells-false-figures](bug-series-tells-false-figures.md) |
| Tell | P5, P8, P11, of the kind: A series' counts, tail and deadline are false | fixed |  |
| Tell | `viewers/store_never_refuses_broken_heads` | fixed | [broken-heads-and-crawling-readers](bug-broken-heads-and-crawling-readers.md) |
| Tell | `viewers/crawling_reader_is_never_dropped` | fixed | [broken-heads-and-crawling-readers](bug-broken-heads-and-crawling-readers.md) |
| Tell | `history/finish_beside_delete_hits_assertion` | fixed | [series-tells-false-figures](bug-series-tells-false-figures.md) |
| Tell | `copies/deletion_logs_a_false_restore` | fixed | [deletion-logs-a-false-restore](bug-deletion-logs-a-false-restore.md) |
| Tell | `commands/rerun_names_replaced_sources` | fixed | [rerun-keeps-what-it-replaces](bug-rerun-keeps-what-it-replaces.md) |
| Tell | `commands/volume_commands_give_no_reason` | fixed | [client-mishandles-volumes](bug-client-mishandles-volumes.md) |
| Tell | A31, A34, A63, of the kind: Errors, logs, recipes and advice mislead | A34 and A63's slow disk are fixed, and A31 partly |  |
| Tell | `commands/openapi_lacks_parts_of_interface` | fixed | [openapi-lacks-parts-of-interface](bug-openapi-lacks-parts-of-interface.md) |
| Tell | A65 to A71, of the kind: The documents are untrue, or disagree | the pages agree. A fix of A71 made scans late, and was undone |  |

## Further entries

These tell of the rows without a script, and of the new bugs.

- [a-step-that-took-no-time](bug-a-step-that-took-no-time.md): A step that took no time failed its task.
- [accept-loss-lies-in-wait](bug-accept-loss-lies-in-wait.md): A running SQLite ledger ignored `accept-loss`.
- [addresses-of-volumes](bug-addresses-of-volumes.md): The page misread addresses of volumes.
- [angles-guessed-in-files](bug-angles-guessed-in-files.md): Some files' angles and axes were still guessed.
- [angles-outside-a-workers-budget](bug-angles-outside-a-workers-budget.md): Scans with very many angles took a worker far beyond its memory.
- [archive-on-one-disk](bug-archive-on-one-disk.md): The stores gave up their copies for an archive on one disk.
- [archived-scan-gets-a-false-tail](bug-archived-scan-gets-a-false-tail.md): A scan that was found in the archive got a false tail.
- [archived-series-stays-on-stores](bug-archived-series-stays-on-stores.md): An archived series left a segment on the stores.
- [audits-repeat-while-a-rack-is-full](bug-audits-repeat-while-a-rack-is-full.md): Audits repeated while a rack was full.
- [blob-before-its-stamp](bug-blob-before-its-stamp.md): A store could take a blob before its folder had that format's stamp.
- [bold-details-hide-the-axis](bug-bold-details-hide-the-axis.md): Sheets, furnaces and opaque inclusions got a wrong centre, often with no doubt.
- [braking-taken-for-an-ignored-trigger](bug-braking-taken-for-an-ignored-trigger.md): Sound fly scans were said to have ignored a trigger.
- [cancelled-frame-is-still-read](bug-cancelled-frame-is-still-read.md): A cancelled `put_frame` still read its pixels.
- [clock-step-stops-archiving](bug-clock-step-stops-archiving.md): A step of the leader's clock stopped archiving by age.
- [copies-wait-for-other-work](bug-copies-wait-for-other-work.md): Missing copies waited for other work, with no bound.
- [declaration-counted-on-every-store](bug-declaration-counted-on-every-store.md): One copy of a declaration could count as several.
- [declaration-revives-a-deleted-scan](bug-declaration-revives-a-deleted-scan.md): A restored leader's own declaration brought a deleted scan back.
- [dectris-closing-flats-go-astray](bug-dectris-closing-flats-go-astray.md): A Dectris scan's closing flats went to the next scan.
- [dectris-flats-is-none](bug-dectris-flats-is-none.md): The Dectris bridge logged "--flats is None".
- [dectris-short-retake-is-mixed](bug-dectris-short-retake-is-mixed.md): A short retake of Dectris flats was mixed with the old ones.
- [deleted-archived-scan-stays-on-an-old-disk](bug-deleted-archived-scan-stays-on-an-old-disk.md): A scan that was archived and deleted stayed on an old disk.
- [deleted-scan-stays-on-two-old-disks](bug-deleted-scan-stays-on-two-old-disks.md): A deleted scan stays on two old disks.
- [deliver-lends-across-groups](bug-deliver-lends-across-groups.md): `bridge deliver` lent one group's flats to another's scans.
- [direct-writes-to-large-sectors](bug-direct-writes-to-large-sectors.md): A disk with large sectors refused every large frame.
- [ending-a-restored-scan-drops-frames](bug-ending-a-restored-scan-drops-frames.md): Ending a restored scan dropped its later frames.
- [export-needs-the-originals-archive](bug-export-needs-the-originals-archive.md): A re-run of a series could not be exported while the archive was away.
- [false-loss-after-a-kill](bug-false-loss-after-a-kill.md): A bridge that had been killed reported saved frames as missing.
- [five-members-stop-with-one-down](bug-five-members-stop-with-one-down.md): Five ledger members stopped with one down.
- [flats-of-another-exposure](bug-flats-of-another-exposure.md): Flats of another exposure were thought to give wrong values.
- [follow-cancels-for-jitter](bug-follow-cancels-for-jitter.md): A followed scan was cancelled for an encoder's jitter.
- [follow-waits-for-theta](bug-follow-waits-for-theta.md): A followed file without `theta` waited for a minute.
- [follower-cannot-rejoin](bug-follower-cannot-rejoin.md): A follower could not carry on with its own scan.
- [follower-of-fast-series-starves-others](bug-follower-of-fast-series-starves-others.md): A re-run that followed a fast series starved another scan.
- [fresh-file-called-changed](bug-fresh-file-called-changed.md): A fresh file was said to have changed.
- [gappy-series-cannot-be-rerun](bug-gappy-series-cannot-be-rerun.md): A series with gaps in many segments could not be re-run.
- [idle-store-hides-slow-disk](bug-idle-store-hides-slow-disk.md): Health did not name an idle store's slow disk.
- [ignored-trigger-among-uneven-stamps](bug-ignored-trigger-among-uneven-stamps.md): Uneven stamps hid an ignored trigger, and slow ones passed for one.
- [ignored-trigger-excused-by-rounded-stamps](bug-ignored-trigger-excused-by-rounded-stamps.md): Rounded stamps excused an ignored trigger.
- [ignored-trigger-hidden-by-speed-ripple](bug-ignored-trigger-hidden-by-speed-ripple.md): A ripple in the stage's speed hid an ignored trigger.
- [jumps-were-summed](bug-jumps-were-summed.md): Partly blocked views and some runs of flats were summed.
- [large-ledger-cannot-be-backed-up](bug-large-ledger-cannot-be-backed-up.md): A large etcd ledger could not be backed up.
- [late-flat-hides-series-backlog](bug-late-flat-hides-series-backlog.md): A series' late flat freed a backlog that made another scan late.
- [leader-leaves-for-a-standby-out-of-reach](bug-leader-leaves-for-a-standby-out-of-reach.md): The leader could leave for a standby that was out of reach.
- [leads-on-copies-and-recovery](bug-leads-on-copies-and-recovery.md): Leads on copies and recovery.
- [link-to-a-volume-opens-the-series](bug-link-to-a-volume-opens-the-series.md): The page's link to one volume opened the whole series.
- [live-view-fills-the-spool](bug-live-view-fills-the-spool.md): Live view could fill the spool's disk.
- [loss-stops-rerun-of-series](bug-loss-stops-rerun-of-series.md): A loss in a series stopped all of a re-run.
- [lost-darks-taken-as-zero](bug-lost-darks-taken-as-zero.md): A scan that had lost its darks got a dark level of zero.
- [lost-ledger-reorders-running-scans](bug-lost-ledger-reorders-running-scans.md): A lost ledger gave a running scan's publications another order.
- [lost-manifest-advises-a-rerun](bug-lost-manifest-advises-a-rerun.md): A scan without a manifest advised a re-run that is refused.
- [new-rights-taken-for-a-change](bug-new-rights-taken-for-a-change.md): New rights or times were taken for new contents.
- [old-spool-drops-previous-darks](bug-old-spool-drops-previous-darks.md): A scan in a spool of 0.7.0 got a dark level of zero.
- [operators-links-and-token](bug-operators-links-and-token.md): The operator's links could not be ended, and its token went to the stores.
- [overrun-for-good](bug-overrun-for-good.md): A series whose first flat came late counted as overrun for good.
- [oversized-segment-is-never-repaired](bug-oversized-segment-is-never-repaired.md): A segment with very large records was never repaired or archived.
- [page-hid-a-volumes-warnings](bug-page-hid-a-volumes-warnings.md): The page hid a volume's warnings.
- [page-of-a-series-without-volumes](bug-page-of-a-series-without-volumes.md): A series without volumes could not be shown.
- [page-swept-volume-0](bug-page-swept-volume-0.md): The page swept volume 0.
- [paused-viewing-process](bug-paused-viewing-process.md): Viewers were sent to a store whose viewing process was paused.
- [picking-all-projections-stops-sketches](bug-picking-all-projections-stops-sketches.md): A scan that picked all its projections had no sketches.
- [power-cut-takes-five-seconds](bug-power-cut-takes-five-seconds.md): A power cut took a bridge's last five seconds.
- [previews-take-the-cores](bug-previews-take-the-cores.md): A later scan's previews delayed an earlier scan.
- [probe-divides-by-zero](bug-probe-divides-by-zero.md): A worker's probe could divide by zero.
- [readers-hold-up-a-lone-connection](bug-readers-hold-up-a-lone-connection.md): Readers held up a sender with one connection.
- [rebuild-cancels-a-complete-rerun](bug-rebuild-cancels-a-complete-rerun.md): `rebuild` called a complete re-run cancelled.
- [rebuild-fails-a-following-rerun](bug-rebuild-fails-a-following-rerun.md): A rebuild failed the re-runs that followed a series.
- [rebuild-forgets-a-finish](bug-rebuild-forgets-a-finish.md): A rebuild forgot that a series had been finished.
- [rebuild-forgets-a-request-to-archive](bug-rebuild-forgets-a-request-to-archive.md): A rebuild forgot a pending `archive`, and health named scans that were back.
- [rebuild-misses-details](bug-rebuild-misses-details.md): Six lesser faults of `rebuild`.
- [rebuilt-series-not-yet-archived](bug-rebuilt-series-not-yet-archived.md): An archived series was "asked" again just after a rebuild.
- [recorded-windows-refuse-flags](bug-recorded-windows-refuse-flags.md): A series' file refused flags that 0.9.0 took.
- [report-blames-pins-plates-and-flats](bug-report-blames-pins-plates-and-flats.md): The report blamed sound pins, plates, flats and centres.
- [report-misses-faint-faults](bug-report-misses-faint-faults.md): The report missed faults near the noise, and blamed sound flats.
- [report-waits-for-a-missing-flat](bug-report-waits-for-a-missing-flat.md): A scan that lacked one flat or dark had an empty report.
- [rerun-moves-the-manifest](bug-rerun-moves-the-manifest.md): A re-run during a backup left it without a manifest.
- [rerun-of-a-stalled-series-never-ended](bug-rerun-of-a-stalled-series-never-ended.md): The advised re-run of a stalled series never ended.
- [rerun-volume-recipe-changes](bug-rerun-volume-recipe-changes.md): The recipe of a re-run's volume changed with its original.
- [restarted-bridge-reports-a-lost-scan](bug-restarted-bridge-reports-a-lost-scan.md): A restarted bridge reported a scan as lost that it had saved.
- [restarted-leader-jumps-the-queue](bug-restarted-leader-jumps-the-queue.md): A restarted leader took the lead before a standby that was ready.
- [restore-forgets-a-mixture](bug-restore-forgets-a-mixture.md): A restore forgot that a scan may hold two acquisitions.
- [restore-hides-missed-events](bug-restore-hides-missed-events.md): After a restore, readers skipped events unawares.
- [restore-revives-revoked-token](bug-restore-revives-revoked-token.md): A restore brought a revoked token back.
- [restore-shuts-out-rejoined-stores](bug-restore-shuts-out-rejoined-stores.md): A restore shut out stores that held data.
- [restore-undoes-finalize](bug-restore-undoes-finalize.md): A restore undid `finalize`.
- [restored-drain-hides-stores](bug-restored-drain-hides-stores.md): A drain from the backup hid stores from `rebuild`.
- [restored-rerun-loses-its-report](bug-restored-rerun-loses-its-report.md): A restored re-run lost its report.
- [restored-scans-are-cleared-wrongly](bug-restored-scans-are-cleared-wrongly.md): Restored scans were leased too soon, or not at all.
- [restoring-data-overwrites-newer-frames](bug-restoring-data-overwrites-newer-frames.md): The steps that restore a scan's data could destroy newer frames, or restore nothing.
- [resumed-scans-keep-others-out](bug-resumed-scans-keep-others-out.md): A group's resumed scans kept every other group out.
- [resumed-series-gets-a-false-tail](bug-resumed-series-gets-a-false-tail.md): A resumed series could get a false tail.
- [rival-hides-a-frame](bug-rival-hides-a-frame.md): An unanswered rival hid an acknowledged frame from `rebuild`.
- [room-that-two-need](bug-room-that-two-need.md): Room that two scans need.
- [scan-missed-before-the-first-frame](bug-scan-missed-before-the-first-frame.md): A pvAccess bridge missed a scan before its first frame, "with no loss".
- [scans-option-runs-on-in-an-outage](bug-scans-option-runs-on-in-an-outage.md): `--scans N` took more scans during an outage.
- [second-fixes-to-connectors](bug-second-fixes-to-connectors.md): The second fixes to the connectors broke other cases.
- [selected-part-gets-other-angles](bug-selected-part-gets-other-angles.md): `--select` cut a plan that was not for the whole stack.
- [series-passes-for-a-scan](bug-series-passes-for-a-scan.md): A series passed for a scan.
- [series-warns-only-of-flats](bug-series-warns-only-of-flats.md): An incomplete series warned of its flats, and not of its projections.
- [series-without-manifest](bug-series-without-manifest.md): A series without its own manifest gave nothing.
- [sketches-held-up-the-cuts](bug-sketches-held-up-the-cuts.md): A running scan without a centre got no cuts.
- [slice-on-a-moved-store](bug-slice-on-a-moved-store.md): A slice was published with one copy on a moved store's old disk.
- [stack-cannot-correct-to-a-smaller-overlap](bug-stack-cannot-correct-to-a-smaller-overlap.md): A stack's height could not be corrected to a much smaller overlap.
- [stack-skips-its-check-beside-unlit-rows](bug-stack-skips-its-check-beside-unlit-rows.md): A stack's offset went unchecked beside unlit rows.
- [stale-declaration-ends-a-series](bug-stale-declaration-ends-a-series.md): A stale declaration cut a series short.
- [starved-stores-break-series-forecast](bug-starved-stores-break-series-forecast.md): Starved stores broke a series' forecast.
- [sweep-forgot-the-rows](bug-sweep-forgot-the-rows.md): A sweep forgot a re-run's rows.
- [takeover-forgets-a-surplus](bug-takeover-forgets-a-surplus.md): A takeover forgot that a series had outrun its rate.
- [takeover-forgets-overruns](bug-takeover-forgets-overruns.md): A new leader forgot which scans had overrun their forecasts.
- [tensorstore-cannot-read-links](bug-tensorstore-cannot-read-links.md): tensorstore could not read a link.
- [thinned-rerun-loses-its-centre](bug-thinned-rerun-loses-its-centre.md): A re-run of every 30th projection got a worse centre.
- [tilt-sweep-of-a-later-volume](bug-tilt-sweep-of-a-later-volume.md): A tilt sweep of a later volume finds another centre than a re-run of all: no bug.
- [time-steps-assumed-to-begin-again](bug-time-steps-assumed-to-begin-again.md): A series' time steps were assumed to begin again.
- [timeouts-after-a-loss-of-power](bug-timeouts-after-a-loss-of-power.md): Requests timed out for a minute after a loss of power.
- [trial-calls-joined-nodes](bug-trial-calls-joined-nodes.md): A trial called the nodes that had joined its original.
- [two-drafts-in-one-room](bug-two-drafts-in-one-room.md): Two drafts could get the same room in a pack.
- [unclosed-client-crashes](bug-unclosed-client-crashes.md): A script that left its client open could crash at its end.
- [undeclared-calloc](bug-undeclared-calloc.md): A native module called functions that it had not declared.
- [unreadable-volume-looked-sound](bug-unreadable-volume-looked-sound.md): A volume that could not be read looked sound.
- [upgrade-mixes-two-engines](bug-upgrade-mixes-two-engines.md): An upgrade mixed two engines, failed scans, or halved their workers.
- [volumes-of-reruns-misreport](bug-volumes-of-reruns-misreport.md): A re-run of a series said untrue things about its frames.
- [watch-beside-other-commands](bug-watch-beside-other-commands.md): `watch` stumbled over re-runs, lenders, a running `submit` and dots in names.
- [watch-mixes-a-paused-retake](bug-watch-mixes-a-paused-retake.md): `watch` sent a half retaken scan.
- [watch-resends-by-spelling-and-namesakes](bug-watch-resends-by-spelling-and-namesakes.md): `watch` sent old and deleted scans again.
- [zarr-2-reads-zeros](bug-zarr-2-reads-zeros.md): zarr-python 2 reads zeros while a link's coordinator is down.
