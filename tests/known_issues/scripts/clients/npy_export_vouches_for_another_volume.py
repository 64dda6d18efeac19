"""A `.npy` is judged by a left-over file beside it: `export` vouches for another volume, and `reconstruct` overwrites
an export.

Promises: X8 (if OUT holds anything but this export, it is refused) and I3 (`reconstruct` replaces only its own earlier
result).
Trigger: slicefarm's own commands and `rm vol.npy`, which leaves `vol.npy.json` or `vol.recipe.json`. No value is
changed in place.
  1. export A vol.npy; rm vol.npy; reconstruct B --out vol.npy; export A vol.npy
  2. reconstruct B --out vol.npy; rm vol.npy; export A vol.npy; reconstruct B --out vol.npy
Right behaviour: the last command of each is refused (or, in 1, leaves A's slices in vol.npy).
"""

import os
from pathlib import Path

import numpy as np
from common import CONTROL, cluster, rod, save, sf, verdict


def remove(name):
    for path in Path().glob(f"{name}.*" if CONTROL else f"{name}.npy"):
        os.unlink(path)


with cluster():
    angles = np.arange(180.0)
    save("a.h5", rod(angles, seed=1), angles), save("b.h5", rod(angles + 90, seed=2), angles)
    sf("submit", "a.h5", "--scan", "g/a", "--center", 49.25, quiet=True)
    sf("export", "g/a", "vol.npy", quiet=True)
    a = Path("vol.npy").read_bytes()
    remove("vol")
    sf("reconstruct", "b.h5", "--center", 49.25, "--out", "vol.npy", quiet=True)
    vouched = not sf("export", "g/a", "vol.npy", check=False).returncode and Path("vol.npy").read_bytes() != a
    print("    vol.npy holds g/a:", Path("vol.npy").read_bytes() == a)

    sf("reconstruct", "b.h5", "--center", 49.25, "--out", "two.npy", quiet=True)
    remove("two")
    sf("export", "g/a", "two.npy", quiet=True)
    sf("reconstruct", "b.h5", "--center", 49.25, "--out", "two.npy", check=False)
    replaced = Path("two.npy").read_bytes() != a
verdict(
    vouched or replaced,
    f"export vouched for another volume: {vouched}; reconstruct overwrote an export: {replaced}",
    "both were refused",
)
