"""Archiving scans, and emptying nodes so that they can be taken away."""

import contextlib
import json
import os
import shutil
import time
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from checker.lab.copies import copies_in
from slicefarm import Client
from slicefarm.blobs.format import pack_blocks
from slicefarm.local.ports import Ports
from slicefarm.model.config import load_config
from slicefarm.model.records import blob_name
from tests.system.farm import found_in, problem_code, scan_path
from tests.system.scans import random_scan
from tests.system.test_reruns import as_if_sent, rerun
from tests.waiting import eventually

pytestmark = pytest.mark.uncached


def blobs_on(farm, *names):
    stores = [node for name, node in farm.nodes.items() if node["role"] == "store" and (not names or name in names)]
    return [blob for store in stores for blob in copies_in(Path(store["data_dir"]))]


def but_winners(copies):
    """By chance, a running scan also gets lists of winners, offers, and a declaration that has its acquisition."""
    return [copy for copy in copies if not copy.name.startswith(("winners.", "offers.", "declaration.1."))]


def archive(farm, scan):
    return farm.ask("POST", f"{scan_path(scan.name)}/archive")


def archived(farm, scan):
    assert archive(farm, scan).status_code == 200
    eventually(lambda: farm.status(scan)["archive"] == "done" and not blobs_on(farm))
    # The stores are also empty just before the manifest passes through one, on its way to the archive.
    farm.settle(lambda: not blobs_on(farm))


def restart_with(farm, name, change):
    """On a configuration of its own, which is returned."""
    argv = farm.nodes[name]["argv"]
    config = change(load_config(Path(argv[-1])))
    (file := farm.file.with_name(f"{name}.toml")).write_bytes(msgspec.toml.encode(config))
    argv[-1] = str(file)
    farm.kill(name)
    farm.restart(name)
    return config


def test_an_archived_scan_frees_the_stores_and_stays_readable_and_rerunnable(start_farm, tmp_path):
    farm = start_farm(archive_dir=tmp_path / "archive", placement="nodes")
    farm.open(scan := random_scan())
    assert problem_code(archive(farm, scan), 409) == "not_ended"
    farm.send(scan, scan.slots)
    farm.check(scan)
    publications = farm.publications(scan)
    archived(farm, scan)
    with Client.from_file(farm.file) as client:
        assert client.volume(scan.name).tobytes() == scan.reference.tobytes()

    farm.kill("store-0")
    farm.kill("coordinator-0")
    farm.restart("coordinator-0")
    farm.check(scan)
    assert farm.publications(scan) == publications
    assert farm.get(f"{scan_path(scan.name)}/flats/1").content == scan.frames["flats"][1].tobytes()
    (folder,) = (tmp_path / "archive").glob("[0-9a-f]*")
    described = json.loads((folder / "scan.json").read_text())
    assert described["name"] == scan.name
    (manifest,) = eventually(lambda: list(folder.glob("manifest.*")))
    assert {blob.name for blob in folder.iterdir()} == {"scan.json", manifest.name, *described["blobs"].values()}
    second = folder.parent / "second-copies" / folder.name
    eventually((second / manifest.name).exists)
    assert {f.name: f.read_bytes() for f in second.iterdir()} == {f.name: f.read_bytes() for f in folder.iterdir()}
    assert rerun(farm, scan, center=7).status_code == 201
    farm.check(again := as_if_sent(scan, center=7))

    farm.ask("DELETE", scan_path(scan.name))
    eventually(lambda: not folder.exists() and not second.exists())
    farm.check(again)


def test_stores_are_not_freed_until_the_archive_works_and_a_bad_copy_is_not_archived(start_farm, tmp_path):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"))
    farm.run(scan := random_scan())
    copies = 2 * (len(scan.slots) + scan.rows + 1)  # With the manifest.
    farm.settle(lambda: len(blobs_on(farm)) == copies)
    folder.rename(tmp_path / "mended")
    archive(farm, scan)
    eventually(lambda: any("Archiving is held up" in warning for warning in farm.status(scan)["warnings"]))
    assert sum(not blob.name.startswith("archiving") for blob in blobs_on(farm)) == copies

    for blob in blobs_on(farm, "store-1"):
        blob.write_bytes(blob.read_bytes()[:-1] + bytes([blob.read_bytes()[-1] ^ 1]))
    draft = tmp_path / "mended" / blobs_on(farm)[0].folder.name / "draft-0"  # As a store that lost power leaves it.
    draft.parent.mkdir(parents=True)
    draft.touch()
    (tmp_path / "mended").rename(folder)
    archived(farm, scan)
    assert not found_in(folder, "*/draft-*")
    farm.check(scan)
    assert not any("Archiving" in warning for warning in farm.status(scan)["warnings"])


def test_old_scans_are_archived_by_themselves_and_cancelled_ones_keep_their_frames(start_farm, tmp_path):
    farm = start_farm(archive_dir=tmp_path / "archive", archive_after_s=1)
    farm.open(scan := random_scan())
    farm.send(scan, scan.slots[:5])
    farm.ask("POST", f"{scan_path(scan.name)}/cancel")
    eventually(lambda: farm.get("/v1/scans").json()["scans"][0]["archive"] == "done" and not blobs_on(farm))
    assert farm.get(f"{scan_path(scan.name)}/projections/0").content == scan.frames["projections"][0].tobytes()


def test_archiving_needs_an_archive(farm):
    farm.run(scan := random_scan())
    assert problem_code(archive(farm, scan), 409) == "no_archive"


