"""The program in which one step of a beamline's runs, so that its hanging or crashing harms nothing else.

`hosts.py` starts it as a script, and it imports nothing of slicefarm, which would take longer than all the rest.
"""

import contextlib
import fcntl
import importlib.metadata
import inspect
import os
import signal
import sys
import traceback
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import Any

import numpy as np

GROUP = "slicefarm.steps"
_MOST_CHARACTERS = 1000
_STAGES, _MOST_MARGIN_ROWS = ("projection", "sinogram", "slice"), 256


def loaded(name: str, values: dict[str, Any]) -> Any:
    """The step, or in words why it cannot be called with these values."""
    every = importlib.metadata.entry_points(group=GROUP)
    if not (entries := every.select(name=name)):
        return f"is not installed. The steps are: {', '.join(sorted(every.names)) or 'none'}."
    if len(places := sorted({entry.value for entry in entries})) > 1:
        return f"is installed twice, as {' and '.join(places)}."
    try:
        step = entries[name].load()
    except BaseException as error:
        return f"cannot be loaded: {_told(error)}"
    margin = getattr(step, "margin_rows", 0)
    if not (callable(step) and hasattr(step, "version") and getattr(step, "stage", None) in _STAGES):
        return f"must be a function with a `version`, and with a `stage` that is one of {', '.join(_STAGES)}."
    if margin not in range(1 + _MOST_MARGIN_ROWS * (step.stage == "projection")):
        return f"has margin_rows {margin!r}. That is from 0 to {_MOST_MARGIN_ROWS}, and only for steps on projections."
    try:
        with contextlib.suppress(ValueError):  # A compiled function may have no signature.
            inspect.signature(step).bind(None, **values)
    except TypeError as error:
        return f"does not take these values: {error}."
    return step


def about(step: Any) -> tuple[str, str, int]:
    return _plain(str(step.version)), str(step.stage), int(getattr(step, "margin_rows", 0))


def called(step: Callable[..., Any], data: np.ndarray, values: dict[str, Any]) -> np.ndarray | str:
    """Its result, or in words what went wrong."""
    try:
        result = np.asarray(returned := step(data.copy(), **values))
    except BaseException as error:
        return f"raised {_told(error)}"
    if result.dtype.kind not in "biuf":
        return f"returned {'None' if returned is None else f'values of type {result.dtype}'}, and not real numbers."
    if result.shape != data.shape:
        return f"returned the shape {result.shape} for data of the shape {data.shape}."
    with np.errstate(over="ignore"):
        result = np.ascontiguousarray(result, np.float32)
    return result if np.isfinite(result).all() else "returned NaN or infinity."


def _plain(text: str) -> str:
    """It goes into messages between nodes, which take only UTF-8. A file's name need not be that."""
    return text[:_MOST_CHARACTERS].encode(errors="replace").decode()


def _told(error: BaseException) -> str:
    place = traceback.extract_tb(error.__traceback__)[-1]
    return f"{type(error).__name__}: {error} (line {place.lineno} of {place.filename.rpartition('/')[2]})"


def _serve(parent: Connection) -> None:
    sys.path[:], name, values = parent.recv()
    step = loaded(name, values)
    parent.send(_plain(step) if isinstance(step, str) else about(step))
    while True:
        shape, values = parent.recv()
        for data in np.frombuffer(parent.recv_bytes(), np.float32).reshape(shape):
            if isinstance(result := called(step, data, values), str):
                parent.send_bytes(b"")
                parent.send(_plain(result))
                break
            parent.send_bytes(result.reshape(-1).data)


def _end_with_parent(lifeline: int) -> None:
    """The kernel sends SIGIO once the pipe's other end is closed. That ends even a step that never lets Python run."""
    for number in (signal.SIGINT, signal.SIGTERM):  # A whole group may get these, and then they are no step's fault.
        signal.signal(number, signal.SIG_IGN)
    fcntl.fcntl(lifeline, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC)


if __name__ == "__main__":
    _end_with_parent(sys.stdin.fileno())
    with contextlib.suppress(EOFError, ConnectionError):
        _serve(Connection(int(sys.argv[1])))
