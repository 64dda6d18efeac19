"""Scans that `accept-loss` forgets keep their room on the stores and in the archive for ever, and nothing can delete them.

Promises D5 ("The stores keep nothing else") and D16 (the archive has each archived scan "and nothing else").

Trigger: back up the ledger, save two scans and archive one, restore the ledger by step 3 of docs/ledger.md, and "submit those
scans again" as it says. Then delete every scan that the cluster lists.

Right: the stores and the archive are empty within 60 s, or at least the cluster says what else they hold.
The control does not restore the ledger.
"""

import shutil

from operator_kit import CONTROL, Scan, farm_in, folder, say, until, verdict

with folder() as root, farm_in(root, archive_dir=str(root / "archive")) as farm:
    (root / "archive").mkdir()
    farm.start()
    farm.ready()
    api = farm.api()
    api.archive(api.run(Scan("g01/before", 1)).name)
    assert api.settle()
    farm.stop_in_order()
    shutil.copytree(root / "ledger-a", root / "backup")
    farm.start()
    farm.ready()
    scans = [api.run(Scan("g01/on-the-stores", 2)), api.run(Scan("g01/archived", 3))]
    api.archive(scans[1].name)
    assert api.settle()
    farm.stop_in_order()

    if not CONTROL:
        shutil.rmtree(root / "ledger-a")
        (root / "backup").rename(root / "ledger-a")
        for name in farm.names("coordinator", "store"):
            (root / name / "ledger-mark").unlink(missing_ok=True)
        (root / "ledger-a" / "accept-loss").touch()
    farm.start()
    farm.ready()
    for scan in scans:
        api.run(scan)
    for listed in api.json("scans")["scans"]:
        assert api.call("DELETE", f"scans/{listed['name']}").status_code == 200

    def left() -> list[int]:
        files = [*root.glob("store-*/blobs/*/*"), *root.glob("archive/**/*.*")]
        return [file.stat().st_size for file in files if file.exists()]

    until(lambda: not left(), 62, 1)
    sizes = left()
    say("Scans listed:", api.json("scans")["scans"], "Health:", api.json("cluster/health")["summary"])
    say(
        "Packs on the stores:",
        len([*root.glob("store-*/blobs/*/pack")]),
        "Files in the archive:",
        len([*root.glob("archive/**/*.*")]),
    )
verdict(
    bool(sizes), f"with no scan left, {len(sizes)} files of {sum(sizes):,} bytes stay" if sizes else "nothing stays"
)
