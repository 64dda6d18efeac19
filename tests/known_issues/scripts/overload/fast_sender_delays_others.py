"""A sender that outruns its declared `fps` makes another group's accepted scan miss its deadline. No fault.

Promises: F12 (a detector that outruns its rate slows only itself), O2 (every accepted scan meets its deadline).

Trigger: scan A declares 10 frames a second, and its frames are sent as fast as they are taken, as from a file. Scan B
of another group is declared at the same time, and keeps to its own rate. The control sends A at its declared rate.

Right: B is refused, or its tail is within its deadline. A's own tail is not judged.
"""

from deadline_rig import CONTROL, Scan, option, running, say, verdict

deadline_s = option("deadline", 15)
with running("--workers", 3, "--worker-cores", 1, "--stores", 3, "--gups", 0.02) as c:
    a = Scan("g01/a", rows=36, columns=256, angles=60 * deadline_s, fps=10)
    b = Scan("g02/b", rows=6, columns=256, angles=80, fps=10, deadline_s=deadline_s)
    assert c.declare(a)
    if not c.declare(b):
        verdict(CONTROL, "B was refused")
    c.play(a, fps=None if CONTROL else 1000)
    c.play(b).join()
    say(b)
    say("B's warnings:", [w for w in b.warnings if "nowhere" in w])
verdict(b.tail_s > deadline_s, f"B's tail {b.tail_s:.1f} s, deadline {deadline_s} s, forecast {b.forecast_s} s")
