"""The rate at which a bridge takes frames from a detector's socket until a cluster has acknowledged them all.

The detector, the bridge and the cluster are separate processes on this machine. Without --fps, the detector sends as
fast as frames are acknowledged, a window ahead. With it, the detector keeps its own clock, and the figure that counts
is how long after the last frame everything is saved. Frames are noisy, and a sample is read back and compared.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil

from benchmarks import flags, live_detectors
from benchmarks.flags import flag
from slicefarm import Client
from slicefarm.local.cluster import LocalPlan, local_cluster

_DISTINCT_FRAMES = 17
_WINDOW_BYTES, _WINDOW_FRAMES = 1 << 29, 800
_CHECKED_FRAMES = 20


@dataclass(frozen=True)
class Load:
    protocol: str = flag("dectris", "dectris or pva")
    codec: str = flag("", "bslz4 or lz4; for pva also zlib, blosc or lz4hdf5")
    side: int = flag(2048, "rows and columns of a uint16 frame")
    rows: int | None = flag(None, "other rows", int)
    frames: int = flag(600, "projections")
    fps: float | None = flag(None, "the detector's own rate", float)
    outage_s: float = flag(0.0, "pause every store for this long, a fifth of the way in")
    memory_mb: int = flag(4000, "the bridge's limit")
    spool_in: Path = flag(Path(tempfile.gettempdir()), "where the bridge spills", Path)
    stores: int = flag(4, "of the cluster")
    data_in: Path = flag(Path("/dev/shm"), "where the stores keep their files", Path)


@dataclass(frozen=True)
class Figures:
    load: str
    frames_per_s: float
    mb_per_s: float
    """Of unpacked pixels, from the first frame sent to the last acknowledged."""
    lag_s: float
    bridge_cores: float
    bridge_loop_cores: float
    bridge_peak_mb: float
    machine_load: float

    def __str__(self) -> str:
        return (
            f"{self.load}: {self.frames_per_s:.0f} frames/s, {self.mb_per_s:.0f} MB/s, none lost. All saved "
            f"{self.lag_s:.2f} s after the last. The bridge used {self.bridge_cores:.2f} cores "
            f"({self.bridge_loop_cores:.2f} in its loop) and {self.bridge_peak_mb:.0f} MB. "
            f"Load {self.machine_load:.0f}."
        )


@dataclass(frozen=True)
class _Detector:
    arguments: list[str]
    environment: dict[str, str]
    send: Callable[[int], None]


@contextlib.contextmanager
def _dectris(load: Load, frames: list[np.ndarray]) -> Iterator[_Detector]:
    # All of an image but its id is encoded beforehand, or the stand-in would be the limit.
    marked = b"\x1a\xff\xff\xff\xfe"
    images = [
        live_detectors.stream2_message(
            "image", 1, image_id=0xFFFFFFFE, data={"1": live_detectors.stream2_array(frame, load.codec)}
        ).partition(marked)
        for frame in frames
    ]
    goniometer = {"omega": {"start": 0.0, "increment": 180 / load.frames}}

    def send(index: int) -> None:
        if index == 0:
            start = live_detectors.stream2_message("start", 1, number_of_images=load.frames, goniometer=goniometer)
            detector.socket.send(start)
        head, _, tail = images[index % len(images)]
        detector.socket.send(b"".join([head, b"\x1a", index.to_bytes(4), tail]), copy=False)

    with contextlib.closing(live_detectors.Dectris()) as detector:
        yield _Detector(["dectris", detector.address], {}, send)


@contextlib.contextmanager
def _pva(load: Load, frames: list[np.ndarray]) -> Iterator[_Detector]:
    values = [live_detectors.nt_array(frame, load.codec, FrameType="Projection", ImageMode=1) for frame in frames]
    plan = f"--angles {load.frames} --rotation-step {180 / load.frames} --flat-mode none --pause-s 20".split()
    with contextlib.closing(live_detectors.AreaDetector()) as camera:
        camera.post(values[0], unique_id=10**6, time_s=1.0)  # The stale frame, which shows where the ids stand.
        yield _Detector(
            ["pva", camera.CHANNEL, *plan],
            camera.environment,
            lambda index: camera.post(values[index % len(values)], 10**6 + index + 1),
        )


DETECTORS = {"dectris": _dectris, "pva": _pva}


class _Progress(threading.Thread):
    """Follows the scan as an outside client, and the bridge's memory."""

    def __init__(self, client: Client, bridge: psutil.Process) -> None:
        super().__init__(daemon=True)
        self.saved, self.peak_bytes, self.is_wanted = 0, 0, True
        self._client, self._bridge = client, bridge

    def run(self) -> None:
        while self.is_wanted:
            for scan in self._client.scans().scans:
                self.saved = scan.saved_frames
            self.peak_bytes = max(self.peak_bytes, self._bridge.memory_info().rss)
            time.sleep(0.02)


