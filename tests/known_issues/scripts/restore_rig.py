"""What the operator's cases share: a cluster whose nodes are started by hand, small scans, and checks of their data.

It needs `slicefarm` on PATH, and numpy and requests. Clusters of three or five ledgers need `etcd` too.
"""

from __future__ import annotations

import contextlib
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import requests

CONTROL = "--control" in sys.argv
_held: list[socket.socket] = []


def say(*words: object) -> None:
    print(f"[{time.strftime('%H:%M:%S')}]", *words, flush=True)


def verdict(bug: bool, text: str) -> None:
    print(f"{'BUG' if bug else 'OK'}: {text}", flush=True)
    sys.exit(int(bug))


def free_port() -> int:
    """It stays bound, without listening, so that nobody else is given it while its node is down."""
    held = socket.socket()
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    held.bind(("127.0.0.1", 0))
    _held.append(held)
    return held.getsockname()[1]


def until(condition: Callable[[], Any], limit_s: float, step_s: float = 0.2) -> Any:
    """The first true value, or the last false one."""
    deadline = time.monotonic() + limit_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(step_s)
    return value


class Scan:
    def __init__(self, name: str, seed: int = 0, rows: int = 6, columns: int = 64, angles: int = 40, **more: Any):
        rng, theta = np.random.default_rng(seed), np.arange(angles) * 180 / angles
        center = columns / 2 + 1.25
        axis = center + columns // 6 * np.cos(np.radians(theta)) + columns // 10 * np.sin(np.radians(theta))
        radius, gain = np.linspace(0.12, 0.2, rows)[:, None] * columns, rng.uniform(15e3, 20e3, (rows, columns))
        chords = [2 * np.sqrt(np.clip(radius**2 - (np.arange(columns) - u) ** 2, 0, None)) for u in axis]
        lit = {"darks": [0.0] * 2, "flats": [1.0] * 3, "projections": [np.exp(-2 / columns * c) for c in chords]}
        self.name, self.rows = name, rows
        self.frames = {
            f"{kind}/{index}": rng.poisson(100 + gain * share).astype("<u2").tobytes()
            for kind, shares in lit.items()
            for index, share in enumerate(shares)
        }
        settings = {"rows": rows, "columns": columns, "angles_deg": theta.tolist(), "flats": 3, "darks": 2}
        self.settings = {k: v for k, v in (settings | {"center": center} | more).items() if v is not None}
        self.saved: dict[str, bytes] = {}
        """The frames that were acknowledged, and the slices that were read."""


class Api:
    def __init__(self, endpoints: list[str], token: str) -> None:
        self.endpoints, self.token = endpoints, token
        self.http = requests.Session()
        self.http.trust_env = False

    def call(self, method: str, path: str, urls: list[str] | None = None, patience_s: float = 30, **body: Any) -> Any:
        """The first answer that is no 503, or else the last answer, or None."""
        deadline, reply, headers = time.monotonic() + patience_s, None, {"Authorization": f"Bearer {self.token}"}
        while True:
            for url in urls or self.endpoints:
                with contextlib.suppress(requests.RequestException):
                    reply = self.http.request(method, f"{url}/v1/{path}", headers=headers, timeout=4, **body)
                    if reply.status_code != 503:
                        return reply
            if time.monotonic() > deadline:
                return reply
            time.sleep(0.1)

    def json(self, path: str, patience_s: float = 30) -> dict[str, Any]:
        reply = self.call("GET", path, patience_s=patience_s)
        return {} if reply is None else reply.json()

    def status(self, name: str, patience_s: float = 30) -> dict[str, Any]:
        return self.json(f"scans/{name}", patience_s)

    def send(self, scan: Scan, slots: list[str] | None = None) -> None:
        def accepted() -> Any:
            nonlocal reply
            reply = self.call("PUT", f"scans/{scan.name}", json=scan.settings)
            return reply is not None and reply.status_code != 429

        reply: Any = None
        until(accepted, 60, 1)
        assert reply is not None and reply.status_code in (200, 201), (
            f"not accepted: {reply is not None and reply.text}"
        )
        urls = reply.json()["ingest"]

        def put(numbered: tuple[int, str]) -> None:
            first, slot = numbered[0] % len(urls), numbered[1]
            answer = self.call("PUT", f"scans/{scan.name}/{slot}", urls[first:] + urls[:first], data=scan.frames[slot])
            assert answer is not None and answer.status_code in (200, 201), (
                f"{slot}: {answer is not None and answer.text}"
            )
            scan.saved[slot] = scan.frames[slot]

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(put, enumerate(list(scan.frames) if slots is None else slots)))

    def finish(self, scan: Scan, limit_s: float = 90) -> None:
        done = until(lambda: self.status(scan.name).get("state") == "complete", limit_s)
        assert done, f"not complete: {self.status(scan.name)}"
        for row in range(scan.rows):
            reply = self.call("GET", f"scans/{scan.name}/slices/{row}")
            assert reply.status_code == 200, reply.text
            assert scan.saved.setdefault(f"slices/{row}", reply.content) == reply.content

    def run(self, scan: Scan) -> Scan:
        self.send(scan)
        self.finish(scan)
        return scan

    def begin_archive(self) -> None:
        assert self.call("PUT", "cluster/archive").status_code == 200

    def archive(self, name: str) -> None:
        assert self.call("POST", f"scans/{name}/archive").status_code == 200
        assert until(lambda: self.status(name).get("archive") == "done", 90), self.status(name)

    def settle(self, limit_s: float = 60) -> bool:
        """Until no audit is pending."""
        return bool(until(lambda: self.json("cluster").get("audits_pending") == 0, limit_s))

    def faults(self, scan: Scan, patience_s: float = 15) -> list[str]:
        """Whatever was acknowledged or read before, and does not come back the same."""
        found, deadline = [], time.monotonic() + patience_s
        for slot, content in scan.saved.items():
            reply = self.call("GET", f"scans/{scan.name}/{slot}", patience_s=max(0.0, deadline - time.monotonic()))
            if reply is None or reply.status_code != 200:
                found.append(f"{slot}: {'no answer' if reply is None else f'{reply.status_code} {reply.text[:300]}'}")
            elif reply.content != content:
                found.append(f"{slot}: other bytes")
        return found


