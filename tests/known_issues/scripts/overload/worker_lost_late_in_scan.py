"""One worker that is lost near the end of an accepted scan makes it miss its deadline. Known as T3.

Promise: O1 (a scan is accepted only if it can meet its deadline even if the fastest worker is lost), and so O2.

Trigger: one of two workers is killed 1 s before the last frame of a lone scan on an idle cluster. The control kills the
same worker just after the first frame, which is the only loss that admission reckons with. `--deadline=60` takes four
minutes.

Right: the scan is refused, or its tail is within its deadline.
"""

import signal
import time

from deadline_rig import CONTROL, Scan, option, running, say, verdict

deadline_s = option("deadline", 15)
with running("--workers", 2, "--worker-cores", 1, "--stores", 3, "--gups", 0.02) as c:
    scan = Scan("g01/a", rows=20, columns=256, angles=45 * deadline_s, fps=15, deadline_s=deadline_s)
    if not c.declare(scan):
        fits = Scan("g01/small", rows=4, columns=256, angles=100, fps=15, deadline_s=deadline_s)
        verdict(not c.declare(fits), "the scan was refused")
    c.play(scan)
    time.sleep(1 if CONTROL else len(scan.keys) / scan.fps - 1)
    say("killing worker-0; rows held:", c.leases())
    c.signal(c.role("worker")[0], signal.SIGKILL)
    scan.thread.join()
    say(scan)
verdict(
    scan.tail_s > deadline_s,
    f"tail {scan.tail_s:.1f} s, deadline {deadline_s} s, forecast with a worker lost {scan.forecast_s} s",
)
