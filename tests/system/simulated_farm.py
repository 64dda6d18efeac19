"""`Farm` in the simulator, and the fixtures of a blocking test that runs there. Only the simulator imports this."""

import asyncio
import contextlib
import inspect
import io
import time
from dataclasses import dataclass
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import msgspec
import pytest
import urllib3
import uvloop

from checker.lab.layout import Layout, Node
from checker.sim import disks, sockets
from checker.sim.cluster import Cluster
from checker.sim.network import Fault, network
from checker.sim.system import replace
from slicefarm.local.layout import numbered
from slicefarm.local.plan import LocalPlan
from slicefarm.model.config import ClusterConfig, WorkerSettings
from tests.plans import steady_plan
from tests.system.farm import Farm

_PASSED_ON = "capacities", "placement", "task_rows", "link_mb_s", "archive_after_s", "delete_after_s", "group_share"
_USUAL_STALL_S = next(it.default for it in msgspec.structs.fields(ClusterConfig) if it.name == "stall_after_s")
_NEED_REAL_NODES = "tier_workers", "s3_access", "shared_link", "store_cores", "view_cache_mb", "tls"


class _Blocking(io.RawIOBase):
    """A socket for `requests`. Its timeout is for each step, as a real one's is."""

    def __init__(self, inner, timeout_s):
        self._inner, self._timeout_s = inner, timeout_s

    @classmethod
    def dial(cls, address, timeout_s, **_):
        self = cls(sockets.Socket(), None)
        self.settimeout(timeout_s)
        with contextlib.suppress(BlockingIOError):
            self._inner.connect(address)
        self.wait_until("is_writable")
        self._inner.getpeername()
        return self

    def settimeout(self, timeout_s):
        self._timeout_s = timeout_s if isinstance(timeout_s, int | float) else 3600

    def wait_until(self, state):
        deadline = time.monotonic() + self._timeout_s
        while not self.has(state):
            if (left_s := deadline - time.monotonic()) <= 0:
                raise TimeoutError("timed out")
            sockets.wait_for_change(self._inner.fileno(), left_s)

    def has(self, state):
        return getattr(sockets.target_of(self._inner.fileno()), state)()

    def sendall(self, data):
        left = memoryview(data).cast("B")
        while left:
            self.wait_until("is_writable")
            left = left[self._inner.send(left) :]

    def readinto(self, room):
        self.wait_until("is_readable")
        return self._inner.recv_into(room)

    def readable(self):
        return True

    def makefile(self, _):
        """The connection ends when the last of those who share it lets go."""
        return io.BufferedReader(_Blocking(self._inner, self._timeout_s))

    def shutdown(self, how):
        self._inner.shutdown(how)

    def close(self):
        self._inner = None
        super().close()


@dataclass(frozen=True)
class _Planned(Layout):
    """The nodes of `slicefarm up`, but always with three ledger members."""

    plan: LocalPlan | None = None

    def nodes(self):
        plan = self.plan
        counts = {"ledger": 3, "coordinator": plan.coordinators, "store": plan.stores, "worker": plan.workers}
        nodes = [Node(it, role, it, rack=plan.rack_of(it)) for role in counts for it in numbered(role, counts[role])]
        for index in range(max(2, plan.workers) * (plan.placement == "nodes")):
            name = f"node-store-{index}"
            nodes.append(Node(name, "store", f"worker-{index}", zone="nodes", rack=plan.rack_of(name)))
        return nodes


class SimulatedFarm(Farm):
    def __init__(self, plan, keeps_bands):
        assert not any(getattr(plan, field) for field in _NEED_REAL_NODES)
        workers = plan.worker_settings or WorkerSettings()
        workers = msgspec.structs.replace(
            workers,
            cores=plan.worker_cores,
            reserve_mb=workers.reserve_mb or 0,
            gups=plan.gups or workers.gups,
            cache_mb=workers.cache_mb if keeps_bands else 0,
        )
        self.simulated = cluster = Cluster(
            _Planned(plan=plan, stall_after_s=plan.stall_after_s or _USUAL_STALL_S),
            workers=workers,
            archive_dir=plan.archive_dir and str(plan.archive_dir),
            **{field: getattr(plan, field) for field in _PASSED_ON},
        )
        if plan.link_mb_s:
            far = {machine for machine in cluster.machines if machine.startswith("worker")}
            near = cluster.machines.keys() - far
            for sources, targets in (far, near), (near, far):
                network.add(Fault(sources, targets, bytes_per_s=plan.link_mb_s * 1e6))
        cluster.start()
        asyncio.run(cluster.ready())
        nodes = [
            {"name": name, "role": node.role, "rack": node.rack, "data_dir": f"{disks.HERE}/{node.machine}/{name}"}
            for name, node in cluster.nodes.items()
        ]
        file = Path(disks.HERE, "cluster.json")
        with file.open("xb") as described:  # A test has one cluster.
            described.write(msgspec.json.encode(msgspec.to_builtins(cluster.access) | {"nodes": nodes}))
        super().__init__(file)

    def signal(self, name, number):
        cluster = self.simulated
        {SIGSTOP: cluster.pause, SIGCONT: cluster.resume, SIGKILL: cluster.kill}[number](name)

    def kill(self, name, number=SIGKILL):
        self.signal(name, number)

    def restart(self, name):
        self.simulated.start(name)


def _start_farm(keeps_bands):
    def start(begins_archive=True, **plan):
        farm = SimulatedFarm(steady_plan(**plan), keeps_bands)
        if begins_archive and (folder := plan.get("archive_dir")):
            farm.begin_archive(folder)
        return farm

    return start


def run(test, parameters, keeps_bands):
    """With the fixtures of its module, and the few others that mean something here."""
    replace(urllib3.util.connection, create_connection=_Blocking.dial)
    replace(urllib3.connection, wait_for_read=lambda blocking, timeout: blocking.has("is_readable"))
    replace(uvloop, new_event_loop=asyncio.new_event_loop)
    (folder := Path(disks.HERE, "tmp")).mkdir()
    known = {"start_farm": _start_farm(keeps_bands), "tmp_path": folder, "monkeypatch": pytest.MonkeyPatch()}
    known |= parameters

    def call(function):
        if inspect.isgeneratorfunction(function):
            return stack.enter_context(call(contextlib.contextmanager(function)))
        return function(**{name: value_of(name) for name in inspect.signature(function).parameters})

    def value_of(name):
        if name not in known:
            known[name] = call(inspect.unwrap(fixtures[name]))
        return known[name]

    fixtures = {"farm": lambda start_farm: start_farm(workers=2, worker_cores=2)} | test.__globals__
    with contextlib.ExitStack() as stack:
        call(test)
