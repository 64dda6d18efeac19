"""A takeover makes the workers drop and fetch again all frames of a scan that has no centre yet, and the scan is late.

Promises: B9 (tasks are not redone wholesale after a coordinator's restart), N17 (a new leader adopts the leases), O2.

Trigger: a scan without a centre, which is the default, needs about 70% of the link while it acquires. The leader is
killed 6 s before its last frame, and a standby takes over. The control has the same takeover, but the scan gives its
centre.
`--no-takeover` has neither.

Right: each frame is fetched about once, and the tail is within the deadline of 20 s.
"""

import signal
import sys
import time

from deadline_rig import CONTROL, Scan, running, say, verdict

with running("--workers", 3, "--worker-cores", 1, "--stores", 3, "--coordinators", 2, "--link-mb-s", 3) as c:
    scan = Scan(
        "g01/a", rows=256, columns=128, angles=2000, fps=40, deadline_s=20, **({} if CONTROL else {"center": None})
    )
    if not c.declare(scan):
        raise SystemExit("the scan was refused, though it fits")

    def fetched_mb():
        return sum(worker["fetched_bytes"] for worker in c.overview()["workers"]) / 1e6

    c.play(scan)
    time.sleep(len(scan.keys) / scan.fps - 6)
    leader, before_mb = c.overview()["leader"], fetched_mb()
    if "--no-takeover" not in sys.argv:
        c.signal(next(node for node in c.role("coordinator") if node["name"] == leader), signal.SIGKILL)
    scan.thread.join()
    time.sleep(1)
    say(scan)
    after_mb = fetched_mb() - before_mb
verdict(
    scan.tail_s > 20 or after_mb > before_mb / 2,
    f"{before_mb:.0f} MB were fetched before the takeover and {after_mb:.0f} MB after it; tail {scan.tail_s:.1f} s against 20",
)
