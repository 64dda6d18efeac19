"""The archive's file system is swapped, hangs, rots or goes away."""

import asyncio
import contextlib
import os
import shutil
import signal
import time
from pathlib import Path

import pytest
import requests

from slicefarm.blobs.client import Stores
from slicefarm.coordinator.manifests import ManifestWriter
from slicefarm.store.keeping.recent import _RECENT_S
from tests.simulated import simulated
from tests.system.farm import found_in, scan_path
from tests.system.scans import random_scan
from tests.system.test_loss import flip, restart, settled
from tests.system.test_reruns import rerun
from tests.system.test_retention import archive, archived, blobs_on
from tests.upgrade.test_released_data import reopened
from tests.upgrade.write_kinds import scan_of
from tests.waiting import eventually

pytestmark = pytest.mark.uncached


def test_an_archive_that_is_replaced_half_way_loses_nothing(start_farm, tmp_path):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"))
    farm.run(scan := random_scan())
    farm.settle()
    blob = next(blob for blob in blobs_on(farm) if blob.name.startswith("slices"))
    (folder / blob.folder.name / blob.name).mkdir(parents=True)  # One write fails, as on a file system that fills up.
    archive(farm, scan)
    eventually(lambda: any("held up" in warning for warning in farm.status(scan)["warnings"]))
    folder.rename(tmp_path / "full")  # The operator mounts a larger, empty one.
    folder.mkdir()
    eventually(lambda: any("create that file" in warning for warning in farm.status(scan)["warnings"]))
    (folder / next(tmp_path.glob("full/identity-*")).name).touch()
    archived(farm, scan)
    for tree in (folder, folder / "second-copies"):
        pixels = [file for file in found_in(tree, "*/*.*.*") if not file.name.startswith("manifest.")]
        assert len(pixels) == len(scan.slots) + scan.rows
    eventually(lambda: len(found_in(folder, "*/manifest.*")) == 1)


@simulated()
def test_a_manifest_gets_its_second_copy_if_its_leader_dies_after_the_first(start_farm, tmp_path, monkeypatch):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"))
    farm.run(scan := random_scan())
    write, check, halted = ManifestWriter._write_to_archive, Stores.check_archive, []

    def write_another_first(manifests, scan, values):
        return write(manifests, scan, values if halted else {**values, "salt": b"other"})

    async def halt_at_the_first(stores, store, request):
        if not halted and any(blob.startswith("manifest.") for blob in request.blobs):
            halted.extend(request.blobs)
            await asyncio.Event().wait()
        return await check(stores, store, request)

    monkeypatch.setattr(ManifestWriter, "_write_to_archive", write_another_first)
    monkeypatch.setattr(Stores, "check_archive", halt_at_the_first)
    archive(farm, scan)
    eventually(lambda: halted)
    farm.kill("coordinator-0")
    farm.restart("coordinator-0")
    archived(farm, scan)
    first, second = ({it.name for it in found_in(tree, "*/manifest.*")} for tree in (folder, folder / "second-copies"))
    assert first == second > set(halted)


@simulated()
def test_so_does_the_manifest_that_is_written_once_the_scan_is_archived(start_farm, tmp_path, monkeypatch):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"))
    farm.run(scan := random_scan())
    write, check, halted, is_rewriting = ManifestWriter._write_to_archive, Stores.check_archive, [], []

    def manifests_in(tree):
        return {it.name for it in found_in(tree, "*/manifest.*")}

    def write_another_first(manifests, scan, values):
        is_rewriting.extend([True] * scan.header.in_archive)
        return write(manifests, scan, {**values, "salt": b"other"} if is_rewriting and not halted else values)

    async def halt_at_a_single_copy(stores, store, request):
        if is_rewriting and not halted and (single := manifests_in(folder) - manifests_in(folder / "second-copies")):
            halted.extend(single)
            await asyncio.Event().wait()
        return await check(stores, store, request)

    monkeypatch.setattr(ManifestWriter, "_write_to_archive", write_another_first)
    monkeypatch.setattr(Stores, "check_archive", halt_at_a_single_copy)
    archive(farm, scan)
    eventually(lambda: halted)
    farm.kill("coordinator-0")
    farm.restart("coordinator-0")
    archived(farm, scan)
    eventually(lambda: manifests_in(folder) == manifests_in(folder / "second-copies") > set(halted))


@contextlib.contextmanager
def unmounted(folder):
    folder.rename(away := folder.with_name("away"))
    folder.mkdir()
    yield
    away.rename(folder)  # That fails if anything was written to the mount point.


def held_up(farm, scan):
    return any("Is it mounted?" in warning for warning in farm.status(scan)["warnings"])


def test_nothing_is_written_to_a_mount_point_or_erased_for_it_even_by_a_new_leader(start_farm, tmp_path):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"))
    settled(farm, scan := random_scan())
    with unmounted(folder):  # No scan was archived yet, so only the identity tells the two apart.
        restart(farm, "coordinator-0", "store-0")
        archive(farm, scan)
        eventually(lambda: held_up(farm, scan))
        copies = [blob for blob in blobs_on(farm) if not blob.name.startswith("archiving")]
        assert len(copies) == 2 * (len(scan.slots) + scan.rows + 1)
    archived(farm, scan)
    farm.check(scan)
    with unmounted(folder):
        farm.ask("DELETE", scan_path(scan.name))
        time.sleep(1)
    eventually(lambda: not found_in(folder, "*/*"))


