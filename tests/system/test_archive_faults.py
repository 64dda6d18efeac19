"""The archive's file system is swapped, hangs, rots or goes away."""

import contextlib
import os
import signal
import time

import requests

from slicefarm.store.bands import _RECENT_S
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_reruns import rerun
from tests.system.test_retention import archive, archived, blobs_on
from tests.waiting import eventually


def test_an_archive_that_is_replaced_half_way_loses_nothing(start_farm, tmp_path):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"))
    farm.run(scan := random_scan())
    eventually(lambda: farm.cluster()["audits_pending"] == 0)
    blob = next(blob for blob in blobs_on(farm) if blob.name.startswith("slices"))
    (folder / blob.folder.name / blob.name).mkdir(parents=True)  # One write fails, as on a file system that fills up.
    archive(farm, scan)
    eventually(lambda: any("held up" in warning for warning in farm.status(scan)["warnings"]))
    folder.rename(tmp_path / "full")  # The operator mounts a larger, empty one.
    folder.mkdir()
    archived(farm, scan)
    for tree in (folder, folder / "second-copies"):
        pixels = [file for file in tree.glob("*/*.*.*") if not file.name.startswith("manifest.")]
        assert len(pixels) == len(scan.slots) + scan.rows
    eventually(lambda: len(list(folder.glob("*/manifest.*"))) == 1)


def test_reading_from_an_archive_that_hangs_does_not_freeze_the_stores(start_farm, tmp_path):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"))
    farm.run(scan := random_scan())
    archived(farm, scan)
    (blob,) = folder.glob("*/slices.0.*")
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
    first, second = folder.glob("**/projections.1.*")
    farm.signal("worker-0", signal.SIGSTOP), farm.signal("worker-1", signal.SIGSTOP)
    again = rerun(farm, scan, center=60)  # Once the loss is known, it would be refused.
    assert again.status_code == 201
    first.write_bytes(b"rot"), second.write_bytes(b"rot")
    farm.signal("worker-0", signal.SIGCONT), farm.signal("worker-1", signal.SIGCONT)
    time.sleep(2)
    run_another(farm)
    assert farm.get(scan_path(again.json()["name"])).json()["final_slices"] == 0, "It must have met the damage."
