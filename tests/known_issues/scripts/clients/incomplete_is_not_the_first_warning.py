"""An export of a scan that lost frames has no INCOMPLETE warning at all, or has it after others.

Promises: X3 (INCOMPLETE starts "the first warning") and R7 (an incomplete re-run's "first warning then says what is
missing").
Triggers: (1) a scan that is declared with `lost_frames`; (2) an incomplete re-run that also has a finding, here a wrong
centre; (3) such a re-run, exported with a `--grey-range` that clips.
Right behaviour: the export's first warning starts with INCOMPLETE.
"""

import numpy as np
from common import CONTROL, cluster, rod, verdict

from slicefarm import Client, Rerun, ScanSettings
from slicefarm.export import export_slices

angles, firsts = np.arange(180.0), {}
frames, shape = (
    rod(angles),
    {"rows": 8, "columns": 96, "angles_deg": angles, "flats": 6, "darks": 3, "center": 49.25, "fps": 1000},
)
with cluster(), Client.from_file() as client:
    for name, lost, unsent in (("g/declared", 3, 0), ("g/cancelled", 0, 1)):
        client.open(name, ScanSettings(**shape, lost_frames=lost))
        for kind, index in [(kind, i) for kind in frames for i in range(len(frames[kind]))][: 189 - unsent]:
            client.put_frame(name, kind, index, frames[kind][index])
    client.cancel("g/cancelled")
    client.rerun("g/cancelled", "plain", Rerun(incomplete=True))
    firsts["a plain incomplete re-run"] = export_slices(client, "g/plain", "0.h5").warnings[:1]
    if not CONTROL:
        client.rerun("g/cancelled", "off", Rerun(incomplete=True, center=55))
        firsts["lost_frames=3"] = export_slices(client, "g/declared", "1.h5").warnings[:1]
        firsts["with a finding"] = export_slices(client, "g/off", "2.h5").warnings[:1]
        firsts["with clipping"] = export_slices(client, "g/plain", "3.h5", 8, (0, 0.01)).warnings[:1]
for case, first in firsts.items():
    print(f"{case}: {[text[:90] for text in first]}")
wrong = [case for case, first in firsts.items() if not "".join(first).startswith("INCOMPLETE")]
verdict(wrong, f"INCOMPLETE does not start the first warning: {wrong}", "INCOMPLETE starts the first warning")
