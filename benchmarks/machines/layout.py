"""Which machine runs what."""

import sys
from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.flags import flag
from slicefarm.client.access import operator_access
from slicefarm.local.processes import Program
from slicefarm.model.config import ClusterConfig, WorkerSettings
from slicefarm.model.nodes import LedgerNode, Node, Placement, StoreNode


def _hosts(text: str) -> tuple[str, ...]:
    return tuple(text.split(","))


@dataclass(frozen=True, kw_only=True)
class Layout:
    me: str = flag("", "this machine's host name, as the lists below give it")
    secret: str = flag("", "32 characters or more, the same everywhere")
    data_dir: Path = flag(None, "an empty folder on the disk to be used", Path)
    log_dir: Path = flag(None, "where node logs go", Path)
    observer: str = flag("", "the host that opens scans, reads and prints the figures")
    control: tuple[str, ...] = flag(None, "three hosts, each for a ledger member and a coordinator", _hosts)
    stores: tuple[str, ...] = flag(None, "hosts of the storage tier, separated by commas", _hosts)
    senders: tuple[str, ...] = flag(None, "hosts that play the detector", _hosts)
    workers: tuple[str, ...] = flag(None, "hosts on the far side of the link", _hosts)
    workers_each: int = flag(1, "workers on each of those hosts; several get one core each")
    racks: int = flag(0, "deal the hosts of each list to so many racks, in turn")
    port: int = flag(7100, "the first of five ports")
    placement: Placement = flag("tier", "tier or nodes")
    link_mb_s: float | None = flag(None, "tells admission the link's rate; cap the link from outside", float)
    plain: bool = flag(False, "turn TLS off")
    task_rows: int | None = flag(None, "rows in a lease", int)
    chunk_angles: int | None = flag(None, "angles fetched and computed at a time", int)
    prefetch_chunks: int | None = flag(None, "how far fetching may run ahead of computing", int)
    node_module: str = flag("slicefarm", "the module that runs a node; an experiment may replace it")

    @property
    def hosts(self) -> set[str]:
        return {self.observer, *self.control, *self.stores, *self.senders, *self.workers}

    @property
    def rack_by_host(self) -> dict[str, str]:
        lists = (self.workers, self.stores, self.control) if self.racks else ()
        return {host: f"rack-{number % self.racks}" for hosts in lists for number, host in enumerate(hosts)}

    @property
    def worker_hosts(self) -> dict[str, str]:
        """By each worker's name, as the coordinator knows it."""
        return {host + suffix: host for host in self.workers for suffix in self._worker_suffixes}

    @property
    def _worker_suffixes(self) -> list[str]:
        return ["", *(f"-{number}" for number in range(1, self.workers_each))]

    @property
    def cluster_file(self) -> Path:
        return self.data_dir / "cluster.json"

    def config(self, gups: float | None) -> ClusterConfig:
        def place(role: str, host: str, port: int) -> dict[str, object]:
            where = {"host": host, "rack": self.rack_by_host.get(host), "port": port}
            return {"name": f"{role}-{host}", "data_dir": str(self.data_dir / role), **where}

        stores = [place("store", host, self.port + 3) for host in self.stores]
        if self.placement == "nodes":
            stores += [place("store", host, self.port + 3) | {"zone": "nodes"} for host in self.workers]
        ledgers = [place("ledger", host, self.port) | {"peer_port": self.port + 1} for host in self.control]
        return ClusterConfig(
            secret=self.secret,
            ledgers=msgspec.convert(ledgers, list[LedgerNode]),
            coordinators=msgspec.convert([place("coordinator", h, self.port + 2) for h in self.control], list[Node]),
            stores=msgspec.convert(stores, list[StoreNode]),
            workers=WorkerSettings(gups=gups, chunk_angles=self.chunk_angles, prefetch_chunks=self.prefetch_chunks),
            tls=not self.plain,
            placement=self.placement,
            link_mb_s=self.link_mb_s,
            task_rows=self.task_rows,
        )

    def prepare(self, gups: float | None) -> list[Program]:
        """Writes the configuration and cluster.json, and returns this machine's nodes."""
        config, config_file = self.config(gups), self.data_dir / "config.toml"
        for folder in (self.data_dir, self.log_dir):
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        config_file.write_bytes(msgspec.toml.encode(config))
        self.cluster_file.write_bytes(msgspec.json.encode(operator_access(config)))
        roles = {node.name.partition("-")[0]: node.name for node in config.nodes if node.host == self.me}
        suffixes = self._worker_suffixes if self.me in self.workers else []
        roles |= {f"worker{suffix}": self.me + suffix for suffix in suffixes}
        pins = {f"worker{suffix}": ["taskset", "-c", str(core)] for core, suffix in enumerate(suffixes) if suffixes[1:]}
        command, flags = [sys.executable, "-m", self.node_module], ["--config", str(config_file), "--name"]
        return [
            Program(
                role,
                [*pins.get(role, []), *command, role.partition("-")[0], *flags, name],
                self.log_dir / f"{role}.log",
            )
            for role, name in roles.items()
        ]

    def __str__(self) -> str:
        workers, security = len(self.workers) * self.workers_each, "no TLS" if self.plain else "TLS"
        return f"{workers} workers and {len(self.stores)} stores, placement {self.placement}, {security}"
