"""A worker that can hardly return slices is never backed up while it adds a later scan's frames.

Promises: T7 (a slow or stuck worker is backed up), B8, B5 and O2 (a later scan makes an accepted one late).

Trigger: what one of three workers sends to the stores slows to 10 kB/s. Scan A ends, and scan B, accepted later, is
acquiring and takes about half of each worker's time. The control has the same fault, but no scan B.

Right: A's rows are backed up within seconds, as in the control, and A meets its deadline of 20 s.
"""

from deadline_rig import CONTROL, Scan, StorePath, running, say, verdict

with running("--workers", 3, "--worker-cores", 1, "--stores", 3, "--gups", 0.02) as c:
    path = StorePath(c, c.role("worker")[:1])
    a = Scan("g01/a", rows=24, columns=256, angles=60, fps=20, deadline_s=20)
    b = Scan("g02/b", rows=36, columns=256, angles=900, fps=15)
    assert c.declare(a)
    path.up_bytes_per_s = 10e3
    c.play(a, limit_s=90)
    if not CONTROL and c.declare(b):
        c.play(b)
    while a.thread.is_alive():
        a.thread.join(10)
        say(
            "rows held:",
            c.leases(),
            "final:",
            a.status and a.status["final_slices"],
            "backups:",
            c.overview()["counters"]["backup_leases"],
        )
    say(a)
verdict(a.tail_s > 20, str(a))
