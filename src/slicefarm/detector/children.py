"""Running jobs in child processes, since one interpreter cannot make or send frames on many cores."""

import contextlib
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Sequence
from multiprocessing.connection import Connection, wait
from multiprocessing.context import ForkContext, SpawnContext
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
    results: dict[Child, T] = {}
    children = []
    with contextlib.ExitStack() as cleanup:
        for job in jobs:
            children.append(child := cleanup.enter_context(contextlib.closing(Child(job))))
            if in_background and child.process.pid:
                os.setpriority(os.PRIO_PROCESS, child.process.pid, _LOWEST_PRIORITY)
        while waiting := [child for child in children if child not in results]:
            ready = wait([child.receiver for child in waiting])
            results |= {child: child.result() for child in waiting if child.receiver in ready}
    return [results[child] for child in children]


class Child:
    """One job's process. It ends when this one does."""

    def __init__(self, job: Callable[[], object], context: SpawnContext | ForkContext = SPAWN) -> None:
        self.receiver, sender = context.Pipe(duplex=False)
        with sender:
            self.process = context.Process(target=_run, args=(job, sender))
            self.process.start()

    def result(self) -> Any:
        try:
            result = self.receiver.recv()
        except EOFError:
            raise Problem(500, "child_died", "A child process died. Is this machine short of memory?") from None
        if isinstance(result, Problem):
            raise result
        return result

    def close(self) -> None:
        self.process.kill()
        self.process.join()
        self.process.close()
        self.receiver.close()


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
