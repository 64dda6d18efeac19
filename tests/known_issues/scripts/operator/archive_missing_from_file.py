"""With a file that lacks `archive_dir`, no archived scan can be read, and yet the cluster says that all is well.

Promises D7 and M4 (docs/retention.md, "Lost and unreachable data"): data is unreachable if "the archive cannot be
read", and that shows in the status, `/v1/cluster`, the metrics, the log and `ready`.

Trigger: a scan is archived. The cluster is started again on an old file, from before `archive_dir` was set (it is a
comment in deploy/cluster.toml).

Right: the scan reads, or it is reported as unreachable, and `ready` and `health` do not exit 0.
The control keeps `archive_dir` and takes the folder away, which is reported.
"""

import time

from operator_kit import CONTROL, Scan, farm_in, folder, say, verdict

with folder() as root, farm_in(root, archive_dir=str(root / "archive")) as farm:
    (root / "archive").mkdir()
    farm.start()
    farm.ready()
    api = farm.api()
    api.archive((scan := api.run(Scan("g01/scan", 1))).name)
    assert api.settle()
    farm.stop_in_order()
    if CONTROL:
        (root / "archive").rename(root / "unmounted")
    else:
        farm.write(archive_dir=None)
    farm.start()
    api.status(scan.name)
    time.sleep(5)
    faults = api.faults(scan, 5)
    say(f"{len(faults)} of {len(scan.saved)} reads fail.", *faults[:1])
    time.sleep(25)
    ready = farm.cli("ready", "--config", farm.file, "--patience-s", 10)
    health = farm.cli("health", "--cluster", root / "cluster.json")
    say(f"`ready` exits {ready.returncode}:", (ready.stdout + ready.stderr).strip())
    say(f"`health` exits {health.returncode}:", health.stdout.splitlines()[0])
    status = api.status(scan.name)
    say("Status:", {key: status[key] for key in ("state", "lost", "unreachable")})
bug = bool(faults) and not (ready.returncode and health.returncode and (status["unreachable"] or status["lost"]))
verdict(bug, "nothing of the scan can be read, and all is said to be well" if bug else "the cluster tells the truth")