def _toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {_toml(each)}" for key, each in value.items()) + "}"
    return "[" + ", ".join(map(_toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


class Farm:
    """Nodes that are started one by one, as docs/running.md says under "One node at a time"."""

    def __init__(self, root: Path, ledgers: int = 1, coordinators: int = 1, stores: int = 3, **settings: Any) -> None:
        self.root, self.command, self.wrappers = root, "slicefarm", dict[str, list[str]]()
        self.file, self.processes = root / "cluster.toml", dict[str, subprocess.Popen[bytes]]()
        (root / "logs").mkdir(parents=True, exist_ok=True)
        self.config: dict[str, Any] = {"secret": secrets.token_hex(32), "link_mb_s": 1000, **settings}
        self.config |= {"ledgers": [], "coordinators": [], "stores": []}
        self.config["workers"] = {"cores": 1, "memory_mb": 500, "reserve_mb": 0}
        for role, count in (("ledger", ledgers), ("coordinator", coordinators), ("store", stores)):
            for letter in "abcde"[:count]:
                self.add(f"{role}-{letter}", **({"peer_port": free_port()} if role == "ledger" and count > 1 else {}))
        self.write()

    def add(self, name: str, **more: Any) -> None:
        node = {"name": name, "port": free_port(), "data_dir": str(self.root / name)}
        node |= {"machine": name, "cores": 1} if name.startswith("store") else {}
        self.config[name.partition("-")[0] + "s"].append(node | more)

    def node(self, name: str) -> dict[str, Any]:
        return next(node for node in self.config[name.partition("-")[0] + "s"] if node["name"] == name)

    def names(self, *roles: str) -> list[str]:
        roles = roles or ("ledger", "coordinator", "store", "worker")
        return [n["name"] for r in roles for n in ([{"name": "worker-a"}] if r == "worker" else self.config[r + "s"])]

    def write(self, file: Path | None = None, **changes: Any) -> Path:
        file = file or self.file
        file.write_text("".join(f"{k} = {_toml(v)}\n" for k, v in (self.config | changes).items() if v is not None))
        file.chmod(0o600)
        return file

    def start(self, *names: str, file: Path | None = None) -> None:
        for name in names or self.names():
            argv = [self.command, name.partition("-")[0], "--config", str(file or self.file), "--name", name]
            argv = self.wrappers.get(name, []) + argv
            with (self.root / "logs" / f"{name}.log").open("ab") as log:
                self.processes[name] = subprocess.Popen(argv, stdout=log, stderr=log, start_new_session=True)

    def signal(self, name: str, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.processes[name].pid, number)

    def stop(self, *names: str, kill: bool = False) -> None:
        names = tuple(name for name in names or self.processes if name in self.processes)
        for name in names:
            self.signal(name, signal.SIGCONT)
            self.signal(name, signal.SIGKILL) if kill else self.processes[name].terminate()
        for name in names:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.processes[name].wait(15)
            self.signal(name, signal.SIGKILL)
            self.processes.pop(name).wait()

    def stop_in_order(self) -> None:
        self.stop(*[name for name in self.processes if not name.startswith("ledger")] or ["none"])
        self.stop()

    def cli(self, *words: object, timeout_s: float = 150) -> subprocess.CompletedProcess[str]:
        try:
            return subprocess.run([self.command, *map(str, words)], capture_output=True, text=True, timeout=timeout_s)
        except subprocess.TimeoutExpired as late:
            return subprocess.CompletedProcess([], 124, (late.stdout or b"").decode(), (late.stderr or b"").decode())

    def ready(self, file: Path | None = None) -> None:
        done = self.cli("ready", "--config", file or self.file)
        assert done.returncode == 0, done.stdout + done.stderr

    def api(self) -> Api:
        described = self.cli("describe", "--config", self.file).stdout
        (self.root / "cluster.json").write_text(described)
        return Api(json.loads(described)["endpoints"], json.loads(described)["token"])

    def log(self, name: str) -> str:
        return (self.root / "logs" / f"{name}.log").read_text(errors="replace")


@contextlib.contextmanager
def folder() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="opr-", ignore_cleanup_errors=True) as name:
        yield Path(name)


@contextlib.contextmanager
def farm_in(root: Path, **options: Any) -> Iterator[Farm]:
    farm = Farm(root, **options)
    try:
        yield farm
    finally:
        farm.stop(kill=True)


def operate(farm: Farm, *words: object) -> str:
    by_config = words[0] in ("backup", "join")
    done = farm.cli(*words, *(("--config", farm.file) if by_config else ("--cluster", farm.root / "cluster.json")))
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def put_back(farm: Farm) -> None:
    """Steps 1 to 3 of "Restore the ledger"."""
    farm.stop()
    for name in farm.names("store", "coordinator"):
        (farm.root / name / "ledger-mark").unlink(missing_ok=True)
    for name in farm.names("ledger"):
        shutil.rmtree(farm.root / name)
        shutil.copytree(farm.root / "backup", farm.root / name)
    (farm.root / "ledger-a" / "accept-loss").touch()
