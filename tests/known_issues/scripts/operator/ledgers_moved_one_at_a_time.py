"""Ledger members that move one at a time lose the cluster its archive, at the next restart of the stores.

Promise U17 (docs/retention.md, "An archive belongs to one cluster"): "Ledger members may move one at a time".

Trigger: each member in turn is stopped, its data_dir is copied to a new disk and the old one removed, the file is
changed, and it is started again, with `ready` after each. Nothing tells the operator to restart the stores, which do
not use a ledger's data_dir. Some time later they are restarted, one by one.

Right: no archived scan is called unreachable, and scans can still be archived.
The control restarts the stores after each member's move.
"""

import shutil

from operator_kit import CONTROL, Scan, farm_in, folder, say, until, verdict

with folder() as root, farm_in(root, ledgers=3, archive_dir=str(root / "archive")) as farm:

    def restart_stores() -> None:
        for store in farm.names("store"):
            farm.stop(store)
            farm.start(store)
            farm.cli("ready", "--config", farm.file, "--patience-s", 15)

    (root / "archive").mkdir()
    farm.start()
    farm.ready()
    api = farm.api()
    api.archive((scan := api.run(Scan("g01/old", 1))).name)
    for name in farm.names("ledger"):
        farm.stop(name)
        shutil.copytree(root / name, root / "new-disk" / name, ignore=shutil.ignore_patterns("reserve", "*.tmp", "*:*"))
        (root / name).rename(root / f"{name}.removed")
        farm.node(name)["data_dir"] = str(root / "new-disk" / name)
        farm.start(name, file=farm.write())
        farm.ready()
        if CONTROL:
            restart_stores()
    say("All members have moved. `health`:", api.json("cluster/health")["summary"])
    restart_stores()
    cut_off = until(lambda: api.status(scan.name)["unreachable"], 30)
    say("The archived scan:", api.status(scan.name)["warnings"])
    later = api.run(Scan("g01/new", 2))
    api.call("POST", f"scans/{later.name}/archive")
    archived = until(lambda: api.status(later.name)["archive"] == "done", 20)
    say(f"{len(api.faults(scan, 5))} of its blobs are unreadable. A new scan is {'' if archived else 'not '}archived.")
bug = bool(cut_off) or not archived
verdict(
    bug,
    "the cluster takes itself for a copy, and has lost its archive" if bug else "the archive is still the cluster's",
)
