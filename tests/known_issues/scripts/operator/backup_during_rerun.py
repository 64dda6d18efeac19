"""A backup of a complete scan that is taken while a re-run of it runs has no manifest, and does not bring the scan
back.

Promises U16 and D9 (docs/retention.md, "Manifests"): "a backup of an ended scan never goes out of date", and restoring
the scan's folder from it brings the scan back.

Trigger: a scan is complete and has its manifest. Someone re-runs it. While that runs (here the worker is paused for a
few seconds), the nightly backup copies every store's `blobs/ID/`. Later the stores' disks are lost, and the operator
puts all the folders back while the stores are stopped.

Right: the alarm ends, and the recipe, the publications and re-runs work again.
The control takes the backup just before the re-run.
"""

import shutil
import signal
import time

from operator_kit import CONTROL, Scan, farm_in, folder, say, until, verdict

with folder() as root, farm_in(root) as farm:
    farm.start()
    farm.ready()
    api, stores = farm.api(), farm.names("store")
    scan = api.run(Scan("g01/scan", 1))
    assert api.settle()
    scan_id = api.json(f"scans/{scan.name}/recipe")["id"]

    def back_up() -> None:
        for store in stores:
            shutil.copytree(root / store / "blobs" / scan_id, root / "backup" / store)
        held = sum((root / "backup" / store / "index").read_text().count("manifest.") for store in stores)
        say(f"The backup of all stores has {held} copies of the manifest.")

    if CONTROL:
        back_up()
    farm.signal("worker-a", signal.SIGSTOP)
    assert api.call("PUT", f"scans/{scan.name}/reruns/again", json={"filter": "hann"}).status_code == 201
    time.sleep(6)
    if not CONTROL:
        assert api.status(scan.name)["state"] == "complete"
        back_up()
    farm.signal("worker-a", signal.SIGCONT)
    assert until(lambda: api.status("g01/again")["state"] == "complete", 60) and api.settle()
    api.call("DELETE", "scans/g01/again")

    farm.stop_in_order()
    for store in stores:
        shutil.rmtree(root / store / "blobs")
        shutil.copytree(root / "backup" / store, root / store / "blobs" / scan_id)
    farm.start()
    ready = farm.cli("ready", "--config", farm.file, "--patience-s", 40)
    say(f"`ready` exits {ready.returncode}:", (ready.stdout + ready.stderr).strip())
    say("Warnings:", api.status(scan.name)["warnings"])
    answers = {
        "recipe": api.call("GET", f"scans/{scan.name}/recipe", patience_s=10),
        "publications": api.call("GET", f"scans/{scan.name}/publications", patience_s=2),
        "re-run": api.call("PUT", f"scans/{scan.name}/reruns/later", json={}, patience_s=2),
    }
    say(
        {what: reply.status_code for what, reply in answers.items()},
        f"and {len(api.faults(scan))} blobs are unreadable",
    )
    gone = [what for what, reply in answers.items() if not reply.ok]
verdict(bool(gone), f"the backup did not bring back: {', '.join(gone)}" if gone else "the backup brought the scan back")
