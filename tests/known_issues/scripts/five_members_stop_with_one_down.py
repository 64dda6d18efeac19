"""Five ledger members stop for good with one down, although never more than two were down (L2).

One member dies. Two others are then restarted, one after the other. The control restarts only one.
"""

import time

from core_rig import CONTROL, Rig, verdict

with Rig() as rig:
    rig.boot(ledgers=5)
    rig.open("g/s", {"rows": 2, "columns": 16, "flats": 1, "angles_deg": [0, 60, 120]})
    rig.kill("ledger-4")
    for name in ["ledger-0"] if CONTROL else ["ledger-0", "ledger-1"]:
        assert rig.call("GET", "scans/g/s")[0] == 200
        rig.processes[name].terminate()
        rig.processes[name].wait()
        rig.start(name)
        time.sleep(8)
    status, body = rig.call("GET", "scans/g/s", limit_s=65)  # Beyond ledger_dead_after_s.
    running = [name for name, process in rig.processes.items() if name.startswith("ledger") and process.poll() is None]
    print(running, status, body[:200], rig.log("ledger-0").splitlines()[-1], sep="\n")
verdict(status != 200 and f"{len(running)} of 5 ledger members run on sound disks, and nothing is served after 70 s")
