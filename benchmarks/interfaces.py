"""Times the same files through the CLI, the Python client and plain HTTP, on a fresh local cluster.

Frames go as fast as the cluster takes them. The tail runs from the last acknowledgement until the scan is complete.
The CLI is timed as a whole command. A `simulate` streams the shape live, and its tail counts from the detector's clock.
Every slice that the client and HTTP read is compared with the result of `reconstruct`.
"""

import argparse
import contextlib
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from urllib.error import HTTPError

import msgspec
import numpy as np

from benchmarks.flags import parser_for, run
from benchmarks.plain_http import PlainHttp
from slicefarm.client import Client, Problem
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.recipe import Rerun, Sweep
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
_SWEEP_WIDTH, _SWEEP_STEP = 2.5, 0.5
_POLL_S, _TIMEOUT_S = 0.02, 120
Frame = tuple[FrameKind, int, Pixels]


@dataclass(frozen=True)
class Trial:
    cluster: Path
    file: Path
    settings: ScanSettings
    frames: list[Frame]
    reference: np.ndarray


class Figures(msgspec.Struct, frozen=True):
    seconds: dict[str, dict[str, float]]
    wrong_slices: list[str]

    def __str__(self) -> str:
        steps = {case: ", ".join(f"{k} {s:.2f}" for k, s in times.items()) for case, times in self.seconds.items()}
        title = f"Medians, in seconds. Wrong slices: {self.wrong_slices[:10] or 'none'}"
        return "\n".join([title, *(f"{case}: {text}" for case, text in steps.items())])


class Watch(dict[str, float]):
    def __call__(self, what: str, step: Callable[..., object], *arguments: object) -> None:
        began = time.monotonic()
        step(*arguments)
        self[what] = time.monotonic() - began


def command(*arguments: object) -> str:
    argv = [sys.executable, "-m", "slicefarm", *map(str, arguments)]
    done = subprocess.run(argv, capture_output=True, text=True)
    if done.returncode:
        raise Problem(500, "failed", f"{argv[3:]} failed: {done.stderr}")
    return done.stdout


def _shape_flags(angles: int, rows: int, columns: int) -> list[object]:
    return ["--angles", angles, "--rows", rows, "--columns", columns]


def _by_cli(trial: Trial, own_name: str) -> Watch:
    settings, scan, watch = trial.settings, f"cli/{own_name}", Watch()

    def on_cluster(*arguments: object) -> str:
        return command(*arguments, "--cluster", trial.cluster)

    shape, centre = _shape_flags(settings.angles, settings.rows, settings.columns), ["--center", settings.center]
    live = on_cluster("simulate", *shape, "--fps", 300, "--scan", f"{scan}-live")
    watch["live tail"] = float(re.findall(r"final ([\d.]+) s", live)[-1])
    with tempfile.TemporaryDirectory(dir=trial.file.parent) as out:
        watch("reconstruct", command, "reconstruct", trial.file, *centre, "--out", f"{out}/volume.npy")
        watch("submit", on_cluster, "submit", trial.file, *centre, "--scan", scan)
        watch("no centre", on_cluster, "submit", trial.file, "--scan", f"{scan}-search")
        watch("export", on_cluster, "export", scan, f"{out}/volume.h5")
        watch("re-run", on_cluster, "rerun", scan, f"{own_name}-again", "--filter", "hann")
        watch(
            "sweep", on_cluster, "sweep", scan, "--width", _SWEEP_WIDTH, "--step", _SWEEP_STEP, "--out", f"{out}/sweep"
        )
    with Client.from_file(trial.cluster) as client:
        client.open(f"{scan}-given-up", settings)
    watch("cancel", on_cluster, "cancel", f"{scan}-given-up")
    watch("archive", on_cluster, "archive", scan)
    watch("delete", on_cluster, "delete", scan)
    return watch


