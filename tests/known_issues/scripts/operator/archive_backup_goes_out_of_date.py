"""A backup of the archive goes out of date when an archived scan is re-run after an upgrade.

usage: archive_backup_goes_out_of_date.py OLD_SLICEFARM [--control]    (the command of 0.6.0)

Promises U16 and D6 (docs/retention.md, "Manifests"): "Re-runs and repairs write a new manifest, but any earlier one of
the same scan will do, so a backup of an ended scan never goes out of date."

Trigger: a scan is archived under the old release. The archive is copied, as step 1 of the upgrade says. Under this
release someone re-runs the scan, which gives it a second manifest. The archive's file system is lost, and the copy is
put back.

Right: the earlier manifest, of which the archive has two sound copies, is used, and nothing is called lost.
The control has no re-run.
"""

import shutil
import sys
import time

from operator_kit import CONTROL, Scan, farm_in, folder, say, until, verdict

with folder() as root, farm_in(root, archive_dir=str(archive := root / "archive")) as farm:
    archive.mkdir()
    farm.command = sys.argv[1]
    farm.start()
    farm.ready()
    api = farm.api()
    api.archive((scan := api.run(Scan("g01/scan", 1))).name)
    assert api.settle()
    farm.stop_in_order()
    shutil.copytree(archive, root / "backup")

    farm.command = "slicefarm"
    farm.start()
    farm.ready()
    if not CONTROL:
        assert until(lambda: api.call("PUT", f"scans/{scan.name}/reruns/again", json={"filter": "hann"}).ok, 30)
        assert until(lambda: api.status("g01/again")["state"] == "complete", 60)
    time.sleep(3)
    assert api.settle()
    farm.stop_in_order()
    say(
        f"The archive has {len(list(archive.glob('*/manifest.*')))} manifests of the scan. Putting the backup in its place."
    )
    shutil.rmtree(archive)
    (root / "backup").rename(archive)

    farm.start()
    until(lambda: api.status(scan.name).get("lost"), 20)
    until(lambda: not api.status(scan.name).get("lost"), 30)
    say("Warnings:", api.status(scan.name)["warnings"])
    answers = {
        "recipe": api.call("GET", f"scans/{scan.name}/recipe", patience_s=5),
        "publications": api.call("GET", f"scans/{scan.name}/publications", patience_s=2),
        "re-run": api.call("PUT", f"scans/{scan.name}/reruns/later", json={}, patience_s=2),
    }
    say(
        {what: reply.status_code for what, reply in answers.items()},
        f"and {len(api.faults(scan))} blobs are unreadable",
    )
    gone = [what for what, reply in answers.items() if not reply.ok]
verdict(bool(gone), f"the backup did not bring back: {', '.join(gone)}" if gone else "the backup brought the scan back")
