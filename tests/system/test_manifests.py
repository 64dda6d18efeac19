"""An ended scan's manifest is a blob like any other, and the leader holds no scan that it does not need."""

import shutil

import pytest

from slicefarm.blobs.format import pack_blocks
from slicefarm.model.records import blob_name
from tests.system.farm import found_in, problem_code, scan_path
from tests.system.scans import random_scan
from tests.system.test_reruns import as_if_sent, rerun
from tests.system.test_retention import archived, blobs_on
from tests.waiting import eventually

pytestmark = pytest.mark.uncached


def manifests(farm, *stores):
    return [blob for blob in blobs_on(farm, *stores) if blob.name.startswith("manifest.")]


def settled(farm):
    """Returns the two copies of the only scan's manifest."""
    farm.settle(lambda: len(manifests(farm)) == 2)
    farm.drop_spare_manifests()
    first, second = manifests(farm)
    assert first.name == second.name
    return first, second


def holder(blob):
    return blob.store


def restart_the_leader(farm):
    farm.kill("coordinator-0")
    farm.restart("coordinator-0")


def test_a_manifest_is_repaired_and_drained_and_answers_for_frames_that_are_sent_again(start_farm):
    farm = start_farm(workers=1)
    farm.run(scan := random_scan())
    first, _ = settled(farm)
    assert farm.put(scan, "flats", 0).status_code == 200
    assert problem_code(farm.put(scan, "flats", 0, scan.frames["flats"][1].tobytes()), 409) == "conflict"

    first.unlink()
    restart_the_leader(farm)
    first, _ = settled(farm)
    farm.ask("PUT", f"/v1/cluster/draining/{holder(first)}")
    eventually(lambda: not blobs_on(farm, holder(first)))
    settled(farm)
    farm.kill(holder(first))
    restart_the_leader(farm)
    farm.check(scan)


def test_a_backup_from_before_a_rerun_restores_the_scan(start_farm, tmp_path):
    farm, stores = start_farm(workers=1, stores=2), ("store-0", "store-1")
    farm.run(scan := random_scan())
    old, _ = settled(farm)
    for store in stores:
        shutil.copytree(farm.nodes[store]["data_dir"], tmp_path / store, ignore=shutil.ignore_patterns("*.draft"))
    rerun(farm, scan, center=7)
    farm.wait(again := as_if_sent(scan))
    farm.ask("DELETE", scan_path(again.name))
    eventually(lambda: len({blob.folder.name for blob in blobs_on(farm)}) == 1)
    assert settled(farm)[0].name != old.name
    farm.kill("coordinator-0")
    for store in stores:
        farm.kill(store)
        shutil.rmtree(farm.nodes[store]["data_dir"])
        shutil.copytree(tmp_path / store, farm.nodes[store]["data_dir"])
        farm.restart(store)
    farm.restart("coordinator-0")
    farm.check(scan)
    settled(farm)
    assert not farm.status(scan)["lost"]


@pytest.mark.parametrize("in_archive", [False, True], ids=["stores", "archive"])
def test_without_any_manifest_frames_and_slices_are_read_but_never_a_contested_one(start_farm, tmp_path, in_archive):
    farm = start_farm(workers=1, archive_dir=(folder := tmp_path / "archive"))
    farm.run(scan := random_scan())
    settled(farm)
    if in_archive:
        archived(farm, scan)
        eventually(lambda: len(found_in(folder, "**/manifest.*")) == 2 and farm.cluster()["audits_pending"] == 0)
    farm.kill("coordinator-0")
    copies = list(folder.glob("[0-9a-f]*/*")) if in_archive else blobs_on(farm)
    single = next(copy for copy in copies if copy.name.startswith("flats.0."))
    winners = [copy for copy in copies if copy.name.startswith("darks.0.")]
    for copy in [*manifests(farm), *found_in(folder, "**/manifest.*"), *winners, *[single] * (not in_archive)]:
        copy.unlink()
    rival = blob_name("darks/0", "0" * 32)
    ((single.parent if in_archive else single.folder) / rival).write_bytes(pack_blocks(rival, bytes(64), 64, 2))
    farm.restart("coordinator-0")

    lost = eventually(lambda: farm.status(scan)["lost"])
    assert (lost["frames"], lost["slices"], lost["some"]) == (2, 0, ["manifest/0"])
    assert farm.http.get(f"{farm.endpoints[0]}{scan_path(scan.name)}/darks/0").status_code == 503
    for kind, index in scan.slots[2:]:
        assert farm.get(f"{scan_path(scan.name)}/{kind}/{index}").content == scan.frames[kind][index].tobytes()
    assert [farm.slice(scan.name, row).tobytes() for row in range(scan.rows)] == [s.tobytes() for s in scan.reference]
    eventually(lambda: in_archive or [copy.name for copy in blobs_on(farm)].count(single.name) == 2)


def test_a_lost_manifest_costs_no_copy_and_the_scan_is_still_listed_and_can_be_deleted(start_farm):
    farm = start_farm(workers=1)
    farm.run(scan := random_scan())
    copies, status = settled(farm), farm.status(scan)
    content = copies[0].read_bytes()

    def lose_both():
        farm.kill("coordinator-0")
        for copy in manifests(farm):
            copy.write_bytes(b"rot") if copy == copies[0] else copy.unlink()
        farm.restart("coordinator-0")

    lose_both()
    blobs = set(blobs_on(farm))
    eventually(lambda: farm.cluster()["lost_scans"] and farm.cluster()["audits_pending"] == 0)
    assert set(blobs_on(farm)) == blobs
    assert farm.status(scan)["final_slices"] == status["final_slices"]
    assert [each["name"] for each in farm.get("/v1/scans").json()["scans"]] == [scan.name]
    reply = farm.http.get(f"{farm.endpoints[0]}{scan_path(scan.name)}/recipe")
    assert problem_code(reply, 503) == "manifest_missing"

    copies[1].write_bytes(content)
    farm.check(scan)
    eventually(lambda: not farm.cluster()["lost_scans"])
    assert rerun(farm, scan, center=7).status_code == 201
    farm.check(again := as_if_sent(scan, center=7))
    farm.ask("DELETE", scan_path(again.name))
    eventually(lambda: len({blob.folder.name for blob in blobs_on(farm)}) == 1)
    settled(farm)

    lose_both()
    assert farm.ask("DELETE", scan_path(scan.name)).status_code == 200
    eventually(lambda: not blobs_on(farm))


def test_a_scan_that_has_lost_its_manifest_advises_no_rerun_that_is_refused(start_farm):
    farm = start_farm(workers=1)
    farm.run(scan := random_scan())
    settled(farm)
    farm.kill("coordinator-0")
    for copy in blobs_on(farm):
        if copy.name.startswith(("manifest.", "projections.1.")):
            copy.unlink()
    farm.restart("coordinator-0")
    eventually(lambda: (farm.status(scan)["lost"] or {}).get("frames"), patience_s=60)
    advice = " ".join(farm.status(scan)["warnings"])
    reply = farm.http.put(f"{farm.endpoints[0]}{scan_path(scan.name)}/reruns/again", json={"incomplete": True})
    assert reply.ok or "incomplete re-run" not in advice, reply.text
