"""Two workers that lose their path to the stores hold a scan for as long as the cut lasts, beside idle healthy workers.

Promises: B8 (stragglers), T7 (a stuck worker is backed up), B5's "during partitions".

Trigger: one partition cuts two of three workers off from the stores, but not from the coordinator, as a failed switch
of a storage network would. A scan is then sent. The control cuts off only one worker.

Right: the healthy workers back the stuck ones up, and the scan is complete within its deadline of 60 s.
"""

import time

from deadline_rig import CONTROL, Scan, StorePath, option, running, say, verdict

with running("--workers", option("workers", 3), "--worker-cores", 1, "--stores", 3, "--gups", 0.05) as c:
    path = StorePath(c, c.role("worker")[: 1 if CONTROL else 2])
    scan = Scan("g01/a", rows=option("rows", 48), columns=256, angles=200, fps=50)
    assert c.declare(scan)
    c.play(scan, limit_s=75)
    time.sleep(1)
    path.cut = True
    while scan.thread.is_alive():
        scan.thread.join(10)
        say(
            "rows held:",
            c.leases(),
            "final:",
            scan.status and scan.status["final_slices"],
            "backups:",
            c.overview()["counters"]["backup_leases"],
        )
    say(scan, scan.status["warnings"][:1], "health:", c.overview()["health"]["level"])
verdict(scan.tail_s > 60, str(scan))
