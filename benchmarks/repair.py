"""Times how fast a cluster makes the copies again that one store's disk had, and what a scan beside that suffers."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from subprocess import DEVNULL
from typing import Any

import psutil

from benchmarks.flags import chosen, flag, parser_for, run
from slicefarm.client import Client
from slicefarm.coordinator.core.fleet import STORE_LOST_S
from slicefarm.local.cluster import LocalPlan, local_cluster


@dataclass(frozen=True, kw_only=True)
class Repair:
    stores: int = flag(4, "stores, each a machine")
    store_cores: int = flag(2, "cores of each")
    workers: int = flag(4, "workers")
    scans: int = flag(4, "ended scans")
    rows: int = flag(16, "rows of a frame")
    columns: int = flag(512, "columns of a frame")
    angles: int = flag(8000, "projections of a scan")
    bin: int = flag(1, "binning, which makes slices smaller")
    faults: str = flag("empty,gone", "in turn, the fullest store returns with an empty disk, or is gone and drained")
    beside_fps: float = flag(0.0, "send one more scan at this rate: alone, straight after that, and during each repair")
    data_in: Path = flag(Path("/dev/shm"), "where the stores keep their data", Path)


def measure(plan: Repair) -> dict[str, float]:
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=plan.data_in)))
        layout = LocalPlan(workers=plan.workers, worker_cores=2, stores=plan.stores, store_cores=plan.store_cores)
        file = stack.enter_context(local_cluster(folder / "farm", layout))
        client, nodes = stack.enter_context(Client.from_file(file)), json.loads(file.read_text())["nodes"]
        fps = min(4000, 1e8 / plan.rows / plan.columns)
        for detector in [_simulate(plan, file, f"g/old-{number}", fps) for number in range(plan.scans)]:
            _finish(detector)
        _wait_until_tidy(client)
        figures = {"bare_stream_mb_s": _bare_stream_mb_s(folder / "bare")}
        for name in ("alone", "next") if plan.beside_fps else ():
            _finish(_simulate(plan, file, f"g/{name}", plan.beside_fps))
            figures[f"tail_{name}_s"] = client.status(f"g/{name}").tail_s or 0

        for fault in plan.faults.split(","):
            _wait_until_tidy(client)
            lost = max((node for node in nodes if node["role"] == "store"), key=_held_mb)
            lost_mb, beside = _held_mb(lost), None
            os.killpg(lost["pid"], signal.SIGKILL)
            shutil.rmtree(Path(lost["data_dir"], "blobs"))
            time.sleep(STORE_LOST_S + 1.5)
            if plan.beside_fps:
                beside = _simulate(plan, file, f"g/{fault}", plan.beside_fps)
                time.sleep(plan.angles / plan.beside_fps - 0.5)  # So the repair meets its last frames, and its tail.
            nodes.remove(lost)
            if fault == "empty":
                process = stack.enter_context(subprocess.Popen(lost["argv"], stderr=DEVNULL, start_new_session=True))
                stack.callback(process.terminate)
                nodes.append(lost | {"pid": process.pid})
                while not next(store.healthy for store in client.cluster().stores if store.name == lost["name"]):
                    time.sleep(0.02)
            else:
                client.drain(lost["name"])
            cpu_s, took_s = _cpu_s(nodes), _wait_until_tidy(client)
            figures |= {f"{fault}_mb": lost_mb, f"{fault}_s": took_s, f"{fault}_mb_s": lost_mb / took_s}
            figures |= {
                f"{fault}_{role}_core_s": _cpu_s(nodes)[role] - cpu_s[role] for role in ("store", "coordinator")
            }
            if beside:
                _finish(beside)
                figures[f"tail_beside_{fault}_s"] = client.status(f"g/{fault}").tail_s or 0
        assert not client.cluster().lost_scans
        return {name: round(value, 2) for name, value in figures.items()}


def _cpu_s(nodes: list[dict[str, Any]]) -> dict[str, float]:
    by_role = defaultdict[str, float](float)
    for node in nodes:
        by_role[node["role"]] += sum(psutil.Process(node["pid"]).cpu_times()[:2])
    return by_role


def _simulate(plan: Repair, file: Path, scan: str, fps: float) -> subprocess.Popen[bytes]:
    flags = f"--rows {plan.rows} --columns {plan.columns} --angles {plan.angles} --fps {fps} --bin {plan.bin}"
    flags += " --deadline-s 600"
    command = [sys.executable, "-m", "slicefarm", "simulate", "--cluster", str(file), "--scan", scan, *flags.split()]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def _finish(detector: subprocess.Popen[bytes]) -> None:
    said = detector.communicate()[0]
    assert not detector.returncode, said


def _wait_until_tidy(client: Client) -> float:
    began = time.monotonic()
    while client.cluster().audits_pending:
        time.sleep(0.05)
    return time.monotonic() - began


def _held_mb(store: dict[str, str]) -> float:
    return sum(512 * pack.stat().st_blocks for pack in Path(store["data_dir"]).glob("blobs/*/pack")) / 1e6


def _bare_stream_mb_s(file: Path, pieces: int = 128, piece_bytes: int = 4_000_000) -> float:
    """One socket into one synced file, with nothing read or checked."""
    sender, receiver = socket.socketpair()
    with sender, receiver, file.open("wb", buffering=0) as target:
        piece, began = bytearray(piece_bytes), time.monotonic()
        threading.Thread(target=sender.sendall, args=[bytes(pieces * piece_bytes)]).start()
        for _ in range(pieces):
            receiver.recv_into(piece, piece_bytes, socket.MSG_WAITALL)
            target.write(piece)
            os.fdatasync(target.fileno())
        file.unlink()
        return pieces * piece_bytes / 1e6 / (time.monotonic() - began)


if __name__ == "__main__":
    run(parser_for(__doc__, Repair), lambda flags: measure(chosen(Repair, flags)))
