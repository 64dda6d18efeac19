"""What a copied, restored or damaged ledger cannot vouch for is kept."""

import asyncio
import contextlib
import os
import shutil
import signal
import sqlite3
from pathlib import Path

import pytest
import requests

from slicefarm.archive.folder import FolderArchive
from slicefarm.archive.identity import Identity
from slicefarm.blobs.protocol import Erasure
from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE, MARK_FILE
from slicefarm.local.cluster import local_cluster
from slicefarm.model.config import load_config
from slicefarm.model.errors import Problem
from slicefarm.net.calls import call, node_session
from tests.plans import steady_plan
from tests.system.farm import Farm, scan_path
from tests.system.scans import random_scan
from tests.system.test_loss import copies_of
from tests.system.test_reruns import rerun
from tests.system.test_retention import archived, blobs_on, but_winners
from tests.upgrade.test_released_data import reopened
from tests.waiting import eventually

pytestmark = pytest.mark.uncached

NEXT_SEARCH_S = 240
"""The leader rests fifty times as long as its last search took, which is long on a busy machine."""


@contextlib.contextmanager
def running(folder, archive):
    plan = steady_plan(workers=1, stores=2, archive_dir=archive)
    with local_cluster(folder, plan) as file, contextlib.closing(Farm(file)) as farm:
        if archive and not archive.exists():
            farm.begin_archive(archive)
        yield farm


def restore(folder, backup):
    shutil.rmtree(folder / "ledger-0")
    (backup.rename(folder / "ledger-0") / ACCEPT_LOSS_FILE).touch()
    for mark in folder.glob(f"*/{MARK_FILE}"):
        mark.unlink()


def test_stores_that_a_trial_s_ledger_refuses_erase_nothing_for_the_trial_s_coordinator(tmp_path):
    with running(folder := tmp_path / "farm", None) as farm:
        farm.run(scan := random_scan("g01/precious"))
    for store in (stores := ["store-0", "store-1"]):
        shutil.copytree(folder / store, tmp_path / store)
    with running(folder, None) as farm:
        assert farm.ask("DELETE", scan_path(scan.name)).ok
        for store in stores:
            farm.kill(store)
            shutil.rmtree(folder / store)
            (tmp_path / store).rename(folder / store)
        packs = sorted(folder.glob("store-*/blobs/*/pack"))
        for store in stores:
            farm.restart(store)
        log = folder / "logs/ledger-0.log"
        eventually(lambda: all(f"does not serve {store}" in log.read_text() for store in stores))
        config = load_config(
            Path(farm.nodes["coordinator-0"]["argv"][farm.nodes["coordinator-0"]["argv"].index("--config") + 1])
        )

        async def erase():
            async with node_session(config) as session:
                await call(
                    session,
                    config.membership[stores[0]].url + "/erasures",
                    Erasure(packs[0].parent.name, None),
                    type(None),
                    60,
                )

        with pytest.raises(Problem, match="from a trial"):
            asyncio.run(erase())
        assert sorted(folder.glob("store-*/blobs/*/pack")) == packs


def damage(folder, *patterns):
    with contextlib.closing(sqlite3.connect(folder / "ledger-0/ledger.sqlite")) as database, database:
        for keys in patterns:
            assert database.execute("UPDATE records SET sealed = x'00' WHERE CAST(key AS TEXT) LIKE ?", [keys]).rowcount
    (folder / "ledger-0" / ACCEPT_LOSS_FILE).touch()


def warning(farm, code):
    return "".join(alarm["detail"] for alarm in farm.cluster()["health"]["alarms"] if alarm["code"] == code)


