"""The simulator's own process. It imports everything once, and then forks for each seed.

So every seed begins in the same state, whichever ran before it, and leaves nothing to tidy up.
"""

import asyncio
import ctypes
import functools
import gc
import os
import pkgutil
import shutil
import signal
import sys
import tempfile
import traceback
from collections.abc import Callable, Coroutine
from pathlib import Path
from time import process_time
from typing import Any, NoReturn

import msgspec

from checker.sim import disks, stand_ins, system
from checker.sim.kernel import Process, kernel
from checker.sim.launch import Job, Outcome
from checker.sim.network import network
from slicefarm.local.limits import raise_open_file_limit

Scenario = Callable[[], Coroutine[Any, Any, object]]

_fork, _exit, _collect_garbage = os.fork, os._exit, gc.collect
"""These and `process_time` are the real ones."""
_PR_SET_PDEATHSIG = 1
_MOST_SIMULATED_S, _MOST_CPU_S = 7200, 600


def main() -> NoReturn:
    """Python's own ending would wait for threads that it no longer knows."""
    try:
        _run_seeds(msgspec.json.decode(sys.stdin.buffer.read(), type=Job))
    except BaseException:
        traceback.print_exc()
        _exit(1)
    _exit(0)


def _run_seeds(job: Job) -> None:
    answers = os.fdopen(os.dup(1), "wb", buffering=0)
    os.dup2(2, 1)
    os.umask(0o022)
    raise_open_file_limit()  # Killed nodes keep their real files open.
    os.chdir(tempfile.mkdtemp(dir=job.folder))  # The disks take all files under the current folder for their own.
    system.install()
    disks.install()
    stand_ins.install()
    disks.install_in_product()
    scenario = functools.partial(pkgutil.resolve_name(job.scenario), **job.arguments)
    system.hash_without_addresses()
    waiting, running, ended, told = list(enumerate(job.seeds))[::-1], dict[int, int](), dict[int, bytes](), 0

    def end(*_: object) -> NoReturn:
        for child in running:
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)
        shutil.rmtree(job.folder, ignore_errors=True)
        _exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, end)
    _end_with_parent(signal.SIGTERM)
    while waiting or running:
        while waiting and len(running) < job.jobs:
            place, seed = waiting.pop()
            running[_fork() or _run_seed(job, scenario, seed, Path(job.folder, str(place)))] = place
        child, status = os.wait()
        place = running.pop(child)
        ended[place] = _collect(job.seeds[place], Path(job.folder, str(place)), status)
        while told in ended:
            answers.write(ended.pop(told) + b"\n")
            told += 1


def _end_with_parent(by: signal.Signals) -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, by)


def _collect(seed: int, folder: Path, status: int) -> bytes:
    shutil.rmtree(folder, ignore_errors=True)
    if not status:
        return folder.with_suffix(".json").read_bytes()
    failure = f"The simulator has ended with status {os.waitstatus_to_exitcode(status)}."
    return msgspec.json.encode(Outcome(seed, "none", 0, 0, [failure], []))


def _run_seed(job: Job, scenario: Scenario, seed: int, folder: Path) -> NoReturn:
    def tell() -> NoReturn:
        outcome = Outcome(seed, kernel.digest.hexdigest(), kernel.now, process_time(), kernel.failures, kernel.story)
        answer.write(msgspec.json.encode(outcome))
        for file in filter(None, [answer, kernel.tracing, sys.stdout, sys.stderr]):
            file.flush()
        _exit(0)

    def give_up(*_: object) -> None:
        kernel.fail(f"{kernel.process.name} still computes after {_MOST_CPU_S} s:\n{''.join(traceback.format_stack())}")
        tell()

    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    _end_with_parent(signal.SIGKILL)
    answer = folder.with_suffix(".json").open("wb")
    kernel.seed, kernel.now, kernel.log = seed, 0.0, sys.stderr if job.logs else None
    trace = Path(job.traces or job.folder, f"{seed}.trace").open("w")  # noqa: SIM115
    kernel.tracing = trace if job.traces else None  # It is open either way, since nodes can see descriptors' numbers.
    folder.mkdir()
    os.chdir(folder)
    signal.signal(signal.SIGVTALRM, give_up)
    signal.setitimer(signal.ITIMER_VIRTUAL, _MOST_CPU_S)
    network.lay_out()
    client = Process("client", network.machine("client"))
    client.start(lambda: asyncio.new_event_loop().run_until_complete(scenario()))
    gc.freeze()
    kernel.run(client, _MOST_SIMULATED_S)
    _collect_garbage()  # Only then does a task tell of an error that nobody has asked it for.
    tell()
