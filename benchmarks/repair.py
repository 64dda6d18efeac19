"""Times how fast a cluster repairs a lost disk, drains a store or evens out, and what a scan beside that suffers."""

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
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from subprocess import DEVNULL
from typing import Any

import psutil

from benchmarks.flags import chosen, flag, parser_for, run
from slicefarm.client import Client
from slicefarm.coordinator.core.fleet import STORE_LOST_S
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.config import load_config
from slicefarm.model.errors import Problem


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
    events: str = flag(
        "empty,gone",
        "a store returns `empty`, is `gone` and drained, `leaves` by a drain, or `joins` (first, with --disk-mb)",
    )
    beside_fps: float = flag(0.0, "send one more scan at this rate: alone, straight after that, and during each event")
    data_in: Path = flag(Path("/dev/shm"), "where the stores keep their data", Path)
    disk_mb: int = flag(0, "mount a tmpfs of this size for each store. Run as root, under `unshare --mount`")
    link_mbit: int = flag(0, "cap what each store receives during the events. Run as root, under `unshare --net`")


def measure(plan: Repair) -> dict[str, float]:
    if plan.link_mbit:
        assert not psutil.net_if_stats()["lo"].isup, "--link-mbit needs a network namespace of its own."
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=plan.data_in)))
        for number in range(plan.stores * bool(plan.disk_mb)):
            (disk := folder / f"farm/store-{number}").mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={plan.disk_mb}m,mode=700", "none", disk], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", disk])
        layout = LocalPlan(workers=plan.workers, worker_cores=2, stores=plan.stores, store_cores=plan.store_cores)
        trial = _Trial(plan, stack.enter_context(local_cluster(folder / "farm", layout)), stack)
        trial.figures["bare_stream_mb_s"] = _bare_stream_mb_s(folder / "bare")
        trial.fill()
        if plan.link_mbit:
            trial.cap_links()
        for event in plan.events.split(","):
            trial.time(event)
        assert not trial.client.cluster().lost_scans
        return {name: round(value, 2) for name, value in trial.figures.items()}


class _Trial:
    def __init__(self, plan: Repair, file: Path, stack: contextlib.ExitStack) -> None:
        self._plan, self._file, self._stack, self._nodes = plan, file, stack, json.loads(file.read_text())["nodes"]
        self.client, self.figures = stack.enter_context(Client.from_file(file)), dict[str, float]()

    def fill(self) -> None:
        plan, fps = self._plan, min(4000, 1e8 / self._plan.rows / self._plan.columns)
        self.client.drain("store-0", "joins" in plan.events)
        with ThreadPoolExecutor(plan.stores // 2) as senders:
            list(senders.map(lambda it: _finish(_simulate(plan, self._file, f"g/old-{it}", fps)), range(plan.scans)))
        _wait_until_tidy(self.client)
        for name in ("alone", "next") if plan.beside_fps else ():
            self._note_tail(name, _simulate(plan, self._file, f"g/{name}", plan.beside_fps))

    def cap_links(self) -> None:
        rules = ["qdisc add dev lo root handle 1: htb"]
        for number, store in enumerate(load_config(Path(self._nodes[0]["argv"][-1])).stores, 1):
            rate = f"rate {self._plan.link_mbit}mbit burst 256k cburst 256k quantum 65536"
            rules.append(f"class add dev lo parent 1: classid 1:{number} htb {rate}")
            rules.append(f"filter add dev lo parent 1: u32 match ip dport {store.port} 0xffff flowid 1:{number}")
        subprocess.run(["tc", "-batch", "-"], input="\n".join([*rules, ""]), text=True, check=True)

    def time(self, event: str) -> None:
        plan, beside = self._plan, None
        _wait_until_tidy(self.client)
        store = (min if event == "joins" else max)((it for it in self._nodes if it["role"] == "store"), key=_held_mb)
        held_mb = _held_mb(store)
        if event in ("empty", "gone"):
            os.killpg(store["pid"], signal.SIGKILL)
            self._nodes.remove(store)
            time.sleep(STORE_LOST_S + 1.5)
            shutil.rmtree(Path(store["data_dir"], "blobs"))
        if plan.beside_fps:
            beside = _simulate(plan, self._file, f"g/{event}", plan.beside_fps)
            self._wait_for_last_second(f"g/{event}")
        self._begin(event, store)
        before_s, began = cpu_s_by_role(self._nodes), time.monotonic()
        while not self._is_over(event, store["name"]):
            time.sleep(0.05)
        took_s, after_s, moved_mb = time.monotonic() - began, cpu_s_by_role(self._nodes), held_mb or _held_mb(store)
        self.figures |= {f"{event}_mb": moved_mb, f"{event}_mb_s": moved_mb / took_s}
        self.figures |= {f"{event}_{it}_core_s": after_s[it] - before_s[it] for it in ("store", "coordinator")}
        if beside:
            self._note_tail(event, beside)

    def _begin(self, event: str, store: dict[str, Any]) -> None:
        if event != "empty":
            self.client.drain(store["name"], event != "joins")
            return
        process = self._stack.enter_context(subprocess.Popen(store["argv"], stderr=DEVNULL, start_new_session=True))
        self._stack.callback(process.terminate)
        self._nodes.append(store | {"pid": process.pid})
        while not next(each.healthy for each in self.client.cluster().stores if each.name == store["name"]):
            time.sleep(0.02)

    def _wait_for_last_second(self, scan: str) -> None:
        while True:
            with contextlib.suppress(Problem):  # It is not declared yet.
                if self.client.status(scan).saved_frames > self._plan.angles - self._plan.beside_fps:
                    return
            time.sleep(0.05)

    def _note_tail(self, name: str, detector: subprocess.Popen[bytes]) -> None:
        _finish(detector)
        self.figures[f"tail_{name}_s"] = self.client.status(f"g/{name}").tail_s or 0

    def _is_over(self, event: str, name: str) -> bool:
        cluster = self.client.cluster()
        stores = {each.name: each for each in cluster.stores}
        fills = [1 - each.free_bytes / max(1, each.total_bytes) for each in stores.values()]
        if event == "joins":
            return max(fills) - min(fills) <= 0.1
        return stores[name].scans_to_move == 0 if event == "leaves" else not cluster.audits_pending


def cpu_s_by_role(nodes: list[dict[str, Any]]) -> dict[str, float]:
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
