"""A cluster's folder as the first release left it opens whole. `write_released.py` made the fixture."""

import contextlib
import hashlib
import json
import shutil
from pathlib import Path

import numpy as np
import pytest

from slicefarm.local.cluster import LocalPlan, local_cluster
from tests.system.farm import Farm, problem_code, scan_path
from tests.system.scans import Scan
from tests.system.test_reruns import as_if_sent, rerun
from tests.system.test_retention import archive
from tests.waiting import eventually


@pytest.fixture
def reopened(tmp_path):
    shutil.unpack_archive(Path(__file__).with_name("format-1.zip"), folder := tmp_path / "cluster")
    plan = LocalPlan(workers=1, worker_cores=1, stores=2, archive_dir=tmp_path / "archive")
    with local_cluster(folder, plan) as file, contextlib.closing(Farm(file)) as farm:
        yield farm, json.loads((folder / "answers.json").read_text())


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
    return Scan(name, settings, {kind: np.stack([frame(kind, i) for i in range(n)]) for kind, n in counts.items()})


def test_released_scans_keep_their_answers_and_can_be_finished_rerun_and_archived(reopened):
    farm, answers = reopened
    scans = {name: filled_in(farm, name, told["settings"]) for name, told in answers.items()}
    assert {status["name"] for status in farm.get("/v1/scans").json()["scans"]} == answers.keys()
    assert problem_code(farm.ask("GET", scan_path("g/deleted")), 410) == "deleted"
    for name, told in answers.items():
        assert farm.status(scans[name]).items() >= told["status"].items()
        assert farm.publications(scans[name]) == told["publications"]
        assert_kept(farm, name, told)

    for scan in (scans["g/stalled"], scans["g/acquiring"]):
        farm.ingest = farm.declare(scan).json()["ingest"]
        farm.send(scan, scan.slots)
        farm.check(scan)
    assert rerun(farm, scans["g/complete"], center=3).status_code == 201
    farm.check(as_if_sent(scans["g/complete"], center=3))

    for scan in scans.values():
        assert archive(farm, scan).status_code == 200
    eventually(lambda: all(farm.status(scan)["archive"] == "done" for scan in scans.values()))
    eventually(lambda: farm.cluster()["audits_pending"] == 0)
    for name, told in answers.items():
        assert_kept(farm, name, told)
