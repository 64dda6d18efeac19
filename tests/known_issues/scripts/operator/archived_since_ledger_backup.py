"""After the ledger is restored from a backup, a scan that was archived since is called lost, and cannot be read.

Promises L11 and D6 (docs/ledger.md, "A ledger that has gone backwards"): only "what was acknowledged after the
surviving copy is forgotten", and no data is called lost while a sound copy is in its place.

Trigger: a scan is complete. The ledger's data_dir is backed up. The scan is archived, as `archive_after_s` would do.
The ledger's disk is lost, so the operator restores the backup and follows step 3 (delete each `ledger-mark`,
`accept-loss`).

Right: the scan, which was acknowledged before the backup and has two sound copies in the cluster's own archive, is
read.
The control does not archive it.
"""

import shutil

from operator_kit import CONTROL, Scan, farm_in, folder, say, until, verdict

with folder() as root, farm_in(root, archive_dir=str(root / "archive")) as farm:
    (root / "archive").mkdir()
    farm.start()
    farm.ready()
    api = farm.api()
    scan = api.run(Scan("g01/before-the-backup", 1))
    assert api.settle()
    farm.stop_in_order()
    shutil.copytree(root / "ledger-a", root / "backup", ignore=shutil.ignore_patterns("reserve"))
    farm.start()
    farm.ready()
    if not CONTROL:
        api.archive(scan.name)
    assert api.settle() and not api.faults(scan)
    farm.stop_in_order()

    shutil.rmtree(root / "ledger-a")
    (root / "backup").rename(root / "ledger-a")
    for name in farm.names("coordinator", "store"):
        (root / name / "ledger-mark").unlink(missing_ok=True)
    (root / "ledger-a" / "accept-loss").touch()
    farm.start()
    until(lambda: not api.faults(scan, 0), 60, 2)
    faults = api.faults(scan, 5)
    say("Files in the archive:", sum(path.is_file() for path in (root / "archive").glob("**/*.*")))
    say("Status:", {key: api.status(scan.name).get(key) for key in ("state", "archive", "lost", "warnings")})
    say("Asking for it to be archived again:", api.call("POST", f"scans/{scan.name}/archive", patience_s=3).text[:300])
verdict(
    bool(faults),
    f"{len(faults)} frames and slices from before the backup cannot be read" if faults else "the scan is read",
)
