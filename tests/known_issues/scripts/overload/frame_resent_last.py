"""One early frame that comes last makes a lone accepted scan miss its deadline. No fault, idle cluster.

Promises: O2 (every accepted scan meets its deadline), with B1 (an unacknowledged frame must be resent) and F5 (any
frame, in any order).

Trigger: the detector keeps its declared rate, but projection 0 is sent after all others, as by a sender that resends
its refused frames at the end. `--order=reversed` sends all projections from the last to the first instead. The control
sends in order.

Right: the scan is refused, or its tail is within its deadline.
"""

from deadline_rig import CONTROL, Scan, option, running, say, verdict

deadline_s = option("deadline", 15)
with running("--workers", 3, "--worker-cores", 1, "--stores", 3, "--gups", 0.02) as c:
    angles = 40 * deadline_s
    scan = Scan("g01/a", rows=36, columns=256, angles=angles, fps=15, deadline_s=deadline_s)
    if not c.declare(scan):
        verdict(CONTROL, "the scan was refused")
    flats, projections = scan.keys[:2], scan.keys[2:]
    moved = projections[::-1] if option("order", "") == "reversed" else projections[1:] + projections[:1]
    c.play(scan, scan.keys if CONTROL else flats + moved).join()
    say(scan)
verdict(scan.tail_s > deadline_s, f"tail {scan.tail_s:.1f} s, deadline {deadline_s} s, forecast {scan.forecast_s} s")
