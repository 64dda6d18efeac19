"""Makes a fixture of the spool that a release leaves when it can reach no cluster.

python -m tests.bridges.write_spool OUT.zip, with that release's `slicefarm` first on PATH
"""

import contextlib
import json
import socket
import sys
import tempfile
import zipfile
from pathlib import Path
from types import SimpleNamespace

from benchmarks.live_detectors import Dectris
from tests.bridges.rig import CENTER, Bridges, new_scan
from tests.bridges.test_dectris_bridge import messages, send
from tests.waiting import eventually


def main(out):
    scan = new_scan()
    for number, (kind, index) in enumerate(scan.slots):
        scan.frames[kind][index] = 1000 + number
    with (
        tempfile.TemporaryDirectory() as folder,
        socket.socket() as deaf,
        contextlib.closing(Dectris()) as dectris,
        Bridges(Path(folder)) as bridges,
        zipfile.ZipFile(out, "w", zipfile.ZIP_DEFLATED) as fixture,
    ):
        deaf.bind(("127.0.0.1", 0))
        nowhere = SimpleNamespace(file=Path(folder, "cluster.json"))
        nowhere.file.write_text(json.dumps({"endpoints": [f"http://127.0.0.1:{deaf.getsockname()[1]}"], "token": "a"}))
        bridge = bridges.connect(nowhere, "dectris", dectris.address, "--center", CENTER)
        send(dectris, messages(scan))
        eventually(lambda: len(bridges.held_files()) == len(scan.slots))
        bridge.process.terminate()
        bridge.process.wait()
        for path in [bridges.spool / "state", *bridges.held_files()]:
            fixture.write(path, path.relative_to(bridges.spool))


if __name__ == "__main__":
    main(sys.argv[1])
