"""A restored ledger meets scans that were archived after its backup."""

import contextlib
import signal

import pytest

from tests.system import test_series as many
from tests.system import test_tombstones
from tests.system.commands import slicefarm, succeeds
from tests.system.farm import found_in, scan_path
from tests.system.scans import random_scan
from tests.system.test_rebuilding import lose_ledger, running
from tests.system.test_retention import archived
from tests.system.test_reviving import rebuild
from tests.waiting import eventually


@contextlib.contextmanager
def failing_reads(files):
    """They are still listed, as when a bucket fails between a listing and a read."""
    contents = {file: file.read_bytes() for file in files}
    assert contents
    for file in contents:
        file.unlink()
        file.symlink_to(file)
    yield
    for file, content in contents.items():
        file.with_name("back").write_bytes(content)
        file.with_name("back").replace(file)


def test_a_manifest_that_the_archive_lists_but_does_not_give_is_not_taken_for_lost(tmp_path):
    with running(folder := tmp_path / "farm", 1) as farm:
        farm.run(known := random_scan())
        eventually(lambda: not farm.cluster()["audits_pending"])
        farm.drop_spare_manifests()
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        archived(farm, known)
        farm.run(later := random_scan())
        archived(farm, later)
        eventually(lambda: not farm.cluster()["audits_pending"])  # Its last manifest goes by way of a store.
    lose_ledger(folder, backup)
    with contextlib.ExitStack() as outage:
        outage.enter_context(failing_reads(found_in(folder / "archive", "**/manifest.*")))
        with running(folder, 1) as farm:
            eventually(lambda: farm.cluster()["lost_scans"] or farm.cluster()["unreachable_scans"])
            assert (farm.cluster()["lost_scans"], slicefarm("rebuild", "--cluster", farm.file).returncode) == (0, 1)
            outage.close()
            assert rebuild(farm)["left"] == {}
            for scan in (known, later):
                farm.check(scan)
    assert "data_lost" not in (folder / "logs/coordinator-0.log").read_text()


@pytest.mark.parametrize("is_series", [False, True])
def test_a_cancelled_scan_that_is_found_in_the_archive_keeps_its_report(tmp_path, is_series):
    scan = many.random_series(24, fps=2) if is_series else random_scan()
    path = scan_path(scan.name)
    folder, plan = tmp_path / "farm", {"stall_after_s": 600, "archive_dir": tmp_path / "farm/archive"}
    with test_tombstones.running(folder, 2, **plan) as farm:
        farm.begin_archive(folder / "archive")
        farm.open(scan)
        farm.signal("worker-0", signal.SIGSTOP)
        farm.send(scan, [(kind, index) for kind, index in scan.slots if index < 10])
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        empty = farm.get(f"{path}/report").json()
        farm.signal("worker-0", signal.SIGCONT)
        eventually(lambda: farm.get(f"{path}/report").json() != empty)
        assert farm.ask("POST", f"{path}/cancel").ok
        archived(farm, scan)
        before = farm.get(f"{path}/report").json()
    lose_ledger(folder, backup)
    with test_tombstones.running(folder, 2, **plan) as farm:
        eventually(lambda: farm.status(scan)["archive"])
        rebuild(farm)
        assert farm.get(f"{path}/report").json() == before
