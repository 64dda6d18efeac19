"""No frame of a scan that was cut short before its flats can be exported.

Promise: X12 ("A stalled or cancelled scan gives what it has, with their angles, marked incomplete").
Trigger: flats come last, the detector stops after the projections, and the scan is cancelled.
Right behaviour: `export --frames` saves the 180 acknowledged projections, as `export`'s own refusal says that it will.
"""

import h5py
import numpy as np
from common import CONTROL, cluster, rod, sf, verdict

from slicefarm import Client, ScanSettings

frames = rod(angles := np.arange(180.0))
with cluster(), Client.from_file() as client:
    client.open(
        "g/a", ScanSettings(rows=8, columns=96, angles_deg=angles, flats=6, darks=3, center=49.25, flats_last=True)
    )
    for kind, count in (("darks", 3), ("projections", 180), ("flats", 1 if CONTROL else 0)):
        for index in range(count):
            client.put_frame("g/a", kind, index, frames[kind][index])
    client.cancel("g/a")
    sf("export", "g/a", "slices.h5", check=False)
    if saved := not sf("export", "g/a", "frames.h5", "--frames", check=False).returncode:
        with h5py.File("frames.h5") as file:
            saved = np.array_equal(file["exchange/data"], frames["projections"])
verdict(not saved, "180 acknowledged projections cannot be exported", "the projections were exported")
