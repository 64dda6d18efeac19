"""The status says that a deadline was kept, though no slice could be read until long after it.

Promise: N12 (`tail_s` is the time from the last frame being saved to the last final slice, to about 0.1 s, and
`missed_deadline` says whether that was over `deadline_s`).

Trigger: the ledger is paused for 15 s, from 0.7 s after the last frame was acknowledged, while the workers finish a
small scan.
`--fault=coordinator` pauses the only coordinator instead, from just before the last frame. The control pauses nothing.

Right: `tail_s` is within 1 s of the tail that a reader sees, and `missed_deadline` agrees with it.
"""

import signal
import threading
import time

from deadline_rig import CONTROL, Scan, option, running, say, verdict

fault = option("fault", "ledger")
with running("--workers", 3, "--worker-cores", 1, "--stores", 3, "--gups", 0.02) as c:
    scan = Scan("g01/a", rows=3, columns=512, angles=120, fps=1000, deadline_s=10)
    assert c.declare(scan)
    (node,) = c.role(fault)
    c.send(scan, scan.keys[:-1])
    if fault == "coordinator" and not CONTROL:
        c.signal(node, signal.SIGSTOP)
    c.send(scan, scan.keys[-1:])
    if fault == "ledger" and not CONTROL:
        time.sleep(0.7)
        c.signal(node, signal.SIGSTOP)
    if not CONTROL:
        threading.Timer(15, c.signal, (node, signal.SIGCONT)).start()
    assert c.call("GET", f"scans/{scan.name}/slices/1?wait=5").status_code == 200
    readable_s = time.monotonic() - scan.saved_at
    c.watch(scan)
    say(f"a reader who kept asking got its first slice {readable_s:.1f} s after the last frame")
    say(scan, "missed_deadlines:", c.overview()["counters"]["missed_deadlines"])
wrong = abs(scan.status["tail_s"] - scan.tail_s) > 1 or scan.status["missed_deadline"] != (scan.tail_s > 10)
verdict(
    wrong,
    f"the real tail was {scan.tail_s:.1f} s against 10; the status says tail_s {scan.status['tail_s']} and missed_deadline {scan.status['missed_deadline']}",
)
