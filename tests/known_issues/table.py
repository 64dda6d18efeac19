"""The open bugs, under the bold words that begin their line in docs/known-issues.md.

The names of plain tests say what should hold, and does not.
"""

from tests.known_issues.rows import Plain

OPEN_BUGS = {
    "The report can mislead": [
        Plain("test_science.py::test_sound_flats_in_a_beam_that_has_settled_are_not_doubted"),
    ],
    "Accepted scans can be late": [
        Plain("test_long_runs.py::test_stores_with_far_less_than_a_core_make_no_scan_late"),
        Plain(
            "test_long_runs.py::test_slow_stores_acknowledge_an_accepted_scans_frames_before_the_detectors_buffer_is_full"
        ),
    ],
    "Scans that would fit can be refused": [
        Plain("test_long_runs.py::test_no_scan_that_would_fit_is_refused"),
    ],
    "Memory can leak": [
        Plain("test_long_runs.py::test_memory_open_files_and_tails_stay_level_through_a_long_day"),
    ],
}
