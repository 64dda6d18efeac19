"""Runs an outside script of the bridges as it is, and says how many scans began.

python tests/bridges/counting_scans.py SCRIPT [ARGUMENT...]
"""

import runpy
import sys
from pathlib import Path


def main():
    script = Path(sys.argv.pop(1))
    sys.path[0] = str(script.parents[1] / "bridges")
    from bridge_rig import Rig

    def count_and_leave(rig, *error):
        print(f"Scans begun: {sum(bridge.log.count('Began, with') for bridge in rig.bridges)}.")
        return leave(rig, *error)

    leave, Rig.__exit__ = Rig.__exit__, count_and_leave
    runpy.run_path(str(script), run_name="__main__")


if __name__ == "__main__":
    main()
