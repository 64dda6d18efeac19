"""A cluster on this machine whose nodes a benchmark starts one by one, or stands in for."""

import contextlib
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import psutil

from slicefarm.client import AsyncClient
from slicefarm.client.access import operator_access
from slicefarm.local.layout import lay_out
from slicefarm.local.limits import raise_open_file_limit
from slicefarm.local.plan import LocalPlan
from slicefarm.local.ports import Ports
from slicefarm.local.processes import Program, supervising
from slicefarm.model.config import ClusterConfig
from slicefarm.model.nodes import Node


@dataclass(frozen=True)
class BareCluster:
    folder: Path
    config: ClusterConfig
    _stack: contextlib.ExitStack
    ledgers: list[psutil.Process] = field(default_factory=list)

    @property
    def file(self) -> Path:
        return self.folder / "cluster.json"

    def start(self, role: str, name: str) -> psutil.Process:
        return self.run(name, "slicefarm", role, "--name", name)

    def run(self, name: str, module: str, *arguments: str, config: str = "cluster.toml") -> psutil.Process:
        argv = ["env", "OPENBLAS_NUM_THREADS=1", sys.executable, "-m", module]  # As the `slicefarm` command sets it.
        argv += [*arguments, "--config", str(self.folder / config)]
        program = Program(name, argv, self.folder / f"{name}.log")
        supervised = self._stack.enter_context(supervising([program], grace_s=0))
        while not supervised.all_running():
            pass
        return psutil.Process(program.pid)

    def client(self) -> AsyncClient:
        return AsyncClient.from_file(self.file)

    def outsider(self) -> Node:
        """The benchmark's own name towards the ledger."""
        (self.folder / "benchmark").mkdir(exist_ok=True)
        return Node(name="benchmark", port=0, data_dir=str(self.folder / "benchmark"))


@contextlib.contextmanager
def bare_cluster(plan: LocalPlan) -> Iterator[BareCluster]:
    """Only the ledger runs at first."""
    raise_open_file_limit()
    with tempfile.TemporaryDirectory(prefix="slicefarm-") as folder, Ports() as ports, contextlib.ExitStack() as stack:
        cluster = BareCluster(Path(folder), lay_out(Path(folder), plan, None, ports), stack)
        (cluster.folder / "cluster.toml").write_bytes(msgspec.toml.encode(cluster.config))
        cluster.file.write_bytes(msgspec.json.encode(operator_access(cluster.config)))
        cluster.ledgers.extend(cluster.start("ledger", node.name) for node in cluster.config.ledgers)
        yield cluster
