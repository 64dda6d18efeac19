"""Times the same files through the CLI, the Python client and plain HTTP, on a fresh local cluster.

Frames go as fast as the cluster takes them. The tail runs from the last acknowledgement until the scan is complete.
The CLI is timed as a whole command. A `simulate` streams the shape live, and its tail counts from the detector's clock.
"""

import argparse
import functools
import json
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.flags import parser_for, run
from slicefarm.client import Client
from slicefarm.client.access import load_access
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings
from slicefarm.sources.files import Choices, open_scan
from slicefarm.sources.source import Pixels, read_frame

_SHAPES = {
    "tiny": (60, 8, 128),
    "one row": (1801, 1, 1001),
    "tall": (37, 3001, 33),
    "wide": (19, 5, 4099),
    "usual": (400, 128, 256),
    "ten times": (800, 320, 512),
}
"""Angles, rows and columns. "Usual" is what `simulate` makes by default."""
_THREADS = 8
Steps = dict[str, Callable[[], object]]


@dataclass(frozen=True)
class Trial:
    cluster: Path
    file: Path
    name: str
    settings: ScanSettings
    frames: list[tuple[FrameKind, int, Pixels]]


class Figures(msgspec.Struct, frozen=True):
    seconds: dict[str, dict[str, float]]

    def __str__(self) -> str:
        steps = {case: ", ".join(f"{k} {s:.3f}" for k, s in times.items()) for case, times in self.seconds.items()}
        return "\n".join(["Medians, in seconds", *(f"{case}: {text}" for case, text in steps.items())])


def _timed(steps: Steps) -> dict[str, float]:
    seconds = {}
    for what, step in steps.items():
        began = time.monotonic()
        step()
        seconds[what] = time.monotonic() - began
    return seconds


def _command(*arguments: object) -> str:
    argv = [sys.executable, "-m", "slicefarm", *map(str, arguments)]
    return subprocess.run(argv, check=True, capture_output=True, text=True).stdout


def _shape_flags(angles: int, rows: int, columns: int) -> list[object]:
    return ["--angles", angles, "--rows", rows, "--columns", columns]


def _by_cli(trial: Trial) -> dict[str, float]:
    settings, where = trial.settings, ["--cluster", trial.cluster, "--scan"]
    centre = ["--center", settings.center]
    submit = functools.partial(_command, "submit", trial.file, *centre, *where, trial.name)
    reconstruct = functools.partial(_command, "reconstruct", trial.file, *centre, "--out", f"{trial.file}.npy")
    shape = _shape_flags(settings.angles, settings.rows, settings.columns)
    live = _command("simulate", *shape, "--fps", 300, *where, f"{trial.name}-live")
    tail_s = float(re.findall(r"final ([\d.]+) s", live)[-1])
    return _timed({"submit": submit, "reconstruct": reconstruct}) | {"live tail": tail_s}


def _by_client(trial: Trial) -> dict[str, float]:
    name, rows = trial.name, range(trial.settings.rows)
    with Client.from_file(trial.cluster) as client, ThreadPoolExecutor(_THREADS) as pool:
        return _timed(
            {
                "open": lambda: client.open(name, trial.settings),
                "send": lambda: list(pool.map(lambda frame: client.put_frame(name, *frame), trial.frames)),
                "tail": lambda: client.wait(name),
                "read all": lambda: list(pool.map(lambda row: client.slice(name, row), rows)),
                "feed": lambda: client.publications(name),
                "delete": lambda: client.delete(name),
            }
        )


def _by_http(trial: Trial) -> dict[str, float]:
    access, path, ingest = load_access(trial.cluster), f"/v1/scans/{trial.name}", list[str]()

    def ask(method: str, rest: str = "", body: bytes | None = None, host: str = access.endpoints[0]) -> bytes:
        request = urllib.request.Request(host + path + rest, body, method=method)
        request.add_header("Authorization", f"Bearer {access.token}")
        with opener.open(request) as response:
            return bytes(response.read())

    def put(frame: tuple[FrameKind, int, Pixels]) -> None:
        kind, index, pixels = frame
        ask("PUT", f"/{kind}/{index}", pixels.tobytes(), ingest[index % len(ingest)])

    opener, declared = urllib.request.build_opener(urllib.request.ProxyHandler({})), msgspec.json.encode(trial.settings)
    with ThreadPoolExecutor(_THREADS) as pool:
        return _timed(
            {
                "open": lambda: ingest.extend(json.loads(ask("PUT", body=declared))["ingest"]),
                "send": lambda: list(pool.map(put, trial.frames)),
                "tail": lambda: ask("GET", "?wait=300"),
                "read all": lambda: list(pool.map(lambda r: ask("GET", f"/slices/{r}"), range(trial.settings.rows))),
                "feed": lambda: ask("GET", "/publications"),
                "delete": lambda: ask("DELETE"),
            }
        )


def _measure(flags: argparse.Namespace) -> Figures:
    runs: defaultdict[str, list[dict[str, float]]] = defaultdict(list)
    with (
        tempfile.TemporaryDirectory(prefix="slicefarm-", dir=flags.data_in) as folder,
        local_cluster(Path(folder) / "cluster", LocalPlan(worker_cores=2)) as cluster,
    ):
        for shape in flags.shapes:
            _command("simulate", *_shape_flags(*_SHAPES[shape]), "--out", file := Path(folder) / f"{shape}.h5")
            with open_scan(file, Choices(center=(_SHAPES[shape][2] - 1) / 2)) as source:
                settings = source.settings
                frames = [(k, i, read_frame(source, k, i)) for k in FRAME_KINDS for i in range(settings.count(k))]
            for interface, through in {"CLI": _by_cli, "client": _by_client, "HTTP": _by_http}.items():
                for repeat in range(flags.repeats):
                    name = f"{interface}/{shape.replace(' ', '-')}-{repeat}"
                    runs[f"{shape}, {interface}"].append(through(Trial(cluster, file, name, settings, frames)))
    return Figures({case: {k: statistics.median(t[k] for t in ts) for k in ts[0]} for case, ts in runs.items()})


if __name__ == "__main__":
    parser = parser_for(__doc__)
    parser.add_argument("--shapes", nargs="+", choices=_SHAPES, default=list(_SHAPES))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--data-in", type=Path, help="where to keep the data meanwhile")
    run(parser, _measure)
