"""One reader of a live scan's overview takes most of a full link from another scan's slices.

Promises: S13 (previews get what is spare of the link, and a tenth when it is full; no final slice depends on them).
Trigger: a link of 10 MB/s. A slow live scan has phase retrieval and no centre yet, and all its frames so far are
staged. Another scan's frames have come quickly, and fill the link for 12 s. Meanwhile one reader asks for the live
scan's overview.
--control asks for its status instead.
Right behaviour: the other scan takes at most a third longer than it does with no reader. The script times both.
"""

import sys
import time

import numpy as np
from rig import SHM, cluster_status, declare, ended, running, send

CONTROL = "--control" in sys.argv
rng = np.random.default_rng(1)


def noise_scan(rows, columns, angles):
    def noise(count, level):
        return rng.integers(level, level + 2000, (count, rows, columns), dtype="<u2")

    settings = {
        "rows": rows,
        "columns": columns,
        "angles_deg": (np.arange(angles) * 180 / angles).tolist(),
        "flats": 5,
        "darks": 5,
    }
    return settings, {"darks": noise(5, 100), "flats": noise(5, 30_000), "projections": noise(angles, 20_000)}


(quick, quick_frames), (live, live_frames) = noise_scan(256, 256, 1200), noise_scan(256, 512, 20)
quick |= {"center": 127.5, "fps": 1000, "flats_last": False, "deadline_s": 600}
live |= {"paganin": 300, "energy_kev": 20, "distance_mm": 200, "pixel_size_um": 0.65, "fps": 0.01, "deadline_s": 600}
with running("--workers", "2", "--worker-cores", "1", "--stores", "2", "--link-mb-s", "10", parent=SHM) as c:

    def fetched():
        return sum(worker["fetched_bytes"] for worker in cluster_status(c)["workers"])

    tails = []
    for name, path in (("alone", ""), ("beside", "" if CONTROL else "/overview")):
        assert (reply := declare(c, f"g01/{name}", quick)).status_code == 201, reply.text
        assert (reply := declare(c, "g01/live", live)).status_code in (200, 201), reply.text
        send(c, "g01/live", live_frames, [(k, i) for k in live_frames for i in range(min(18, len(live_frames[k])))])
        time.sleep(5)
        before, deadline = fetched(), time.monotonic() + 120
        send(c, f"g01/{name}", quick_frames)
        while (status := ended(c, f"g01/{name}", 0))["state"] != "complete" and time.monotonic() < deadline:
            c.call("GET", "g01/live" + path)
        tails.append(status["tail_s"] or 120)
        print(
            name,
            {key: status[key] for key in ("state", "tail_s")},
            f"workers fetched {(fetched() - before) / 1e6:.0f} MB",
        )
broken = tails[1] > 4 / 3 * tails[0]
print(
    f"BUG: the earlier scan took {tails[1] / tails[0]:.1f} times as long"
    if broken
    else "right: the earlier scan was hardly delayed"
)
sys.exit(int(broken))