def test_a_store_and_a_worker_that_were_drained_during_a_scan_can_be_taken_away(start_farm):
    farm = start_farm(stores=3, workers=2)
    farm.run(old := random_scan())
    farm.open(scan := random_scan(rows=32, angles=30))
    farm.send(scan, scan.slots[:20])
    for node in ("store-0", "worker-0"):
        assert farm.ask("PUT", f"/v1/cluster/draining/{node}").status_code == 200
    assert problem_code(farm.ask("PUT", "/v1/cluster/draining/store-1"), 409) == "conflict"
    assert problem_code(farm.ask("PUT", "/v1/cluster/draining/nobody"), 404) == "unknown_node"
    farm.send(scan, scan.slots[20:])
    farm.check(scan)

    farm.kill("coordinator-0")
    farm.restart("coordinator-0")
    eventually(lambda: farm.cluster()["stores"][0]["scans_to_move"] == 0)
    assert not blobs_on(farm, "store-0")
    eventually(lambda: farm.total("healthy") == 2)  # Until they report, the new leader lists them without figures.
    updates = farm.final("updates")["worker-0"]
    farm.run(random_scan(rows=32))
    assert farm.final("updates")["worker-0"] == updates

    for node in ("store-0", "store-1"):  # The second shows that everything has two copies without the first.
        farm.kill(node)
        shutil.rmtree(farm.nodes[node]["data_dir"])
    farm.check(old)
    farm.check(scan)
    assert farm.ask("DELETE", "/v1/cluster/draining/worker-0").status_code == 200
    assert not farm.workers()["worker-0"]["draining"]


def test_a_drain_ends_beside_a_stalled_scan_and_keeps_a_copy_that_could_still_be_committed(start_farm):
    farm = start_farm(stores=3, workers=1, stall_after_s=1)
    farm.open(scan := random_scan())
    farm.send(scan, scan.slots[:-1])
    farm.wait(scan, "stalled")
    uncommitted = blob_name("/".join(map(str, scan.slots[-1])), "0" * 32)
    (blobs_on(farm, "store-0")[0].folder / uncommitted).write_bytes(pack_blocks(uncommitted, bytes(64), 64, 2))
    assert farm.ask("PUT", "/v1/cluster/draining/store-0").status_code == 200
    eventually(lambda: farm.cluster()["stores"][0]["scans_to_move"] == 0)
    assert farm.status(scan)["state"] == "stalled" and not blobs_on(farm, "store-0")
    assert [blob.name for blob in blobs_on(farm)].count(uncommitted) == 2

    farm.kill("store-0")
    farm.send(scan, scan.slots[-1:])
    farm.check(scan)
    eventually(lambda: uncommitted not in [blob.name for blob in blobs_on(farm)])


def test_a_drain_ends_although_a_pack_has_only_bytes_that_nothing_describes(start_farm):
    farm = start_farm(stores=3, workers=1)
    farm.run(scan := random_scan())
    farm.open(waiting := random_scan())
    torn_id = farm.get(f"{scan_path(waiting.name)}/recipe").json()["id"]
    farm.kill("store-0")
    pack = Path(farm.nodes["store-0"]["data_dir"], "blobs", torn_id, "pack")
    shutil.rmtree(pack.parent, ignore_errors=True)  # It may have had a copy of the declaration.
    pack.parent.mkdir()
    pack.write_bytes(b"what a power loss left")
    farm.restart("store-0")
    assert farm.ask("PUT", "/v1/cluster/draining/store-0").status_code == 200
    eventually(lambda: farm.cluster()["stores"][0]["scans_to_move"] == 0)
    assert {blob.name for blob in blobs_on(farm, "store-0")} <= {"pack", "index"}
    assert pack.read_bytes().startswith(b"what a power loss left")
    farm.kill("store-0")
    farm.check(scan)


def test_a_scan_that_waits_for_a_hung_archive_is_drained_meanwhile(start_farm, tmp_path):
    farm = start_farm(stores=3, archive_dir=(folder := tmp_path / "archive"))
    scans = [random_scan(), random_scan(), waiting := random_scan()]
    for scan in scans:
        farm.run(scan)
    farm.settle()
    ids = {scan.name: farm.get(f"{scan_path(scan.name)}/recipe").json()["id"] for scan in scans}

    def held(scan, *stores):
        return [blob for blob in blobs_on(farm, *stores) if blob.folder.name == ids[scan.name]]

    store = max((name for name in farm.nodes if name.startswith("store")), key=lambda name: len(held(waiting, name)))
    with contextlib.ExitStack() as pipes:
        for scan in scans:
            (folder / ids[scan.name]).mkdir()
            os.mkfifo(pipe := folder / ids[scan.name] / next(b.name for b in held(scan) if "darks" in b.name))
            pipes.callback(lambda pipe=pipe: os.close(os.open(pipe, os.O_RDWR)))  # Until then, opening it blocks.
            assert archive(farm, scan).ok
            time.sleep(1)  # The first two take the archive's turns.
        assert farm.ask("PUT", f"/v1/cluster/draining/{store}").ok
        eventually(lambda: not held(waiting, store), patience_s=50)


def test_a_store_that_is_cut_off_from_the_leader_keeps_no_frame_once_its_drain_has_ended(start_farm):
    farm = start_farm(stores=3)
    farm.open(scan := random_scan())
    with Ports() as ports:
        config = restart_with(
            farm, "store-2", lambda c: replace(c, coordinators=[replace(c.coordinators[0], port=ports.claim_any())])
        )
        farm.ask("GET", "/", [config.stores[2].url])  # Until it runs.
        assert farm.ask("PUT", "/v1/cluster/draining/store-2").ok
        eventually(lambda: farm.cluster()["stores"][2]["scans_to_move"] == 0, patience_s=60)
        farm.ingest = [config.stores[2].url]
        farm.send(scan, scan.slots[:8])
        assert not blobs_on(farm, "store-2")
