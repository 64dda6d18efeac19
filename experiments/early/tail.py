"""benchmarks.tail, with the same flags, by one of four routes across the link. It needs --link-mb-s.

ordinary: slices cross after the last frame.
tiles:    finished tiles cross during the scan, to finishers in the tier.
sums:     partial sums in real space cross late in the scan, to finishers, and the remainders after it.
tier:     workers in the tier compute a share of the rows, which then never cross.
"""

import contextlib
import json
import os
import secrets
import signal
import socket
import sys
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from unittest.mock import patch

import msgspec

from benchmarks import tail
from benchmarks.flags import flag, parser_for, run
from benchmarks.observer import Watching
from benchmarks.workload import Workload
from experiments.after_scan.tail import nodes_run_by
from experiments.early.setting import TIER_PREFIX, VARIABLE, Setting
from experiments.early.worker import FINISHED
from slicefarm import Client
from slicefarm.local import cluster as local
from slicefarm.local.folder import write_private
from slicefarm.local.ports import HOST, Ports
from slicefarm.local.processes import Program, supervising
from slicefarm.model.config import Node, load_config
from slicefarm.model.errors import Problem, invalid

_MODULES = {"slicefarm": "experiments.early", "slicefarm.local.relay": "experiments.early.relay"}
_POLL_S = 0.05


@dataclass(frozen=True, kw_only=True)
class Cluster(tail.Cluster):
    route: str = flag("tiles", "ordinary, tiles, sums or tier")
    tier_nodes: int = flag(4, "finishers, or workers in the tier")
    tier_cores: int = flag(1, "cores of each")
    tier_share: float = flag(0.625, "of the rows, by the route tier")
    kill: str | None = flag(None, "the name of a node to kill, such as worker-1 or tier-1", str)
    kill_before: int = flag(50, "how many frames the first scan still lacks then")

    @contextlib.contextmanager
    def running(self, gups: float | None) -> Iterator[Path]:
        if self.route not in ("ordinary", "tiles", "sums", "tier") or not self.link_mb_s or self.cluster:
            raise invalid("Give --route as ordinary, tiles, sums or tier, a --link-mb-s, and no --cluster.")
        names = [f"{TIER_PREFIX}{n}" for n in range(self.tier_nodes * (self.route != "ordinary"))]
        with contextlib.ExitStack() as stack:
            ports = stack.enter_context(Ports())
            finishers = [Node(name=n, port=ports.claim_any(), data_dir=n) for n in names if self.route != "tier"]
            relays = {node.url: f"http://{HOST}:{ports.claim_any()}" for node in finishers}
            stack.enter_context(
                _our_nodes(Setting(self.route, finishers, relays, secrets.token_hex(16), self.tier_share))
            )
            file = stack.enter_context(super().running(gups))
            description = json.loads(file.read_bytes())
            programs = self._tier_programs(names, description, file.parent, gups)
            processes = stack.enter_context(supervising(programs))
            while not processes.all_running() or not _serve(file, finishers, names):
                time.sleep(_POLL_S)
            description["nodes"] += [{"name": p.name, "role": "tier", "pid": p.pid, "argv": p.argv} for p in programs]
            write_private(file, json.dumps(description).encode())
            if self.kill:
                pids = {node["name"]: node["pid"] for node in description["nodes"]}
                if self.kill not in pids:
                    raise invalid(f"--kill must be one of {', '.join(pids)}.")
                stack.enter_context(_killing(file, pids[self.kill], self.kill_before))
            yield file
            print(f"Finishers made {times_logged(file, FINISHED)} slices", file=sys.stderr)

    def _tier_programs(self, names: list[str], description: dict, folder: Path, gups: float | None) -> list[Program]:
        """They get the workers' configuration without its relays, since they are on the stores' side."""
        argv = next(node["argv"] for node in description["nodes"] if node["role"] == "worker")
        config, file = load_config(Path(argv[argv.index("--config") + 1])), folder / "tier.toml"
        write_private(file, msgspec.toml.encode(msgspec.structs.replace(config, relays={})))
        module = ["experiments.early.finisher"] if self.route != "tier" else ["slicefarm", "worker"]
        command = [sys.executable, "-m", *module, "--config", str(file), "--cores", str(self.tier_cores), "--name"]
        return [Program(name, [*command, name], folder / "logs" / f"{name}.log") for name in names]

    def __str__(self) -> str:
        tier = f", with {self.tier_nodes} x {self.tier_cores} cores in the tier" * (self.route != "ordinary")
        killed = f", {self.kill} killed {self.kill_before} frames before the end" * bool(self.kill)
        return f"{super().__str__()}, route {self.route}{tier}{killed}"


def times_logged(cluster: Path, line: str) -> int:
    return sum(log.read_text().count(line) for log in cluster.parent.glob("logs/worker*.log"))


@contextlib.contextmanager
def _our_nodes(setting: Setting) -> Iterator[None]:
    def program(name: str, argv: list[str], log_file: Path) -> Program:
        return Program(name, [_MODULES.get(word, word) for word in argv], log_file)

    with (
        nodes_run_by(_MODULES["slicefarm"]),
        patch.dict(os.environ, {VARIABLE: msgspec.json.encode(setting).decode()}),
        patch.object(local, "Program", program),
    ):
        yield


def _serve(cluster: Path, finishers: list[Node], names: list[str]) -> bool:
    def listens(node: Node) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((node.host, node.port)) == 0

    with Client.from_file(cluster) as client:
        workers = {worker.name for worker in client.cluster().workers}
    return set(names) <= workers | {node.name for node in finishers if listens(node)}


@contextlib.contextmanager
def _killing(cluster: Path, pid: int, frames_before: int) -> Iterator[None]:
    def watch() -> None:
        with Client.from_file(cluster) as client:
            while not over.wait(_POLL_S):
                with contextlib.suppress(Problem):  # The scan is not open yet.
                    status = client.status(Workload().series[0].name)
                    if status.frames - status.saved_frames <= frames_before:
                        signal.pidfd_send_signal(process, signal.SIGKILL)
                        print(f"Killed with {status.frames - status.saved_frames} frames to go", file=sys.stderr)
                        return

    over, process, watcher = threading.Event(), os.pidfd_open(pid), threading.Thread(target=watch)
    watcher.start()
    try:
        yield
    finally:
        over.set()
        watcher.join()
        os.close(process)


if __name__ == "__main__":
    parser = parser_for(__doc__, Workload, Cluster, Watching)
    parser.set_defaults(senders=None, memory_gb=None)
    with patch.object(tail, "Cluster", Cluster):
        run(parser, tail._measure)
