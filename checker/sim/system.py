"""Puts the simulator in the place of the standard library's clock, chance, threads and sockets.

It must come before slicefarm is imported, which binds some of them by name. It cannot be undone.
"""

import asyncio
import contextlib
import fcntl
import gc
import importlib
import logging
import os
import queue
import random
import resource
import select
import socket
import sys
import threading
import time
import warnings
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import msgspec
import psutil

from checker.sim import sockets, threads
from checker.sim.kernel import kernel
from checker.sim.loop import Loop

_OPEN_FILES = 65536
_HASHED_IN_ORDER = ("slicefarm.", "checker.", "tests.", "aiohttp.", "asyncio.", "concurrent.")


def install() -> None:
    _install_clocks()
    _install_chance()
    _install_threads()
    _install_sockets()
    _install_machine()
    replace(msgspec.Struct, __hash__=_hash_of_struct)
    gc.disable()  # It would run one process's finalizers in another, at a moment that depends on all allocations.
    replace(gc, collect=lambda *_: 0)
    sys.unraisablehook = lambda raised: kernel.fail(f"{kernel.process.name} has ignored an error", raised.exc_value)
    warnings.simplefilter("error", RuntimeWarning)  # Among them is a coroutine that nobody awaited.
    logging.root.addHandler(_Log())
    logging.root.setLevel(logging.INFO)


def replace(owner: object, **stand_ins: object) -> None:
    """Raises if a name has gone, so that no stand-in is left out unnoticed."""
    for name, stand_in in stand_ins.items():
        getattr(owner, name)
        setattr(owner, name, stand_in)


def hash_without_addresses() -> None:
    """Call it after the imports. With equal hashes, a set's order depends only on what was done to it."""
    kinds: list[Any] = [object]
    while kinds:
        kinds += type.__subclasses__(kind := kinds.pop())
        is_ours = str(kind.__module__).startswith(_HASHED_IN_ORDER) and kind.__module__ != "checker.sim.kernel"
        if is_ours and kind.__hash__ in (object.__hash__, asyncio.Future.__hash__):
            with contextlib.suppress(TypeError):  # It is written in C.
                replace(kind, __hash__=int)  # That is called with no argument, and so gives 0.


def _hash_of_struct(struct: msgspec.Struct) -> int:
    """msgspec's own has the address of the class in it."""
    if not (config := struct.__struct_config__).eq:
        return 0
    if not config.frozen:
        raise TypeError(f"unhashable type: {type(struct).__name__!r}")
    return hash(msgspec.structs.astuple(struct))


def _install_clocks() -> None:
    real_gmtime = time.gmtime

    def monotonic() -> float:
        return kernel.read_clock() + kernel.process.machine.monotonic_offset_s

    def wall() -> float:
        return kernel.read_clock() + kernel.process.machine.wall_offset_s

    def clock_gettime(which: int) -> float:
        return kernel.threads[-which].cpu_s if which < 0 else wall() if which == time.CLOCK_REALTIME else monotonic()

    replace(
        time,
        monotonic=monotonic,
        perf_counter=monotonic,
        monotonic_ns=lambda: int(1e9 * monotonic()),
        time=wall,
        time_ns=lambda: int(1e9 * wall()),
        gmtime=lambda seconds=None: real_gmtime(wall() if seconds is None else seconds),
        clock_gettime=clock_gettime,
        pthread_getcpuclockid=lambda thread: -thread,
        process_time=lambda: kernel.process.cpu_s,
        thread_time=lambda: kernel.thread.cpu_s,
        sleep=kernel.sleep,
    )
    replace(threading, _time=monotonic)
    replace(queue, time=monotonic)


def _install_chance() -> None:
    """Each process has a stream of its own, for secrets too."""
    real_seed = random.Random.seed

    def of_process(name: str) -> Callable[..., Any]:
        return lambda *given, **named: getattr(kernel.process.random, name)(*given, **named)

    def seed(self: random.Random, given: Any = None, version: int = 2) -> None:
        real_seed(self, kernel.process.random.getrandbits(64) if given is None else given, version)

    methods = [name for name in random.__all__ if hasattr(random.Random, name)]
    replace(random, _urandom=of_process("randbytes"), **{name: of_process(name) for name in methods})
    replace(random.Random, seed=seed)
    replace(os, urandom=of_process("randbytes"))


def _install_threads() -> None:
    vars(threading)["_active"][kernel.outside.number] = threading.main_thread()  # A fork looks for it there.
    replace(
        threading,
        Thread=threads.Thread,
        Lock=threads.Lock,
        _allocate_lock=threads.Lock,
        _CRLock=None,  # Then `RLock` is the one in Python, which is built on those.
        get_ident=lambda: kernel.thread.number,
        current_thread=threads.current_thread,
    )
    replace(threading, local=importlib.reload(importlib.import_module("_threading_local")).local)
    replace(queue, SimpleQueue=threads.SimpleQueue)
    assert "concurrent.futures.thread" not in sys.modules, "It would have a real lock."


def _install_sockets() -> None:
    real_dup, real_ioctl = os.dup, fcntl.ioctl

    def dup(descriptor: int) -> int:
        if descriptor < sockets.FIRST_DESCRIPTOR:
            return real_dup(descriptor)
        return sockets.new_descriptor(sockets.target_of(descriptor))

    def ioctl(target: Any, *request: Any) -> Any:
        """Of a socket, it is only ever asked how much has yet to be acknowledged."""
        if not isinstance(target, sockets.Socket):
            return real_ioctl(target, *request)
        return sockets.target_of(target.fileno()).queued_bytes.to_bytes(4, sys.byteorder)

    replace(
        socket,
        socket=sockets.Socket,
        create_server=sockets.create_server,
        getaddrinfo=sockets.getaddrinfo,
        gethostname=lambda: kernel.process.machine.name,
        socketpair=sockets.socketpair,
        send_fds=sockets.send_fds,
        recv_fds=sockets.recv_fds,
    )
    replace(os, dup=dup)
    replace(fcntl, ioctl=ioctl)
    replace(select, poll=sockets.Poll)
    for module in (asyncio, asyncio.events):
        replace(module, new_event_loop=Loop, set_event_loop=lambda _: None)


def _install_machine() -> None:
    def memory() -> SimpleNamespace:
        return SimpleNamespace(total=(size := kernel.process.machine.memory_bytes), available=size // 2)

    def limits(kind: int) -> tuple[int, int]:
        return (limit := _OPEN_FILES if kind == resource.RLIMIT_NOFILE else resource.RLIM_INFINITY), limit

    used = SimpleNamespace(rss=100 << 20, data=200 << 20, vms=400 << 20)
    replace(psutil, virtual_memory=memory, Process=lambda: SimpleNamespace(memory_info=lambda: used))
    replace(resource, getrlimit=limits)
    replace(os, sched_getaffinity=lambda _: set(range(kernel.process.machine.cores)))
    replace(os, cpu_count=lambda: kernel.process.machine.cores, _exit=lambda _: kernel.process.exit())


class _Log(logging.Handler):
    """Nodes log a traceback only for what should never happen, and asyncio logs an error only for such things."""

    def handle(self, record: logging.LogRecord) -> bool:
        text = f"{kernel.process.name}: {record.getMessage()}"
        error = record.exc_info[1] if record.exc_info else None
        if error or (record.name == "asyncio" and record.levelno >= logging.ERROR):
            kernel.fail(text.partition("\n")[0], error)
        else:
            kernel.note(text) if record.levelno >= logging.WARNING else kernel.say(text)
        return True
