"""A worker that turns a little over twice as slow is never relieved, and its scan misses the deadline beside idle
workers. Known as T16.

Promises: B8 (stragglers), T7 (a slow worker is backed up once it is 1.5 s and four transfers behind its peers), O1 and
O2 (the same scan keeps its deadline if that worker is lost altogether).

Trigger: from the first frame on, the busiest of three workers runs for only 0.1 s in every 0.3 s (SIGSTOP and SIGCONT),
as under a noisy neighbour. The control kills that worker instead, which is the worse fault.

Right: the scan's tail is within its deadline, as in the control.
"""

import signal
import time

from deadline_rig import CONTROL, Scan, option, running, say, verdict

deadline_s = option("deadline", 15)
with running("--workers", 3, "--worker-cores", 1, "--stores", 3, "--gups", 0.02) as c:
    scan = Scan("g01/a", rows=39, columns=256, angles=48 * deadline_s, fps=15, deadline_s=deadline_s)
    if not c.declare(scan):
        raise SystemExit("the scan was refused, though it fits")
    c.play(scan)
    time.sleep(1)
    held, shown_at = c.leases(), 0
    slow = max(c.role("worker"), key=lambda node: held.get(f"{node['name']}:{scan.name}", 0))
    if CONTROL:
        c.signal(slow, signal.SIGKILL)
    while scan.thread.is_alive() and not CONTROL:
        c.signal(slow, signal.SIGSTOP)
        time.sleep(option("stopped", 0.2))
        c.signal(slow, signal.SIGCONT)
        time.sleep(option("running", 0.1))
        if time.monotonic() - shown_at > 10:
            shown_at = time.monotonic()
            workers = c.overview()["workers"]
            say(
                {
                    w["name"]: (
                        round(w["gups"], 4),
                        w["leased_rows"],
                        min((e["projections"] for e in w["leases"]), default=None),
                    )
                    for w in workers
                },
                "(gups, rows, projections added)",
            )
    scan.thread.join()
    say(scan)
    counters = c.overview()["counters"]
verdict(
    scan.tail_s > deadline_s,
    f"tail {scan.tail_s:.1f} s, deadline {deadline_s} s, with {counters['backup_leases']} backups and {counters['expired_leases']} expired leases",
)
