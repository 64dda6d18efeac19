"""Copies vanish, rot or go silent. What can be mended is, and the rest is reported."""

import shutil
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil
import pytest

from slicefarm.blobs.format import BLOSC_MAGIC, blosc_chunk, join_blocks
from tests.system.commands import refusal, succeeds
from tests.system.farm import found_in, problem_code, scan_path
from tests.system.scans import random_scan
from tests.system.test_reruns import as_if_sent, rerun
from tests.system.test_retention import archived, blobs_on, but_winners
from tests.waiting import eventually

pytestmark = pytest.mark.uncached


def settled(farm, *scans):
    """Runs the scans, and leaves each of their blobs on just two stores, and nowhere else."""
    for scan in scans:
        farm.run(scan)
    farm.settle(lambda: all(are_in_pairs(copies_of(farm, scan, "")) for scan in scans))
    farm.drop_spare_manifests()


def are_in_pairs(copies):
    return set(Counter(copy.name for copy in copies).values()) == {2}


def copies_of(farm, scan, prefix):
    folder = farm.get(f"{scan_path(scan.name)}/recipe").json()["id"]
    return [blob for blob in blobs_on(farm) if blob.folder.name == folder and blob.name.startswith(prefix)]


def flip(file, bit=4):
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= bit
    file.write_bytes(content)


def restart(farm, *names):
    for name in names:
        farm.kill(name)
        farm.restart(name)


def ready(farm):
    return "ready", "--config", farm.file.with_name("config.toml")


def test_a_false_slice_with_sound_checksums_is_never_taken_for_a_copy(start_farm):
    farm = start_farm(stores=3)
    settled(farm, scan := random_scan())
    for is_on_a_holder in (False, True):
        lost, kept = copies_of(farm, scan, "slices.3.")
        true, false = kept.read_bytes(), join_blocks(lost.name, BLOSC_MAGIC, 64, [blosc_chunk(bytes(64), 4)])
        (third,) = {"store-0", "store-1", "store-2"} - {lost.store, kept.store}
        for store in (lost.store, third):
            farm.kill(store)
        lost.unlink()
        liar = Path(farm.nodes[lost.store if is_on_a_holder else third]["data_dir"])
        (liar / "blobs" / lost.folder.name / lost.name).write_bytes(false)
        for store in (lost.store, third):
            farm.restart(store)
        farm.settle(lambda true=true: [each.read_bytes() for each in copies_of(farm, scan, "slices.3.")] == [true] * 2)
    farm.check(scan)


def test_a_lost_frame_shows_everywhere_even_after_restarts_until_it_is_put_back(start_farm):
    farm = start_farm()
    settled(farm, scan := random_scan(), other := random_scan())
    gone, rotten = copies_of(farm, scan, "projections.3.")
    content = gone.read_bytes()
    gone.unlink()
    flip(rotten)
    lost = eventually(lambda: farm.status(scan)["lost"])
    assert (lost["frames"], lost["slices"], lost["some"]) == (1, 0, ["projections/3"])

    restart(farm, "coordinator-0", rotten.store)
    listed = {status["name"]: status for status in farm.get("/v1/scans").json()["scans"]}
    assert (listed[scan.name]["lost"], listed[other.name]["lost"]) == (lost, None)
    assert f"LOST in {scan.name}" in refusal(*ready(farm))
    assert "LOST" in farm.status(scan)["warnings"][0]
    assert (farm.cluster()["lost_scans"], farm.cluster()["some_lost"]) == (1, [scan.name])
    assert "LOST" in farm.http.get(f"{farm.endpoints[0]}{scan_path(scan.name)}/projections/3").json()["detail"]
    assert "slicefarm_lost_scans 1.0" in farm.get("/metrics").text
    assert problem_code(rerun(farm, scan, center=7), 409) == "frames_missing"
    assert rerun(farm, scan, incomplete=True).json()["incomplete"]
    fewer = scan.frames | {"projections": np.delete(scan.frames["projections"], 3, axis=0)}
    farm.check(as_if_sent(scan, frames=fewer, angles_deg=np.delete(scan.settings["angles_deg"], 3).tolist()))

    gone.write_bytes(content)
    eventually(lambda: not farm.status(scan)["lost"])
    succeeds(*ready(farm))
    assert [copy.read_bytes() for copy in copies_of(farm, scan, "projections.3.")] == [content] * 2

    for copy in copies_of(farm, other, "flats.0."):
        copy.unlink()
    eventually(lambda: farm.cluster()["some_lost"] == [other.name])
    farm.ask("DELETE", scan_path(other.name))
    assert farm.cluster()["lost_scans"] == 0


