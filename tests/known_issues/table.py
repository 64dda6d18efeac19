"""The open bugs, under the bold words that begin their line in docs/known-issues.md.

The names of plain tests say what should hold, and does not.
"""

from tests.known_issues.rows import Plain, Shared, long_shared

OPEN_BUGS = {
    "A followed retake can keep old frames": [
        Plain(
            "test_retakes.py::test_a_retake_by_renaming_that_lost_its_first_projection_and_kept_its_flats_is_noticed"
        ),
    ],
    "Settings of a flipped scan can be mirrored": [
        Plain("test_settings.py::test_the_centre_in_a_flipped_scans_recipe_is_not_given_to_an_unflipped_one"),
    ],
    "A random step can go unnoticed": [
        Plain("test_settings.py::test_a_step_that_is_random_only_on_some_slices_fails_its_scan"),
    ],
    "`watch` can pass over a new file": [
        Plain(
            "test_watching.py::test_a_new_acquisition_with_the_name_of_a_scan_that_is_gone_is_sent_without_the_cache"
        ),
    ],
    "Faulty input can go unnoticed": [
        Plain("test_centres.py::test_a_wide_laminate_gets_its_centre_in_a_beam_that_tilts"),
        Plain("test_spoilt_scans.py::test_a_file_whose_flats_lead_a_wide_sample_that_shows_no_pattern_is_refused"),
        Plain("test_science.py::test_a_stack_with_few_grains_and_stripes_is_joined_at_its_height_or_refused"),
        Plain("test_guesses.py::test_a_range_with_both_its_ends_is_not_stretched_over_a_scan_that_stopped_early"),
        Plain("test_spoilt_scans.py::test_flats_that_show_a_faint_wide_sample_do_not_spoil_the_slice"),
        Plain("test_spoilt_scans.py::test_many_flats_among_the_first_projections_do_not_spoil_the_slice"),
        Plain("test_spoilt_scans.py::test_partly_blocked_views_do_not_spoil_the_slice"),
        Plain("test_spoilt_scans.py::test_a_slight_tilt_of_a_wide_sample_is_a_finding"),
        Plain("test_spoilt_scans.py::test_shuffled_frames_of_a_faint_wide_sample_are_a_finding"),
    ],
    "An ignored trigger can leave wrong angles": [
        Plain("test_triggers.py::test_an_ignored_trigger_at_the_end_of_scattered_stamps_stalls_its_scan"),
    ],
    "A second restore under a slower clock can mislead": [
        Plain("test_copies.py::test_events_get_higher_numbers_after_a_second_loss_under_a_slower_clock"),
        Plain("test_copies.py::test_the_archive_takes_a_ledger_for_its_own_after_a_second_loss_under_a_slower_clock"),
    ],
    "An upgrade can hold back a running scan": [
        Plain("test_copies.py::test_a_scan_is_not_held_back_if_a_leader_of_0_11_outlived_the_loss_and_then_rebuilt"),
    ],
    "A restore brings back old drains": [
        Plain("test_copies.py::test_a_rebuild_does_not_leave_workers_with_the_drains_that_they_had_at_the_backup"),
    ],
    "Publications can get other numbers": [
        Plain("test_copies.py::test_publications_keep_their_numbers_if_the_ledger_is_lost_while_no_store_can_write"),
    ],
    "A killed bridge can lose frames": [
        Plain("test_long_runs.py::test_a_killed_pva_bridge_keeps_and_places_the_frames_that_had_arrived"),
    ],
    "Two ways of summing can differ": [
        Plain("test_corrections.py::test_sectors_keep_their_bound_where_there_is_next_to_no_noise"),
        Plain(
            "test_corrections.py::"
            "test_beside_bad_pixels_a_half_acquisition_with_closing_flats_is_as_with_shifts_of_zero"
        ),
    ],
    "The report can mislead": [
        Plain("test_science.py::test_a_faint_sample_in_a_beam_that_has_settled_is_not_said_to_have_moved"),
    ],
    "Counts of frames can trail by over 2 s": [
        Plain("test_sharing.py::test_a_list_counts_the_frames_of_a_resumed_scan_that_waits_to_be_loaded"),
        Plain("test_sharing.py::test_one_look_finds_the_frames_that_an_unheard_store_has_put_in_a_series_gaps"),
    ],
    "Accepted scans can be late": [
        Plain("test_long_runs.py::test_a_sweep_of_very_many_short_lines_takes_at_most_its_forecast"),
        Plain(
            "test_sharing.py::test_the_forecast_of_a_search_allows_for_reading_every_projection_again_over_a_slow_link"
        ),
        Plain(
            "test_long_runs.py::test_a_rerun_with_two_passes_keeps_the_least_deadline_that_is_accepted_on_shared_cores"
        ),
        Plain(
            "test_long_runs.py::test_a_fast_series_on_four_shared_cores_keeps_up_at_the_least_stride_that_is_accepted"
        ),
        Plain(
            "test_long_runs.py::test_slow_stores_acknowledge_an_accepted_scans_frames_before_the_detectors_buffer_is_full"
        ),
        Plain(
            "test_long_runs.py::"
            "test_a_fourfold_rush_onto_fourteen_nodes_on_four_cores_is_refused_quickly_and_delays_nobody"
        ),
        Plain("test_sharing.py::test_later_scans_that_fill_some_workers_memory_leave_an_earlier_ones_rows_even"),
        Plain(
            "test_sharing.py::test_a_stall_of_all_stores_lets_later_scans_take_no_more_than_two_seconds_of_a_slow_link"
        ),
        Plain("test_sharing.py::test_a_first_scan_is_refused_if_the_network_will_leave_the_stores_too_little_cpu"),
        Plain("test_sharing.py::test_the_first_of_three_scans_gets_more_than_a_third_of_a_slow_disk"),
        *long_shared("brink/starved_stores_make_scans_late brink/short_memory_lets_later_scans_delay_an_earlier"),
    ],
    "A stretch of bad volumes delays a series": [
        Plain("test_series.py::test_the_sound_volumes_after_a_stretch_that_a_step_refuses_keep_their_deadline"),
    ],
    "A sick leader can cost over 3 s": [
        Plain("test_long_runs.py::test_a_plain_reader_is_served_in_time_while_the_leaders_machine_or_rack_falls_sick"),
        Plain("test_sick_paths.py::test_a_sick_path_is_left_within_a_second_after_all_paths_have_been_held_up"),
        *long_shared("leads/leader_that_reaches_no_store_stays leads/leader_with_slow_disk_stays"),
        *long_shared("senders/first_frame_waits_for_a_trickling_store senders/reads_wait_for_a_trickling_store"),
        *long_shared("leads/a32_sick_etcd_leader_beside_restart leads/a50_slow_disk_under_etcd_leader"),
        *long_shared("leads/a52_stalls_of_all_stores_repeat_frames"),
    ],
    "A lossy path between two ledger members goes unnoticed": [
        Plain("test_spares.py::test_a_member_is_no_spare_while_the_path_between_the_other_two_loses_packets"),
    ],
    "The largest requests hold up the leader": long_shared("brink/one_sweep_of_a_long_helix_blocks_the_leader"),
    "Crowded cores slow a takeover": [
        Plain(
            "test_long_runs.py::"
            "test_two_clusters_on_four_cores_each_get_over_the_loss_of_a_machine_in_the_promised_times"
        ),
        *long_shared("leads/a30_member_never_rejoins_beside_slow_disk"),
    ],
    "Scans that would fit can be refused": [
        Plain("test_long_runs.py::test_two_overloaded_clusters_on_five_cores_refuse_no_work_that_fits"),
        Plain("test_long_runs.py::test_no_scan_that_would_fit_is_refused"),
        Plain(
            "test_long_runs.py::"
            "test_stores_with_far_less_than_a_core_take_three_scans_of_eight_seconds_and_make_none_late"
        ),
        Plain("test_sharing.py::test_a_scan_that_fits_if_its_frames_come_in_order_is_accepted"),
        *long_shared("brink/scan_that_fits_is_refused"),
    ],
    "Ring removal with shifts waits for the centre": [
        Plain("test_corrections.py::test_ring_removal_behind_shifts_needs_a_searched_centre_only_to_close"),
    ],
    "Warm re-runs can fetch again": long_shared("ahead/rerun_fetches_kept_frames"),
    "A caller that stops sending gets no answer": [Shared("specs/http_answers_break_the_rfcs")],
    "Memory can leak": [
        Plain("test_long_runs.py::test_memory_open_files_and_tails_stay_level_through_a_long_day"),
    ],
}