def _by_requests(trial: Trial, api: Client | PlainHttp, scan: str, wrong: list[str]) -> Watch:
    settings, watch = trial.settings, Watch()
    centers = settings.known_center + np.arange(-_SWEEP_WIDTH, _SWEEP_WIDTH + _SWEEP_STEP, _SWEEP_STEP)

    def send(name: str, frames: list[Frame]) -> None:
        list(pool.map(lambda frame: api.put_frame(name, *frame), frames))

    def complete(name: str) -> None:
        if (status := api.wait(name, _TIMEOUT_S)).state != "complete":
            raise Problem(504, "timeout", f"Gave up on {status}.")

    def read_all() -> None:
        rows = range(settings.rows)
        images = api.volume(scan) if isinstance(api, Client) else pool.map(lambda row: api.slice(scan, row), rows)
        for row, image in zip(rows, images, strict=True):
            if not np.array_equal(image, trial.reference[row]):
                wrong.append(f"{scan}/slices/{row}")

    def rerun(suffix: str, changes: Rerun) -> None:
        api.rerun(scan, f"{scan.partition('/')[2]}-{suffix}", changes)
        complete(f"{scan}-{suffix}")

    def archive() -> None:
        api.archive(scan)
        _until(lambda: api.wait(scan, 0).archive == "done")

    with ThreadPoolExecutor(_THREADS) as pool:
        watch("open", api.open, scan, settings)
        watch("send", send, scan, trial.frames)
        watch("tail", complete, scan)
        watch("read all", read_all)
        watch("feed", api.publications, scan)
        watch("re-run", rerun, "again", Rerun(filter="hann"))
        watch("sweep", rerun, "sweep", Rerun(sweep=Sweep(row=settings.rows // 2, centers=tuple(centers.tolist()))))
        api.open(f"{scan}-search", msgspec.structs.replace(settings, center=None))
        send(f"{scan}-search", trial.frames)
        watch("no centre's tail", complete, f"{scan}-search")
        api.open(f"{scan}-half", settings)
        send(f"{scan}-half", trial.frames[: -(settings.angles // 2)])
        watch("preview", _until, lambda: api.preview(f"{scan}-half", settings.rows // 3) is not None)
        watch("cancel", api.cancel, f"{scan}-half")
        watch("archive", archive)
        watch("delete", api.delete, scan)
    return watch


def _until(done: Callable[[], bool]) -> None:
    """A 409 means not yet."""
    deadline = time.monotonic() + _TIMEOUT_S
    while time.monotonic() < deadline:
        try:
            if done():
                return
        except (Problem, HTTPError) as refusal:
            if refusal.status != 409:
                raise
        time.sleep(_POLL_S)
    raise Problem(504, "timeout", f"Gave up after {_TIMEOUT_S} s.")


def made_up_trial(cluster: Path, file: Path, shape: tuple[int, int, int]) -> Trial:
    center = (shape[2] - 1) / 2
    command("simulate", *_shape_flags(*shape), "--out", file)
    command("reconstruct", file, "--center", center, "--out", f"{file}.npy")
    with open_scan(file, Choices(center=center)) as source:
        frames = [(k, i, read_frame(source, k, i)) for k in FRAME_KINDS for i in range(source.settings.count(k))]
        return Trial(cluster, file, source.settings, frames, np.load(f"{file}.npy"))


def _measure(flags: argparse.Namespace) -> Figures:
    runs, wrong = defaultdict[str, list[Watch]](list), list[str]()
    for shape in flags.shapes:
        with contextlib.ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="slicefarm-", dir=flags.data_in)))
            plan = LocalPlan(worker_cores=2, archive_dir=folder / "cluster/archive")
            cluster = stack.enter_context(local_cluster(folder / "cluster", plan))
            trial = made_up_trial(cluster, folder / "scan.h5", _SHAPES[shape])
            apis = {"client": stack.enter_context(Client.from_file(cluster)), "HTTP": PlainHttp(cluster)}
            for repeat in range(flags.repeats):
                runs[f"{shape}, CLI"].append(_by_cli(trial, f"run-{repeat}"))
                for name, api in apis.items():
                    runs[f"{shape}, {name}"].append(_by_requests(trial, api, f"{name}/run-{repeat}", wrong))
    return Figures({case: {k: statistics.median(t[k] for t in ts) for k in ts[0]} for case, ts in runs.items()}, wrong)


if __name__ == "__main__":
    parser = parser_for(__doc__)
    parser.add_argument("--shapes", nargs="+", choices=_SHAPES, default=list(_SHAPES))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--data-in", type=Path, help="where to keep the data meanwhile")
    run(parser, _measure)
