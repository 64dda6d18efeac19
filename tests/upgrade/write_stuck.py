"""Makes the fixtures of clusters that release 0.7.0 left unable to serve anybody.

python -m tests.upgrade.write_stuck FOLDER PATH/TO/slicefarm
"""

import contextlib
import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path

import numpy as np

from tests.system.farm import Farm, scan_path
from tests.system.scans import Scan, random_scan
from tests.system.test_reruns import rerun
from tests.waiting import eventually

BYSTANDER = random_scan("other/bystander", rows=2)


def _scan(name, angles_deg, projections, **settings):
    count, rows, columns = projections.shape
    shape = {
        "rows": rows,
        "columns": columns,
        "dtype": "uint8",
        "flats": 1,
        "darks": 0,
        "angles_deg": angles_deg.tolist(),
    }
    frames = {"flats": np.full((1, rows, columns), 200, "uint8"), "projections": projections}
    return Scan(name, shape | {"fps": count, "deadline_s": 600} | settings, frames)


def _rod(columns, places):
    chords = 2 * np.sqrt(np.clip(16 - (np.arange(columns) - places[:, None]) ** 2, 0, None))
    return (200 * np.exp(-0.1 * chords)).astype("uint8")


def pin():
    """Only the last rows show it. With a tilt of 9 degrees, the axis halfway up is then beside the detector."""
    projections, angles_deg = np.full((60, 512, 64), 200, "uint8"), 3.0 * np.arange(60)
    projections[:, 452:] = _rod(64, 31.5 + 9 * np.cos(np.radians(angles_deg + 30)))[:, None]
    return _scan("g/pin", angles_deg, projections)


def flicker():
    """Two fifths of its projections are black. Each slice's list of them is too long for zlib to fold."""
    count = 21_000
    beam = (np.random.default_rng(1).random(count) > 0.4) | (np.arange(count) < 64)
    lines = _rod(16, np.full(count, 7.5)) * beam[:, None] + 1
    projections = np.broadcast_to(lines[:, None], (count, 640, 16))
    return _scan("g/flicker", np.arange(count) * 180 / count, projections, center=7.5)


def send(farm, scan):
    """Returns its id."""
    farm.open(scan)
    scan_id = farm.get(f"{scan_path(scan.name)}/recipe").json()["id"]
    for kind, frames in scan.frames.items():
        for first in range(0, len(frames), 50):
            numbers = ",".join(map(str, range(first, min(first + 50, len(frames)))))
            assert farm.put(scan, kind, numbers, frames[first : first + 50].tobytes()).ok
    return scan_id


def leave_center(farm, folder):
    """Like `leave_flicker`, it returns the id of any scan whose blobs the fixture must do without."""
    send(farm, scan := pin())
    farm.wait(scan)
    assert rerun(farm, scan, "tilted", tilt_deg=9).ok
    eventually(lambda: "center is -" in (folder / "logs" / "worker-0.log").read_text())


def leave_flicker(farm, folder):
    """Its frames take 400 MB."""
    scan_id = send(farm, flicker())
    eventually(lambda: "Split it" in (folder / "logs" / "coordinator-0.log").read_text(), patience_s=300)
    return scan_id


def pack(folder, out, without_id):
    with zipfile.ZipFile(out, "w", zipfile.ZIP_LZMA) as fixture:
        for path in sorted(folder.glob("*-[0-9]/**/*")):  # Not the secret.
            if path.is_file() and without_id not in path.parts:
                fixture.write(path, path.relative_to(folder))


def main(out, command):
    for name, leave in (("center", leave_center), ("flicker", leave_flicker)):
        with tempfile.TemporaryDirectory() as temporary:
            folder = Path(temporary)
            with subprocess.Popen([command, "up", "--dir", folder, "--workers", "1", "--stores", "2"]) as process:
                try:
                    eventually((folder / "cluster.json").exists, patience_s=120)
                    with contextlib.closing(Farm(folder / "cluster.json")) as farm:
                        farm.run(BYSTANDER)
                        too_large = leave(farm, folder)
                finally:
                    process.terminate()
            pack(folder, Path(out) / f"stuck-{name}-0.7.0.zip", too_large)


if __name__ == "__main__":
    main(*sys.argv[1:])
