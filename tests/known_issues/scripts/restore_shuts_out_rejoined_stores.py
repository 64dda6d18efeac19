"""Stores that had left at the backup, and joined since, stay out after a restore. Control: an earlier backup."""

from restore_rig import CONTROL, Scan, farm_in, folder, operate, put_back, say, verdict

with folder() as root, farm_in(root, stores=4) as farm:
    farm.start()
    farm.ready()
    api = farm.api()
    if CONTROL:
        operate(farm, "backup", "--out", root / "backup")
    operate(farm, "leave", "store-c", "store-d")
    if not CONTROL:
        operate(farm, "backup", "--out", root / "backup")
    operate(farm, "join", "store-c", "store-d")
    scans = [api.run(Scan(f"g/s{k}", k)) for k in range(6)]
    api.settle(10)
    put_back(farm)  # The file lists all four stores, and all run.
    farm.start()
    say(operate(farm, "rebuild"))
    faults = {scan.name: found for scan in scans if (found := api.faults(scan, 2))}
    for name, found in faults.items():
        status = api.status(name, 1)
        say(name, len(found), found[0][:160], status.get("state"), str(status.get("lost"))[:60])
    say("left:", api.json("cluster/members")["left"])
    say(farm.cli("health", "--cluster", root / "cluster.json").stdout)
    verdict(bool(faults), f"{len(faults)} of 6 complete scans lack acknowledged data after the rebuild")
