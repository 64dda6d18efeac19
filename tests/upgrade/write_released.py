"""Makes a fixture of data as a release left it. Run it from that release's checkout, in its environment:

PYTHONPATH=. .venv/bin/python PATH/TO/write_released.py PATH/TO/format-N.zip
"""

import hashlib
import json
import signal
import sys
import tempfile
import zipfile
from pathlib import Path

import msgspec

from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from tests.system.farm import Farm, scan_path
from tests.system.scans import Scan, random_scan
from tests.system.test_reruns import as_if_sent, rerun
from tests.waiting import eventually


def leave_scans(farm):
    """One in each state. Returns those that can still be read."""
    states = ("complete", "deleted", "archived", "cancelled", "stalled", "acquiring")
    scans = {state: random_scan(f"g/{state}", rows=3, columns=8, angles=4, flats=1, darks=1) for state in states}
    scans["searched"] = without_center("h/searched")
    for state in ("complete", "deleted", "archived", "searched"):
        farm.open(scans[state])
        farm.send(scans[state], scans[state].slots)
        farm.wait(scans[state])
    farm.ask("DELETE", scan_path(scans.pop("deleted").name))
    farm.ask("POST", scan_path("g/archived") + "/archive")
    eventually(lambda: farm.status(scans["archived"])["archive"] == "done")
    rerun(farm, scans["complete"], "rerun", center=2)
    farm.check(again := as_if_sent(scans["complete"], "rerun", center=2))
    for state in ("cancelled", "stalled"):
        farm.open(scans[state])
        farm.send(scans[state], scans[state].slots[:4])
    farm.ask("POST", scan_path("g/cancelled") + "/cancel")
    farm.wait(scans["stalled"], "stalled")
    eventually(lambda: farm.cluster()["audits_pending"] == 0)
    farm.open(scans["acquiring"])
    farm.send(scans["acquiring"], scans["acquiring"].slots[:4])
    eventually(lambda: farm.status(scans["acquiring"])["saved_frames"] == 4)
    farm.signal("worker-0", signal.SIGSTOP)
    assert rerun(farm, scans["archived"], "unfinished", center=5).status_code == 201
    farm.kill("worker-0")
    return [*scans.values(), again]


def without_center(name):
    source = SyntheticScan(settings := synthetic_settings(2, 48, 48, 1, 1, fps=100, deadline_s=60), seed=5)
    frames = {kind: source.read_band(kind, range(settings.count(kind)), range(2)) for kind in FRAME_KINDS}
    return Scan(name, msgspec.to_builtins(source.settings) | {"center": None}, frames)


def answers_about(farm, scan):
    status, publications = farm.status(scan), farm.publications(scan)
    saved = [] if status["rerun_of"] else scan.slots[: status["saved_frames"]]
    contents = {f"{kind}/{i}": scan.frames[kind][i].tobytes() for kind, i in saved}
    for place in (f"slices/{publication['row']}" for publication in publications):
        contents[place] = farm.get(f"{scan_path(scan.name)}/{place}").content
    hashes = {place: hashlib.sha256(content).hexdigest() for place, content in contents.items()}
    recipe = farm.get(f"{scan_path(scan.name)}/recipe").json()
    return {
        "settings": scan.settings,
        "status": status,
        "recipe": recipe,
        "publications": publications,
        "sha256": hashes,
    }


def main(out):
    with tempfile.TemporaryDirectory() as temporary, zipfile.ZipFile(out, "w", zipfile.ZIP_DEFLATED) as fixture:
        folder = Path(temporary)
        with local_cluster(
            folder, LocalPlan(workers=1, stores=2, stall_after_s=2, archive_dir=folder / "archive")
        ) as file:
            farm = Farm(file)
            fixture.writestr("answers.json", json.dumps({s.name: answers_about(farm, s) for s in leave_scans(farm)}))
        # Not the logs, nor the configuration with its secret.
        for path in sorted([*folder.glob("*-[0-9]/**/*"), *folder.glob("archive/**/*")]):
            if path.is_file():
                fixture.write(path, path.relative_to(folder))


if __name__ == "__main__":
    main(sys.argv[1])
