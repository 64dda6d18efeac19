"""The open bugs, under the bold words that begin their line of "Known issues" in the README."""

from tests.known_issues.rows import Script

OLD = "slicefarm-0.6.0"  # That release's command, under this name on PATH.

OPEN_BUGS = {
    "Backups and restores": [
        Script("operator/backup_during_rerun", timed=True),
        Script("operator/archive_backup_goes_out_of_date", needs=[OLD], flags=[OLD]),
        Script("operator/archived_since_ledger_backup"),
        Script("stores/restored_frame_stays_lost", timed=True),
    ],
    "Repair can stop": [
        Script("stores/unreadable_index_stops_repair", timed=True, needs=["loop devices", "FUSE"]),
        Script("record/long_notes_stop_repair", timed=True, needs=["etcd"]),
        Script("review/deletions_in_hung_archive_stop_repair", timed=True),
        Script("stores/slices_never_reach_the_tier", timed=True),
    ],
    "The pvAccess bridge": [
        Script("bridges/pva_proved_projections_set_aside", timed=True),
        Script("bridges/pva_memory_limit_exceeded", timed=True),
        Script("bridges/pva_live_view_fills_aside", timed=True),
        Script("bridges/pva_kill_loses_frames_unlisted", timed=True),
    ],
    "An output can be mislabelled or incomplete": [
        Script("clients/reconstruct_slices_without_their_recipe", timed=True, needs=["root"]),
        Script("clients/npy_export_vouches_for_another_volume"),
        Script("clients/export_misses_acknowledged_frames", timed=True),
        Script("clients/binned_tiffs_misnumbered"),
        Script("clients/frames_of_rerun_with_lent_flats_refused"),
        Script("clients/frames_without_flats_refused"),
        Script("clients/rows_export_turns_dark_frames_blank"),
    ],
    "Time series and repeated exposures": [
        Script("science/turn_joins_time_steps_after_a_pause"),
        Script("science/repeated_exposures_lose_their_weight"),
    ],
    "The report and the warnings can mislead": [
        Script("science/turn_advice_for_golden_angles"),
        Script("science/half_acquisition_told_to_skip_good_views"),
        Script("science/plate_told_to_skip_good_views"),
        Script("science/dense_sample_refused_for_its_angles"),
        Script("science/regular_array_refused_for_its_angles"),
        Script("science/drifting_beam_refused_for_its_angles"),
        Script("science/tilt_of_porous_sample_misnamed"),
        Script("science/no_move_for_a_full_turn"),
        Script("control/report_stale_after_blank_frames", timed=True),
        Script("control/report_depends_on_when_task_began", timed=True),
        Script("science/binning_hides_saturation"),
        Script("clients/incomplete_is_not_the_first_warning"),
        Script("control/rerun_of_rows_skips_checks"),
    ],
    "Changing ledgers and disks": [
        Script("operator/ledgers_moved_one_at_a_time", needs=["etcd"]),
        Script("operator/five_ledgers_one_bad_disk", timed=True, needs=["etcd"]),
        Script("stores/store_exits_when_disk_is_detached", needs=["loop devices"]),
        Script("stores/read_only_store_never_drains", needs=["loop devices"]),
        Script("stores/backup_folder_blocks_drain"),
    ],
    "Long time series stall the leader": [
        Script("access/sweep_of_one_turn_deposes_leader", timed=True, needs=["etcd"]),
        Script("review/time_series_slow_the_takeover", timed=True, needs=["etcd"]),
    ],
    "Slow or cut links": [
        Script("overload/two_stuck_workers_hold_scan", timed=True),
        Script("clients/reader_cut_from_one_store", timed=True, needs=["root", "nft", "ip"]),
        Script("clients/submit_collapses_on_a_slow_link", timed=True, needs=["root", "ip", "tc"]),
        Script("clients/export_gives_up_on_a_slow_link", timed=True, needs=["root", "ip", "tc"]),
    ],
    "One group can use up a node": [
        Script("access/idle_connections_shut_store", timed=True, needs=["prlimit"]),
        Script("access/unread_lists_bloat_coordinator", timed=True),
        Script("access/store_allowance_is_per_process", timed=True),
    ],
    "Accepted scans can be late": [
        Script("overload/rush_behind_full_link", timed=True),
        Script("overload/later_scan_takes_memory", timed=True),
        Script("overload/fast_sender_delays_others", timed=True),
        Script("control/overview_takes_the_link", timed=True),
        Script("overload/takeover_drops_staged_frames", timed=True, needs=["etcd"]),
        Script("overload/slow_worker_never_backed_up", timed=True),
        Script("overload/slow_uplink_hidden_by_next_scan", timed=True),
        Script("overload/scan_given_to_slowest_worker", timed=True),
        Script("overload/worker_lost_late_in_scan", timed=True),
        Script("overload/frame_resent_last", timed=True),
    ],
    "An idle cluster can refuse scans": [
        Script("overload/slow_scan_without_centre_locks_cluster", timed=True),
        Script("overload/readers_lower_stores_for_ever", timed=True),
        Script("overload/slow_scan_freezes_low_speed", timed=True),
    ],
    "Some answers are untrue": [
        Script("operator/archive_missing_from_file"),
        Script("record/draining_dead_store_says_all_is_well", timed=True),
        Script("stores/overview_denies_published_slices", timed=True),
        Script("record/rerun_refused_while_stores_are_away", timed=True),
        Script("overload/deadline_reported_kept", timed=True),
        Script("record/repeated_rerun_gets_410"),
        Script("access/undocumented_answers"),
    ],
    "Deleted files can stay": [
        Script("stores/deleted_scan_stays_on_store", timed=True, needs=["root", "nft", "ip"]),
        Script("record/deleted_scan_returns_to_archive", timed=True, needs=["etcd"]),
        Script("record/killed_store_leaves_draft_in_archive", timed=True),
    ],
}
