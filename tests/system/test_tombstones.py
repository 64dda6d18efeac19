"""Deletions outlast the disks that took part in them."""

import contextlib
import shutil

import pytest

from slicefarm.local.cluster import local_cluster
from tests.plans import steady_plan
from tests.system.commands import succeeds
from tests.system.farm import Farm, problem_code, scan_path
from tests.system.scans import random_scan
from tests.system.test_rebuilding import lose_ledger
from tests.system.test_retention import archived, blobs_on
from tests.system.test_series import begin, random_series, send
from tests.waiting import eventually


@contextlib.contextmanager
def running(folder, stores, workers=1, **plan):
    with (
        local_cluster(folder, steady_plan(workers=workers, stores=stores, store_cores=1, **plan)) as file,
        contextlib.closing(Farm(file)) as farm,
    ):
        yield farm


def delete(farm, *scans):
    assert all(farm.ask("DELETE", scan_path(scan.name)).ok for scan in scans)
    farm.settle(lambda: not blobs_on(farm))


def change_disk(farm, store, old=None):
    farm.kill(store)
    shutil.rmtree(folder := farm.file.with_name(store))
    if old:
        shutil.copytree(old, folder)
    farm.restart(store)
    eventually((folder / "tombstones").exists, patience_s=60)


def test_a_rebuild_knows_a_deletion_after_every_disk_has_been_replaced(tmp_path):
    with running(folder := tmp_path / "farm", stores=2) as farm:
        farm.run(known := random_scan("g/known"))
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        farm.run(later := random_scan("g/later"))
        delete(farm, known, later)
        for store in ("store-0", "store-1"):
            change_disk(farm, store)
    lose_ledger(folder, backup)
    with running(folder, stores=2) as farm:
        succeeds("rebuild", "--cluster", farm.file)
        for scan in (known, later):
            assert problem_code(farm.ask("GET", scan_path(scan.name)), 410) == "deleted"


@pytest.mark.parametrize("was_archived", [False, True])
def test_an_old_disk_lets_go_of_a_deleted_scan_although_another_store_has_a_new_disk(tmp_path, was_archived):
    with running(folder := tmp_path / "farm", stores=3) as farm:
        farm.run(scan := random_scan())
        farm.settle()
        holder = blobs_on(farm)[0].store
    shutil.copytree(folder / holder, old := tmp_path / "old")
    with running(folder, stores=3, archive_dir=folder / "archive" if was_archived else None) as farm:
        eventually(lambda: all(store["healthy"] for store in farm.cluster()["stores"]))
        if was_archived:
            archived(farm, scan)
        delete(farm, scan)
        change_disk(farm, min({"store-0", "store-1"} - {holder}))
        change_disk(farm, holder, old)
        eventually(lambda: not blobs_on(farm))


def test_a_rebuild_has_the_segments_of_a_deleted_series_erased_from_a_store_that_was_away(tmp_path):
    with running(folder := tmp_path / "farm", stores=2) as farm:
        begin(farm, series := random_series(30))
        send(farm, series, range(30))
        farm.kill("store-0")
        assert farm.ask("DELETE", scan_path(series.name)).ok
        eventually((folder / "store-1/tombstones").exists)
    lose_ledger(folder, None)
    with running(folder, stores=2) as farm:
        succeeds("rebuild", "--cluster", farm.file)
        eventually(lambda: not blobs_on(farm), patience_s=30)


def test_a_scan_that_was_deleted_after_the_backup_is_not_called_lost_before_the_rebuild(tmp_path):
    with running(folder := tmp_path / "farm", stores=2) as farm:
        farm.run(scan := random_scan())
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        delete(farm, scan)
    lose_ledger(folder, backup)
    with running(folder, stores=2) as farm:
        eventually(lambda: farm.cluster()["lost_scans"] or "was deleted after" in farm.get("/v1/scans").text)
        assert not farm.cluster()["lost_scans"]
        succeeds("rebuild", "--cluster", farm.file)
        assert problem_code(farm.ask("GET", scan_path(scan.name)), 410) == "deleted"
        eventually(lambda: not farm.cluster()["unreachable_scans"])