def test_a_lost_frame_that_is_sent_again_is_on_two_stores_when_it_is_acknowledged(start_farm):
    farm = start_farm()
    settled(farm, scan := random_scan())
    for copy in copies_of(farm, scan, "projections.3."):
        flip(copy)
    frame_path = f"{scan_path(scan.name)}/projections/3"
    farm.http.get(farm.endpoints[0] + frame_path)
    eventually(lambda: farm.status(scan)["lost"])
    restart(farm, "store-0", "store-1", "store-2")  # They have forgotten that the scan was open.
    assert farm.put(scan, "projections", 3).status_code == 200
    eventually(lambda: not farm.status(scan)["lost"])
    assert farm.get(frame_path).status_code == 200


def test_a_scan_whose_every_file_is_gone_is_reported_by_a_leader_that_never_saw_it(start_farm):
    farm = start_farm()
    settled(farm, scan := random_scan())
    farm.kill("coordinator-0")
    for blob in blobs_on(farm):
        blob.unlink()
    farm.restart("coordinator-0")
    lost = eventually(lambda: farm.status(scan)["lost"])
    assert (lost["frames"], lost["slices"]) == (len(scan.slots), scan.rows)
    farm.ask("DELETE", scan_path(scan.name))
    succeeds(*ready(farm))


def test_lost_slices_of_a_scan_and_of_its_rerun_come_back_with_the_same_digests(start_farm):
    farm = start_farm(placement="nodes")
    settled(farm, scan := random_scan(rows=20))
    rerun(farm, scan, center=7, row_range=[3, 14])
    farm.check(again := as_if_sent(scan, rows=slice(3, 14), center=7))
    farm.settle()
    published = [farm.publications(each) for each in (scan, again)]
    for copy in copies_of(farm, scan, ("slices.2.", "slices.17.")) + copies_of(farm, again, "slices."):
        copy.unlink()
    farm.check(scan)
    farm.check(again)
    succeeds(*ready(farm))
    assert [farm.publications(each) for each in (scan, again)] == published
    farm.settle()
    assert (len(copies_of(farm, scan, "slices.")), len(copies_of(farm, again, "slices."))) == (40, 22)
    assert farm.cluster()["counters"]["mismatched_results"] == 0

    farm.ask("DELETE", scan_path(scan.name))
    for copy in copies_of(farm, again, "slices.0."):
        copy.unlink()
    assert "was deleted" in eventually(lambda: farm.status(again)["lost"])["note"]


def test_silent_stores_make_data_unreachable_and_old_scans_are_copied_only_after_the_grace(start_farm):
    farm = start_farm(stores=4)
    settled(farm, old := random_scan(angles=40))
    farm.open(running := random_scan(angles=40))
    farm.send(running, running.slots[:-1])
    pixels = ("darks", "flats", "projections", "slices")  # A manifest that is out of reach is written anew.
    before, all_copies = copies_of(farm, old, pixels), len(copies_of(farm, old, ""))
    first, second = (copy.store for copy in copies_of(farm, old, "projections.0."))

    def copies_elsewhere(scan):
        return [copy for copy in copies_of(farm, scan, "") if copy.store != first]

    def is_mended(scan, blobs):
        return are_in_pairs(copies := copies_elsewhere(scan)) and len(but_winners(copies)) == 2 * blobs

    farm.kill(first)
    eventually(lambda: is_mended(running, len(running.slots)))  # A frame less, and its declaration.
    farm.kill(second)
    assert "projections/0" in eventually(lambda: farm.status(old)["unreachable"])["some"]
    assert old.name in farm.cluster()["some_unreachable"] and farm.cluster()["lost_scans"] == 0
    assert old.name in refusal(*ready(farm), "--patience-s", 0)
    farm.restart(second)
    eventually(lambda: farm.cluster()["unreachable_scans"] == 0)
    assert set(copies_of(farm, old, pixels)) == set(before) and farm.cluster()["repairs_pending"] > 0

    config = farm.file.with_name("config.toml")
    config.write_text(f"repair_after_s = 4\n{config.read_text()}")
    restart(farm, "coordinator-0")
    eventually(lambda: len(copies_elsewhere(old)) == all_copies and farm.cluster()["repairs_pending"] == 0)