def test_a_copy_that_is_upgraded_first_erases_nothing_in_the_originals_archive(tmp_path):
    for home in (original := tmp_path / "original", copy := tmp_path / "copy"):
        shutil.unpack_archive(Path(__file__).parents[1] / "upgrade/kinds-0.5.0.zip", home)
    shutil.rmtree(copy / "archive")
    with reopened(tmp_path / "other"):  # It lends a configuration, which names the original's archive.
        config = (tmp_path / "other/config.toml").read_text()
    config = config.replace(str(tmp_path / "other/archive"), str(archive := original / "archive"))
    (copy / "config.toml").write_text(config.replace(str(tmp_path / "other"), str(copy)))
    frames = list(archive.rglob("projections.*"))
    assert frames
    with running(copy, archive) as farm:
        for status in farm.get("/v1/scans").json()["scans"]:
            farm.ask("DELETE", scan_path(status["name"]))
        eventually(lambda: str(archive / "sole-owner") in warning(farm, "deletions_held_up"))
        eventually(lambda: not farm.cluster()["audits_pending"])
        assert all(frame.exists() for frame in frames)
        (archive / "sole-owner").touch()
        eventually(lambda: not any(frame.exists() for frame in frames), NEXT_SEARCH_S)
        eventually(lambda: not warning(farm, "deletions_held_up"))


def test_a_scan_that_is_deleted_after_a_restore_of_the_ledger_leaves_the_archive(tmp_path):
    folder, archive = tmp_path / "farm", tmp_path / "archive"
    with running(folder, archive) as farm:
        farm.run(scan := random_scan())
        archived(farm, scan)
    shutil.copytree(folder / "ledger-0", tmp_path / "backup")
    with running(folder, archive):
        wait_for_a_new_mark(archive)
    restore(folder, tmp_path / "backup")
    with running(folder, archive) as farm:
        assert farm.ask("DELETE", scan_path(scan.name)).ok
        eventually(lambda: not list(archive.glob("*/scan.json")) or warning(farm, "deletions_held_up"), NEXT_SEARCH_S)
        assert not warning(farm, "deletions_held_up")


def wait_for_a_new_mark(archive):
    (identity,) = archive.glob("identity-*")
    owner = Identity(FolderArchive(identity.parent), identity.name).owner
    before = owner().mark
    eventually(lambda: owner().mark != before, NEXT_SEARCH_S)


def test_a_clone_with_the_same_paths_inodes_and_addresses_erases_nothing(tmp_path):
    folder, archive = tmp_path / "farm", tmp_path / "archive"
    with running(folder, archive) as farm:
        farm.run(scan := random_scan())
        archived(farm, scan)
    shutil.copytree(folder, clone := tmp_path / "clone")
    with running(folder, archive):
        wait_for_a_new_mark(archive)
    for file in folder.glob("ledger-0/ledger.sqlite*"):
        file.unlink()
    shutil.copytree(clone, folder, dirs_exist_ok=True)  # The folders keep their inodes.
    with running(folder, archive) as farm:
        assert farm.ask("DELETE", scan_path(scan.name)).ok
        eventually(lambda: not list(archive.glob("*/scan.json")) or warning(farm, "deletions_held_up"), NEXT_SEARCH_S)
        assert list(archive.glob("*/scan.json"))


def test_scans_that_a_restored_ledger_has_forgotten_are_named_until_they_are_removed(tmp_path):
    folder, archive = tmp_path / "farm", tmp_path / "archive"
    with running(folder, archive) as farm:
        farm.run(random_scan())
        farm.settle()
    shutil.copytree(folder / "ledger-0", tmp_path / "backup")
    before = set(folder.glob("store-*/blobs/*"))
    with running(folder, archive) as farm:
        farm.run(moved := random_scan())
        assert farm.ask("POST", f"{scan_path(moved.name)}/archive").ok
        eventually(lambda: set(folder.glob("store-*/blobs/*")) == before and not farm.cluster()["audits_pending"])
        farm.run(random_scan())
    restore(folder, tmp_path / "backup")
    forgotten = {*folder.glob("store-*/blobs/*"), *(file.parent for file in archive.rglob("scan.json"))} - before
    assert len({each.name for each in forgotten}) == 2
    with running(folder, archive) as farm:
        eventually(lambda: all(each.name in warning(farm, "unknown_scans") for each in forgotten))
        for each in forgotten:
            shutil.rmtree(each)
        eventually(lambda: not warning(farm, "unknown_scans"), NEXT_SEARCH_S)