def test_an_archive_of_an_earlier_release_is_claimed_only_where_its_scans_are(tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "upgrade/kinds-0.5.0.zip", home := tmp_path / "cluster")
    with reopened(tmp_path / "other"):  # It lends a configuration, so that `up` takes the archive for the usual one.
        config = (tmp_path / "other/config.toml").read_text()
    (home / "config.toml").write_text(config.replace(str(tmp_path / "other"), str(home)))
    scan = scan_of("plain", "complete")
    with contextlib.ExitStack() as stack:
        with unmounted(home / "archive"):
            farm = stack.enter_context(reopened(home))
            archive(farm, scan)
            eventually(lambda: held_up(farm, scan))
        eventually(lambda: farm.status(scan)["archive"] == "done" and not farm.cluster()["unreachable_scans"])


@pytest.mark.parametrize("whole_folder", [False, True], ids=["rotten", "removed"])
def test_copies_on_a_store_that_returns_mend_the_archive_before_they_are_dropped(start_farm, tmp_path, whole_folder):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"), stores=2)
    settled(farm, scan := random_scan())
    shutil.copytree(blobs := Path(farm.nodes["store-0"]["data_dir"], "blobs"), tmp_path / "old")
    archived(farm, scan)
    farm.kill("coordinator-0"), farm.kill("store-0")
    for file in list(folder.glob("**/*.*" if whole_folder else "**/projections.1.*")):
        file.unlink() if whole_folder else flip(file)
    shutil.copytree(tmp_path / "old", blobs, dirs_exist_ok=True)
    farm.restart("store-0"), farm.restart("coordinator-0")
    eventually(lambda: not blobs_on(farm))
    assert farm.get(f"{scan_path(scan.name)}/projections/1").content == scan.frames["projections"][1].tobytes()
    farm.check(scan)


def test_descriptions_that_are_damaged_but_still_json_are_written_anew(start_farm, tmp_path):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"))
    farm.run(scan := random_scan())
    archived(farm, scan)
    first, second = found_in(folder, "**/scan.json")
    sound = first.read_text()
    for file in (first, second):
        file.write_text(sound.replace('"rows":10', '"rows":11'))
    assert first.read_text() != sound
    restart(farm, "coordinator-0")
    eventually(lambda: first.read_text() == second.read_text() == sound)


def test_reading_from_an_archive_that_hangs_does_not_freeze_the_stores(start_farm, tmp_path):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"))
    farm.run(scan := random_scan())
    archived(farm, scan)
    (blob,) = found_in(folder, "*/slices.0.*")
    blob.unlink()
    os.mkfifo(blob)  # Opening it blocks, as on a hard NFS mount whose server is away.
    try:
        for _ in range(6):
            with contextlib.suppress(requests.Timeout):
                farm.http.get(f"{farm.endpoints[0]}{scan_path(scan.name)}/slices/0", timeout=1.5)
        time.sleep(1.5)
        assert [store["healthy"] for store in farm.cluster()["stores"]] == [True] * 3
    finally:
        os.close(os.open(blob, os.O_RDWR))


def test_the_archive_is_timed_before_the_first_rerun_from_it_is_promised_a_deadline(start_farm, tmp_path):
    farm = start_farm(archive_dir=tmp_path / "archive", capacities=None)
    farm.run(scan := random_scan(deadline_s=600))
    archived(farm, scan)
    assert rerun(farm, scan, center=7, deadline_s=600).status_code == 201
    assert any("The archive gives" in log.read_text() for log in Path(farm.file).parent.rglob("coordinator*.log"))


def only_in_the_archive(farm, scan):
    """Stores serve recent frames from memory, and a re-run would never meet the archive."""
    archived(farm, scan)
    time.sleep(_RECENT_S + 1)


def run_another(farm):
    farm.open(other := random_scan("other/live"))
    farm.send(other, other.slots)
    eventually(lambda: farm.status(other)["state"] == "complete", patience_s=25)


def test_a_rerun_from_an_unmounted_archive_holds_up_no_other_scan(start_farm, tmp_path):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"))
    farm.run(scan := random_scan(rows=32, angles=400))
    only_in_the_archive(farm, scan)
    folder.rename(tmp_path / "away")
    assert rerun(farm, scan, center=7).status_code == 201
    time.sleep(2)
    run_another(farm)


def test_a_rerun_with_one_damaged_frame_holds_up_no_other_scan(start_farm, tmp_path):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"), gups=0.005)
    farm.run(scan := random_scan(rows=32, columns=128, angles=60))  # 3 s of work for each worker.
    only_in_the_archive(farm, scan)
    first, second = found_in(folder, "**/projections.1.*")
    farm.signal("worker-0", signal.SIGSTOP), farm.signal("worker-1", signal.SIGSTOP)
    again = rerun(farm, scan, center=60)  # Once the loss is known, it would be refused.
    assert again.status_code == 201
    first.write_bytes(b"rot"), second.write_bytes(b"rot")
    farm.signal("worker-0", signal.SIGCONT), farm.signal("worker-1", signal.SIGCONT)
    time.sleep(2)
    run_another(farm)
    assert farm.get(scan_path(again.json()["name"])).json()["final_slices"] == 0, "It must have met the damage."
    eventually(lambda: farm.get(scan_path(again.json()["name"])).json()["state"] == "failed", patience_s=60)
    assert "projections/1" in farm.get(scan_path(again.json()["name"])).json()["warnings"][0]
