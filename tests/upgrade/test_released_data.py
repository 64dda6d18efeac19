"""A cluster's folder as a release left it opens whole. `write_released.py` made the fixtures."""

import contextlib
import hashlib
import json
import shutil
import sqlite3
from pathlib import Path

import numpy as np
import pytest

from slicefarm.local.cluster import local_cluster
from tests.plans import steady_plan
from tests.system.farm import Farm, found_in, problem_code, scan_path
from tests.system.scans import Scan
from tests.system.test_reruns import as_if_sent, rerun
from tests.system.test_retention import archive
from tests.waiting import eventually


@pytest.fixture(params=[1, 2, 4], ids="format {}".format)
def folder(request, tmp_path):
    shutil.unpack_archive(Path(__file__).with_name(f"format-{request.param}.zip"), tmp_path / "cluster")
    for identity in tmp_path.glob("cluster/archive/identity-*"):
        identity.write_bytes(b"")  # As the manual asks of a copy.
    return tmp_path / "cluster"


@contextlib.contextmanager
def reopened(folder):
    """A scan that the release left acquiring stays so, however long a test takes."""
    plan = steady_plan(workers=1, stores=2, archive_dir=folder / "archive", stall_after_s=3600)
    with local_cluster(folder, plan) as file, contextlib.closing(Farm(file)) as farm:
        yield farm


def scans_with_values_in_the_ledger(folder):
    with contextlib.closing(sqlite3.connect(folder / "ledger-0" / "ledger.sqlite")) as database:
        return {
            key.split(b"/")[1] for (key,) in database.execute("SELECT key FROM records") if key.startswith(b"data/")
        }


def assert_kept(farm, name, answers):
    for place, sha256 in answers["sha256"].items():
        assert hashlib.sha256(farm.get(f"{scan_path(name)}/{place}").content).hexdigest() == sha256


def filled_in(farm, name, settings):
    """The scan with the frames that are saved, and new ones for the rest."""

    def frame(kind, index):
        reply = farm.ask("GET", f"{scan_path(name)}/{kind}/{index}")
        pixels = np.frombuffer(reply.content, "uint16") if reply.ok else 9000 + 700 * np.arange(24, dtype="uint16")
        return pixels.reshape(settings["rows"], settings["columns"])

    counts = {"darks": settings["darks"], "flats": settings["flats"], "projections": len(settings["angles_deg"])}
    return Scan(
        name,
        settings,
        {kind: np.stack([frame(kind, i) for i in range(n)]) for kind, n in counts.items()},
    )


def tolerance_in(told):
    """Releases up to 0.4.0 had none."""
    return told.get("recipe", {}).get("settings", {}).get("tolerance", 0)


def assert_same_answers(farm, answers):
    listed = {status["name"]: status for status in farm.get("/v1/scans").json()["scans"]}
    assert listed.keys() - {"g/archived-unfinished"} == answers.keys()
    assert problem_code(farm.ask("GET", scan_path("g/deleted")), 410) == "deleted"
    for name, told in answers.items():
        status, scan = farm.get(scan_path(name)).json(), Scan(name, {}, {})
        lasting = {field: value for field, value in told["status"].items() if field != "time_left_s"}
        assert status.items() >= lasting.items()
        assert listed[name].items() >= (lasting | {"missing_frames": {}}).items()
        assert farm.publications(scan) == told["publications"]
        assert_kept(farm, name, told)
        if "recipe" in told and told["publications"]:
            recipe = farm.get(f"{scan_path(name)}/recipe").json()
            assert recipe["settings"]["tolerance"] == tolerance_in(told)
            assert_holds(recipe, told["recipe"] | {"software": recipe["software"]})


def assert_holds(new, old):
    """Later releases may add fields."""
    if isinstance(old, dict):
        for key in old:
            assert_holds(new[key], old[key])
    else:
        assert new == old


@pytest.mark.uncached
def test_released_scans_keep_their_answers_leave_the_ledger_and_can_be_finished_rerun_and_archived(folder, request):
    answers = json.loads((folder / "answers.json").read_text())
    has_manifests = request.node.callspec.params["folder"] > 2  # Most ended scans have then left the ledger.
    assert len(scans_with_values_in_the_ledger(folder)) >= (3 if has_manifests else len(answers))
    with reopened(folder) as farm:
        assert_same_answers(farm, answers)
        sent = {name: told for name, told in answers.items() if not told["status"].get("rerun_of")}
        scans = {
            name: filled_in(farm, name, told["settings"] | {"tolerance": tolerance_in(told)})
            for name, told in sent.items()
        }
        if "g/archived" in scans:
            farm.check(as_if_sent(scans["g/archived"], "unfinished", center=5))
            (first,) = found_in(folder, "archive/*/projections.1.*")
            eventually(lambda: list(folder.glob("archive/second-copies/*/projections.1.*")))
            first.write_bytes(b"rot")  # The release wrote only this copy. It is read again below.
        eventually(lambda: farm.cluster()["audits_pending"] == 0)
    assert len(scans_with_values_in_the_ledger(folder)) == len(["g/stalled", "g/acquiring"])

    with reopened(folder) as farm:
        assert_same_answers(farm, answers)
        for scan in (scans["g/stalled"], scans["g/acquiring"]):
            for more, status in [({}, 200), ({"tolerance": None}, 200), ({"tolerance": 1e-3}, 409)]:
                body = scan.settings | more
                assert farm.ask("PUT", scan_path(scan.name), json=body).status_code == status
            farm.ingest = farm.declare(scan).json()["ingest"]
            farm.send(scan, scan.slots)
            farm.check(scan)
        for name in scans.keys() & {"g/complete", "g/archived"}:
            assert rerun(farm, scans[name], center=3).status_code == 201
            farm.check(as_if_sent(scans[name], center=3))
            assert rerun(farm, scans[name], "rounded", center=3, tolerance=1e-4).status_code == 201
            farm.check(as_if_sent(scans[name], "rounded", center=3, tolerance=1e-4))

        for scan in scans.values():
            assert archive(farm, scan).status_code == 200
        eventually(lambda: all(farm.status(scan)["archive"] == "done" for scan in scans.values()))
        eventually(lambda: farm.cluster()["audits_pending"] == 0)
        for name, told in answers.items():
            assert_kept(farm, name, told)
    assert not scans_with_values_in_the_ledger(folder)


@pytest.mark.parametrize("folder", [2], indirect=True)
@pytest.mark.uncached
def test_a_lost_slice_of_a_released_scan_is_recomputed_unrounded(folder):
    told = json.loads((folder / "answers.json").read_text())["g/complete"]
    lost = list(folder.glob(f"store-*/blobs/{told['recipe']['id']}/slices.1.*"))
    assert len(lost) == 2
    for file in lost:
        file.unlink()
    with reopened(folder) as farm:
        eventually(lambda: farm.cluster()["counters"].get("recomputed_slices"))
        eventually(lambda: farm.ask("GET", f"{scan_path('g/complete')}/slices/1").ok)
        assert_kept(farm, "g/complete", told)
