"""Runs the `slicefarm` command in a new process, which is forked from one that has only imported it.

A run needs a hundred references or more, and for a small scan the imports take longer than the work.
"""

import asyncio
import multiprocessing
import os
import sys
import threading
from multiprocessing.connection import wait
from multiprocessing.process import BaseProcess
from pathlib import Path

from slicefarm.cli import main

_ONE_THREAD = "checker.workload.one_thread"
_IMPORTED = [__name__, "slicefarm.cli.reconstruction", "slicefarm.sources.files", "typer._adapters", "numpy.ma"]
_polling = threading.Lock()
"""A start polls all other processes. If two threads read one's status, the second takes it for 255."""


async def run_slicefarm(arguments: list[str], log: Path) -> int | None:
    """Returns its exit status."""
    (context := multiprocessing.get_context("forkserver")).set_forkserver_preload([_ONE_THREAD, *_IMPORTED])
    return await asyncio.to_thread(_see_through, context.Process(target=_run, args=(arguments, log)))


def _see_through(process: BaseProcess) -> int | None:
    with _polling:
        process.start()
    wait([process.sentinel])
    with _polling:
        process.join()
        return process.exitcode


def _run(arguments: list[str], log: Path) -> None:
    with log.open("wb") as file:
        for descriptor in 1, 2:
            os.dup2(file.fileno(), descriptor)
    sys.argv[1:] = arguments
    main()