def test_draining_a_dead_store_ends_its_grace(start_farm):
    farm = start_farm()
    settled(farm, random_scan())
    copies, dead = len(blobs_on(farm)), blobs_on(farm)[0].store
    farm.kill(dead)
    shutil.rmtree(farm.nodes[dead]["data_dir"])
    eventually(lambda: farm.cluster()["repairs_pending"])
    farm.ask("PUT", f"/v1/cluster/draining/{dead}")
    eventually(lambda: len(blobs_on(farm)) == copies and farm.cluster()["repairs_pending"] == 0)


def test_the_archive_mends_itself_and_reports_what_it_cannot_mend(start_farm, tmp_path):
    farm = start_farm(archive_dir=(archive := tmp_path / "archive"))
    farm.run(scan := random_scan())
    archived(farm, scan)

    def contents():
        return {file: file.read_bytes() for file in found_in(archive, "**/*.*") if file.is_file()}

    eventually(lambda: len(found_in(archive, "**/manifest.*")) == 2 and farm.cluster()["audits_pending"] == 0)
    whole = contents()
    farm.kill("coordinator-0")  # Or it might mend the folder while that is being removed.
    shutil.rmtree(archive / "second-copies")  # As release 0.4.0 left it.
    farm.restart("coordinator-0")
    eventually(lambda: contents() == whole)

    flip(found_in(archive, "*/projections.1.*")[0])
    found_in(archive, "*/projections.2.*")[0].unlink()
    next(archive.glob("*/scan.json")).write_text("{")
    next(archive.glob("second-copies/*/flats.0.*")).write_bytes(b"")
    for copy in found_in(archive, "**/slices.4.*"):
        copy.unlink()
    assert farm.get(f"{scan_path(scan.name)}/projections/1").content == scan.frames["projections"][1].tobytes()
    farm.check(scan)
    eventually(lambda: contents() == whole and not blobs_on(farm) and not farm.status(scan)["lost"])

    archive.rename(tmp_path / "away")
    archive.mkdir()
    farm.http.get(f"{farm.endpoints[0]}{scan_path(scan.name)}/slices/0")
    assert "mounted" in eventually(lambda: farm.status(scan)["unreachable"])["note"]
    assert not farm.status(scan)["lost"] and not any(archive.iterdir())
    for copy in list(tmp_path.glob("away/**/darks.1.*")):
        flip(copy)
    (tmp_path / "away").rename(archive)
    assert eventually(lambda: farm.status(scan)["lost"])["some"] == ["darks/1"]
    assert not farm.status(scan)["unreachable"]


def test_idle_stores_whose_disks_refuse_writes_raise_the_alarm_until_they_take_some(start_farm):
    farm = start_farm(stores=3)
    stores = [psutil.Process(farm.nodes[name]["pid"]) for name in ("store-0", "store-1")]

    def codes():
        return {alarm["code"] for alarm in farm.cluster()["health"]["alarms"]}

    for most_bytes in (1, psutil.RLIM_INFINITY):
        for store in stores:
            store.rlimit(psutil.RLIMIT_FSIZE, (most_bytes, psutil.RLIM_INFINITY))
        eventually(lambda is_limited=most_bytes == 1: ("cannot_save" in codes()) == is_limited)


def scans_to_move(farm, store):
    return next(each for each in farm.cluster()["stores"] if each["name"] == store)["scans_to_move"]


