"""Runs an outside script that was written for 0.8.0, unchanged, with a camera that also attaches `ImageMode`.

    python tests/bridges/with_image_mode.py SCRIPT [ARGUMENT...]

Some scripts accept frames in `aside/`, and would pass if the bridge used none. So this also says how many scans began.
"""

import sys
from pathlib import Path

from p4p.server.thread import SharedPV


def main():
    script, post = Path(sys.argv.pop(1)), SharedPV.post
    sys.path[0] = str(script.parents[1] / "bridges")
    import bridge_rig

    def post_with_mode(channel, value, **options):
        if "attribute" in value:
            is_live = script.parent.name == "bridges" and bridge_rig.tag(value["value"])[0] == "live"
            labels = [{"name": each["name"], "value": each["value"]} for each in value["attribute"]]
            value["attribute"] = [*labels, {"name": "ImageMode", "value": 2 if is_live else 1}]
        post(channel, value, **options)

    def count_and_leave(rig, *error):
        print(f"Scans begun: {sum(bridge.log.count('Began, with') for bridge in rig.bridges)}.")
        return leave(rig, *error)

    leave, bridge_rig.Rig.__exit__, SharedPV.post = bridge_rig.Rig.__exit__, count_and_leave, post_with_mode
    exec(compile(script.read_text(), script, "exec"), {"__name__": "__main__", "__file__": str(script)})


if __name__ == "__main__":
    main()
