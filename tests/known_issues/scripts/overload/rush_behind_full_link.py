"""Behind a full link, later scans' slices take the link from earlier ones, and accepted scans are late. No fault. Known
as T2.

Promises: B5 and O5 (a rush delays earlier scans by at most 2 s), O2 (every accepted scan meets its deadline).

Trigger: six workers behind 15 MB/s, and slices of 2048 x 2048 that each take over a second to return. One scan is timed
alone.
Then the same scan is offered 40 times, one every 0.7 s, with a deadline of 20 s. The control offers each only when the
last is complete, three times.

Right: the first scan of the rush ends at most 2 s later than it does alone, and no accepted scan is late.
"""

import time

from deadline_rig import CONTROL, Scan, option, running, say, verdict


def scan(name):
    return Scan(
        f"g01/{name}", rows=6, columns=2048, angles=60, fps=30, deadline_s=20, tolerance=option("tolerance", 0.0)
    )


with running("--workers", 6, "--worker-cores", 1, "--stores", 3, "--link-mb-s", 15) as c:
    assert c.declare(alone := scan("alone"))
    c.play(alone).join()
    say(alone)
    time.sleep(5)
    accepted, capacities = [], []
    for number in range(3 if CONTROL else 40):
        if c.declare(new := scan(f"rush-{number}"), quiet=True):
            accepted.append(new)
            c.play(new).join(None if CONTROL else 0)
        time.sleep(0.7)
        capacities.append(c.overview()["resources"]["link"]["capacity"])
    for each in accepted:
        each.thread.join()
        say(each, f"forecast {each.forecast_s} s")
    say(f"the leader took the link of 15 MB/s to carry {min(capacities):.1f} to {max(capacities):.1f} MB/s")
delay_s, late = accepted[0].tail_s - alone.tail_s, sum(each.tail_s > 20 for each in accepted)
verdict(
    delay_s > 2 or late,
    f"the first scan was delayed by {delay_s:.1f} s, and {late} of {len(accepted)} accepted scans were late",
)