def test_a_drain_ends_although_a_frame_has_no_sound_copy_and_takes_its_remains_along(start_farm):
    settled(farm := start_farm(), scan := random_scan())
    first, second = copies_of(farm, scan, "projections.1.")
    flip(first)
    flip(second, bit=8)
    remains = first.read_bytes()
    assert farm.ask("PUT", f"/v1/cluster/draining/{first.store}").ok
    eventually(lambda: farm.status(scan)["lost"] and scans_to_move(farm, first.store) == 0)
    kept = {copy.store: copy.read_bytes() for copy in copies_of(farm, scan, "projections.1.")}
    assert len(kept) == 3 and list(kept.values()).count(remains) == 2
    assert farm.status(scan)["lost"]["frames"] == 1


def test_a_drain_ends_although_a_manifest_is_lost_and_takes_every_blob_along(start_farm):
    settled(farm := start_farm(), scan := random_scan())
    farm.kill("coordinator-0")
    for copy in blobs_on(farm):
        if copy.name.startswith(("manifest.", "projections.1.")):  # Without it, no other projection is proven.
            copy.unlink()
    farm.restart("coordinator-0")
    names = sorted(2 * list({copy.name for copy in blobs_on(farm)}))
    eventually(lambda: farm.ask("PUT", "/v1/cluster/draining/store-0").ok)
    eventually(lambda: scans_to_move(farm, "store-0") == 0)
    assert sorted(copy.name for copy in blobs_on(farm, "store-1", "store-2")) == names
    assert farm.status(scan)["lost"]


def test_the_drain_of_a_store_that_is_down_ends_once_its_copies_are_made_again(start_farm):
    settled(farm := start_farm(stores=3), scan := random_scan())
    farm.open(running := random_scan())
    farm.send(running, running.slots[:-1])
    names = {(copy.folder.name, copy.name) for copy in blobs_on(farm, "store-0")}
    farm.kill("store-0")
    eventually(lambda: not farm.cluster()["stores"][0]["healthy"])
    succeeds("drain", "store-0", "--cluster", farm.file)
    assert scans_to_move(farm, "store-0") == 0
    for store in ("store-1", "store-2"):
        held = {(copy.folder.name, copy.name) for copy in blobs_on(farm, store)}
        assert all(name.startswith("manifest.") for _, name in names - held)
        assert sum(name.startswith("slices.") for _, name in held) == scan.rows
        assert sum(name.startswith("manifest.") for _, name in held) >= 1
    farm.check(scan)


def test_the_drain_of_a_store_that_is_down_waits_while_it_may_have_the_last_copy(start_farm):
    settled(farm := start_farm(stores=3), scan := random_scan())
    last, other = copies_of(farm, scan, "projections.1.")
    for copy in (last, other):
        farm.kill(copy.store)
    other.unlink()
    farm.restart(other.store)
    assert farm.ask("PUT", f"/v1/cluster/draining/{last.store}").ok
    counts = []
    eventually(
        lambda: counts.append(scans_to_move(farm, last.store)) or (counts[-1] and farm.status(scan)["unreachable"])
    )
    until = time.monotonic() + 3
    eventually(lambda: counts.append(scans_to_move(farm, last.store)) or time.monotonic() > until)
    assert 0 not in counts and counts[-1] == 1
    assert farm.ask("DELETE", scan_path(scan.name)).ok
    eventually(lambda: scans_to_move(farm, last.store) == 0)


def test_ready_tells_of_a_lost_manifest_until_the_folders_are_back(start_farm, tmp_path):
    settled(farm := start_farm(stores=2, workers=1, store_cores=1), scan := random_scan())
    ready = "ready", "--config", farm.file.with_name("config.toml"), "--patience-s", "60"
    folders = {copy.folder.parents[1].name: copy.folder for copy in copies_of(farm, scan, "")}
    for node in ("coordinator-0", *folders):
        farm.kill(node)
    for store, folder in folders.items():
        shutil.move(folder, tmp_path / f"backup-of-{store}")
        farm.restart(store)
    farm.restart("coordinator-0")
    assert "Data is LOST" in refusal(*ready)
    for store, folder in folders.items():
        farm.kill(store)
        shutil.rmtree(folder, ignore_errors=True)
        shutil.move(tmp_path / f"backup-of-{store}", folder)
        farm.restart(store)
    succeeds(*ready)
    farm.check(scan)
