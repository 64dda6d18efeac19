"""Right after a stalled scan's missing frames are acknowledged, exports still treat them as missing.

Promises: X12 ("A stalled ... scan gives what it has"), X10, with F2 (an acknowledged frame can be read back at once).
Trigger: a script reads `missing_frames`, resends those with `put_frame`, and at once calls `export_frames` or
`export_slices`.
Right behaviour: the export has every acknowledged frame, and follows the scan to its end. (`rerun` gets this right.)
"""

import asyncio
import collections
import time

import h5py
import numpy as np
from common import CONTROL, cluster, rod, verdict

from slicefarm import Client, Problem, ScanSettings
from slicefarm.export import export_frames, export_slices

SCANS = 20 if CONTROL else 60
angles, outcomes = np.arange(0, 180, 3.0), collections.Counter()
frames = rod(angles, rows=2, columns=48)
settings = ScanSettings(
    rows=2, columns=48, angles_deg=angles, flats=6, darks=3, center=25.25, fps=1000, deadline_s=3600
)
with cluster(), Client.from_file() as client:
    for name in (names := [f"g/s{k}" for k in range(SCANS)]):
        client.open(name, settings)
        some = [(kind, i) for kind in frames for i in range(len(frames[kind]))][:-1]

        async def send(inner):
            await asyncio.gather(*(inner.put_frame(name, kind, i, frames[kind][i]) for kind, i in some))

        client.run(send)
    deadline = time.monotonic() + 120
    while client.status(names[-1]).state != "stalled" and time.monotonic() < deadline:
        time.sleep(0.5)
    for k, name in enumerate(names):
        for kind, indexes in client.status(name).missing_frames.items():
            for index in indexes:
                client.put_frame(name, kind, index, frames[kind][index])
        time.sleep(2.5 * CONTROL)
        try:
            metadata = (export_frames if k % 2 else export_slices)(client, name, f"{k}.h5")
            with h5py.File(f"{k}.h5") as file:
                count = len(file["exchange/data"])
            short = k % 2 and count < len(angles)
            outcomes[
                f"WRONG: export_frames wrote {count} of 60 projections: {metadata.warnings[0]}" if short else "right"
            ] += 1
        except Problem as problem:
            outcomes[f"WRONG: export_slices raised {problem.code!r} with every frame acknowledged"] += 1
for outcome, count in outcomes.items():
    print(f"{count:3} x {outcome}")
wrong = SCANS - outcomes["right"]
verdict(wrong, f"{wrong} of {SCANS} exports missed an acknowledged frame", f"all {SCANS} exports were whole")
