"""A trial on copied disks deletes scans, and several of its nodes stay in afterwards."""

import shutil

import pytest

from slicefarm.ledger.protocol import MARK_FILE
from tests.system.commands import succeeds
from tests.system.farm import found_in, scan_path
from tests.system.scans import random_scan
from tests.system.test_kept_data import NEXT_SEARCH_S, running, warning
from tests.system.test_retention import archived, blobs_on
from tests.system.test_tombstones import change_disk, delete
from tests.system.test_tombstones import running as with_stores
from tests.waiting import eventually

STORES, OTHERS = ["store-0", "store-1"], ["ledger-0", "coordinator-0"]


def delete_once(farm, scan):
    """With no store, the ledger has the deletion, but it is not confirmed."""
    farm.status(scan)
    status = farm.http.delete(farm.endpoints[0] + scan_path(scan.name)).status_code
    assert farm.ask("GET", scan_path(scan.name)).status_code == 410
    return status


@pytest.mark.parametrize("staying", [[], ["store-0"]], ids=["with no store running", "one of its stores stays in"])
def test_real_scans_outlast_a_trial_s_ledger_and_coordinator(tmp_path, staying):
    folder, real = tmp_path / "farm", tmp_path / "real"

    def put_back(*names):
        for name in names:
            shutil.rmtree(folder / name)
            (real / name).rename(folder / name)
        for mark in folder.glob(f"*/{MARK_FILE}"):  # So that no node is refused.
            mark.unlink()

    with running(folder, folder / "archive") as farm:
        scans = [random_scan("g01/archived"), random_scan("g01/stored")]
        farm.run(scans[0])
        archived(farm, scans[0])
        farm.run(scans[1])
    shutil.copytree(folder, real)
    with running(folder, folder / "archive") as farm:
        for store in [] if staying else STORES:
            farm.kill(store)
        for scan in scans:
            assert delete_once(farm, scan) == (200 if staying else 503)

    put_back("archive", *(store for store in STORES if store not in staying))
    with running(folder, folder / "archive") as farm:
        eventually(lambda: all(scan.name in warning(farm, "unconfirmed_deletions") for scan in scans), NEXT_SEARCH_S)
    assert found_in(folder, "store-1/blobs/*/pack")

    put_back(*OTHERS, *staying)
    with running(folder, folder / "archive") as farm:
        for scan in scans:
            farm.check(scan)


def test_stores_that_join_a_running_ledger_keep_what_it_deleted_before_until_that_is_confirmed(tmp_path):
    with running(folder := tmp_path / "farm", None) as farm:
        farm.run(scan := random_scan())
    shutil.copytree(folder, real := tmp_path / "real")
    with running(folder, None) as farm:
        for store in STORES:
            farm.kill(store)
        assert delete_once(farm, scan) == 503
        for store in STORES:
            shutil.rmtree(folder / store)
            ((real / store).rename(folder / store) / MARK_FILE).unlink()
            farm.restart(store)
        eventually(lambda: all(store["healthy"] for store in farm.cluster()["stores"]))
        eventually(lambda: scan.name in warning(farm, "unconfirmed_deletions"), NEXT_SEARCH_S)
        eventually(lambda: not farm.cluster()["audits_pending"])
        assert len(found_in(folder, "store-*/blobs/*/pack")) == 2

        def is_erased_once_confirmed():
            succeeds("confirm-deletions", "--cluster", farm.file)
            return not found_in(folder, "store-*/blobs/*/pack")

        eventually(is_erased_once_confirmed, NEXT_SEARCH_S)


def test_a_real_store_that_inherits_a_trial_s_deletion_does_not_let_it_erase_the_real_archive(tmp_path):
    folder, real = tmp_path / "farm", tmp_path / "real"
    with with_stores(folder, 3, archive_dir=folder / "archive") as farm:
        farm.run(scan := random_scan())
        archived(farm, scan)
    shutil.copytree(folder, real)
    with with_stores(folder, 3, archive_dir=folder / "archive") as farm:
        eventually(lambda: all(store["healthy"] for store in farm.cluster()["stores"]))
        delete(farm, scan)
        change_disk(farm, "store-2", real / "store-2")
    shutil.rmtree(folder / "archive")
    (real / "archive").rename(folder / "archive")
    with with_stores(folder, 3, archive_dir=folder / "archive") as farm:
        eventually(lambda: all(store["healthy"] for store in farm.cluster()["stores"]))
        farm.kill("coordinator-0")
        farm.restart("coordinator-0")  # This leader hears all three from its start.
        eventually(lambda: scan.name in warning(farm, "unconfirmed_deletions"), NEXT_SEARCH_S)
    assert found_in(folder, "archive/*/flats.0.*")


def test_two_disks_from_before_a_deletion_keep_the_scan_since_they_may_be_the_real_ones(tmp_path):
    """Up to the second stop, these are also the very steps by which two stores of a real cluster get old disks."""
    with with_stores(folder := tmp_path / "farm", 4) as farm:
        farm.run(scan := random_scan())
        farm.settle()
        holders = sorted(copy.store for copy in blobs_on(farm) if copy.name.startswith("flats.0."))[:2]
    shutil.copytree(folder, before := tmp_path / "before")

    def put_back(name):
        shutil.rmtree(folder / name)
        (before / name).rename(folder / name)

    with with_stores(folder, 4) as farm:
        delete(farm, scan)
        for store in holders:
            farm.kill(store)
            put_back(store)
        for store in holders:
            farm.restart(store)
        eventually(lambda: scan.name in warning(farm, "unconfirmed_deletions"), NEXT_SEARCH_S)

    for name in {*OTHERS, *(f"store-{number}" for number in range(4))}.difference(holders):
        put_back(name)
    for mark in folder.glob(f"*/{MARK_FILE}"):
        mark.unlink()
    with with_stores(folder, 4) as farm:
        assert farm.get(f"{scan_path(scan.name)}/flats/0").content == scan.frames["flats"][0].tobytes()
        farm.check(scan)
