"""Times the daily commands of whichever release's `slicefarm` is first on PATH, each as a whole command.

python experiments/everyday.py 64x256x200 512x1024x900    # rows, columns and angles
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def _time_commands(shape: str, folder: Path) -> str:
    def seconds(command: str) -> float:
        began = time.monotonic()
        subprocess.run(["slicefarm", *command.split()], check=True, stdout=subprocess.DEVNULL, cwd=folder)
        return time.monotonic() - began

    rows, columns, angles = shape.split("x")
    scan = f"daily/{shape}"
    seconds(f"simulate --out {shape}.h5 --rows {rows} --columns {columns} --angles {angles}")
    commands = {
        "reconstruct": f"reconstruct {shape}.h5 --out {shape}.npy",
        "submit": f"submit {shape}.h5 --scan {scan}",
        "overview": f"preview {scan} {shape}-overview.npy",
        "slice": f"preview {scan} {shape}-slice.npy --row 7",
        "sweep": f"sweep {scan}",
        "HDF5": f"export {scan} {shape}-volume.h5",
        "Zarr": f"export {scan} {shape}-volume.zarr",
        "TIFF": f"export {scan} {shape}-stack",
    }
    return ", ".join(f"{name} {seconds(command):.2f}" for name, command in commands.items())


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/dev/shm") as data:
        os.environ["SLICEFARM_CLUSTER"] = f"{data}/farm/cluster.json"
        up = ["slicefarm", "up", "--dir", f"{data}/farm", "--workers", "2", "--stores", "3"]
        with subprocess.Popen(up, stdout=subprocess.PIPE) as cluster:
            try:
                assert cluster.stdout and cluster.stdout.readline()
                for shape in sys.argv[1:]:
                    print(f"{shape}: {_time_commands(shape, Path(data))}", flush=True)
            finally:
                cluster.terminate()
