"""A later scan takes all of the workers' memory while an earlier one waits for its turn, and keeps it. No fault.

Promises: B5 and O5 (later scans delay earlier ones by at most 2 s), O2 (deadlines are met), and rule 5 of
docs/scheduling.md (memory goes in the queue's order).

Trigger: Z has a backlog of 8 s. A has all its frames, and waits behind Z. B, of another group, is accepted last. It
acquires for
40 s, and its sums are as large as the workers' memory. The control leaves B out.

Right: B is refused, or A ends as it does without B, within its deadline of 30 s.
"""

import time

from deadline_rig import CONTROL, Scan, running, say, verdict

with running("--workers", 3, "--worker-cores", 1, "--stores", 3, "--gups", 0.02) as c:
    c.restart_workers("--memory-mb", "30")
    z = Scan("g01/z", rows=36, columns=256, angles=200, fps=200)
    a = Scan("g01/a", rows=6, columns=1536, angles=28, fps=100, deadline_s=30)
    b = Scan("g02/b", rows=900, columns=128, angles=18, fps=0.5)
    for scan in z, a:
        assert c.declare(scan)
        c.play(scan)
    time.sleep(1.5)
    if not CONTROL and c.declare(b):
        c.play(b)
    while a.thread.is_alive():
        a.thread.join(8)
        say("rows held:", c.leases(), "cores in use:", c.overview()["resources"]["compute"]["used"])
    say(z)
    say(a, a.status["warnings"][:1])
verdict(a.tail_s > 30, f"A's tail was {a.tail_s:.1f} s against 30; its forecast was {a.forecast_s} s")
