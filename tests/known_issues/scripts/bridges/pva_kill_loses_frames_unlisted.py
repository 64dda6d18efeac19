"""After a kill, the next start does not list the pvAccess frames that were lost, and exits 0 "with no loss".

Promise: K4 ("the next start lists them. A scan that began less than a second before may go unlisted") and K8.
Trigger: `bridge pva --tomoscan` gets SIGKILL 4 s into a scan with closing flats only. It is the bridge's first, so its
projections are being held until the last one proves their place. Leading flats and darks go unlisted in the same way.
Right: `bridge deliver` names the 200 lost frames, or their scan, and exits 3.
--control: SIGTERM in place of SIGKILL.
"""

import signal

from bridge_rig import CONTROL, Beamline, Rig, verdict

with Rig() as rig:
    line = Beamline(rig, NumAngles=300, RotationStep=0.6, FlatFieldMode="End", DarkFieldMode="End")
    bridge = rig.bridge(*line.ARGUMENTS, "--group", "g01", "--center", 32).connected()
    line.set(StartScan="Acquire")
    line.acquire("projections", 1, 200)
    bridge.stop(signal.SIGTERM if CONTROL else signal.SIGKILL)
    status = rig.bridge("deliver").wait()
    kept = len(rig.aside()) + rig.spooled() + sum(rig.cluster.get(scan)["saved_frames"] for scan in rig.cluster.scans())
    print(f"of 200 projections, {kept} are saved, aside or spooled")
    verdict(
        kept < 200 and status != 3,
        f"{200 - kept} frames are lost, and the next start exited {status}",
        "no silent loss",
    )
