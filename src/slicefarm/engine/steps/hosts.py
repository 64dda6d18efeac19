"""Calling a beamline's steps in processes of their own, which are kept for further calls as far as memory allows."""

import contextlib
import copy
import math
import threading
import time
from collections import Counter
from collections.abc import Collection, Hashable, Iterator
from functools import partial

import numpy as np
from msgspec.structs import replace

from slicefarm.engine.steps.process import Host, replaced
from slicefarm.engine.steps.sample import digest_of, sample_for, trial_key
from slicefarm.engine.steps.turns import Turn, Turns
from slicefarm.model.errors import Problem
from slicefarm.model.steps import REPLACED, Step

PATIENCE_S, _PATIENCE_FACTOR = 20.0, 50
"""A call hangs once it has taken so long, and so many times as long as on the sample besides."""
DUE_S, _DUE_FACTOR = 1.0, 2
"""Likewise, it is overdue."""
LEAST_PROCESS_BYTES = 50e6
_LOOK_S, _IN_USE_S = 0.005, 30.0


class Hosts:
    """Any thread may use it. Idle processes are ended while all together take more than `most_bytes`.

    A step that is in use keeps one for each core, or else a scan's steps would end each other's at every call.
    """

    def __init__(self, most_bytes: float = math.inf, cores: float = math.inf) -> None:
        self.turns, self.most_bytes, self._cores = Turns(), most_bytes, cores
        self._lock, self._idle, self._busy = threading.Lock(), list[Host](), set[Host]()
        self._owner: Hashable = None

    def of(self, owner: Hashable) -> "Hosts":
        """The same processes, for calls that take this owner's turn."""
        own = copy.copy(self)
        own._owner = owner
        return own

    def sizes_bytes(self) -> list[float]:
        with self._lock:
            return [max(LEAST_PROCESS_BYTES, host.size_bytes) for host in (*self._idle, *self._busy)]

    def call(self, step: Step, stack: np.ndarray) -> np.ndarray:
        """Only ever with the code that was tried. Once that is replaced, the processes that still have it serve."""
        patience_s = PATIENCE_S + _PATIENCE_FACTOR * step.found.seconds
        while True:
            try:
                with self.turn(DUE_S + _DUE_FACTOR * step.found.seconds) as turn:
                    self.turns.wait_for(turn)
                    kept = self._kept_for(step, turn)
                    with self.using(host := kept or self.started(step, turn), turn):
                        if _is_as_tried(host, step, patience_s):
                            results, host.called_at_s = host.call(step, stack, patience_s), time.monotonic()
                            return results
            except Problem as problem:
                if turn.gives_way or (problem.code == REPLACED and self._keep_the_last(step)):
                    continue
                raise
            if not kept:
                how = "gives other bytes on the sample than when it was tried"
                raise Problem(
                    409, "conflict", f"Step {step.name!r} {how}, so it has been replaced or is not deterministic."
                )

    def turn(self, due_s: float) -> contextlib.AbstractContextManager[Turn]:
        return self.turns.taking(self._owner, due_s)

    def started(self, step: Step, turn: Turn) -> Host:
        self.turns.wait_for(turn)
        return Host(step.name)

    @contextlib.contextmanager
    def using(self, host: Host, turn: Turn) -> Iterator[Host]:
        """It is kept afterwards, unless something went wrong."""
        with self._lock:
            self._busy.add(host)
            self._trim()
        is_sound, host.on_wait = False, partial(self.turns.waited, turn)
        try:
            self.turns.attach(turn, host)
            yield host
            host.measure()
            self.turns.attach(turn, None)
            is_sound = True
        finally:
            self.turns.detach(turn)
            with self._lock:
                self._busy.remove(host)
                self._idle.append(host) if is_sound else host.close()
                self._trim()

    def keep_only(self, steps: Collection[Step] = ()) -> None:
        """Ends the idle processes of all other code."""
        with self._lock:
            for host in [host for host in self._idle if not any(_has_code_of(host, step) for step in steps)]:
                self._end(host)
            self._trim()

    def close(self) -> None:
        """Ends all, also in the middle of a call."""
        self.turns.line_up({})
        self.keep_only()

    def _kept_for(self, step: Step, turn: Turn) -> Host | None:
        """None if a new one should be started."""
        key = trial_key(step)
        while True:
            with self._lock:
                alike = self._fit_for(step)
                if idle := [host for host in reversed(alike) if host not in self._busy]:
                    if (host := max(idle, key=lambda host: key in host.digests)).has_ended:
                        self._end(host)
                        continue
                    self._idle.remove(host)
                    self._busy.add(host)
                    return host
                if not any(host.is_irreplaceable for host in alike):
                    return None
            time.sleep(_LOOK_S)
            self.turns.waited(turn, math.inf)  # The one that it waits for may need its core.
            self.turns.attach(turn, None)

    def _keep_the_last(self, step: Step) -> bool:
        """Returns whether any still have its code."""
        with self._lock:
            for host in (alike := self._fit_for(step)):
                host.is_irreplaceable = True
        return bool(alike)

    def _fit_for(self, step: Step) -> list[Host]:
        key, digest, hosts = trial_key(step), step.found.digest, (*self._busy, *self._idle)
        return [host for host in hosts if _has_code_of(host, step) and host.digests.get(key, digest) == digest]

    def _trim(self) -> None:
        """The last process with some code goes last, since that code may be gone by the time that it is needed."""
        while self._idle:
            every, since_s = (*self._idle, *self._busy), time.monotonic() - _IN_USE_S
            counts = Counter((host.name, host.about) for host in self._idle)
            is_short = sum(max(LEAST_PROCESS_BYTES, host.size_bytes) for host in every) > self.most_bytes
            spare = [
                host
                for host in self._idle
                if (count := counts[host.name, host.about]) > self._cores + 1
                or (is_short and len(every) > 1 and (count > self._cores or host.called_at_s < since_s))
            ]
            if not spare:
                return
            self._end(max(spare, key=lambda host: counts[host.name, host.about]))

    def _end(self, host: Host) -> None:
        self._idle.remove(host)
        host.close()


def _has_code_of(host: Host, step: Step) -> bool:
    about, found = host.about, step.found
    return bool(about and (host.name, about.version) == (step.name, found.version) and found.code in ("", about.code))


def _is_as_tried(host: Host, step: Step, patience_s: float) -> bool:
    """A new process loads whatever is installed by now. A kept one may remember the values of earlier calls."""
    found, key = step.found, trial_key(step)
    if not host.about:
        try:
            version = host.load(step).version
        except Problem as problem:
            if problem.code != "invalid":
                raise
            raise replaced(step, f"is no longer as it was tried: {problem.detail.rstrip('.')}") from None
        if version != found.version:
            raise replaced(step, f"is now at version {version}, not {found.version}")
        if not _has_code_of(host, step):
            raise replaced(step, "has been replaced by other code of the same version")
    if found.digest and key not in host.digests:
        host.digests[key] = digest_of(host.call(replace(step, values=found.values), sample_for(found), patience_s))
    return host.digests.get(key, "") == found.digest
