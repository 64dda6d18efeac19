"""The near end of one process in which a step runs. `host.py` is the far end."""

import contextlib
import logging
import math
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from multiprocessing.connection import Pipe
from pathlib import Path
from typing import IO, NamedTuple

import numpy as np
import psutil

from slicefarm.engine.steps.host import STOPS
from slicefarm.engine.steps.turns import TICK_S
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.steps import REPLACED, Stage, Step, failed

log = logging.getLogger(__name__)

_LOADING_S = 60.0
_MOST_LINES, _MOST_LINE_BYTES = 100, 1000
_ONE_THREAD = dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS"), "1")
"""Each core has its own process, and a sum's last bits may depend on the number of threads."""


class About(NamedTuple):
    version: str
    stage: Stage
    margin_rows: int
    code: str


class Host:
    """A `Problem` from it with the code `FAILED` is the step's fault. Whatever the step starts ends with it."""

    def __init__(self, name: str) -> None:
        self.name, self.size_bytes = name, 0
        self.about: About | None = None
        self.digests: dict[str, str] = {}
        """Of its results on the samples, by `trial_key`."""
        self.called_at_s = -math.inf
        """For a scan, and not for a trial."""
        self.is_irreplaceable = False
        """Other code has been installed since it was loaded."""
        self.on_wait: Callable[[float], None] = lambda _: None
        self._may_run = True
        self._connection, far = Pipe()
        before = signal.pthread_sigmask(signal.SIG_BLOCK, STOPS)  # It inherits that, and so is safe from its start.
        try:
            with far:
                self._process = subprocess.Popen(
                    [sys.executable, "-P", "-u", str(Path(__file__).with_name("host.py")), str(far.fileno())],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                    pass_fds=[far.fileno()],
                    env=os.environ | _ONE_THREAD,
                    process_group=0,
                )
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, before)
        output, self._process.stdout = self._process.stdout, None
        threading.Thread(target=_log_output, args=(name, output), daemon=True).start()

    def load(self, step: Step) -> About:
        with self._noting_its_end(step):
            self._connection.send((sys.path, step.name, step.values))
            self._wait(step, _LOADING_S)
            about = self._connection.recv()
        if isinstance(about, str):
            raise invalid(f"Step {step.name!r} {about}")
        self.about = About(*about)
        return self.about

    def call(self, step: Step, stack: np.ndarray, patience_s: float) -> np.ndarray:
        """Once for each of the stack's arrays."""
        stack, results = np.ascontiguousarray(stack, np.float32), np.empty(stack.shape, np.float32)
        with self._noting_its_end(step):
            self._connection.send((stack.shape, step.values))
            self._connection.send_bytes(stack.reshape(-1).data)
            for result in results:
                self._wait(step, patience_s)
                if not self._connection.recv_bytes_into(result.reshape(-1)):
                    why = self._connection.recv()
                    raise failed(step, why) if why else replaced(step, "has been replaced while it ran")
        return results

    def measure(self) -> None:
        self.size_bytes = psutil.Process(self._process.pid).memory_info().rss

    def run(self, may_run: bool) -> None:
        if may_run != self._may_run:
            self._may_run = may_run
            self._signal(signal.SIGCONT if may_run else signal.SIGSTOP)

    def kill(self) -> None:
        """Any thread may call this. A call that is under way then raises."""
        self._signal(signal.SIGKILL)

    def close(self) -> None:
        with self._process, self._connection:
            self.kill()

    @property
    def has_ended(self) -> bool:
        return bool(self._end(os.WNOHANG))

    def _signal(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, number)

    def _end(self, flags: int = 0) -> "os.waitid_result | None":
        """Only `close` reaps it, so that its group's number stays its own."""
        return os.waitid(os.P_PID, self._process.pid, os.WEXITED | os.WNOWAIT | flags)

    def _wait(self, step: Step, patience_s: float) -> None:
        """Waits are counted in ticks, so a pause of the whole machine counts as one. Its own pauses do not count."""
        waited_s = 0.0
        while not self._connection.poll(TICK_S):
            if self.has_ended:  # Its children may keep the connection open.
                raise EOFError
            if (waited_s := waited_s + TICK_S * self._may_run) >= patience_s:
                raise failed(step, f"hung: it gave no answer in {patience_s:.0f} s.") from TimeoutError()
            self.on_wait(waited_s)
        self.on_wait(0)

    @contextlib.contextmanager
    def _noting_its_end(self, step: Step) -> Iterator[None]:
        try:
            yield
        except (EOFError, OSError):
            self.kill()
            end = self._end()
            assert end
            if end.si_code == os.CLD_EXITED:
                raise failed(step, f"crashed: it ended its process with the status {end.si_status}.") from None
            if end.si_status in (signal.SIGKILL, signal.SIGHUP, *STOPS):
                raise unavailable(f"Step {step.name!r} was killed, perhaps for lack of memory.") from None
            raise failed(step, f"crashed: {signal.strsignal(end.si_status)}.") from None


def replaced(step: Step, how: str) -> Problem:
    return Problem(409, REPLACED, f"Step {step.name!r} {how}.")


def _log_output(name: str, output: IO[bytes]) -> None:
    with output:
        for number, line in enumerate(iter(lambda: output.readline(_MOST_LINE_BYTES), b"")):
            if number < _MOST_LINES:
                text = line.decode(errors="replace").rstrip()
                log.warning("Step %r says: %r", name, text, extra={"event": "step_output"})
