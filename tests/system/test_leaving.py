"""A drain waits only for data that the records rely on, or that may be the last copy of something."""

import shutil
from pathlib import Path

import pytest

from tests.system.commands import refusal, succeeds
from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan
from tests.system.test_drains import drain
from tests.system.test_retention import archived, blobs_on
from tests.system.test_series import EDGE, begin, finish, put, random_series, send
from tests.waiting import eventually


def holders_of(farm, stem):
    return sorted(blob.store for blob in blobs_on(farm) if blob.name.startswith(stem))


@pytest.mark.parametrize("lost", ["its whole disk", "the scan's folder"])
def test_a_store_that_cannot_list_a_running_scan_is_drained_by_the_records(start_farm, lost):
    farm, scan = start_farm(stores=3, workers=1, stall_after_s=600), random_scan()
    farm.open(scan)
    farm.send(scan, scan.slots[:8])
    copy = next(blob for blob in blobs_on(farm) if blob.name.startswith("flats.0."))
    gone = copy.folder.parent if lost == "its whole disk" else copy.folder
    gone.rename(farm.file.with_name("elsewhere"))
    gone.symlink_to(gone)  # Unlike a mode, that stops root too.
    drain(farm, copy.store)
    gone.unlink()
    farm.kill(copy.store)
    assert all(len({*holders_of(farm, f"{kind}.{index}.")} - {copy.store}) == 2 for kind, index in scan.slots[:8])
    farm.send(scan, scan.slots[8:])
    farm.check(scan)


@pytest.mark.parametrize("is_dead", [False, True], ids=["running", "dead"])
def test_a_folder_that_the_ledger_lacks_gets_two_other_holders_and_its_store_leaves(start_farm, is_dead):
    farm, series = start_farm(stores=3, workers=1), random_series(EDGE + 1)
    begin(farm, series)
    send(farm, series, range(1, 12))
    assert finish(farm, series, 12).ok
    assert problem_code(put(farm, series, [EDGE]), 409) == "finished"
    leaving = holders_of(farm, stem := f"projections.{EDGE}.")[0]
    if is_dead:
        farm.kill(leaving)
        shutil.rmtree(Path(farm.nodes[leaving]["data_dir"]) / "blobs")
        (folder,) = {blob.folder for blob in blobs_on(farm, holders_of(farm, stem)[0]) if blob.name.startswith(stem)}
        shutil.copytree(folder, folder.with_name("f0f0"))  # As if a restored ledger had forgotten its scan.
    drain(farm, leaving)
    succeeds("leave", leaving, "--cluster", farm.file)
    assert len({*holders_of(farm, stem)} - {leaving}) == 2


@pytest.mark.parametrize("other", ["store-1", "coordinator-0", "ledger-0"])
def test_a_leave_that_is_refused_drains_nothing(start_farm, other):
    farm = start_farm(stores=3, workers=1)
    assert other in refusal("leave", "store-0", other, "--cluster", farm.file)
    assert not any(store["draining"] for store in farm.cluster()["stores"])
    assert farm.get("/v1/cluster/members").json()["left"] == []


def test_a_frame_that_a_cancelled_series_refused_leaves_the_stores_when_that_is_archived(start_farm, tmp_path):
    farm, series = start_farm(workers=1, archive_dir=tmp_path / "archive"), random_series(EDGE + 1)
    farm.begin_archive(tmp_path / "archive")
    begin(farm, series)
    farm.ingest = farm.ingest[:1]
    send(farm, series, range(5))
    assert farm.ask("POST", f"{scan_path(series.name)}/cancel").ok
    archived(farm, series)
    assert problem_code(put(farm, series, [EDGE]), 409) == "cancelled"
    eventually(lambda: not blobs_on(farm))
