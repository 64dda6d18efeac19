"""Promises R5, H2 and N16: a re-run gets "200 for a repeat", "every request is safe to repeat", and only refused scans
are listed under `refusals`.

Trigger: a re-run that borrowed flats has completed, and the lender is deleted, as docs/reruns.md allows. The re-run's
PUT is then repeated, as by a script that is run again, or a client that never got the first answer. Neither the scan in
the URL nor the re-run is deleted.
Right: 200 with the re-run's status.
--control does not delete the lender.
"""

import sys

import numpy as np
from outside_client import rod_scan, running

lender, scan = (
    rod_scan(name, np.arange(60) * 3.0, 4, 32, seed) for seed, name in enumerate(["g01/lender", "g01/sample"])
)
with running("--workers", "2", "--worker-cores", "1", "--stores", "3") as c:
    for each in (lender, scan):
        c.open(each)
        c.send(each, each.keys())
        c.wait(each)

    def ask():
        return c.call("PUT", "g01/sample/reruns/again", json={"flats_from": lender.name})

    assert ask().status_code == 201 and c.call("GET", "g01/again?wait=2").json()["state"] == "complete"
    if "--control" not in sys.argv:
        assert c.call("DELETE", lender.name).status_code == 200
    reply, listed = ask(), c.call("GET", "g01").json()
print("the repeat:", reply.status_code, reply.json().get("detail", ""))
print(
    "scans:",
    [(s["name"], s["state"]) for s in listed["scans"]],
    "; refusals:",
    [(r["name"], r["code"]) for r in listed["refusals"]],
)
print(
    "OK: the repeat got 200"
    if reply.status_code == 200
    else f"BUG: the repeat of a re-run that exists got {reply.status_code}"
)
sys.exit(reply.status_code != 200)
