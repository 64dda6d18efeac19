"""Calling a beamline's steps in processes of their own, each of which is kept for further calls."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
from collections import defaultdict
from collections.abc import Collection, Iterator
from multiprocessing.connection import Pipe
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from slicefarm.engine.steps.sample import digest_of, sample_for
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.steps import Code, Step, failed

PATIENCE_S, _PATIENCE_FACTOR = 20.0, 50
"""A call hangs once it has taken so long, and so many times as long as on the sample besides."""
_LOADING_S = 60.0
_TICK_S = 0.25
"""Waits are counted in these, so a pause of the whole machine counts as one."""
_ONE_THREAD = dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS"), "1")
"""Each core has its own process, and a sum's last bits may depend on the number of threads."""


class Host:
    """One process. A `Problem` from it with the code `FAILED` is the step's fault."""

    def __init__(self, step: Step) -> None:
        self._connection, far = Pipe()
        with far:
            command = [sys.executable, "-P", str(Path(__file__).with_name("host.py")), str(far.fileno())]
            self._process = subprocess.Popen(
                command, stdin=subprocess.PIPE, pass_fds=[far.fileno()], env=os.environ | _ONE_THREAD
            )

    def load(self, step: Step) -> tuple[str, Any, int]:
        """Its version, its stage and its margin."""
        with self._noting_its_end(step):
            self._connection.send((sys.path, step.name, step.values))
            self._wait(step, _LOADING_S)
            about: tuple[str, Any, int] | str = self._connection.recv()
        if isinstance(about, str):
            raise invalid(f"Step {step.name!r} {about}")
        return about

    def call(self, step: Step, stack: np.ndarray, patience_s: float) -> np.ndarray:
        """Once for each of the stack's arrays."""
        stack, results = np.ascontiguousarray(stack, np.float32), np.empty(stack.shape, np.float32)
        with self._noting_its_end(step):
            self._connection.send((stack.shape, step.values))
            self._connection.send_bytes(stack.reshape(-1).data)
            for result in results:
                self._wait(step, patience_s)
                if not self._connection.recv_bytes_into(result.reshape(-1)):
                    raise failed(step, self._connection.recv())
        return results

    def kill(self) -> None:
        """Any thread may call this. A call that is under way then raises."""
        self._process.kill()

    def close(self) -> None:
        with self._process, self._connection:
            self.kill()

    def _wait(self, step: Step, patience_s: float) -> None:
        if not any(self._connection.poll(_TICK_S) for _ in range(round(patience_s / _TICK_S))):
            raise failed(step, f"hung: it gave no answer in {patience_s:.0f} s.") from TimeoutError()

    @contextlib.contextmanager
    def _noting_its_end(self, step: Step) -> Iterator[None]:
        try:
            yield
        except (EOFError, OSError):
            self.kill()
            if (status := self._process.wait()) == -signal.SIGKILL:
                raise unavailable(f"Step {step.name!r} was killed, perhaps for lack of memory.") from None
            how = signal.strsignal(-status) if status < 0 else f"it ended its process with the status {status}"
            raise failed(step, f"crashed: {how}.") from None


def _require_as_tried(host: Host, step: Step, patience_s: float) -> None:
    """A new process loads whatever is installed by now."""
    found, tried = step.found, replace(step, values=step.found.values)
    if (version := host.load(step)[0]) != found.version:
        raise Problem(409, "conflict", f"Step {step.name!r} is now at version {version}, not {found.version}.")
    if found.digest and digest_of(host.call(tried, sample_for(found), patience_s)) != found.digest:
        how = "gives other bytes on the sample than when it was tried, so it has been replaced or is not deterministic"
        raise Problem(409, "conflict", f"Step {step.name!r} {how}.")


class Hosts:
    """As many as are called at once. Any thread may use it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._idle = defaultdict[Code, list[Host]](list)
        self._busy: dict[Host, Code | None] = {}
        """Each with its step's code, once that is known."""

    def call(self, step: Step, stack: np.ndarray) -> np.ndarray:
        with self._lock:
            kept = self._idle[step.code].pop() if self._idle[step.code] else None
        with self.using(host := kept or Host(step), step.code):
            patience_s = PATIENCE_S + _PATIENCE_FACTOR * step.found.seconds
            if not kept:
                _require_as_tried(host, step, patience_s)
            return host.call(step, stack, patience_s)

    @contextlib.contextmanager
    def using(self, host: Host, code: Code | None = None) -> Iterator[Host]:
        """With a `code`, it is kept afterwards, unless something went wrong."""
        with self._lock:
            self._busy[host] = code
        is_sound = False
        try:
            yield host
            is_sound = True
        finally:
            with self._lock:
                if (code := self._busy.pop(host, None)) and is_sound:
                    self._idle[code].append(host)
                else:
                    host.close()

    def keep_only(self, codes: Collection[Code | None] = ()) -> None:
        """Ends the others, also in the middle of a call."""
        with self._lock:
            for host in [host for code in self._idle.keys() - codes for host in self._idle.pop(code)]:
                host.close()
            for host in [host for host, code in self._busy.items() if code not in codes]:
                del self._busy[host]
                host.kill()
