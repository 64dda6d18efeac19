"""Going from three ledger members to five stops the ledger until `accept-loss`, if one member had a bad disk.

Promises L12, L2 and L3 (docs/ledger.md): three members become five by the stated steps, and the ledger starts again
"with nothing lost, given at most one bad disk".

Trigger: the cluster is stopped, two members are added to the file, and it is started. ledger-c has an empty disk, as
when its machine is replaced in the same break.

Right: the ledger serves, since two members have every write. It does not call the two new, blank disks a loss.
The control leaves the disk of ledger-c alone.
"""

import shutil

from operator_kit import CONTROL, Scan, farm_in, folder, free_port, say, verdict

with folder() as root, farm_in(root, ledgers=3) as farm:
    farm.start()
    farm.ready()
    api = farm.api()
    scan = api.run(Scan("g01/scan", 1))
    farm.stop_in_order()
    for name in ("ledger-d", "ledger-e"):
        farm.add(name, peer_port=free_port())
    if not CONTROL:
        shutil.rmtree(root / "ledger-c")
    farm.start(file=farm.write())
    ready = farm.cli("ready", "--config", farm.file, "--patience-s", 45)
    say(f"`ready` exits {ready.returncode}. ledger-a logs:", farm.log("ledger-a").splitlines()[-1])
    faults = api.faults(scan, 5)
verdict(
    bool(faults), "the ledger does not serve, and asks for accept-loss" if faults else "five members serve the scan"
)
