"""Scripts of fixed bugs whose archive is outside the cluster's folder, and so needs `begin-archive`."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.known_issues.running import has

SCRIPTS = [
    "operator/archive_missing_from_file",
    "operator/archived_since_ledger_backup",
    "operator/ledgers_moved_one_at_a_time",
    "operator/migrated_archive_forgets_owner",
    "operator/snapshot_erases_archive",
    "record/deleted_scan_returns_to_archive",
    "record/killed_store_leaves_draft_in_archive",
    "record/one_network_outage_hangs_scan",
    "review/deletions_in_hung_archive_stop_repair",
]


@pytest.mark.skipif(not os.environ.get("SLICEFARM_LONG"), reason="A long run. Set SLICEFARM_LONG=1 for it")
@pytest.mark.timeout(900)
@pytest.mark.parametrize("flags", [[], ["--control"]], ids=["plain", "control"])
@pytest.mark.parametrize("script", SCRIPTS)
def test_the_script_passes_once_its_archive_is_begun(script, flags, shared, tmp_path):
    if not (has("root") and has("etcd")):
        pytest.skip("They need root and etcd")
    command = [sys.executable, "-B", Path(__file__).with_name("with_archive_begun.py"), shared / f"bugs/{script}.py"]
    environment = os.environ | {"PYTHONPATH": str(shared), "PYTHONDONTWRITEBYTECODE": "1"}
    result = subprocess.run([*command, *flags], cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True)
    assert result.returncode == 0, result.stdout
    assert "The archive was begun." in result.stdout  # Some scripts never look whether their scans reach it.
