"""A slow scan without a centre keeps every other scan out of an idle cluster, for as long as it acquires. No fault.

Promises: O6 (no scan is refused while all unfinished work would take under 30 s with one machine lost), O7, and rule 5
of docs/scheduling.md (a scan with all its frames may borrow the memory of a slow detector's sums).

Trigger: a step scan (one frame every 5 s, for an hour) gives no `center`, which is the default. Its rows would fill the
workers' memory, though no sum exists before its last frame. Another group offers a tiny scan. The control gives the
centre.
`--cold=flats` gives the centre too, but has the flats come last.

Right: the tiny scan is accepted and completes.
"""

import threading
import time

from deadline_rig import CONTROL, Scan, option, running, say, verdict

with running("--workers", 2, "--worker-cores", 1, "--stores", 3) as c:
    c.restart_workers("--memory-mb", "200")
    more = {} if CONTROL else {"flats_last": True} if option("cold", "") == "flats" else {"center": None}
    slow = Scan("g01/step-scan", rows=128, columns=1024, angles=720, fps=0.2, **more)
    assert c.declare(slow)
    threading.Thread(
        target=c.send, args=(slow, slow.keys[2:10] if "flats_last" in more else slow.keys[:8]), daemon=True
    ).start()
    time.sleep(6)
    tiny = Scan("g02/tiny", rows=4, columns=128, angles=60, fps=100)
    for attempt in range(8):
        if accepted := c.declare(tiny, quiet=attempt > 0):
            c.play(tiny, limit_s=60).join()
            say(tiny)
            break
        time.sleep(3)
    now = c.overview()
    say("resources:", {name: (r["used"], r["capacity"]) for name, r in now["resources"].items()})
    say("last refusal:", tiny.refusal)
verdict(
    not (accepted and tiny.complete_at),
    "the tiny scan " + ("was accepted" if accepted else f"was refused 8 times in 24 s, for {tiny.refusal['resource']}"),
)
