# The bugs of 0.9.0

This is the state of every bug that is known in a298c45c, or was found in its fixes. [The known issues](../docs/known-issues.md) have the open ones.

## The checks of 0.10.0

These ran side by side on one machine, on the source of 5ad2849a, which is the release's. Most scripts ran just before that commit's one fix.

| Check | Result |
|---|---|
| Scripts | 363 of 368 passed. `forks_outgrow_the_container` showed [a bug](bugs/admission/forks-outgrow-the-container.md), and passes with that fix. `join_does_not_spread_new_rack` found its port in use, and passed a second run |
| The three that cannot pass | `two_senders_mix_one_scan` is an open bug. `restored_series_called_unreachable` and `slow_worker_never_backed_up` have replacements |
| `--control` for Keep, Compute, Finish, Operate and Tell | 133 of 135 passed. One is `restored_series_called_unreachable`. In `eight_failed_volumes_end_a_series`, two volumes that were to fail did not, so it gave no verdict. A second run passed |
| 50 seeds | All kept every promise, with 2,794 scans and 761 faults. The slowest timed read took 3.47 s |
| The outside record | **10 breaches**, among 150 promises. Nine are [the new refusal](bugs/engine/lender-without-darks.md) of a lender without darks, which its checker takes for a valid re-run. In the tenth, one of 1,864 requests beside a hung disk, a Zarr chunk, timed out after 3 s on crowded cores. Its cause is unknown |
| Upgrades | All 13 cases hold: loaded rolling upgrades with going back on both ledgers, data of 0.4.0 to 0.9.0, and copies in one rack or on one machine |
| A fresh clone | The demo, the tutorial, a wheel and a git URL work. The tooth and the pin have the bytes of `reconstruct` |

Failures on 84abf284, which was to have been the release, had these causes.

