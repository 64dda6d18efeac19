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
from dataclasses import dataclass
from pathlib import Path

from benchmarks.flags import chosen, flag, parser_for, run
from slicefarm.client import Client
from slicefarm.local.cluster import LocalPlan, local_cluster


@dataclass(frozen=True, kw_only=True)
class Repair:
    stores: int = flag(4, "stores, each a machine")
    store_cores: int = flag(2, "cores of each")
    scans: int = flag(4, "ended scans")
    rows: int = flag(16, "rows of a frame")
    columns: int = flag(512, "columns of a frame")
    angles: int = flag(8000, "projections of a scan")
    beside_fps: float = flag(0.0, "send one more scan at this rate, both before the repair and during it")
    data_in: Path = flag(Path("/dev/shm"), "where the stores keep their data", Path)


def measure(plan: Repair) -> dict[str, float]:
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=plan.data_in)))
        layout = LocalPlan(workers=4, stores=plan.stores, store_cores=plan.store_cores)
        file = stack.enter_context(local_cluster(folder / "farm", layout))
        client = stack.enter_context(Client.from_file(file))
        fps = min(4000, 1e8 / plan.rows / plan.columns)
        for detector in [_simulate(plan, file, f"g/old-{number}", fps) for number in range(plan.scans)]:
            _finish(detector)
        _wait_until_tidy(client)
        figures = {"bare_stream_mb_s": _bare_stream_mb_s(folder / "bare")}
        if plan.beside_fps:
            _finish(_simulate(plan, file, "g/alone", plan.beside_fps))
            _wait_until_tidy(client)

        stores = [node for node in json.loads(file.read_text())["nodes"] if node["role"] == "store"]
        lost = max(stores, key=_held_mb)
        figures["lost_mb"] = _held_mb(lost)
        os.killpg(lost["pid"], signal.SIGKILL)
        shutil.rmtree(Path(lost["data_dir"], "blobs"))
        beside = _simulate(plan, file, "g/beside", plan.beside_fps) if plan.beside_fps else None
        time.sleep(2 * bool(beside))
        stack.callback(stack.enter_context(subprocess.Popen(lost["argv"], stderr=subprocess.DEVNULL)).terminate)
        while not client.cluster().repairs_pending:
            time.sleep(0.02)
        figures["repair_s"] = _wait_until_tidy(client)
        figures["repair_mb_s"] = figures["lost_mb"] / figures["repair_s"]
        if beside:
            _finish(beside)
            figures |= {f"tail_{name}_s": client.status(f"g/{name}").tail_s or 0 for name in ("alone", "beside")}
        assert not client.cluster().lost_scans
        return {name: round(value, 2) for name, value in figures.items()}


def _simulate(plan: Repair, file: Path, scan: str, fps: float) -> subprocess.Popen[bytes]:
    flags = f"--rows {plan.rows} --columns {plan.columns} --angles {plan.angles} --fps {fps} --bin 4 --deadline-s 600"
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
    return sum(pack.stat().st_size for pack in Path(store["data_dir"]).glob("blobs/*/pack")) / 1e6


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
        return pieces * piece_bytes / 1e6 / (time.monotonic() - began)


if __name__ == "__main__":
    run(parser_for(__doc__, Repair), lambda flags: measure(chosen(Repair, flags)))
