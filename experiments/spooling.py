"""Ways for a bridge's frames to outlast a kill: what each costs, and what a kill in mid-scan still takes.

The stand-in detector of `benchmarks.bridges` keeps its own clock. A stand-in cluster discards each frame, and
acknowledges it after a fixed time, so that a few cores can carry the Kestrel's rate. The bridge is killed half a
step after the last frame is handed to the detector's socket.

- drafts: as released. Each frame is written to a file at once, and synced if it waits for 5 s.
- late: a frame is written and synced only once its acknowledgement is overdue by a half.
- mapped: each frame is copied into a ring in one mapped file. This only models the cost, and cannot ride out an outage.
- any other word is the path of a `slicefarm` command, such as that of an earlier release.
"""

import argparse
import contextlib
import json
import mmap
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from benchmarks import bridges, flags
from benchmarks.flags import flag
from slicefarm import cli
from slicefarm.bridges import buffer, frame_files
from slicefarm.bridges.pixels import Packed
from slicefarm.ledger.checksums import checksum

_RING_SLOTS, _SLOT_HEAD_BYTES = 128, 4096


@dataclass(frozen=True)
class Trial:
    design: str = flag("drafts", "drafts, late, mapped, or a command")
    ack_s: float = flag(0.2, "how long the cluster takes over a frame")


def _spool_when_late(late_s: float) -> None:
    async def keep_drafting(held: Any) -> None:
        while True:
            serial, since_s = next(iter(held._unwritten.items()), (None, time.monotonic()))
            if time.monotonic() < since_s + late_s:
                await held._added.wait(0.01)
                continue
            del held._unwritten[serial]
            held._has_draft.add(serial)
            drafted = await held._on_disk(held._writer(0), {serial: since_s})
            held._unsynced |= drafted
            held._crowded.ring()

    buffer.SPILL_AFTER_S, buffer.FrameBuffer._keep_drafting = late_s, keep_drafting


def _keep_in_a_ring(file: Path, frame_bytes: int) -> None:
    with file.open("w+b") as stream:
        os.posix_fallocate(stream.fileno(), 0, _RING_SLOTS * (_SLOT_HEAD_BYTES + frame_bytes))
        ring = np.frombuffer(mmap.mmap(stream.fileno(), 0), np.uint8).reshape(_RING_SLOTS, -1)

    def write_file(frame: Path, pixels: Packed, _: object) -> None:
        slot = ring[int(frame.name) % _RING_SLOTS]
        slot[_SLOT_HEAD_BYTES:][: len(pixels.data)] = np.frombuffer(pixels.data, np.uint8)
        slot[:16] = list(int(frame.name).to_bytes(8) + checksum(frame.name.encode(), pixels.data))

    buffer.write_file, buffer.erase_file = write_file, lambda *_: None


def _survivors(folder: Path) -> set[int]:
    """The indexes of the frames that a next start could find."""
    for draft in folder.glob("spool/frames/*.draft"):
        frame_files.recover(draft)
    serials = {int(file.name) for file in folder.glob("spool/frames/*[0-9]")}
    for file in folder.glob("ring"):
        serials |= {int.from_bytes(slot[:8]) for slot in np.memmap(file, mode="r").reshape(_RING_SLOTS, -1)}
    return {serial - 1 for serial in serials if serial}


class _Cluster(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, ack_s: float) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.ack_s, self.saved, self.url = ack_s, set[int](), f"http://127.0.0.1:{self.server_port}"

    def handle_error(self, *_: Any) -> None:
        """The bridge is killed in the middle of its requests."""


class _Handler(BaseHTTPRequestHandler):
    protocol_version, server = "HTTP/1.1", _Cluster

    def do_PUT(self) -> None:
        left = int(self.headers.get("Content-Length", 0))
        left -= len(self.rfile.read1(min(left, 1 << 16))) if left else 0
        while left:
            if not (count := self.connection.recv_into(_UNTOUCHED, min(left, len(_UNTOUCHED)), socket.MSG_TRUNC)):
                raise ConnectionError
            left -= count
        if indexes := self.path.partition("/projections/")[2]:
            time.sleep(self.server.ack_s)
        body = json.dumps({"ingest": [self.server.url], "scans": [], "more": False, "refusals": []}).encode()
        self.server.saved.update(map(int, filter(None, indexes.split(","))))
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    do_GET = do_PUT


_UNTOUCHED = bytearray(1 << 24)


def measure(arguments: argparse.Namespace) -> str:
    load, trial = flags.chosen(bridges.Load, arguments), flags.chosen(Trial, arguments)
    frames = [np.random.default_rng().poisson(8000, (load.side, load.side)).astype(np.uint16) for _ in range(3)]
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=load.spool_in)))
        cluster = stack.enter_context(_Cluster(trial.ack_s))
        threading.Thread(target=cluster.serve_forever, daemon=True).start()
        stack.callback(cluster.shutdown)
        (folder / "cluster.json").write_text(json.dumps({"endpoints": [cluster.url], "token": "any"}))
        detector = stack.enter_context(bridges.DETECTORS[load.protocol](load, frames))
        own = [sys.executable, "-m", __spec__.name, "as", trial.design, trial.ack_s, folder, frames[0].nbytes]
        argv = [*(own if trial.design in ("drafts", "late", "mapped") else [trial.design]), "bridge"]
        argv += [*detector.arguments, "--cluster", folder / "cluster.json", "--spool", folder / "spool"]
        argv += ["--group", "g", "--flat-value", 10000, "--memory-mb", load.memory_mb]
        environment = os.environ | detector.environment
        bridge = stack.enter_context(psutil.Popen(list(map(str, argv)), stderr=subprocess.PIPE, env=environment))
        stack.callback(bridge.kill)
        next(line for line in bridge.stderr if b"Connected" in line)
        sent, cpu_s, began_s = load.frames - 1, sum(bridge.cpu_times()[:2]), time.monotonic()
        for index in range(sent):
            time.sleep(max(0, began_s + index / load.fps - time.monotonic()))
            detector.send(index)
        time.sleep(0.5 / load.fps)
        took_s, cpu_s, saved = time.monotonic() - began_s, sum(bridge.cpu_times()[:2]) - cpu_s, set(cluster.saved)
        bridge.kill()
        bridge.stderr.read()
        lost = sent - len(saved | _survivors(folder))
    return (
        f"{trial.design}, {load.protocol}: {sent * frames[0].nbytes / took_s / 1e6:.0f} MB/s on {cpu_s / took_s:.2f} "
        f"cores. At the kill, {sent - len(saved)} frames were not acknowledged, and {lost} were lost."
    )


def _run_bridge(design: str, ack_s: str, folder: str, frame_bytes: str, *command: str) -> None:
    if design == "late":
        _spool_when_late(1.5 * float(ack_s))
    elif design == "mapped":
        _keep_in_a_ring(Path(folder) / "ring", int(frame_bytes))
    sys.argv[1:] = command
    cli.main()


if __name__ == "__main__":
    if sys.argv[1:2] == ["as"]:
        _run_bridge(*sys.argv[2:])
    parser = flags.parser_for(__doc__, bridges.Load, Trial)
    parser.set_defaults(fps=100)
    flags.run(parser, measure)
