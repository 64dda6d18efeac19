"""The tail of a scan that `submit --follow` reads while it is written, beside that of the same scan as a stream.

Each tail runs from the moment the last frame is written or due until a reader is told that every slice is final.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import msgspec
import tifffile

from benchmarks.flags import parser_for, run
from slicefarm.client import Client
from slicefarm.detector.schedule import frames_of
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.sources.dxchange import FRAMES, THETA
from slicefarm.sources.source import Pixels, read_frame
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings

Exposed = tuple[FrameKind, int, Pixels]


def on_time(frames: Iterable[Exposed], fps: float) -> Iterator[Exposed]:
    start = time.monotonic()
    for number, frame in enumerate(frames):
        time.sleep(max(0, start + number / fps - time.monotonic()))
        yield frame


def write_swmr(path: Path, settings: ScanSettings, frames: Iterable[Exposed]) -> None:
    shape = settings.rows, settings.columns
    with h5py.File(path, "w", libver="latest") as file:
        file[THETA] = settings.angles_deg
        stacks = {
            kind: file.create_dataset(name, (0, *shape), "u2", maxshape=(None, *shape), chunks=(1, *shape))
            for kind, name in FRAMES.items()
        }
        file.swmr_mode = True
        for kind, index, pixels in frames:
            stacks[kind].resize(index + 1, 0)
            stacks[kind][index] = pixels
            stacks[kind].flush()


def write_tiffs(path: Path, settings: ScanSettings, frames: Iterable[Exposed]) -> None:
    path.mkdir()
    (path / "angles.txt").write_text("\n".join(map(str, settings.angles_deg)))
    for kind, index, pixels in frames:
        tifffile.imwrite(path / f"{kind}_{index:05}.tif", pixels)


WRITERS: dict[str, Callable[[Path, ScanSettings, Iterable[Exposed]], None]] = {"swmr": write_swmr, "tiffs": write_tiffs}


class Figures(msgspec.Struct):
    tails_s: dict[str, list[float]] = {}
    wrong_slices: list[str] = []

    def __str__(self) -> str:
        return "\n".join(f"{way:6} {', '.join(f'{one:.2f}' for one in tails)} s" for way, tails in self.tails_s.items())


def measure(flags: argparse.Namespace) -> Figures:
    source = SyntheticScan(settings := synthetic_settings(flags.rows, flags.columns, flags.angles, fps=flags.fps))
    frames = [(kind, index, read_frame(source, kind, index)) for kind, index in frames_of(settings)]
    with (
        tempfile.TemporaryDirectory(dir=flags.data_in) as folder,
        local_cluster(Path(folder, "cluster"), LocalPlan(workers=1)),
        Client.from_file(cluster := Path(folder, "cluster/cluster.json")) as client,
    ):

        def streamed(scan: str) -> float:
            client.open(scan, settings)
            with ThreadPoolExecutor(16) as senders:
                sent = [senders.submit(client.put_frame, scan, *frame) for frame in on_time(frames, flags.fps)]
                ended = time.monotonic()
            for one in sent:
                one.result()
            client.wait(scan)
            return time.monotonic() - ended

        def followed(scan: str, way: str) -> float:
            (files := Path(folder, "files")).mkdir()
            words = [files / way, "--follow", "--cluster", cluster, "--scan", scan, "--center", settings.center]
            command = [sys.executable, "-m", "slicefarm", "submit", *map(str, words)]
            with subprocess.Popen(command, stdout=subprocess.DEVNULL) as follower:
                WRITERS[way](files / way, settings, on_time(frames, flags.fps))
                ended = time.monotonic()
                while client.wait(scan, 1).state != "complete":
                    assert not follower.poll(), "submit failed"
                tail_s = time.monotonic() - ended
            shutil.rmtree(files)
            return tail_s

        figures, expected = Figures(), dict[int, str]()
        for repeat in range(flags.repeats):
            for way in "stream", *WRITERS:
                scan = f"bench/{way}-{repeat}"
                figures.tails_s.setdefault(way, []).append(followed(scan, way) if way in WRITERS else streamed(scan))
                digests = {one.row: one.digest for one in client.publications(scan)}
                figures.wrong_slices += [scan] * (digests != (expected := expected or digests))
                client.delete(scan)
    return figures


if __name__ == "__main__":
    parser = parser_for(__doc__)
    for name, usual in {"rows": 32, "columns": 512, "angles": 3000, "fps": 100, "repeats": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=usual)
    parser.add_argument("--data-in", type=Path, help="where to keep the data meanwhile")
    run(parser, measure)
