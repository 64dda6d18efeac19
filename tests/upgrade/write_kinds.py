"""Makes a fixture with every kind of scan. The first release writes it, and each further one starts on it three times.

python -m tests.upgrade.write_kinds OUT.tar.xz PATH/TO/slicefarm [PATH/TO/A/LATER/slicefarm]

From 0.6.0 to 0.8.0, the workers ran with their release's `checker/lab/errors` and CHECKER_LAYERS, so that some slices
are in layers. The fixtures up to 0.6.0 have no wide scans, and those up to 0.8.0 no series.
"""

import contextlib
import dataclasses
import hashlib
import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np

from tests.system import test_series
from tests.system.farm import Farm, scan_path
from tests.system.scans import random_scan
from tests.system.test_reruns import rerun
from tests.system.test_retention import archive
from tests.upgrade.write_released import without_center
from tests.waiting import eventually

TURN = {"angles_deg": np.linspace(0, 360, 12, endpoint=False).tolist(), "center": 4}
KINDS = {
    "plain": {},
    "turn": TURN,
    "zeros": {},
    "floats": {"dtype": "float32", "filter": "hann", "remove_rings": True, "notes": ["A note."]},
    "flatless": {"flats": 0, "darks": 0, "flat_value": 60000},
    "wide": {"rows": 1, "columns": 512, "angles": 128, "tolerance": 0.01},  # From 0.9.0 on, it is made in sectors.
}


def scan_of(kind, state):
    scan = random_scan(f"{state}/{kind}", **{"rows": 2, "columns": 16} | KINDS[kind])
    if kind == "zeros":
        scan.frames["projections"][[3, 7]] = 0
    return scan


def series_of(state):
    return dataclasses.replace(test_series.random_series(36, max_projections=36), name=f"{state}/series")


def finish(farm, scan):
    farm.ingest = farm.declare(scan).json()["ingest"]
    farm.send(scan, scan.slots)
    farm.wait(scan)


def answers(farm, name):
    """All that a client can ask. The software's version and forecasts may change."""
    path = scan_path(name)
    status, recipe = farm.get(path).json(), farm.get(f"{path}/recipe").json()
    del status["time_left_s"], recipe["software"]
    if "window" in recipe["settings"]:
        volumes = {str(k): answers(farm, f"{name}/volumes/{k}") for k in range(status["final_volumes"])}
        for volume in volumes.values():
            del volume["status"]["archive"]
        return {"status": status, "recipe": recipe, "slices": [], "volumes": volumes}
    slices = [farm.slice(name, row) for row in range(status["final_slices"])]
    return {
        "status": status,
        "recipe": recipe,
        "publications": farm.get(f"{path}/publications").json()["publications"],
        "slices": [[len(image), hashlib.sha256(image).hexdigest()] for image in slices],
    }


def names(farm):
    return [status["name"] for status in farm.get("/v1/scans?limit=1000").json()["scans"]]


def idle(farm):
    eventually(lambda: farm.cluster()["audits_pending"] == 0)


def leave_scans(farm):
    searched = without_center("complete/searched")
    searched.settings = {
        field: searched.settings[field] for field in ("rows", "columns", "angles_deg", "flats", "darks")
    }
    finish(farm, searched)
    for kind in KINDS:
        for state in ("complete", "archived"):
            finish(farm, scan_of(kind, state))
        archive(farm, scan_of(kind, "archived"))
        assert rerun(farm, scan_of(kind, "complete"), center=5).ok
        eventually(lambda kind=kind: farm.get(scan_path(f"complete/{kind}-again")).json()["state"] == "complete")
        for state in ("cancelled", "unfinished", "resumed"):
            farm.open(scan := scan_of(kind, state))
            farm.send(scan, scan.slots[:-1])
        farm.ask("POST", scan_path(f"cancelled/{kind}") + "/cancel")
    eventually(lambda: all(farm.status(scan_of(kind, "resumed"))["state"] == "stalled" for kind in KINDS))


def leave_series(farm):
    for state in ("complete", "archived"):
        finish(farm, series_of(state))
    archive(farm, series_of("archived"))
    assert rerun(farm, series_of("complete"), stride=8).ok
    eventually(lambda: farm.get(scan_path("complete/series-again")).json()["state"] == "complete")
    for state in ("cancelled", "unfinished"):
        farm.open(series := series_of(state))
        farm.send(series, series.slots[:-1])
        eventually(lambda series=series: farm.status(series)["final_volumes"] == 2)
    farm.ask("POST", scan_path("cancelled/series") + "/cancel")
    eventually(lambda: farm.status(series)["state"] == "stalled")


@contextlib.contextmanager
def running(command, folder):
    flags = ["--dir", folder, "--workers", "1", "--stores", "2", "--archive-dir", folder / "archive"]
    with subprocess.Popen([command, "up", *flags]) as process:
        try:
            eventually((folder / "cluster.json").exists, patience_s=120)
            with contextlib.closing(Farm(folder / "cluster.json")) as farm:
                yield farm
                idle(farm)
        finally:
            process.terminate()


def main(out, first, *later):
    with tempfile.TemporaryDirectory() as temporary, tarfile.open(out, "w:xz", preset=9) as fixture:
        with running(first, folder := Path(temporary)) as farm:
            leave_scans(farm)
            leave_series(farm)
            told = {name: answers(farm, name) for name in names(farm)}
        for command in later:
            with running(command, folder) as farm:
                for kind in KINDS:
                    finish(farm, scan := scan_of(kind, "resumed"))
                    told[scan.name] = answers(farm, scan.name)
            for state in ("complete", "resumed"):  # Archiving stores the settings and the status again.
                with running(command, folder) as farm:
                    for kind in ("turn", "zeros"):
                        archive(farm, scan_of(kind, state))
                        told[f"{state}/{kind}"]["status"]["archive"] = "done"
        for identity in folder.glob("archive/identity-*"):
            identity.write_bytes(b"")  # As the manual asks of a copy.
        (told_file := folder / "answers.json").write_text(json.dumps(told))
        for path in sorted([told_file, *folder.glob("*-[0-9]/**/*"), *folder.glob("archive/**/*")]):  # Not the secret.
            if path.is_file():
                fixture.add(path, path.relative_to(folder))


if __name__ == "__main__":
    main(*sys.argv[1:])
