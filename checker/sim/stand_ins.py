"""The few parts of slicefarm that go round the standard library: native I/O, /proc, forks and timing the engine."""

import asyncio
import functools
import importlib
import os
import pickle
import pkgutil
import time
from typing import TYPE_CHECKING, Any

import numpy as np

import slicefarm
from checker.sim import sockets
from checker.sim.kernel import Process, kernel
from checker.sim.system import replace

if TYPE_CHECKING:
    from slicefarm.store.viewing.channel import Channel

_PACKAGES = "access", "archive", "blobs", "client", "coordinator", "engine", "ledger", "net", "store", "worker"
"""They are imported whole before the first seed, so that none has to."""
_CLOSING_ANGLES = 30
"""Closing a slice takes as long as adding so many of its projections."""


def install() -> None:
    """In the order of slicefarm's layers, since those above import these by name."""
    _install_in_net()
    _install_in_engine()
    for package in _PACKAGES:
        for module in pkgutil.walk_packages([f"{slicefarm.__path__[0]}/{package}"], f"slicefarm.{package}."):
            importlib.import_module(module.name)
    _install_in_nodes()


def _install_in_net() -> None:
    from slicefarm.net import _native, control_groups, cpus, threads

    assert (_native.FULL, _native.ENDED) == (sockets.FULL, sockets.ENDED)
    replace(_native, receive=sockets.receive, send=sockets.send)
    replace(cpus, machine_boot=lambda: f"{kernel.process.machine.name} {kernel.process.machine.boots}".encode())
    replace(cpus, own_cpus=cpus.own_cpus.__wrapped__)
    replace(control_groups, texts=lambda *_: iter(()))
    replace(threads, is_calm=lambda: kernel.process.pace() < 0.5)


def _install_in_engine() -> None:
    """A team's bytes do not depend on its size, and real threads would only cost time."""
    from checker.sim.steps import Host, require_installed
    from slicefarm import engine
    from slicefarm.engine import _native
    from slicefarm.engine.steps import hosts, trial

    replace(hosts, Host=Host)
    replace(trial, require_installed=require_installed)
    replace(_native, new_team=functools.partial(lambda real, _: real(1), _native.new_team))
    replace(engine, fingerprints=functools.partial(dict, engine.fingerprints()))


def _install_in_nodes() -> None:
    from slicefarm.coordinator.api import openapi
    from slicefarm.ledger import places
    from slicefarm.store.measuring import heartbeat
    from slicefarm.store.viewing.channel import Channel
    from slicefarm.worker import computing, spilling
    from slicefarm.worker.computing import Computer
    from slicefarm.worker.pieces import LocalSums

    real_add, real_close = LocalSums.add, LocalSums.close

    def add(self: LocalSums, kind: Any, frames: np.ndarray, measured_deg: Any) -> None:
        kernel.thread.compute(frames.size / kernel.process.machine.samples_per_s)
        real_add(self, kind, frames, measured_deg)

    def close(self: LocalSums, index: int, center: float, alone: bool = False) -> Any:
        kernel.thread.compute(_CLOSING_ANGLES * 2 * abs(center) / kernel.process.machine.samples_per_s)
        return real_close(self, index, center, alone)

    def probe(self: Computer) -> float:
        return self._cores * kernel.process.machine.samples_per_s / kernel.process.machine.slowness

    replace(LocalSums, add=add, close=close)
    replace(Computer, _probe_samples_per_s=probe)
    replace(computing, _burn_until=lambda deadline: kernel.thread.compute(max(0, deadline - time.monotonic())))
    replace(openapi, describe=lambda _: {})  # It would take longer than all the rest of a coordinator's start.
    replace(spilling, scratch_bytes=lambda *_: 0)
    replace(heartbeat, thread_runnable_s=lambda: kernel.thread.cpu_s)
    replace(places, _network_cards=lambda: [kernel.process.machine.name])
    replace(os, fork=_cannot_fork)
    replace(Channel, _fork_parent=_start_viewing_parent)


def _cannot_fork() -> None:
    raise AssertionError("A simulated process cannot fork.")


def _start_viewing_parent(channel: "Channel", far: sockets.Socket) -> None:
    """It starts a viewing process whenever something waits for one."""
    from slicefarm.store.viewing import process as viewing

    def start(name: str, work: Any) -> Process:
        (parent := kernel.process).children.append(child := Process(name, parent.machine))
        own = sockets.new_descriptor(target, child)
        child.start(lambda: work(sockets.Socket(fileno=own)))
        return child

    def view(own: Any) -> None:
        config, node, cores = pickle.loads(settings)
        asyncio.run(viewing._serve(config, node, cores, own))

    def be_parent(own: sockets.Socket) -> None:
        while not target.has_hung_up():
            if target.is_readable():
                child = start(f"{name} viewing", view)
                child.at_exit.append(kernel.thread.wake)
                kernel.thread.wait()
            else:
                sockets.wait_for_change(own.fileno())

    name, target, settings = kernel.process.name, sockets.target_of(far.fileno()), pickle.dumps(channel._settings)
    start(f"{name} viewing parent", be_parent)
