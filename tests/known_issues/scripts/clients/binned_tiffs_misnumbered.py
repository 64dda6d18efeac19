"""The TIFFs of a scan with `bin` are numbered by slice, and not by detector row.

Promise: X2 ("TIFFs are numbered by detector row"; docs/export.md).
Trigger: the tutorial's trial, `rerun --rows 60:80 --bin 2`, exported to TIFFs. `reconstruct --bin 2 --out FOLDER` is
the same.
Right behaviour: recon_00060, recon_00062, ..., as `export --crop 60:80,:,: --bin 2` names the same rows, and as the
export's own `first_row` says.
"""

import json
from pathlib import Path

from common import CONTROL, cluster, sf, verdict

with cluster():
    sf("simulate", "--scan", "g/a", "--rows", 96, "--columns", 64, "--angles", 64, "--fps", 1000, quiet=True)
    sf("rerun", "g/a", "trial", "--rows", "60:80", *([] if CONTROL else ["--bin", 2]))
    sf("export", "g/trial", "trial")
    numbers = sorted(int(path.stem[-5:]) for path in Path("trial").glob("*.tiff"))
    print("first_row:", json.loads(Path("trial/recipe/slicefarm.json").read_text())["first_row"], "TIFFs:", numbers)
right = list(range(60, 80, 1 if CONTROL else 2))
verdict(
    numbers != right,
    f"detector rows 60 to 79 are named {numbers[0]} to {numbers[-1]}",
    "they are named by detector row",
)
