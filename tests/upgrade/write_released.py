"""Makes a fixture of data as a release left it. Run it from that release's checkout, in its environment:

PYTHONPATH=. .venv/bin/python PATH/TO/write_released.py PATH/TO/format-N.zip
"""

import hashlib
import json
import sys
import tempfile
import zipfile
from pathlib import Path

from slicefarm.local.cluster import LocalPlan, local_cluster
from tests.system.farm import Farm, scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually


def leave_scans(farm):
    """One in each state. Returns those that can still be read."""
    states = ("complete", "deleted", "cancelled", "stalled", "acquiring")
    scans = {state: random_scan(f"g/{state}", rows=3, columns=8, angles=4, flats=1, darks=1) for state in states}
    farm.run(scans["complete"])
    farm.run(deleted := scans.pop("deleted"))
    farm.ask("DELETE", scan_path(deleted.name))
    for state in ("cancelled", "stalled"):
        farm.open(scans[state])
        farm.send(scans[state], scans[state].slots[:4])
    farm.ask("POST", scan_path("g/cancelled") + "/cancel")
    farm.wait(scans["stalled"], "stalled")
    eventually(lambda: farm.cluster()["audits_pending"] == 0)
    farm.open(scans["acquiring"])
    farm.send(scans["acquiring"], scans["acquiring"].slots[:4])
    eventually(lambda: farm.status(scans["acquiring"])["saved_frames"] == 4)
    return scans.values()


def answers_about(farm, scan):
    status, publications = farm.status(scan), farm.publications(scan)
    contents = {f"{kind}/{i}": scan.frames[kind][i].tobytes() for kind, i in scan.slots[: status["saved_frames"]]}
    for place in (f"slices/{publication['row']}" for publication in publications):
        contents[place] = farm.get(f"{scan_path(scan.name)}/{place}").content
    hashes = {place: hashlib.sha256(content).hexdigest() for place, content in contents.items()}
    return {"settings": scan.settings, "status": status, "publications": publications, "sha256": hashes}


def main(out):
    with tempfile.TemporaryDirectory() as temporary, zipfile.ZipFile(out, "w", zipfile.ZIP_DEFLATED) as fixture:
        with local_cluster(folder := Path(temporary), LocalPlan(workers=1, stores=2, stall_after_s=2)) as file:
            farm = Farm(file)
            fixture.writestr("answers.json", json.dumps({s.name: answers_about(farm, s) for s in leave_scans(farm)}))
        for path in sorted(folder.glob("*-[0-9]/**/*")):  # Not the logs, nor the configuration with its secret.
            if path.is_file():
                fixture.write(path, path.relative_to(folder))


if __name__ == "__main__":
    main(sys.argv[1])