| Failure | Cause |
|---|---|
| `rebuild` left out two stalled scans | [A bug](bugs/recovery/going-back-unprepares-stalled-scans.md), now fixed |
| An upgraded wide scan differed from `reconstruct` | Its slices were right, but [its recipe was not](bugs/recovery/recipe-of-an-upgraded-scan-lacks-its-guess.md). That is fixed |
| Seed 3 | [The checker's own bug](bugs/checks/checker-changes-its-environment.md), now fixed |
| Seeds 24 and 37 | Crowded cores, and [pauses that made readers give up](bugs/clients/paused-readers-give-up.md) |
| Eight breaches in the outside record | Probably crowded cores. 201 of that run's 325 such refusals came while no fault was active |
| `deadline_reported_kept` | The script [races with its scan](review-of-changed-checks.md). `test_tails.py` forces both orders |
| `deleted_scan_returns_to_archive` | Probably the script, which asks only the paused coordinator if there is no takeover |

## What the fixes cost

[The quarter scan](earlier-figures.md#a-quarter-scan-on-one-machine-with-090) ran three times in turn with a298c45c, on 32 virtual cores. Every slice was right.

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

[The scaled ordinary scan](earlier-figures.md#090-against-earlier-releases-scaled) and the quarter scan then ran in turn on two late commits.

| In turn | Scaled ordinary scan's tail, s | Quarter scan's tail, s | Recording a frame, ms |
|---|---|---|---|
| a298c45c | 2.39, 2.40, 2.38 | 11.22, 4.68, 3.57 | 73, 145, 140 |
| 3eb812b5 | 2.56, 2.54, 2.55 | 10.08, 3.88, 4.09 | 320, 235, 290 |
| a298c45c, with SQLite | 2.39, 2.35, 2.38 | 7.48, 2.78, 2.66 | 7, 51, 60 |
| 5ad2849a, with SQLite | 2.59, 2.51, 2.55 | 4.56, 5.50, 4.11 | 164, 322, 273 |

So the scaled tail is about 0.2 s longer, and recording a frame takes 0.1 to 0.3 s more. In the last two pairs, the quarter scan's tail was 1.5 and 2.7 s longer, and its first look came after 3.6 and 5.3 s in place of 1.3 and 1.5.
The host was busy during the run of 5.50 s.

A followed scan's tail rose from about 1 s to between 4.0 and 6.6 s, which was not timed in turn. Each entry has its other costs.

## New bugs

Models found these while testing from outside. Their records of requests under faults showed no lost frame and no wrong slice, and nearly all finds came from reading the code.
**Every group of fixes that was tested had bugs of its own.** The first eight models found 45. Of the next nine, three found 20 in new parts, and six found 33 in the latest fixes.
Those included a sound sheet that lost 60 views, a sound fly scan that lost 200 projections, and `watch` cancelling another command's scan.

Of eight more, three found 22, with two losses of acknowledged frames after a restore. The other five found 23 in the latest fixes. Two fixes were worse than their bugs, and were undone:
rounding by the noise made scans late, and a keener judge of two senders failed sound scans. With it went the catching of a retake over plain HTTP that stops at its first 409.

Of the last six, three found 14 in the core, the operator's tools and the connectors. Three found 15 in the fixes of those, most of them about retakes in place. Six were regressions. Three of those are mended, and two more for `watch` only.

[The table](#every-bug) has those with an entry. These are not fixed:

| Bug | State |
|---|---|
| A followed retake that loses its first projections keeps the old ones | [Since fixed, wherever the folder shows it](bugs/files/retake-keeps-old-frames.md) |
| `--follow` refuses some copied files as a retake, and `watch` a folder with two mended frames | [Since fixed](bugs/files/retake-keeps-old-frames.md), but for a copy that has ended before `--follow` starts |
| The creator of a scan can complete another sender's on overloaded cores | [Since fixed](acquisitions.md) |
| A Dectris series of darks that is missed whole, with no `--order`, passes for none | The log lists the missed series, and the exit status is 3 |
| An edit of tomoscan's variables before a bridge's first start goes unseen, if the IOC gives no time stamps | Nothing shows it |
| A ledger member that has lost its seat may never rejoin beside a disk that takes over 1.4 s a sync | [Tried, and failed](bugs/ledger/slow-ledger-disk.md). It has no expected failure |
| A coarse clock passes for an ignored trigger | Open at just over one tick a frame |
| A group's resumed scans exceed its share | They wait for a place, until they have all their frames |
| A sound file that begins with a wide step from 0 is refused | Rarer now. It is the price of [finding unwritten angles](bugs/files/angles-guessed-in-files.md) |
| One of two heights is refused, if its frames also fit a stage that turned on | The refusal gives the flag for each reading |
| zarr-python 2 reads zeros while a coordinator is down, and tensorstore follows no redirect | The readers cause both. Only documented |

## Changed checks

Models that wrote none of them read the changes to the checks of a298c45c, up to f495d9ac. The first found four weaker ones, and its stricter forms have replaced them. One had hidden a real bug.
The second named eight. [A third](review-of-changed-checks.md) covers what was done about those, all changes up to 87cede87, and the eased checks of 0.9.0.
By its verdict A73 to A75, A78, A79, A83 and A84 are restored, and A76, A77, A82 and A85 only partly. A80 and A81 have other demands now.
A fourth read the changes up to 393ee073, and accepted the replacement of `restored_series_called_unreachable`. It found four weaker files, which now have the forms that it asked for.
A fifth found `overload --scarce memory` weaker, and a sixth two tests, up to 48ddb689. All three are mended.

`overload --scarce stores` passes only with a slower pace, and the old one is an expected failure. The five promises that had been narrowed have their words back.
[Two of them](bugs/admission/two-promises-were-narrowed.md) still do not hold in every case.

The second accepted the proofs that nothing can be done for an abandoned scan's room, for two old disks, or for triggers without tomoscan, and that flats need no scaling. For the second, `no_orphans` has a new exception.
It doubts that a series' run allows 900 s to mend damage, that its audit merges folders, and that a late `theta` is missed.

`test_the_operator_s_word_on_a_member_holds_for_the_nodes_on_its_host` failed twice by chance. A race in `serve-without` was blamed, and a fix for that did not help and was undone.
The marks showed that one stand-in node had been served, and had then stopped calling. The other waits for such a call. Both now keep calling, as real nodes do.

## What is not verified

- `overload` passed for all five resources on 88022a29. `link` and `memory` have since failed on crowded cores, mostly by refusing work that fits, and `memory` did so in its last run. The long day has never passed.
- `test_starved_stores[48]`, which only long runs have, often fails, before and after the last change to the readers' pace. Its cause is unknown, and it has no expected failure.
- `series_backup_lacks_manifests` crashes in about one run of five, when a folder goes during its copy. The three that were seen to go held no frames.
- No outside test has tried the last change to `watch` (dea96228), the forks' share of memory (5ad2849a), or the new order of stores for readers under a one-way cut.
- Several new tests of rebuilds, bridges and the ledger's founding were never seen to fail. The scripts that first showed those bugs pass.
- An archive on NFS, a real pvAccess IOC, and pvAccess spools from before 0.9.0 have not been tried.

## Leads

These come from reading, or were seen once. [Copies](bugs/upkeep/leads-on-copies-and-recovery.md), [the leader](leads-on-the-leader-and-limits.md) and [the connectors](connector-leads.md) have lists of their own.

- With all three ledger disks at 0.06 s a sync, on starved cores, a tiny scan took 30 s and statuses got 503, while `ready` passed.
- Refusals in a series' full segments are not noted, so a mixture may be missed. `watch` may miss a series' corrected measured angles.
- After two losses of the ledger, an old sidecar may bring back an old angle for pixels that were sent again with a new one.
- Twice, `rebuild` exited 1 just after a start, and named a store that had left. The data was whole.
- A cancelled, archived series' report sometimes changes after a restore. Data was called lost for 1.5 s around a bucket's outage after one.
- In one overloaded run, most frames timed out for 100 s after the faults had ended. A frame that was sent just as a rack paused got no answer for 30 s.
- With 600 stalled scans of 100,000 measured angles, `rebuild` took over 150 s.
- While scans lack their manifests, `ready` may time out on their repair, and not say `Data is LOST` as the steps for restoring data expect.

## Every bug

A and P are rows of the lists of admitted faults and of the page's. "Further" bugs are new finds, or parts of rows without a script.
The last column gives files under `tests`, and each entry names the tests themselves.

| Kind | Bug | State | Entry | Test |
|---|---|---|---|---|
| Keep, first | `copies/cancelled_series_erases_flats` | fixed | [cancelled-series-erases-flats](bugs/series/cancelled-series-erases-flats.md) | `coordinator/test_blocks.py` |
| Keep, first | `copies/both_copies_on_one_machine` | fixed | [both-copies-on-one-machine](bugs/upkeep/both-copies-on-one-machine.md) | `store/test_racks.py`, `coordinator/test_publishing.py` |
| Keep, first | `suspected/slices_on_one_machine_stop_the_scan` | fixed | [both-copies-on-one-machine](bugs/upkeep/both-copies-on-one-machine.md) | `store/test_racks.py`, `coordinator/test_publishing.py` |
| Keep, first | `copies/rack_hiccup_leaves_one_rack` | fixed | [rack-hiccup-leaves-one-rack](bugs/upkeep/rack-hiccup-leaves-one-rack.md) | `coordinator/test_spreading.py` |
| Keep, first | `history/both_copies_stay_in_one_rack` | fixed | [rack-hiccup-leaves-one-rack](bugs/upkeep/rack-hiccup-leaves-one-rack.md) | `coordinator/test_spreading.py` |
| Keep, first | `copies/join_does_not_spread_new_rack` | fixed | [join-misses-older-files](bugs/upkeep/join-misses-older-files.md) | `system/test_members.py`, `coordinator/test_moves.py` |
| Keep, first | `recovery/join_misses_a_move` | fixed | [join-misses-older-files](bugs/upkeep/join-misses-older-files.md) | `system/test_members.py`, `coordinator/test_moves.py` |
| Keep, first | `copies/moved_stores_old_self_takes_frames` | fixed | [moved-stores-old-self](bugs/upkeep/moved-stores-old-self.md) | `store/test_moves.py`, `coordinator/test_moves.py` |
| Keep, first | `series/backup_at_series_end_loses_volumes` | fixed | [backup-at-a-series-end](bugs/series/backup-at-a-series-end.md) | `coordinator/test_segments.py` |
| Keep, first | `recovery/series_backup_lacks_manifests` | fixed | [backup-at-a-series-end](bugs/series/backup-at-a-series-end.md) | `coordinator/test_segments.py` |
| Keep, first | `suspected/rebuild_misses_a_just_ended_series` | fixed | [backup-at-a-series-end](bugs/series/backup-at-a-series-end.md) | `coordinator/test_segments.py` |
| Keep, first | `outside/second_copies_go_to_bare_mount_point` | fixed | [second-copies-on-a-bare-mount-point](bugs/upkeep/second-copies-on-a-bare-mount-point.md) | `store/test_second_tree.py`, `system/test_series.py` |
| Keep, first | `copies/drained_rack_costs_third_copies` | fixed | [drained-rack-costs-third-copies](bugs/upkeep/drained-rack-costs-third-copies.md) | `coordinator/test_spreading.py` |
| Keep | `suspected/lost_ledger_drops_unfinished_scans` | fixed | [lost-ledger-strands-unfinished-scans](bugs/series/lost-ledger-strands-unfinished-scans.md) | `system/test_drains.py`, `system/test_reviving.py` |
| Keep | `recovery/rebuild_gives_up_on_a_slow_scan` | fixed | [rebuild-invents-volumes](bugs/recovery/rebuild-invents-volumes.md) | `coordinator/test_rebuilding.py`, `system/test_rebuilding.py` |
| Keep | `suspected/ledger_snapshot_serves_the_past` | fixed, but for what [cannot be noticed](../docs/promises.md#limits) | [snapshot-serves-the-past](bugs/ledger/snapshot-serves-the-past.md) | `ledger/test_attendance.py`, `ledger/test_rollback.py` |
| Keep | `copies/missing_copy_waits_for_grace` | fixed | [missing-copy-waits-for-grace](bugs/upkeep/missing-copy-waits-for-grace.md) | `coordinator/test_third_copies.py` |
| Keep | `history/running_series_lacks_third_copies` | fixed | [running-series-lacks-third-copies](bugs/series/running-series-lacks-third-copies.md) | `coordinator/test_third_copies.py` |
| Keep | `outside/failed_mend_waits_for_next_scrub` | fixed | [second-copies-on-a-bare-mount-point](bugs/upkeep/second-copies-on-a-bare-mount-point.md) | `store/test_second_tree.py`, `system/test_series.py` |
| Keep | A5, of the kind: Missing copies wait: for another holder's grace, behind a group's small scans, on busy stores, or for the next scrub | fixed | [copies-wait-for-other-work](bugs/upkeep/copies-wait-for-other-work.md) | `coordinator/test_audits.py`, `coordinator/test_third_copies.py` |
| Keep | A10, of the kind: Missing copies wait: for another holder's grace, behind a group's small scans, on busy stores, or for the next scrub | fixed, unless the third copies would not all fit | [third-copies-stop-at-the-mark](bugs/ledger/third-copies-stop-at-the-mark.md) | `coordinator/test_room.py` |
| Keep | `series/running_series_leaves_the_stores` | fixed | [running-series-leaves-the-stores](bugs/series/running-series-leaves-the-stores.md) | `coordinator/test_segments.py` |
| Keep | `outside/rotten_slices_never_recomputed` | fixed | [rotten-slices-never-recomputed](bugs/series/rotten-slices-never-recomputed.md) | `system/test_archive_on_s3.py` |
| Keep | `suspected/upgrade_leaves_lost_slices_lost` | fixed | [lost-slice-of-0.8-stays-lost](bugs/upkeep/lost-slice-of-0.8-stays-lost.md) | `engine/test_previous_engine.py`, `coordinator/test_restoring.py` |
| Keep | A7, of the kind: Archiving may leave both copies on one plain disk. A folder may get new data before its format's mark | fixed for new archives. Those in use go on working, and may have one disk | [archive-on-one-disk](bugs/upkeep/archive-on-one-disk.md) | `system/test_beginning_an_archive.py` |
| Keep | A11, of the kind: Archiving may leave both copies on one plain disk. A folder may get new data before its format's mark | fixed | [blob-before-its-stamp](bugs/files/blob-before-its-stamp.md) | `store/test_disk.py` |
| Compute, first | `sectors/late_frame_hides_skipped_blanks` | fixed | [late-frame-hides-skipped-blanks](bugs/admission/late-frame-hides-skipped-blanks.md) | `worker/test_same_bytes_as_reconstruct.py` |
| Compute, first | `suspected/damaged_scratch_gives_wrong_slices` | fixed | [damaged-scratch](bugs/admission/damaged-scratch.md) | `worker/test_spilling.py`, `worker/test_same_bytes_as_reconstruct.py` |
| Compute, first | `inputs/sound_degrees_read_as_radians` | fixed | [sound-degrees-read-as-radians](bugs/files/sound-degrees-read-as-radians.md) | `sources/test_readings.py` |
| Compute, first | `inputs/series_outruns_the_rotation_settings` | fixed | [series-outruns-the-rotation-settings](bugs/series/series-outruns-the-rotation-settings.md) | `sources/test_parts.py` |
| Compute, first | `inputs/selected_time_step_gets_first_angles` | fixed | [selected-time-step-gets-first-angles](bugs/files/selected-time-step-gets-first-angles.md) | `sources/test_parts.py` |
| Compute, first | `inputs/long_file_misplaces_closing_flats` | fixed | [long-file-misplaces-closing-flats](bugs/files/long-file-misplaces-closing-flats.md) | `sources/test_parts.py` |
| Compute, first | `inputs/lost_frame_at_the_end_of_a_time_step` | fixed | [lost-frame-at-the-end-of-a-time-step](bugs/series/lost-frame-at-the-end-of-a-time-step.md) | `sources/test_parts.py` |
| Compute, first | `unattended/stack_joins_in_the_wrong_order` | fixed | [stack-trusts-empty-overlaps](bugs/clients/stack-trusts-empty-overlaps.md) | `export/test_stacks.py` |
| Compute, first | `unattended/stack_moves_a_true_offset_by_a_period` | fixed | [stack-trusts-empty-overlaps](bugs/clients/stack-trusts-empty-overlaps.md) | `export/test_stacks.py` |
| Compute, first | `unattended/stack_shifts_scan_by_noise` | fixed | [stack-trusts-empty-overlaps](bugs/clients/stack-trusts-empty-overlaps.md) | `export/test_stacks.py` |
| Compute, first | `unattended/stack_drops_slices_above_the_top` | fixed | [stack-trusts-empty-overlaps](bugs/clients/stack-trusts-empty-overlaps.md) | `export/test_stacks.py` |
| Compute, first | `inputs/stack_blends_unlit_rows` | fixed | [stack-blends-unlit-rows](bugs/clients/stack-blends-unlit-rows.md) | `export/test_stacks.py` |
| Compute, first | A28, of the kind: `export --stack` swaps, shifts, darkens or drops slices | fixed, unless the details are lost in the noise of the whole overlap | [stack-goes-by-four-slices](bugs/clients/stack-goes-by-four-slices.md) | `export/test_stacks.py` |
| Compute, first | `sectors/sweep_drops_closing_flats` | fixed | [sweep-drops-closing-flats](bugs/engine/sweep-drops-closing-flats.md) | `worker/test_same_bytes_as_reconstruct.py` |
| Compute, first | `viewers/restored_ledger_gives_zeros` | fixed | [restored-ledger-gives-zeros](bugs/recovery/restored-ledger-gives-zeros.md) | `viewing/test_cluster.py` |
| Compute | `series/volume_forgets_measured_angles` | fixed | [volumes-forget-their-frames](bugs/series/volumes-forget-their-frames.md) | `system/test_measured_angles.py`, `coordinator/test_segments.py` |
| Compute | `series/volume_forgets_blank_frames` | fixed | [volumes-forget-their-frames](bugs/series/volumes-forget-their-frames.md) | `system/test_measured_angles.py`, `coordinator/test_segments.py` |
| Compute | `suspected/failed_volume_forgets_its_reason` | fixed | [volumes-forget-their-frames](bugs/series/volumes-forget-their-frames.md) | `system/test_measured_angles.py`, `coordinator/test_segments.py` |
| Compute | `inputs/series_recipe_forgets_spoilt_volumes` | fixed | [results-drop-warnings-of-volumes](bugs/series/results-drop-warnings-of-volumes.md) | `export/test_series_faults.py` |
| Compute | `commands/series_export_drops_warnings` | fixed | [results-drop-warnings-of-volumes](bugs/series/results-drop-warnings-of-volumes.md) | `export/test_series_faults.py` |
| Compute | P2, of the kind: A volume forgets its measured angles, its skipped frames and why it failed. Exports and the page drop its warnings | fixed | [page-hid-a-volumes-warnings](bugs/series/page-hid-a-volumes-warnings.md) | `web/test_series.py` |
| Compute | `series/missing_volume_called_complete` | fixed | [volumes-forget-their-frames](bugs/series/volumes-forget-their-frames.md) | `system/test_measured_angles.py`, `coordinator/test_segments.py` |
| Compute | `series/exported_frames_give_other_volumes` | fixed | [files-forget-their-series](bugs/series/files-forget-their-series.md) | `export/test_series_faults.py` |
| Compute | `unattended/exported_series_forgets_first_projection` | fixed | [files-forget-their-series](bugs/series/files-forget-their-series.md) | `export/test_series_faults.py` |
| Compute | `commands/simulated_file_forgets_its_windows` | fixed | [files-forget-their-series](bugs/series/files-forget-their-series.md) | `export/test_series_faults.py` |
| Compute | `inputs/late_rings_ignore_filled_pixels` | fixed | [late-rings-ignore-filled-pixels](bugs/engine/late-rings-ignore-filled-pixels.md) | `engine/test_sectors.py` |
| Compute | A16, of the kind: A late correction is 17 times over its bound if a pixel sticks | fixed, unless the noise is under about 1e-4 of the RMS | [a-30th-of-the-noise](bugs/engine/a-30th-of-the-noise.md) | `engine/test_rounding.py`, `engine/test_sectors.py` |
| Compute | `commands/rerun_of_one_turn_keeps_blended_centre` | fixed | [rerun-keeps-what-it-replaces](bugs/series/rerun-keeps-what-it-replaces.md) | `coordinator/test_rerun_plans.py` |
| Compute | P6, P10, of the kind: A re-run of one turn keeps the centre of both. The page sweeps another volume, or re-runs other rows, than those on show | fixed | [page-swept-volume-0](bugs/series/page-swept-volume-0.md), [sweep-forgot-the-rows](bugs/engine/sweep-forgot-the-rows.md) | `web/test_series.py` |
| Compute | `sectors/measured_angles_freeze_previews` | fixed | [measured-angles-freeze-previews](bugs/clients/measured-angles-freeze-previews.md) | `system/test_sectors.py` |
| Compute | `commands/sweep_mixes_pictures_of_other_settings` | fixed | [sweep-mixes-pictures](bugs/engine/sweep-mixes-pictures.md) | `export/test_pictures.py` |
| Compute | A13, A14, of the kind: The centre is wrong with no doubt, as in 4 of 30 half acquisitions of parallel sheets, or is not the better one that its warning names | partly fixed: none of 1,480 hard scans is wrong without a doubt, but 109 are with one | [bold-details-hide-the-axis](bugs/engine/bold-details-hide-the-axis.md) | `engine/test_review.py`, `known_issues/test_centres.py` |
| Compute | A15, A20, A26, A27, A30, A32, of the kind: Mislabelled flats, bad frames, a tilt or guessed angles give wrong slices, some with no warning | partly fixed. Faint samples in flats, shuffled faint frames, A26 and a first angle were tried, and failed | [range-stretches-over-a-stopped-scan](bugs/engine/range-stretches-over-a-stopped-scan.md) | `known_issues/test_guesses.py` |
| Compute | `inputs/four_axes_only_in_plain_dxchange` | fixed | [four-axes-only-in-plain-dxchange](bugs/files/four-axes-only-in-plain-dxchange.md) | `sources/test_parts.py` |
| Compute | `inputs/series_with_both_end_points_refused` | fixed | [series-with-both-end-points-refused](bugs/series/series-with-both-end-points-refused.md) | `sources/test_parts.py` |
| Compute | `inputs/picked_height_is_called_helical` | fixed | [picked-height-is-called-helical](bugs/files/picked-height-is-called-helical.md) | `sources/test_parts.py` |
| Compute | `inputs/short_scan_of_a_pin_refused` | fixed | [short-scan-of-a-pin-refused](bugs/admission/short-scan-of-a-pin-refused.md) | `engine/test_check.py` |
| Compute | `inputs/rounded_angles_through_zero_refused` | fixed | [rounded-angles-through-zero-refused](bugs/files/rounded-angles-through-zero-refused.md) | `sources/test_stopped_scans.py` |
| Compute | `inputs/late_projections_cannot_be_picked` | fixed | [late-projections-cannot-be-picked](bugs/admission/late-projections-cannot-be-picked.md) | `sources/test_parts.py` |
| Feed, first | `unattended/follow_mixes_two_acquisitions` | fixed | [two-acquisitions-in-one-file](bugs/files/two-acquisitions-in-one-file.md) | `detector/test_changing_files.py`, `system/test_random_writers.py` |
| Feed, first | `unattended/watch_mixes_a_retaken_folder` | fixed | [running-scan-taken-for-finished](bugs/files/running-scan-taken-for-finished.md) | `sources/test_endings.py`, `system/test_random_writers.py` |
| Feed, first | `unattended/submit_mixes_an_overwritten_file` | fixed | [two-acquisitions-in-one-file](bugs/files/two-acquisitions-in-one-file.md) | `detector/test_changing_files.py`, `system/test_random_writers.py` |
| Feed, first | `suspected/submit_sends_zeros_of_an_emptied_file` | fixed | [two-acquisitions-in-one-file](bugs/files/two-acquisitions-in-one-file.md) | `detector/test_changing_files.py`, `system/test_random_writers.py` |
| Feed, first | `unattended/refused_file_spoils_a_stalled_series` | fixed | [refused-file-spoils-a-series](bugs/series/refused-file-spoils-a-series.md) | `detector/test_one_name.py` |
| Feed, first | `detectors/two_senders_mix_one_scan` | partly fixed. Its script cannot pass, since its calls are those of a sound resumption | [two-senders-mix-one-scan](bugs/clients/two-senders-mix-one-scan.md) | `detector/test_two_senders.py`, `coordinator/test_joining_senders.py` |
| Feed, first | `unattended/follow_locks_the_writer_out` | fixed | [readers-lock-the-writer-out](bugs/files/readers-lock-the-writer-out.md) | `sources/test_endings.py` |
| Feed, first | `unattended/follow_ends_a_running_scan` | fixed | [running-scan-taken-for-finished](bugs/files/running-scan-taken-for-finished.md) | `sources/test_endings.py`, `system/test_random_writers.py` |
| Feed, first | `unattended/watch_ignores_linked_data_files` | fixed | [running-scan-taken-for-finished](bugs/files/running-scan-taken-for-finished.md) | `sources/test_endings.py`, `system/test_random_writers.py` |
| Feed, first | `suspected/watch_exports_part_of_a_paused_scan` | fixed | [running-scan-taken-for-finished](bugs/files/running-scan-taken-for-finished.md) | `sources/test_endings.py`, `system/test_random_writers.py` |
| Feed, first | `unattended/watch_drops_scan_that_it_cancelled` | fixed | [watch-mistakes-whose-scan-it-is](bugs/files/watch-mistakes-whose-scan-it-is.md) | `system/test_watching.py` |
| Feed, first | `unattended/watch_skips_scans_by_their_names` | fixed | [watch-skips-scans](bugs/files/watch-skips-scans.md) | `detector/test_watcher.py`, `system/test_watching.py` |
| Feed, first | `unattended/watch_skips_unreadable_folders` | fixed | [watch-skips-scans](bugs/files/watch-skips-scans.md) | `detector/test_watcher.py`, `system/test_watching.py` |
| Feed, first | `detectors/pva_frames_out_of_order` | fixed | [pva-frames-out-of-order](bugs/bridges/pva-frames-out-of-order.md) | `bridges/test_order.py` |
| Feed, first | `detectors/pva_ignored_trigger_shifts_angles` | fixed. Among very uneven stamps only a doubt is listed, and now and then none | [pva-ignored-trigger](bugs/bridges/pva-ignored-trigger.md), [ignored-trigger-with-no-doubt](bugs/bridges/ignored-trigger-with-no-doubt.md) | `bridges/test_order.py` |
| Feed, first | `detectors/dectris_flats_of_a_missed_scan` | fixed | [dectris-break-overtakes-messages](bugs/bridges/dectris-break-overtakes-messages.md) | `bridges/test_breaks.py` |
| Feed, first | `detectors/pva_darks_of_a_missed_scan` | fixed | [pva-break-leaves-no-trace](bugs/bridges/pva-break-leaves-no-trace.md) | `bridges/test_breaks.py` |
| Feed, first | `detectors/pva_series_cut_short_called_whole` | fixed | [pva-break-leaves-no-trace](bugs/bridges/pva-break-leaves-no-trace.md) | `bridges/test_breaks.py` |
| Feed, first | `detectors/dectris_series_cut_short_called_whole` | fixed | [dectris-break-overtakes-messages](bugs/bridges/dectris-break-overtakes-messages.md) | `bridges/test_breaks.py` |
| Feed, first | `detectors/whole_scan_missed_with_no_loss` | fixed | [whole-scan-missed-with-no-loss](bugs/series/whole-scan-missed-with-no-loss.md) | `bridges/test_breaks.py` |
| Feed | `suspected/followed_file_with_wrong_angles_is_exported` | fixed | [two-acquisitions-in-one-file](bugs/files/two-acquisitions-in-one-file.md) | `detector/test_changing_files.py`, `system/test_random_writers.py` |
| Feed | `unattended/watch_vouches_for_stale_results` | fixed | [watch-mistakes-whose-scan-it-is](bugs/files/watch-mistakes-whose-scan-it-is.md) | `system/test_watching.py` |
| Feed | `unattended/follow_misses_a_late_flip` | fixed | [two-acquisitions-in-one-file](bugs/files/two-acquisitions-in-one-file.md) | `detector/test_changing_files.py`, `system/test_random_writers.py` |
| Feed | `unattended/follow_keeps_wrong_metadata` | fixed | [two-acquisitions-in-one-file](bugs/files/two-acquisitions-in-one-file.md) | `detector/test_changing_files.py`, `system/test_random_writers.py` |
| Feed | `detectors/series_stopped_early_never_sent` | fixed | [series-stopped-early-never-sent](bugs/series/series-stopped-early-never-sent.md) | `bridges/test_windows.py` |
| Feed | `detectors/series_stopped_early_awaits_closing_flats` | fixed | [series-awaits-closing-flats](bugs/series/series-awaits-closing-flats.md) | `bridges/test_stranding.py`, `bridges/test_windows.py` |
| Feed | `detectors/series_after_many_turns_never_sent` | fixed | [series-after-many-turns-never-sent](bugs/series/series-after-many-turns-never-sent.md) | `bridges/test_windows.py` |
| Feed | `detectors/killed_pva_bridge_loses_frames` | fixed, unless the bridge is behind | [killed-pva-bridge-loses-places](bugs/bridges/killed-pva-bridge-loses-places.md) | `bridges/test_pva_kills.py` |
| Feed | `detectors/damaged_state_strands_spool` | fixed | [damaged-state-strands-spool](bugs/bridges/damaged-state-strands-spool.md) | `bridges/test_kills.py` |
| Feed | `detectors/unreachable_lender_blocks_later_scans` | fixed | [unreachable-lender-blocks-later-scans](bugs/admission/unreachable-lender-blocks-later-scans.md) | `bridges/test_delivery.py` |
| Feed | A3, of the kind: A killed bridge loses frames. A damaged file, or one scan's lender, holds up the whole spool | partly fixed: frames are synced after 1 s | [power-cut-takes-five-seconds](bugs/bridges/power-cut-takes-five-seconds.md) | `bridges/test_stranding.py` |
| Feed | `detectors/pva_early_edit_drops_darks` | fixed | [pva-early-edit-drops-darks](bugs/bridges/pva-early-edit-drops-darks.md) | `bridges/test_timeline.py` |
| Feed | `detectors/unfitting_darks_taken_as_zero` | fixed | [unfitting-darks-taken-as-zero](bugs/engine/unfitting-darks-taken-as-zero.md) | `bridges/test_previous.py` |
| Feed | `unattended/watch_resends_a_deleted_scan` | fixed | [watch-mistakes-whose-scan-it-is](bugs/files/watch-mistakes-whose-scan-it-is.md) | `system/test_watching.py` |
| Feed | `unattended/watch_resends_all_after_new_flats` | fixed | [watch-mistakes-whose-scan-it-is](bugs/files/watch-mistakes-whose-scan-it-is.md) | `system/test_watching.py` |
| Feed | `unattended/watch_is_late_with_a_dead_last_row` | fixed | [running-scan-taken-for-finished](bugs/files/running-scan-taken-for-finished.md) | `sources/test_endings.py`, `system/test_random_writers.py` |
| Feed | `unattended/follow_waits_a_minute_without_theta` | fixed: it waits 45 s, and does not stall | [follow-waits-for-theta](bugs/files/follow-waits-for-theta.md) | `sources/test_endings.py`, `system/test_watching.py` |
| Finish, first | `series/late_frame_deadlocks_the_workers` | fixed | [late-frame-deadlocks-the-workers](bugs/admission/late-frame-deadlocks-the-workers.md) | `coordinator/test_standing.py`, `coordinator/test_headway.py` |
| Finish, first | `sectors/closing_flats_jam_staging` | fixed | [closing-flats-jam-staging](bugs/engine/closing-flats-jam-staging.md) | `worker/test_same_bytes_as_reconstruct.py` |
| Finish, first | `leader/queued_reruns_keep_cluster_leaderless` | fixed | [busy-leader-deposed](bugs/admission/busy-leader-deposed.md) | `coordinator/test_pulse.py`, `coordinator/test_borrowing.py` |
| Finish, first | `leader/reruns_of_two_groups_depose_leader` | fixed | [busy-leader-deposed](bugs/admission/busy-leader-deposed.md) | `coordinator/test_pulse.py`, `coordinator/test_borrowing.py` |
| Finish, first | `viewers/viewing_keeps_what_it_served` | fixed | [viewing-keeps-what-it-served](bugs/clients/viewing-keeps-what-it-served.md) | `viewing/test_gathering.py` |
| Finish, first | `series/late_frame_leaves_series_unfinished` | fixed | [late-frame-leaves-series-unfinished](bugs/series/late-frame-leaves-series-unfinished.md) | `coordinator/test_segments.py` |
| Finish | `copies/left_store_stops_scan` | fixed | [left-store-stops-scan](bugs/upkeep/left-store-stops-scan.md) | `coordinator/test_publishing.py` |
| Finish | `sectors/departed_store_fails_the_scan` | fixed | [departed-store-fails-the-scan](bugs/upkeep/departed-store-fails-the-scan.md) | `coordinator/test_parts.py` |
| Finish | `history/losing_a_vote_stalls_the_ledger` | fixed | [losing-a-vote-stalls-the-ledger](bugs/ledger/losing-a-vote-stalls-the-ledger.md) | `ledger/test_hanging_up.py` |
| Finish | A36, A37, of the kind: A busy leader loses the lead. A ledger member that loses its vote can stall the rest | fixed | [busy-leader-deposed](bugs/admission/busy-leader-deposed.md), [tiny-frames-scatter-the-stores](bugs/upkeep/tiny-frames-scatter-the-stores.md) | `coordinator/test_pulse.py`, `ledger/test_client.py` |
| Finish | `suspected/third_rack_stops_the_fallback` | fixed | [third-rack-stops-the-fallback](bugs/upkeep/third-rack-stops-the-fallback.md) | `store/test_racks.py` |
| Finish | `sectors/forks_outgrow_the_container` | fixed | [forks-outgrow-the-container](bugs/admission/forks-outgrow-the-container.md) | `worker/test_forks.py` |
| Finish | `sectors/spilled_scan_thrashes_in_exact_pass` | fixed | [spilled-scan-thrashes](bugs/admission/spilled-scan-thrashes.md) | `worker/test_same_bytes_as_reconstruct.py`, `worker/test_spilling.py` |
| Finish | `sectors/scratch_disk_errors_kill_the_worker` | fixed | [damaged-scratch](bugs/admission/damaged-scratch.md) | `worker/test_spilling.py`, `worker/test_same_bytes_as_reconstruct.py` |
| Finish | `viewers/hung_archive_stalls_other_views` | fixed | [views-wait-for-each-other](bugs/clients/views-wait-for-each-other.md) | `viewing/test_stalls.py` |
| Finish | `viewers/hung_disk_stalls_sound_stores_views` | fixed | [views-wait-for-each-other](bugs/clients/views-wait-for-each-other.md) | `viewing/test_stalls.py` |
| Finish | `viewers/cut_off_home_keeps_its_chunks` | fixed | [cut-off-home](bugs/clients/cut-off-home.md) | `viewing/test_faults.py` |
| Finish | `viewers/silent_store_stalls_zarr` | fixed | [views-wait-for-each-other](bugs/clients/views-wait-for-each-other.md) | `viewing/test_stalls.py` |
| Finish | `viewers/killed_viewing_parent_never_returns` | fixed | [viewing-parent-never-returns](bugs/clients/viewing-parent-never-returns.md) | `viewing/test_faults.py` |
| Finish | `viewers/client_gives_up_on_a_slow_region` | fixed | [slow-region-taken-for-silence](bugs/clients/slow-region-taken-for-silence.md) | `viewing/test_faults.py` |
| Finish | `viewers/crowd_of_viewers_gets_refused` | fixed | [crowd-of-viewers-refused](bugs/admission/crowd-of-viewers-refused.md) | `viewing/test_faults.py` |
| Finish | `limits/archived_wide_slice_cannot_be_read` | fixed | [archived-wide-slice](bugs/upkeep/archived-wide-slice.md) | `store/test_readers.py` |
| Finish | `outside/conda_python_pins_view_cache` | fixed | [conda-pins-view-cache](bugs/clients/conda-pins-view-cache.md) | `viewing/test_planes.py` |
| Finish | `series/ended_series_cannot_be_exported` | fixed | [ended-series-cannot-be-exported](bugs/series/ended-series-cannot-be-exported.md) | `export/test_series_faults.py` |
| Finish | `unattended/ended_series_cannot_be_exported` | fixed | [ended-series-cannot-be-exported](bugs/series/ended-series-cannot-be-exported.md) | `export/test_series_faults.py` |
| Finish | `series/one_lost_frame_stops_export_of_frames` | fixed | [ended-series-cannot-be-exported](bugs/series/ended-series-cannot-be-exported.md) | `export/test_series_faults.py` |
| Finish | `suspected/eight_failed_volumes_end_a_series` | fixed | [eight-failures-end-a-series](bugs/series/eight-failures-end-a-series.md), [crashed-worker-delays-a-verdict](bugs/admission/crashed-worker-delays-a-verdict.md) | `coordinator/test_series_endings.py`, `worker/test_witness.py` |
| Finish | `suspected/volume_lacking_a_frame_cannot_be_made` | fixed | [volume-lacking-a-frame](bugs/series/volume-lacking-a-frame.md) | `coordinator/test_series_endings.py`, `system/test_series_reruns.py` |
| Finish | `series/rerun_of_short_series_refused` | fixed | [reruns-of-series-refused](bugs/series/reruns-of-series-refused.md) | `coordinator/test_rerun_plans.py` |
| Finish | `series/sweep_of_series_rerun_fails` | fixed | [reruns-of-series-refused](bugs/series/reruns-of-series-refused.md) | `coordinator/test_rerun_plans.py` |
| Finish | P3, P4, P9, of the kind: A series' volumes cannot be made, re-run or swept | fixed | [rerun-of-a-stalled-series-never-ended](bugs/series/rerun-of-a-stalled-series-never-ended.md), [page-of-a-series-without-volumes](bugs/series/page-of-a-series-without-volumes.md) | `web/test_series.py` |
| Finish | `series/preview_keeps_series_from_stalling` | fixed | [preview-keeps-series-from-stalling](bugs/series/preview-keeps-series-from-stalling.md) | `coordinator/test_series_endings.py` |
| Finish | `detectors/client_volumes_never_returns` | fixed | [client-mishandles-volumes](bugs/series/client-mishandles-volumes.md) | `system/test_series_reruns.py` |
| Finish | `sectors/center_guess_stops_small_previews` | fixed | [center-guess-stops-small-previews](bugs/engine/center-guess-stops-small-previews.md) | `system/test_sectors.py` |
| Finish | `commands/measured_angles_give_no_running_report` | fixed | [running-report-freezes](bugs/engine/running-report-freezes.md) | `worker/test_checking.py` |
| Finish | `commands/one_missing_frame_freezes_report` | fixed | [running-report-freezes](bugs/engine/running-report-freezes.md) | `worker/test_checking.py` |
| Finish | P7, of the kind: A running scan gets no preview, cuts or report | fixed | [sketches-held-up-the-cuts](bugs/clients/sketches-held-up-the-cuts.md) | `web/test_series.py` |
| Finish | A35, A39, A42, A44, of the kind: Requests time out after a loss of power. An upgrade fails a half published scan. A member's recovery is untried, and repairs can take a stalled scan's room | A35 is put down to the checker. A39 is fixed from 0.8.0 on. A42 holds. A44 has a proof that no fix is possible | [timeouts-after-a-loss-of-power](bugs/checks/timeouts-after-a-loss-of-power.md), [upgrade-mixes-two-engines](bugs/recovery/upgrade-mixes-two-engines.md), [room-that-two-need](bugs/admission/room-that-two-need.md) | `coordinator/test_new_engine.py`, `coordinator/test_reservations.py` |
| Operate, first | `recovery/rebuild_invents_volumes` | fixed | [rebuild-invents-volumes](bugs/recovery/rebuild-invents-volumes.md) | `coordinator/test_rebuilding.py`, `system/test_rebuilding.py` |
| Operate, first | `suspected/takeover_in_rebuild_invents_volumes` | fixed | [rebuild-invents-volumes](bugs/recovery/rebuild-invents-volumes.md) | `coordinator/test_rebuilding.py`, `system/test_rebuilding.py` |
| Operate, first | `recovery/one_unreadable_folder_stops_rebuild` | fixed | [one-bad-item-stops-rebuild](bugs/recovery/one-bad-item-stops-rebuild.md) | `system/test_rebuilding.py`, `archive/test_s3.py` |
| Operate, first | `outside/rotten_bundle_stops_rebuild` | fixed | [one-bad-item-stops-rebuild](bugs/recovery/one-bad-item-stops-rebuild.md) | `system/test_rebuilding.py`, `archive/test_s3.py` |
| Operate, first | `recovery/rebuild_skips_the_archive` | fixed | [one-bad-item-stops-rebuild](bugs/recovery/one-bad-item-stops-rebuild.md) | `system/test_rebuilding.py`, `archive/test_s3.py` |
| Operate | `recovery/rebuild_forgets_deletions` | fixed | [rebuild-forgets-deletions](bugs/recovery/rebuild-forgets-deletions.md) | `store/test_tombstones.py`, `system/test_tombstones.py` |
| Operate | `suspected/deleted_scan_stays_on_an_old_disk` | fixed. Two old disks have a proof that no fix is possible | [rebuild-forgets-deletions](bugs/recovery/rebuild-forgets-deletions.md) | `store/test_tombstones.py`, `system/test_tombstones.py` |
| Operate | `suspected/restore_reorders_publications` | fixed | [restore-reorders-publications](bugs/recovery/restore-reorders-publications.md) | `system/test_rebuilding.py` |
| Operate | A90, of the kind: A restore reorders publications, so a reader misses slices | fixed | [restored-scans-are-cleared-wrongly](bugs/recovery/restored-scans-are-cleared-wrongly.md) | `system/test_clearing.py` |
| Operate | `recovery/restore_unarchives_a_series` | fixed | [rebuild-invents-volumes](bugs/recovery/rebuild-invents-volumes.md) | `coordinator/test_rebuilding.py`, `system/test_rebuilding.py` |
| Operate | `suspected/restored_series_called_unreachable` | fixed. Its script now reaches no verdict, since the frames that it expects to be lost come back | [restored-series-called-unreachable](bugs/recovery/restored-series-called-unreachable.md) | `system/test_reviving.py` |
| Operate | `recovery/rebuild_announces_deleted_scans` | fixed | [rebuild-invents-volumes](bugs/recovery/rebuild-invents-volumes.md) | `coordinator/test_rebuilding.py`, `system/test_rebuilding.py` |
| Operate | `recovery/upgrade_rewrites_who_made_a_scan` | fixed | [upgrade-rewrites-who-made-a-scan](bugs/recovery/upgrade-rewrites-who-made-a-scan.md) | `coordinator/test_restoring.py` |
| Operate | `recovery/manual_cannot_restore_a_series` | fixed | [backup-at-a-series-end](bugs/series/backup-at-a-series-end.md) | `coordinator/test_segments.py` |
| Operate | `recovery/serve_without_forgets_the_first` | fixed | [serve-without-forgets-the-first](bugs/ledger/serve-without-forgets-the-first.md) | `ledger/test_etcd_voters.py`, `ledger/test_rollback.py` |
| Operate | `copies/hung_disk_drain_waits_for_scan` | fixed | [drains-that-never-end](bugs/upkeep/drains-that-never-end.md) | `system/test_leaving.py`, `coordinator/test_drains.py` |
| Operate | `copies/detached_disk_never_drains` | fixed | [drains-that-never-end](bugs/upkeep/drains-that-never-end.md) | `system/test_leaving.py`, `coordinator/test_drains.py` |
| Operate | `copies/refused_frame_blocks_drain` | fixed | [drains-that-never-end](bugs/upkeep/drains-that-never-end.md) | `system/test_leaving.py`, `coordinator/test_drains.py` |
| Operate | `series/refused_frame_blocks_a_drain` | fixed | [drains-that-never-end](bugs/upkeep/drains-that-never-end.md) | `system/test_leaving.py`, `coordinator/test_drains.py` |
| Operate | `sectors/drafts_hold_up_a_drain` | fixed | [drains-that-never-end](bugs/upkeep/drains-that-never-end.md) | `system/test_leaving.py`, `coordinator/test_drains.py` |
| Operate | `recovery/dead_store_can_never_leave` | fixed | [drains-that-never-end](bugs/upkeep/drains-that-never-end.md) | `system/test_leaving.py`, `coordinator/test_drains.py` |
| Operate | `limits/wide_slice_never_drains` | fixed | [drains-that-never-end](bugs/upkeep/drains-that-never-end.md) | `system/test_leaving.py`, `coordinator/test_drains.py` |
| Operate | A45, of the kind: A drain or a `leave` never ends | fixed | [drains-that-never-end](bugs/upkeep/drains-that-never-end.md) | `system/test_leaving.py`, `coordinator/test_drains.py` |
| Operate | `recovery/refused_leave_drains_a_store` | fixed | [refused-leave-drains-a-store](bugs/upkeep/refused-leave-drains-a-store.md) | `system/test_leaving.py` |
| Operate | `outside/versioned_bucket_stops_archiving` | fixed | [versioned-bucket-stops-archiving](bugs/upkeep/versioned-bucket-stops-archiving.md) | `coordinator/test_audits.py` |
| Operate | `outside/full_bucket_cannot_be_emptied` | fixed | [full-bucket-cannot-be-emptied](bugs/upkeep/full-bucket-cannot-be-emptied.md) | `archive/test_s3.py` |
| Operate | `outside/throttled_bucket_grows_for_ever` | fixed | [throttled-bucket-grows-for-ever](bugs/upkeep/throttled-bucket-grows-for-ever.md) | `archive/test_s3.py` |
| Operate | `outside/quoted_etag_spins_for_ever` | fixed | [quoted-etag-spins-for-ever](bugs/upkeep/quoted-etag-spins-for-ever.md) | `archive/test_s3.py` |
| Operate | `outside/begin_archive_never_checks_listing` | fixed | [quoted-etag-spins-for-ever](bugs/upkeep/quoted-etag-spins-for-ever.md) | `archive/test_s3.py` |
| Operate | `outside/newer_python_cannot_read_bucket` | fixed | [newer-python-cannot-read-bucket](bugs/upkeep/newer-python-cannot-read-bucket.md) | `archive/test_s3.py` |
| Operate | `outside/hung_bucket_keeps_store_from_stopping` | fixed | [hung-bucket-keeps-store-from-stopping](bugs/upkeep/hung-bucket-keeps-store-from-stopping.md) | `system/test_archive_on_s3.py` |
| Admit, first | `admission/fast_series_delays_others` | fixed | [fast-series-delays-others](bugs/series/fast-series-delays-others.md) | `coordinator/test_standing.py` |
| Admit, first | `admission/reader_of_later_scan_takes_the_link` | fixed | [reader-takes-the-link](bugs/clients/reader-takes-the-link.md) | `coordinator/test_overruns.py` |
| Admit | `admission/sectors_take_the_link_unforeseen` | fixed | [unforeseen-work-goes-first](bugs/admission/unforeseen-work-goes-first.md) | `coordinator/test_overruns.py` |
| Admit | `admission/second_pass_delays_others` | fixed | [unforeseen-work-goes-first](bugs/admission/unforeseen-work-goes-first.md) | `coordinator/test_overruns.py` |
| Admit | `sectors/second_pass_misses_the_deadline` | fixed for phase retrieval with closing flats | [second-pass-misses-the-deadline](bugs/admission/second-pass-misses-the-deadline.md) | `coordinator/test_overruns.py` |
| Admit | `admission/frames_of_zeros_delay_others` | fixed | [unforeseen-work-goes-first](bugs/admission/unforeseen-work-goes-first.md) | `coordinator/test_overruns.py` |
| Admit | `admission/slow_cold_scan_delays_others` | fixed | [unforeseen-work-goes-first](bugs/admission/unforeseen-work-goes-first.md) | `coordinator/test_overruns.py` |
| Admit | A62, of the kind: Work that no forecast has goes first: early sectors, second passes, restarted sums, and a scan that lost time | fixed | [upgrade-mixes-two-engines](bugs/recovery/upgrade-mixes-two-engines.md) | `coordinator/test_new_engine.py`, `upgrade/test_under_load.py` |
| Admit | `admission/series_with_gaps_delays_others` | fixed | [series-forecast-as-even-load](bugs/series/series-forecast-as-even-load.md) | `coordinator/test_series_forecasts.py` |
| Admit | `admission/overlapping_windows_are_late` | fixed | [series-forecast-as-even-load](bugs/series/series-forecast-as-even-load.md) | `coordinator/test_series_forecasts.py` |
| Admit | `admission/series_with_flats_last_is_late` | fixed | [series-forecast-as-even-load](bugs/series/series-forecast-as-even-load.md) | `coordinator/test_series_forecasts.py` |
| Admit | `admission/phase_sweep_misses_deadline` | fixed | [margins-miscounted](bugs/admission/margins-miscounted.md) | `coordinator/test_phase_forecasts.py` |
| Admit | A55, of the kind: Series and sweeps are forecast wrongly | open. It did not show in five runs, and no fix was tried. Sweeps of short lines are partly fixed | [forecasts-left-open](bugs/admission/forecasts-left-open.md), [short-lines-of-a-sweep](bugs/engine/short-lines-of-a-sweep.md) | `coordinator/test_judge.py`, `coordinator/test_phase_forecasts.py` |
| Admit | `outside/series_rerun_ignores_slow_archive` | fixed | [slow-archive-counts-as-quick](bugs/series/slow-archive-counts-as-quick.md) | `coordinator/test_archive_timer.py`, `coordinator/test_series_forecasts.py` |
| Admit | `outside/slowest_archive_counts_as_instant` | fixed | [slow-archive-counts-as-quick](bugs/series/slow-archive-counts-as-quick.md) | `coordinator/test_archive_timer.py`, `coordinator/test_series_forecasts.py` |
| Admit | `admission/rerun_of_stalled_series_blocks_scans` | fixed | [stopped-series-keeps-others-out](bugs/series/stopped-series-keeps-others-out.md) | `coordinator/test_series_forecasts.py` |
| Admit | `admission/unfinished_series_blocks_other_groups` | fixed | [stopped-series-keeps-others-out](bugs/series/stopped-series-keeps-others-out.md) | `coordinator/test_series_forecasts.py` |
| Admit | `admission/takeover_restarts_a_series` | fixed | [takeover-restarts-a-series](bugs/series/takeover-restarts-a-series.md) | `coordinator/test_standing.py` |
| Admit | `admission/series_backlog_is_backed_up` | fixed | [series-backlog-is-backed-up](bugs/series/series-backlog-is-backed-up.md) | `system/test_crowded_workers.py`, `coordinator/test_standing.py` |
| Admit | A52, A54, A56, A57, A58, of the kind: Stores that are short of CPU or disk make scans late, and promised times are missed under load | A57 is fixed, and A52, A56 and A58 partly. Their rest and A54 were tried, and failed | [refusals-wait-behind-readers](bugs/admission/refusals-wait-behind-readers.md), [checks-on-crowded-cores](bugs/checks/checks-on-crowded-cores.md), [paused-readers-give-up](bugs/clients/paused-readers-give-up.md) | `net/test_turns.py`, `checker/test_overload_batch.py`, `coordinator/test_measuring.py` |
| Admit | `overload/slow_worker_never_backed_up` | fixed | [forecasts-left-open](bugs/admission/forecasts-left-open.md) | `coordinator/test_judge.py`, `system/test_slow_worker.py` |
| Admit | A53, of the kind: The long day has never passed | open: its last run broke only the rule on tails, by up to 0.34 s | [long-day-grows](bugs/files/long-day-grows.md) | `ledger/test_etcd_child.py`, `net/test_crowd.py` |
| Tell, first | `viewers/old_token_outlives_change_of_secret` | fixed | [old-token-outlives-change-of-secret](bugs/clients/old-token-outlives-change-of-secret.md) | `access/test_new_secret.py` |
| Tell, first | P1, of the kind: The page's link to one volume opens the whole series | fixed | [link-to-a-volume-opens-the-series](bugs/series/link-to-a-volume-opens-the-series.md) | `web/test_looking.py` |
| Tell | `viewers/link_answers_after_410` | fixed | [link-answers-after-410](bugs/clients/link-answers-after-410.md) | `viewing/test_faults.py` |
| Tell | A47, A49, of the kind: A link answers after its scan's 410. The operator's links cannot be revoked, and the manual sends that token to the stores | fixed | [operators-links-and-token](bugs/clients/operators-links-and-token.md) | `viewing/test_faults.py`, `viewing/test_restored_links.py` |
| Tell | `viewers/convoy_mixes_up_its_answers` | fixed | [convoy-mixes-answers](bugs/clients/convoy-mixes-answers.md) | `net/test_convoys.py`, `system/test_convoys.py` |
| Tell | `series/archived_event_comes_too_early` | fixed | [series-tells-false-figures](bugs/series/series-tells-false-figures.md) | `coordinator/test_series_endings.py` |
| Tell | `history/archived_event_of_series_is_early` | fixed | [series-tells-false-figures](bugs/series/series-tells-false-figures.md) | `coordinator/test_series_endings.py` |
| Tell | `series/rerun_counts_frames_never_sent` | fixed | [series-tells-false-figures](bugs/series/series-tells-false-figures.md) | `coordinator/test_series_endings.py` |
| Tell | `history/rerun_of_series_miscounts_frames` | fixed | [series-tells-false-figures](bugs/series/series-tells-false-figures.md) | `coordinator/test_series_endings.py` |
| Tell | `series/late_finish_counts_as_missed_deadline` | fixed | [series-tells-false-figures](bugs/series/series-tells-false-figures.md) | `coordinator/test_series_endings.py` |
| Tell | `history/late_finish_counts_as_missed_deadline` | fixed | [series-tells-false-figures](bugs/series/series-tells-false-figures.md) | `coordinator/test_series_endings.py` |
| Tell | `history/takeover_gives_series_a_false_tail` | fixed | [series-tells-false-figures](bugs/series/series-tells-false-figures.md) | `coordinator/test_series_endings.py` |
| Tell | P5, P8, P11, of the kind: A series' counts, tail and deadline are false | fixed | [unreadable-volume-looked-sound](bugs/series/unreadable-volume-looked-sound.md), [volumes-of-reruns-misreport](bugs/series/volumes-of-reruns-misreport.md), [addresses-of-volumes](bugs/series/addresses-of-volumes.md) | `web/test_series.py`, `coordinator/test_rerun_volumes.py` |
| Tell | `viewers/store_never_refuses_broken_heads` | fixed | [broken-heads-and-crawling-readers](bugs/clients/broken-heads-and-crawling-readers.md) | `net/test_front.py` |
| Tell | `viewers/crawling_reader_is_never_dropped` | fixed | [broken-heads-and-crawling-readers](bugs/clients/broken-heads-and-crawling-readers.md) | `net/test_front.py` |
| Tell | `history/finish_beside_delete_hits_assertion` | fixed | [series-tells-false-figures](bugs/series/series-tells-false-figures.md) | `coordinator/test_series_endings.py` |
| Tell | `copies/deletion_logs_a_false_restore` | fixed | [deletion-logs-a-false-restore](bugs/upkeep/deletion-logs-a-false-restore.md) | `coordinator/test_upkeep.py` |
| Tell | `commands/rerun_names_replaced_sources` | fixed | [rerun-keeps-what-it-replaces](bugs/series/rerun-keeps-what-it-replaces.md) | `coordinator/test_rerun_plans.py` |
| Tell | `commands/volume_commands_give_no_reason` | fixed | [client-mishandles-volumes](bugs/series/client-mishandles-volumes.md) | `system/test_series_reruns.py` |
| Tell | A31, A34, A63, of the kind: Errors, logs, recipes and advice mislead | A34 and A63's slow disk are fixed, and A31 partly | [report-blames-pins-plates-and-flats](bugs/engine/report-blames-pins-plates-and-flats.md), [lost-manifest-advises-a-rerun](bugs/upkeep/lost-manifest-advises-a-rerun.md), [idle-store-hides-slow-disk](bugs/upkeep/idle-store-hides-slow-disk.md) | `engine/test_faint_faults.py`, `system/test_manifests.py`, `store/test_real_disks.py` |
| Tell | `commands/openapi_lacks_parts_of_interface` | fixed | [openapi-lacks-parts-of-interface](bugs/clients/openapi-lacks-parts-of-interface.md) | `access/test_openapi.py` |
| Tell | A65 to A71, of the kind: The documents are untrue, or disagree | fixed | [a-30th-of-the-noise](bugs/engine/a-30th-of-the-noise.md) | `engine/test_rounding.py`, `engine/test_sectors.py` |
| Further | A step that took no time failed its task | fixed | [a-step-that-took-no-time](bugs/admission/a-step-that-took-no-time.md) | `worker/test_computing.py` |
| Further | A running SQLite ledger ignored `accept-loss` | fixed | [accept-loss-lies-in-wait](bugs/recovery/accept-loss-lies-in-wait.md) | `ledger/test_rollback.py` |
| Further | Some files' angles and axes were still guessed | partly fixed | [angles-guessed-in-files](bugs/files/angles-guessed-in-files.md) | `sources/test_parts.py`, `export/test_series.py` |
| Further | Scans with very many angles took a worker far beyond its memory | fixed | [angles-outside-a-workers-budget](bugs/admission/angles-outside-a-workers-budget.md) | `coordinator/test_scheduling.py` |
| Further | A cancelled, archived scan got an earlier report after a restore | fixed | [archived-report-changes-after-a-restore](bugs/recovery/archived-report-changes-after-a-restore.md) | `system/test_restored_archive.py` |
| Further | A scan that was found in the archive got a false tail | fixed | [archived-scan-gets-a-false-tail](bugs/admission/archived-scan-gets-a-false-tail.md) | `system/test_reviving.py` |
| Further | An archived series left a segment on the stores | fixed | [archived-series-stays-on-stores](bugs/series/archived-series-stays-on-stores.md) | `system/test_leaving.py` |
| Further | Audits repeated while a rack was full | fixed | [audits-repeat-while-a-rack-is-full](bugs/upkeep/audits-repeat-while-a-rack-is-full.md) | `coordinator/test_spreading.py` |
| Further | Blocked views spoilt the centre, although the sums left them out | partly fixed | [blocked-views-spoil-the-centre](bugs/engine/blocked-views-spoil-the-centre.md) | `engine/test_jumps.py` |
| Further | Sound fly scans were said to have ignored a trigger | fixed | [braking-taken-for-an-ignored-trigger](bugs/bridges/braking-taken-for-an-ignored-trigger.md) | `bridges/test_order.py` |
| Further | A second sender's burst outran its own refusals | partly fixed | [burst-outruns-its-own-refusals](bugs/admission/burst-outruns-its-own-refusals.md) | `detector/test_two_senders.py` |
| Further | A cancelled `put_frame` still read its pixels | fixed | [cancelled-frame-is-still-read](bugs/clients/cancelled-frame-is-still-read.md) | `client/test_cancelled_frames.py` |
| Further | The checker broke its own run | fixed | [checker-changes-its-environment](bugs/checks/checker-changes-its-environment.md) | `checker/test_command.py` |
| Further | A step of the leader's clock stopped archiving by age | fixed | [clock-step-stops-archiving](bugs/upkeep/clock-step-stops-archiving.md) | `coordinator/test_caretaker.py` |
| Further | Commands waited for a stalled series without a word | fixed | [commands-wait-silently-for-a-stall](bugs/series/commands-wait-silently-for-a-stall.md) | `export/test_series_faults.py` |
| Further | One copy of a declaration could count as several | fixed | [declaration-counted-on-every-store](bugs/upkeep/declaration-counted-on-every-store.md) | `coordinator/test_broadcast.py` |
| Further | A restored leader's own declaration brought a deleted scan back | fixed | [declaration-revives-a-deleted-scan](bugs/upkeep/declaration-revives-a-deleted-scan.md) | `system/test_reviving.py` |
| Further | A Dectris scan's closing flats went to the next scan | fixed | [dectris-closing-flats-go-astray](bugs/bridges/dectris-closing-flats-go-astray.md) | `bridges/test_stranding.py` |
| Further | The Dectris bridge logged "--flats is None" | fixed | [dectris-flats-is-none](bugs/bridges/dectris-flats-is-none.md) | `bridges/test_series.py` |
| Further | A Dectris scan that had lost all its darks got a dark level of zero | fixed | [dectris-lost-darks-taken-as-zero](bugs/bridges/dectris-lost-darks-taken-as-zero.md) | `bridges/test_series.py` |
| Further | A short retake of Dectris flats was mixed with the old ones | fixed | [dectris-short-retake-is-mixed](bugs/bridges/dectris-short-retake-is-mixed.md) | `bridges/test_stranding.py` |
| Further | A scan that was archived and deleted stayed on an old disk | fixed | [deleted-archived-scan-stays-on-an-old-disk](bugs/upkeep/deleted-archived-scan-stays-on-an-old-disk.md) | `system/test_tombstones.py`, `system/test_trials.py` |
| Further | A deleted scan stays on two old disks | no fix is possible | [deleted-scan-stays-on-two-old-disks](bugs/upkeep/deleted-scan-stays-on-two-old-disks.md) | `system/test_trials.py` |
| Further | A scan that was deleted after the ledger's backup was called lost | fixed | [deleted-since-the-backup-called-lost](bugs/recovery/deleted-since-the-backup-called-lost.md) | `system/test_tombstones.py` |
| Further | `bridge deliver` lent one group's flats to another's scans | fixed | [deliver-lends-across-groups](bugs/engine/deliver-lends-across-groups.md) | `bridges/test_previous.py`, `bridges/test_stranding.py` |
| Further | A disk with large sectors refused every large frame | fixed | [direct-writes-to-large-sectors](bugs/engine/direct-writes-to-large-sectors.md) | `store/test_large_sectors.py` |
| Further | Ending a restored scan dropped its later frames | fixed | [ending-a-restored-scan-drops-frames](bugs/recovery/ending-a-restored-scan-drops-frames.md) | `system/test_clearing.py` |
| Further | A re-run of a series could not be exported while the archive was away | fixed | [export-needs-the-originals-archive](bugs/clients/export-needs-the-originals-archive.md) | `system/test_series_reruns.py` |
| Further | An export failed for NumPy's numbers | fixed | [export-refuses-numpy-numbers](bugs/clients/export-refuses-numpy-numbers.md) | `export/test_series.py`, `export/test_stacks.py` |
| Further | A bridge that had been killed reported saved frames as missing | fixed | [false-loss-after-a-kill](bugs/bridges/false-loss-after-a-kill.md) | `bridges/test_kills.py`, `bridges/test_stale_state.py` |
| Further | Five ledger members stopped with one down | fixed | [five-members-stop-with-one-down](bugs/ledger/five-members-stop-with-one-down.md) | `ledger/test_etcd_voters.py`, `ledger/test_lineage.py` |
| Further | Flats of another exposure were thought to give wrong values | no bug | [flats-of-another-exposure](bugs/engine/flats-of-another-exposure.md) | `engine/test_flat_exposure.py` |
| Further | One sender's projections completed a scan with another's flats | partly fixed | [flats-of-another-sender](bugs/engine/flats-of-another-sender.md) | `detector/test_two_senders.py` |
| Further | A followed scan was cancelled for an encoder's jitter | fixed | [follow-cancels-for-jitter](bugs/files/follow-cancels-for-jitter.md) | `system/test_following.py` |
| Further | A follower could not carry on with its own scan | fixed | [follower-cannot-rejoin](bugs/files/follower-cannot-rejoin.md) | `system/test_watching.py`, `sources/test_endings.py` |
| Further | A re-run that followed a fast series starved another scan | fixed | [follower-of-fast-series-starves-others](bugs/series/follower-of-fast-series-starves-others.md) | `coordinator/test_series_overruns.py` |
| Further | `export --frames` of a series disowned its own file, or did not wait | fixed | [frames-of-a-series-export](bugs/series/frames-of-a-series-export.md) | `export/test_series_faults.py` |
| Further | The exported frames of some rows lost their height and their skips | fixed | [frames-of-some-rows](bugs/series/frames-of-some-rows.md) | `export/test_stacks.py`, `export/test_series_faults.py` |
| Further | A fresh file was said to have changed | fixed | [fresh-file-called-changed](bugs/files/fresh-file-called-changed.md) | `sources/test_guarded_settings.py` |
| Further | Full stores were taken for a slow link | fixed | [full-stores-taken-for-a-slow-link](bugs/admission/full-stores-taken-for-a-slow-link.md) | `coordinator/test_measuring.py` |
| Further | A series with gaps in many segments could not be re-run | fixed | [gappy-series-cannot-be-rerun](bugs/series/gappy-series-cannot-be-rerun.md) | `coordinator/test_series_endings.py` |
| Further | After a return to 0.9.0, `rebuild` left out stalled scans | fixed | [going-back-unprepares-stalled-scans](bugs/recovery/going-back-unprepares-stalled-scans.md) | `coordinator/test_rebuilding.py`, `coordinator/test_upkeep.py` |
| Further | Uneven stamps hid an ignored trigger, and slow ones passed for one | partly fixed | [ignored-trigger-among-uneven-stamps](bugs/bridges/ignored-trigger-among-uneven-stamps.md) | `bridges/test_order.py` |
| Further | Rounded stamps excused an ignored trigger | fixed | [ignored-trigger-excused-by-rounded-stamps](bugs/bridges/ignored-trigger-excused-by-rounded-stamps.md) | `bridges/test_order.py` |
| Further | A ripple in the stage's speed hid an ignored trigger | fixed | [ignored-trigger-hidden-by-speed-ripple](bugs/bridges/ignored-trigger-hidden-by-speed-ripple.md) | `bridges/test_order.py` |
| Further | Partly blocked views and some runs of flats were summed | partly fixed | [jumps-were-summed](bugs/engine/jumps-were-summed.md) | `engine/test_jumps.py`, `worker/test_same_bytes_as_reconstruct.py` |
| Further | A large etcd ledger could not be backed up | fixed | [large-ledger-cannot-be-backed-up](bugs/ledger/large-ledger-cannot-be-backed-up.md) | `ledger/test_snapshot.py` |
| Further | A series' late flat freed a backlog that made another scan late | fixed | [late-flat-hides-series-backlog](bugs/series/late-flat-hides-series-backlog.md) | `coordinator/test_series_overruns.py` |
| Further | The client did not wait for a series' first `latest` volume | fixed | [latest-volume-is-not-awaited](bugs/series/latest-volume-is-not-awaited.md) | `system/test_series.py` |
| Further | The leader could leave for a standby that was out of reach | fixed | [leader-leaves-for-a-standby-out-of-reach](bugs/ledger/leader-leaves-for-a-standby-out-of-reach.md) | `system/test_health.py` |
| Further | A re-run with another scan's flats lost its darks | fixed | [lender-without-darks](bugs/engine/lender-without-darks.md) | `coordinator/test_derived_settings.py` |
| Further | Live view could fill the spool's disk | fixed | [live-view-fills-the-spool](bugs/bridges/live-view-fills-the-spool.md) | `bridges/test_stranding.py` |
| Further | A loss in a series stopped all of a re-run | fixed | [loss-stops-rerun-of-series](bugs/series/loss-stops-rerun-of-series.md) | `coordinator/test_series_endings.py` |
| Further | A scan that had lost its darks got a dark level of zero | fixed | [lost-darks-taken-as-zero](bugs/engine/lost-darks-taken-as-zero.md) | `bridges/test_delivery.py` |
| Further | A lost ledger gave a running scan's publications another order | fixed | [lost-ledger-reorders-running-scans](bugs/series/lost-ledger-reorders-running-scans.md) | `system/test_lasting_order.py` |
| Further | A scan without a manifest was under repair for ever | fixed | [lost-manifest-is-repaired-for-ever](bugs/upkeep/lost-manifest-is-repaired-for-ever.md) | `system/test_loss.py` |
| Further | New rights or times were taken for new contents | fixed | [new-rights-taken-for-a-change](bugs/files/new-rights-taken-for-a-change.md) | `system/test_watching.py`, `detector/test_changing_files.py` |
| Further | A scan in a spool of 0.7.0 got a dark level of zero | fixed | [old-spool-drops-previous-darks](bugs/bridges/old-spool-drops-previous-darks.md) | `bridges/test_previous.py` |
| Further | A wrong export of 0.9.0 passed for a sound one | fixed | [old-wrong-export-is-vouched-for](bugs/series/old-wrong-export-is-vouched-for.md) | `export/test_stacks.py`, `export/test_series.py` |
| Further | A series whose first flat came late counted as overrun for good | fixed | [overrun-for-good](bugs/series/overrun-for-good.md) | `coordinator/test_series_overruns.py` |
| Further | A segment with very large records was never repaired or archived | fixed | [oversized-segment-is-never-repaired](bugs/series/oversized-segment-is-never-repaired.md) | `coordinator/test_containment.py` |
| Further | An overview gave NaN for rows that had come | fixed | [overview-gave-nan-for-rows-that-came](bugs/clients/overview-gave-nan-for-rows-that-came.md) | `client/test_requests.py` |
| Further | The page took a volume's last projection for its series' | fixed | [page-misnames-the-last-projection](bugs/series/page-misnames-the-last-projection.md) | `web/test_stalled_series.py` |
| Further | Viewers were sent to a store whose viewing process was paused | fixed | [paused-viewing-process](bugs/clients/paused-viewing-process.md) | `viewing/test_faults.py` |
| Further | A scan that picked all its projections had no sketches | fixed | [picking-all-projections-stops-sketches](bugs/admission/picking-all-projections-stops-sketches.md) | `worker/test_sketch_settings.py` |
| Further | A later scan's previews delayed an earlier scan | fixed | [previews-take-the-cores](bugs/clients/previews-take-the-cores.md) | `coordinator/test_preview_allowance.py`, `worker/test_previewing.py` |
| Further | A worker's probe could divide by zero | fixed | [probe-divides-by-zero](bugs/admission/probe-divides-by-zero.md) | `worker/test_computing.py` |
| Further | A clean restart just after a scan's flats left the scan in the spool | fixed | [pva-restart-strands-its-darks](bugs/bridges/pva-restart-strands-its-darks.md) | `bridges/test_pva_restarts.py` |
| Further | A pvAccess bridge that started during a scan took the next scan's angles | fixed | [pva-start-forgets-an-edit](bugs/bridges/pva-start-forgets-an-edit.md) | `bridges/test_pva_restarts.py`, `bridges/test_timeline.py` |
| Further | Readers held up a sender with one connection | fixed | [readers-hold-up-a-lone-connection](bugs/clients/readers-hold-up-a-lone-connection.md) | `coordinator/test_measuring.py`, `system/test_starved_stores.py` |
| Further | `rebuild` called a complete re-run cancelled | fixed | [rebuild-cancels-a-complete-rerun](bugs/recovery/rebuild-cancels-a-complete-rerun.md) | `system/test_reviving.py` |
| Further | A rebuild failed the re-runs that followed a series | fixed | [rebuild-fails-a-following-rerun](bugs/recovery/rebuild-fails-a-following-rerun.md) | `system/test_clearing.py` |
| Further | A rebuild forgot that a series had been finished | fixed | [rebuild-forgets-a-finish](bugs/recovery/rebuild-forgets-a-finish.md) | `system/test_reviving.py` |
| Further | A rebuild forgot a pending `archive`, and health named scans that were back | fixed | [rebuild-forgets-a-request-to-archive](bugs/recovery/rebuild-forgets-a-request-to-archive.md) | `system/test_reviving.py` |
| Further | A rebuild forgot the tail of a scan that ended just after a restart | fixed | [rebuild-forgets-a-tail](bugs/recovery/rebuild-forgets-a-tail.md) | `coordinator/test_upkeep.py` |
| Further | `rebuild` missed a scan that was deleted meanwhile | fixed | [rebuild-misses-a-deleted-scan](bugs/recovery/rebuild-misses-a-deleted-scan.md) | `coordinator/test_rebuilding.py` |
| Further | Six lesser faults of `rebuild` | fixed | [rebuild-misses-details](bugs/recovery/rebuild-misses-details.md) | `coordinator/test_rebuilding.py`, `system/test_rebuilding.py` |
| Further | A dead store could not leave once a rebuilt scan had been archived or deleted | fixed | [rebuilt-scan-holds-up-a-dead-stores-drain](bugs/recovery/rebuilt-scan-holds-up-a-dead-stores-drain.md) | `coordinator/test_drains.py` |
| Further | An archived series was "asked" again just after a rebuild | fixed | [rebuilt-series-not-yet-archived](bugs/recovery/rebuilt-series-not-yet-archived.md) | `system/test_rebuilding.py`, `system/test_reviving.py` |
| Further | The recipe of an upgraded scan lacked its guess | fixed | [recipe-of-an-upgraded-scan-lacks-its-guess](bugs/recovery/recipe-of-an-upgraded-scan-lacks-its-guess.md) | `coordinator/test_new_engine.py` |
| Further | A series' file refused flags that 0.9.0 took | fixed | [recorded-windows-refuse-flags](bugs/series/recorded-windows-refuse-flags.md) | `export/test_series_faults.py` |
| Further | The report missed faults near the noise, and blamed sound flats | partly fixed | [report-misses-faint-faults](bugs/engine/report-misses-faint-faults.md) | `engine/test_faint_faults.py` |
| Further | A scan that lacked one flat or dark had an empty report | fixed | [report-waits-for-a-missing-flat](bugs/engine/report-waits-for-a-missing-flat.md) | `worker/test_checking.py`, `system/test_report.py` |
| Further | A re-run's frames were exported from another scan | fixed | [rerun-exports-a-namesakes-frames](bugs/series/rerun-exports-a-namesakes-frames.md) | `system/test_reviving.py` |
| Further | A re-run during a backup left it without a manifest | fixed | [rerun-moves-the-manifest](bugs/series/rerun-moves-the-manifest.md) | `system/test_reviving.py` |
| Further | A re-run of a mixture had no warning | fixed | [rerun-of-a-mixture-had-no-warning](bugs/series/rerun-of-a-mixture-had-no-warning.md) | `coordinator/test_joining_senders.py` |
| Further | The recipe of a re-run's volume changed with its original | fixed | [rerun-volume-recipe-changes](bugs/series/rerun-volume-recipe-changes.md) | `coordinator/test_series_endings.py`, `coordinator/test_rerun_volumes.py` |
| Further | A restarted bridge reported a scan as lost that it had saved | fixed | [restarted-bridge-reports-a-lost-scan](bugs/bridges/restarted-bridge-reports-a-lost-scan.md) | `bridges/test_pva_timing.py` |
| Further | A restarted leader took the lead before a standby that was ready | fixed | [restarted-leader-jumps-the-queue](bugs/admission/restarted-leader-jumps-the-queue.md) | `coordinator/test_leadership.py` |
| Further | A restore forgot that a scan may hold two acquisitions | fixed | [restore-forgets-a-mixture](bugs/recovery/restore-forgets-a-mixture.md) | `system/test_reviving.py` |
| Further | After a restore, readers skipped events unawares | fixed | [restore-hides-missed-events](bugs/recovery/restore-hides-missed-events.md) | `coordinator/test_event_feed.py` |
| Further | A restore brought a revoked token back | fixed | [restore-revives-revoked-token](bugs/recovery/restore-revives-revoked-token.md) | `ledger/test_rules.py` |
| Further | A restore shut out stores that held data | fixed | [restore-shuts-out-rejoined-stores](bugs/upkeep/restore-shuts-out-rejoined-stores.md) | `system/test_rebuilding.py` |
| Further | A restore undid `finalize` | fixed | [restore-undoes-finalize](bugs/recovery/restore-undoes-finalize.md) | `upgrade/test_restored_version.py` |
| Further | `rebuild` left out archived scans that had been restored from the stores' backup | fixed | [restored-archive-lacks-its-description](bugs/recovery/restored-archive-lacks-its-description.md) | `coordinator/test_caretaker.py` |
| Further | A drain from the backup hid stores from `rebuild` | fixed | [restored-drain-hides-stores](bugs/upkeep/restored-drain-hides-stores.md) | `system/test_reviving.py` |
| Further | A restored re-run lost its report | fixed | [restored-rerun-loses-its-report](bugs/recovery/restored-rerun-loses-its-report.md) | `system/test_reviving.py` |
| Further | The steps that restore a scan's data could destroy newer frames, or restore nothing | fixed | [restoring-data-overwrites-newer-frames](bugs/recovery/restoring-data-overwrites-newer-frames.md) | `local/test_readiness.py` |
| Further | A group's resumed scans exceeded its share, and kept every other group out | partly fixed | [resumed-scans-keep-others-out](bugs/admission/resumed-scans-keep-others-out.md) | `coordinator/test_shares.py` |
| Further | A resumed series could get a false tail | fixed | [resumed-series-gets-a-false-tail](bugs/series/resumed-series-gets-a-false-tail.md) | `coordinator/test_series_endings.py` |
| Further | A retake in place kept some of the old frames | partly fixed | [retake-keeps-old-frames](bugs/files/retake-keeps-old-frames.md) | `sources/test_endings.py`, `detector/test_copied_files.py` |
| Further | An unanswered rival hid an acknowledged frame from `rebuild` | fixed | [rival-hides-a-frame](bugs/recovery/rival-hides-a-frame.md) | `system/test_reviving.py`, `coordinator/test_spreading.py` |
| Further | A pvAccess bridge missed a scan before its first frame, "with no loss" | fixed | [scan-missed-before-the-first-frame](bugs/bridges/scan-missed-before-the-first-frame.md) | `bridges/test_order.py` |
| Further | `--scans N` took more scans during an outage | fixed | [scans-option-runs-on-in-an-outage](bugs/bridges/scans-option-runs-on-in-an-outage.md) | `bridges/test_stranding.py` |
| Further | The second fixes to the connectors broke other cases | fixed | [second-fixes-to-connectors](bugs/series/second-fixes-to-connectors.md) | `bridges/test_order.py`, `bridges/test_stranding.py` |
| Further | `--select` cut a plan that was not for the whole stack | fixed | [selected-part-gets-other-angles](bugs/files/selected-part-gets-other-angles.md) | `sources/test_parts.py` |
| Further | Frames in a series' old gaps are counted late | open, and no fix was tried | [series-gaps-are-counted-late](bugs/series/series-gaps-are-counted-late.md) | `known_issues/test_sharing.py` |
| Further | A series passed for a scan | fixed | [series-passes-for-a-scan](bugs/series/series-passes-for-a-scan.md) | mypy |
| Further | An incomplete series warned of its flats, and not of its projections | fixed | [series-warns-only-of-flats](bugs/series/series-warns-only-of-flats.md) | `system/test_series_reruns.py` |
| Further | A series without its own manifest gave nothing | fixed | [series-without-manifest](bugs/series/series-without-manifest.md) | `system/test_series_reruns.py` |
| Further | A slice was published with one copy on a moved store's old disk | fixed | [slice-on-a-moved-store](bugs/upkeep/slice-on-a-moved-store.md) | `coordinator/test_moves.py` |
| Further | A slow followed scan stalled while it awaited `theta` | fixed | [slow-followed-scan-stalls](bugs/files/slow-followed-scan-stalls.md) | `detector/test_spare_frames.py` |
| Further | One slow ledger disk turned a restart into an outage | partly fixed | [slow-ledger-disk](bugs/ledger/slow-ledger-disk.md) | `ledger/test_etcd_pace.py`, `ledger/test_rules.py` |
| Further | A slow retake completed a mixture, and a mixture's verdict got lost | partly fixed | [slow-retake-completes-mixed](bugs/admission/slow-retake-completes-mixed.md) | `coordinator/test_joining_senders.py`, `detector/test_two_senders.py` |
| Further | Small frames outgrew the room that was kept for them | fixed | [small-frames-outgrow-their-room](bugs/admission/small-frames-outgrow-their-room.md) | `coordinator/test_reservations.py` |
| Further | A stack's height could not be corrected to a much smaller overlap | fixed | [stack-cannot-correct-to-a-smaller-overlap](bugs/clients/stack-cannot-correct-to-a-smaller-overlap.md) | `export/test_stacks.py` |
| Further | A stack ignored the first rows of re-runs | fixed | [stack-ignores-rows-of-reruns](bugs/series/stack-ignores-rows-of-reruns.md) | `export/test_stacks.py` |
| Further | A stack's offset went unchecked beside unlit rows | fixed | [stack-skips-its-check-beside-unlit-rows](bugs/clients/stack-skips-its-check-beside-unlit-rows.md) | `export/test_stacks.py` |
| Further | A stale declaration cut a series short | fixed | [stale-declaration-ends-a-series](bugs/series/stale-declaration-ends-a-series.md) | `system/test_clearing.py` |
| Further | Starved stores broke a series' forecast | fixed | [starved-stores-break-series-forecast](bugs/series/starved-stores-break-series-forecast.md) | `coordinator/test_series_admission.py` |
| Further | Two statuses hid what a scan was doing | fixed | [statuses-of-waiting-scans](bugs/series/statuses-of-waiting-scans.md) | `coordinator/test_series_forecasts.py`, `coordinator/test_history.py` |
| Further | A takeover forgot that a series had outrun its rate | fixed | [takeover-forgets-a-surplus](bugs/series/takeover-forgets-a-surplus.md) | `coordinator/test_series_overruns.py` |
| Further | A new leader forgot which scans had overrun their forecasts | fixed | [takeover-forgets-overruns](bugs/series/takeover-forgets-overruns.md) | `coordinator/test_series_overruns.py`, `coordinator/test_failures.py` |
| Further | tensorstore could not read a link | tried, and undone. The reader causes it | [tensorstore-cannot-read-links](bugs/clients/tensorstore-cannot-read-links.md) | none |
| Further | A test read the workers' figures before they were reported | fixed | [test-read-figures-early](bugs/checks/test-read-figures-early.md) | `system/test_layers.py` |
| Further | More tests that could fail by chance | fixed | [tests-that-did-not-wait](bugs/checks/tests-that-did-not-wait.md) | `system/test_faulty_worker.py`, `system/test_restored_archive.py` |
| Further | A re-run of every 30th projection got a worse centre | fixed | [thinned-rerun-loses-its-centre](bugs/series/thinned-rerun-loses-its-centre.md) | `coordinator/test_rerun_plans.py` |
| Further | A tilt sweep of a later volume finds another centre than a re-run of all: no bug | no bug | [tilt-sweep-of-a-later-volume](bugs/series/tilt-sweep-of-a-later-volume.md) | `system/test_series_reruns.py` |
| Further | A series' time steps were assumed to begin again | fixed | [time-steps-assumed-to-begin-again](bugs/series/time-steps-assumed-to-begin-again.md) | `sources/test_parts.py` |
| Further | A trial called the nodes that had joined its original | fixed | [trial-calls-joined-nodes](bugs/recovery/trial-calls-joined-nodes.md) | `coordinator/test_moves.py`, `system/test_members.py` |
| Further | Two drafts could get the same room in a pack | fixed | [two-drafts-in-one-room](bugs/admission/two-drafts-in-one-room.md) | `store/test_drafts.py` |
| Further | Two promises on overload had been narrowed | open, since the promises conflict | [two-promises-were-narrowed](bugs/admission/two-promises-were-narrowed.md) | `known_issues/test_sharing.py`, `coordinator/test_overruns.py` |
| Further | A script that left its client open could crash at its end | fixed | [unclosed-client-crashes](bugs/clients/unclosed-client-crashes.md) | `client/test_exit.py` |
| Further | A native module called functions that it had not declared | fixed | [undeclared-calloc](bugs/files/undeclared-calloc.md) | the build |
| Further | A manifest that the archive did not give was taken for damaged | fixed | [unreadable-manifest-taken-for-damaged](bugs/upkeep/unreadable-manifest-taken-for-damaged.md) | `system/test_restored_archive.py` |
| Further | After an upgrade, `rebuild` left out projections with measured angles | fixed | [upgrade-leaves-angles-unsaved](bugs/recovery/upgrade-leaves-angles-unsaved.md) | `coordinator/test_rebuilding.py` |
| Further | `watch` stumbled over re-runs, lenders, a running `submit` and dots in names | fixed | [watch-beside-other-commands](bugs/files/watch-beside-other-commands.md) | `system/test_watching.py` |
| Further | `watch` sent a half retaken scan | fixed | [watch-mixes-a-paused-retake](bugs/files/watch-mixes-a-paused-retake.md) | `system/test_watching.py`, `detector/test_copied_files.py` |
| Further | `watch` sent old and deleted scans again | fixed | [watch-resends-by-spelling-and-namesakes](bugs/files/watch-resends-by-spelling-and-namesakes.md) | `system/test_watching.py` |
| Further | `watch` sent a file again if it had lost both its cache and its lender | fixed | [watch-resends-without-its-cache](bugs/files/watch-resends-without-its-cache.md) | `system/test_watching.py` |
| Further | zarr-python 2 reads zeros while a link's coordinator is down | not fixed. The reader causes it | [zarr-2-reads-zeros](bugs/clients/zarr-2-reads-zeros.md) | `viewing/test_faults.py` |
