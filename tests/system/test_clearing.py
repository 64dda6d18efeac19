"""When workers may go on with a scan that a backup of the ledger caught on its way."""

import signal

from tests.system.commands import succeeds
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_rebuilding import lose_ledger, running
from tests.waiting import eventually


def test_a_scan_that_was_cancelled_after_the_backup_gets_no_slice(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.open(scan := random_scan())
        farm.signal("worker-0", signal.SIGSTOP)
        farm.send(scan, scan.slots)
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        assert farm.ask("POST", f"{scan_path(scan.name)}/cancel").ok
        eventually(lambda: not farm.cluster()["audits_pending"])

    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        for number in range(3):
            farm.run(random_scan(f"g/behind-it-{number}"))
        succeeds("rebuild", "--cluster", farm.file)
        assert (status := farm.status(scan))["state"] == "cancelled" and not status["final_slices"]


def test_after_a_rebuild_an_unfinished_scan_needs_the_archive_no_more(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.open(scan := random_scan())
        farm.send(scan, scan.slots[:-1])
        farm.wait(scan, "stalled")
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")

    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        succeeds("rebuild", "--cluster", farm.file)
        (folder / "archive").rename(tmp_path / "unmounted")
        farm.kill("coordinator-0")
        farm.restart("coordinator-0")
        farm.open(scan)
        farm.send(scan, scan.slots[-1:])
        farm.check(scan)
