"""Running jobs in child processes, since one interpreter cannot make or send frames on many cores."""

import contextlib
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Sequence
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from typing import Any, TypeVar, cast

from slicefarm.model.errors import Problem

T = TypeVar("T")

_LOWEST_PRIORITY = 19
SPAWN = multiprocessing.get_context("spawn")  # Forking is not safe beside an event loop's threads.


def run_in_children(jobs: Sequence[Callable[[], T]], in_background: bool = False) -> list[T]:
    """Runs each job in a process of its own. They all end when one fails, or when this process does.

    A process pool offers neither, and cannot pass a barrier to a job.
    """
    results: dict[object, T] = {}
    receivers = []
    with contextlib.ExitStack() as cleanup:
        for job in jobs:
            receiver, sender = SPAWN.Pipe(duplex=False)
            receivers.append(cleanup.enter_context(receiver))
            with sender:
                child = SPAWN.Process(target=_run, args=(job, sender))
                child.start()
            if in_background and child.pid:
                os.setpriority(os.PRIO_PROCESS, child.pid, _LOWEST_PRIORITY)
            cleanup.callback(child.join)
            cleanup.callback(child.kill)
        while waiting := [receiver for receiver in receivers if receiver not in results]:
            for ready in wait(waiting):
                results[ready] = _receive(cast(Connection, ready))
    return [results[receiver] for receiver in receivers]


def _receive(receiver: Connection) -> Any:
    try:
        result = receiver.recv()
    except EOFError:
        raise Problem(500, "child_died", "A child process died. Is this machine short of memory?") from None
    if isinstance(result, Problem):
        raise result
    return result


def _run(job: Callable[[], object], sender: Connection) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is for the parent, which then ends its children.
    threading.Thread(target=_end_with_parent, daemon=True).start()
    try:
        sender.send(job())
    except Problem as problem:
        sender.send(problem)


def _end_with_parent() -> None:
    cast(BaseProcess, multiprocessing.parent_process()).join()
    os._exit(1)