def measure(arguments: argparse.Namespace) -> Figures:
    load, generator = flags.chosen(Load, arguments), np.random.default_rng()
    frames = [
        generator.poisson(8000, (load.rows or load.side, load.side)).astype(np.uint16) for _ in range(_DISTINCT_FRAMES)
    ]
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=load.data_in)))
        # Without a centre, the workers leave the cores alone until the last frame.
        cluster = stack.enter_context(local_cluster(folder / "cluster", LocalPlan(workers=1, stores=load.stores)))
        client = stack.enter_context(Client.from_file(cluster))
        detector = stack.enter_context(DETECTORS[load.protocol](load, frames))
        spool = stack.enter_context(tempfile.TemporaryDirectory(dir=load.spool_in))
        argv = [sys.executable, "-m", "slicefarm", "bridge", *detector.arguments, "--cluster", str(cluster)]
        argv += ["--group", "g", "--spool", spool, "--flat-value", "10000", "--deadline-s", "86400"]
        argv += ["--memory-mb", str(load.memory_mb)]
        bridge = stack.enter_context(psutil.Popen(argv, stderr=subprocess.PIPE, env=os.environ | detector.environment))
        stack.callback(bridge.terminate)
        next(line for line in bridge.stderr if b"Connected" in line)
        progress = _Progress(client, bridge)
        progress.start()
        window = min(_WINDOW_BYTES // frames[0].nbytes, _WINDOW_FRAMES)
        cpu_before, began_s = _cpu_s(bridge), time.monotonic()
        for index in range(load.frames):
            if load.fps:
                time.sleep(max(0, began_s + index / load.fps - time.monotonic()))
            while not load.fps and index - progress.saved > window and time.monotonic() < began_s + 600:
                time.sleep(0.002)
            if load.outage_s and index == load.frames // 5:
                stack.callback(_pause_stores(cluster, load.outage_s).join)
            detector.send(index)
        sent_s = began_s + (load.frames - 1) / load.fps if load.fps else time.monotonic()
        verdict = next(line for line in bridge.stderr if re.search(b"are saved|are lost|in no scan", line))
        ended_s, cores = time.monotonic(), (_cpu_s(bridge) - cpu_before) / (time.monotonic() - began_s)
        progress.is_wanted = False
        progress.join()
        if b"are saved" not in verdict:
            sys.exit(verdict.decode())
        name = client.scans().scans[0].name
        client.cancel(name)
        settings = client.recipe(name).settings
        for index in generator.choice(load.frames, _CHECKED_FRAMES):
            if not np.array_equal(client.frame(name, "projections", index, settings), frames[index % len(frames)]):
                sys.exit(f"Projection {index} was saved with other pixels.")
    rate = load.frames / (ended_s - began_s)
    title = f"{load.protocol} {load.codec or 'raw'} {len(frames[0])} x {load.side}"
    megabytes = rate * frames[0].nbytes / 1e6
    return Figures(
        title, rate, megabytes, ended_s - sent_s, *cores.tolist(), progress.peak_bytes / 1e6, os.getloadavg()[0]
    )


def _pause_stores(cluster: Path, pause_s: float) -> threading.Timer:
    stores = [psutil.Process(n["pid"]) for n in json.loads(cluster.read_text())["nodes"] if n["role"] == "store"]
    for store in stores:
        store.suspend()
    timer = threading.Timer(pause_s, lambda: [store.resume() for store in stores])
    timer.start()
    return timer


def _cpu_s(process: psutil.Process) -> np.ndarray:
    """Of all threads, and of the main one."""
    main = next(thread for thread in process.threads() if thread.id == process.pid)
    return np.array([sum(process.cpu_times()[:2]), main.user_time + main.system_time])


if __name__ == "__main__":
    flags.run(flags.parser_for(__doc__, Load), measure)
