"""Some scripts of fixed bugs accept frames in `aside/`, and would pass if the bridge began no scan."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

SCANS = {
    "bridges/pva_delayed_frames_dropped": (1, 1),
    "bridges/pva_frames_without_plan_dropped": (1, 2),
    "bridges/pva_kill_loses_frames_unlisted": (0, 0),
    "bridges/pva_live_view_completes_closing_flats": (1, 1),
    "bridges/pva_live_view_fills_aside": (0, 1),
    "bridges/pva_live_view_used_as_references": (2, 2),
    "bridges/pva_memory_limit_exceeded": (1, 1),
    "bridges/pva_next_scans_angles_after_pause": (1, 1),
    "bridges/pva_old_angles_after_live_view": (1, 1),
    "bridges/pva_proved_projections_set_aside": (2, 2),
    "bridges/pva_rest_of_scan_dropped": (2, 2),
    "bridges/pva_restart_drops_next_projections": (1, 1),
    "bridges/pva_scan_dropped_as_live_view": (3, 3),
    "bridges/pva_slow_steps_shifted_by_live_view": (2, 2),
    "bridges/pva_unknown_label_dropped": (0, 1),
}
"""How many must begin, with the trigger and without it. None does if the label or the first projection is unknown."""
CASES = [
    *((script, control, f"Scans begun: {SCANS[script][control]}.") for script in SCANS for control in (False, True)),
    ("open/interlaced_mode_gets_even_angles", False, "got: no scan"),
    ("open/interlaced_mode_gets_even_angles", True, "got: angles off by up to 0.00"),
]


@pytest.mark.skipif(not os.environ.get("SLICEFARM_LONG"), reason="A long run. Set SLICEFARM_LONG=1 for it")
@pytest.mark.timeout(900)
@pytest.mark.parametrize(("script", "is_control", "words"), CASES)
def test_the_script_passes_and_its_scans_began(script, is_control, words, shared, tmp_path):
    command = [sys.executable, "-B", Path(__file__).with_name("counting_scans.py"), shared / f"bugs/{script}.py"]
    result = subprocess.run([*command, *["--control"] * is_control], cwd=tmp_path, stdout=subprocess.PIPE, text=True)
    assert result.returncode == 0 and words in result.stdout, result.stdout
