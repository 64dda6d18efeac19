"""A backup that is taken the moment a status allows it restores the whole scan."""

import contextlib
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from tests.system.farm import found_in, scan_path
from tests.system.scans import random_scan
from tests.system.test_loss import settled
from tests.system.test_retention import archive, blobs_on
from tests.waiting import eventually

STORES = ("store-0", "store-1", "store-2")


@contextlib.contextmanager
def restoring(farm, folders, backup):
    """Backs these up before the leader can do more, and puts them back after the block."""
    farm.signal("coordinator-0", signal.SIGSTOP)
    for number, folder in enumerate(folders):
        shutil.copytree(folder, backup / str(number))
    farm.signal("coordinator-0", signal.SIGCONT)
    yield
    eventually(lambda: farm.cluster()["audits_pending"] == 0)
    for name in ("coordinator-0", *STORES):
        farm.kill(name)
    for number, folder in enumerate(folders):
        shutil.rmtree(folder)
        shutil.copytree(backup / str(number), folder)
    for name in ("coordinator-0", *STORES):
        farm.restart(name)


def folders_of_stores(farm):
    return [Path(farm.nodes[store]["data_dir"], "blobs") for store in STORES]


def told(farm, scan):
    return farm.get(f"{scan_path(scan.name)}/recipe").json(), farm.publications(scan)


def limit_files(farm, most_bytes):
    for store in STORES:
        for process in ((main := psutil.Process(farm.nodes[store]["pid"])), *main.children()):
            process.rlimit(psutil.RLIMIT_FSIZE, (most_bytes, psutil.RLIM_INFINITY))


def test_a_backup_of_a_scan_that_has_just_completed(start_farm, tmp_path):
    farm = start_farm(stores=3)
    farm.open(scan := random_scan())
    with ThreadPoolExecutor() as pool:
        pool.submit(farm.send, scan, scan.slots)
        while farm.get(f"{scan_path(scan.name)}?wait=20").json()["state"] != "complete":
            pass
        with restoring(farm, folders_of_stores(farm), tmp_path / "backup"):
            before = told(farm, scan)
    assert told(farm, scan) == before
    farm.check(scan)


@pytest.mark.parametrize("take_writes", [True, False])
def test_a_backup_of_a_scan_that_was_just_cancelled(start_farm, tmp_path, take_writes):
    farm = start_farm(stores=3)
    farm.open(scan := random_scan())
    farm.send(scan, scan.slots[:-1])
    limit_files(farm, psutil.RLIM_INFINITY if take_writes else 1)
    assert farm.http.post(f"{farm.endpoints[0]}{scan_path(scan.name)}/cancel").status_code == (
        200 if take_writes else 503
    )
    assert farm.status(scan)["state"] == "cancelled"
    with restoring(farm, folders_of_stores(farm), tmp_path / "backup"):
        limit_files(farm, psutil.RLIM_INFINITY)
        before = told(farm, scan)
    assert told(farm, scan) == before
    assert farm.get(f"{scan_path(scan.name)}/flats/1").content == scan.frames["flats"][1].tobytes()
    eventually(lambda: sum(blob.name.startswith("manifest.") for blob in blobs_on(farm)) == 2)


def test_a_backup_of_a_scan_that_was_just_archived(start_farm, tmp_path):
    settled(farm := start_farm(stores=3, archive_dir=tmp_path / "archive"), scan := random_scan())
    before = told(farm, scan)
    archive(farm, scan)
    while farm.status(scan)["archive"] != "done":
        pass
    with restoring(farm, found_in(tmp_path / "archive", "**/" + before[0]["id"]), tmp_path / "backup"):
        pass
    assert told(farm, scan) == before
    farm.check(scan)
