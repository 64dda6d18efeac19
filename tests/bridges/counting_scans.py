"""Runs an outside script of the bridges, and says how many scans began.

python tests/bridges/counting_scans.py SCRIPT [ARGUMENT...]
"""

import runpy
import sys
from pathlib import Path

from p4p.server.thread import SharedPV


def post_with_mode(channel, value, post=SharedPV.post, **options):
    if "attribute" in value:
        labels = [{"name": each["name"], "value": each["value"]} for each in value["attribute"]]
        value["attribute"] = [*labels, {"name": "ImageMode", "value": 1}]
    post(channel, value, **options)


def main():
    script = Path(sys.argv.pop(1))
    sys.path[0] = str(script.parents[1] / "bridges")
    from bridge_rig import Rig

    def count_and_leave(rig, *error):
        print(f"Scans begun: {sum(bridge.log.count('Began, with') for bridge in rig.bridges)}.")
        return leave(rig, *error)

    leave, Rig.__exit__ = Rig.__exit__, count_and_leave
    if script.stem == "interlaced_mode_gets_even_angles":  # Its camera alone has no mode, so no scan could begin.
        SharedPV.post = post_with_mode
    runpy.run_path(str(script), run_name="__main__")


if __name__ == "__main__":
    main()