@pytest.mark.parametrize(
    "damaged",
    [("%/manifest", "totals/%", "ids/%"), ("%/origin", "scans/%", "format"), ("%/settings", "list/%", "stored/%")],
    ids=" ".join,
)
def test_what_a_damaged_ledger_has_lost_is_made_again_from_its_other_records_and_a_spare_manifest(tmp_path, damaged):
    with running(folder := tmp_path / "farm", None) as farm:
        farm.run(scan := random_scan())
        farm.settle()
        os.kill(farm.nodes["worker-0"]["pid"], signal.SIGSTOP)
        rerun(farm, scan, center=7)  # That keeps the list in the ledger.
        farm.kill("worker-0")
    damage(folder, *damaged)
    with running(folder, None) as farm:
        farm.check(scan)
        assert scan.name in [status["name"] for status in farm.get("/v1/scans").json()["scans"]]
        copies_of(farm, scan, "flats.0.")[0].unlink()
        eventually(lambda: len(copies_of(farm, scan, "flats.0.")) == 2, NEXT_SEARCH_S)


def test_a_restored_ledger_finds_a_scan_of_which_only_the_second_copies_are_left(tmp_path):
    folder, archive = tmp_path / "farm", tmp_path / "archive"
    with running(folder, archive) as farm:
        farm.run(scan := random_scan())
        eventually(lambda: not farm.cluster()["audits_pending"])
    shutil.copytree(folder / "ledger-0", tmp_path / "backup")
    with running(folder, archive) as farm:
        archived(farm, scan)
        eventually(lambda: not farm.cluster()["audits_pending"])
    restore(folder, tmp_path / "backup")
    shutil.rmtree(next(archive.glob("*/scan.json")).parent)
    with running(folder, archive) as farm:
        eventually(lambda: list(archive.glob("*/scan.json")) and not farm.cluster()["audits_pending"])
        farm.check(scan)


def test_a_scan_that_cannot_be_loaded_raises_an_alarm_and_keeps_two_copies(tmp_path):
    with running(folder := tmp_path / "farm", None) as farm:
        farm.open(scan := random_scan())
        farm.send(scan, scan.slots[:5])
        first = but_winners(blobs_on(farm))[0]
    damage(folder, "%/settings")
    with running(folder, None) as farm:
        eventually(lambda: scan.name in warning(farm, "data_unreachable"))
        first.unlink()
        eventually(lambda: len(but_winners(blobs_on(farm))) == 12, NEXT_SEARCH_S)  # With its declaration.
        assert farm.ask("DELETE", scan_path(scan.name)).ok
        eventually(lambda: not warning(farm, "data_unreachable") and not blobs_on(farm))


def test_clients_are_told_that_the_ledger_has_gone_backwards(start_farm):
    farm = start_farm(workers=1, stores=2)
    farm.kill("ledger-0")
    shutil.rmtree(farm.nodes["ledger-0"]["data_dir"])
    farm.restart("ledger-0")
    eventually(lambda: "The ledger has lost writes" in farm.http.get(farm.endpoints[0] + "/v1/scans").text)


def test_clients_are_told_whom_a_ledger_that_was_put_back_waits_for(start_farm):
    farm = start_farm(workers=1, stores=2)
    for name in ("store-1", "ledger-0", "coordinator-0"):
        farm.kill(name)
    folder = Path(farm.nodes["ledger-0"]["data_dir"])
    shutil.copytree(folder.rename(folder.with_name("backup")), folder)
    farm.restart("ledger-0")
    farm.restart("coordinator-0")

    def answer():
        with contextlib.suppress(requests.ConnectionError):
            return farm.http.get(farm.endpoints[0] + "/v1/scans").text
        return ""

    eventually(lambda: "Start every store" in answer())
    farm.restart("store-1")
    farm.run(random_scan())


def test_these_tests_workers_keep_no_bands(tmp_path):
    """Or they could pass with frames that no store has."""
    with running(tmp_path, None):
        assert load_config(tmp_path / "config.toml").workers.cache_mb == 0
