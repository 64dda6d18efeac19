"""The program in which one step of a beamline's runs, so that its hanging or crashing harms nothing else.

`process.py` starts it as a script, and it imports nothing of slicefarm, which would take longer than all the rest.
"""

import ast
import contextlib
import fcntl
import hashlib
import importlib.metadata
import importlib.util
import inspect
import os
import resource
import signal
import sys
import traceback
from collections.abc import Callable, Iterator
from importlib.machinery import SourceFileLoader
from multiprocessing.connection import Connection
from pathlib import Path
from types import CodeType
from typing import Any

import numpy as np
import xxhash

GROUP = "slicefarm.steps"
_MOST_CHARACTERS = 1000
_STAGES, MOST_MARGIN_ROWS = ("projection", "sinogram", "slice"), 256
STOPS = {signal.SIGINT, signal.SIGTERM}
"""All of a service's processes may get these, and then they are no step's fault."""
_NO_STEPS_CODE = {*sys.stdlib_module_names, "__main__", "numpy", "scipy", "slicefarm"}
"""These are upgraded with the worker, while scans run. The sample shows what that changes."""


class _Code:
    """All the files of a step's own package, and the source of the packages that it imports."""

    def __init__(self, module: str) -> None:
        """Before that is imported."""
        self._own = module.partition(".")[0]
        self._loaded, self._digests = {self._own}, dict[str, dict[Path, str]]()
        self._stamps: dict[Path, object] = {}
        """Of those files and their folders, when they were last found unchanged."""
        self._named = {self._own, *_imported_by(_files_of(self._own, is_own=True))}
        self._note(self._named)
        self._modules, self._has_read_source = 0, False
        sys.meta_path.insert(0, self)
        _without_bytecode(self._own)

    def find_spec(self, name: str, *_: object, **__: object) -> None:
        """Python asks this about each new module. It notes those that the step's code imports, and finds none."""
        caller = sys._getframe(1)
        importers = (frame.f_globals.get("__name__", "").partition(".")[0] for frame, _ in traceback.walk_stack(caller))
        if next((it for it in importers if "importlib" not in it and it != "__main__"), "") in self._loaded:
            self._loaded |= {name.partition(".")[0]} - _NO_STEPS_CODE

    def digest(self) -> str:
        """Once it is imported, which may have added to the path."""
        sys.meta_path.remove(self)
        sys.addaudithook(self._audit)
        self._note(self._named | self._loaded)
        files = [
            (package, file.name, digest) for package, some in self._digests.items() for file, digest in some.items()
        ]
        return xxhash.xxh3_128_hexdigest(repr(sorted(files, key=lambda it: it[0])).encode())

    def may_be_mixed(self) -> bool:
        """Whether files have changed that its calls may have read. Source that is already loaded does no harm."""
        with_source = self._has_read_source or len(sys.modules) != self._modules or _has_had_children()

        def counts(file: Path) -> bool:
            return with_source or file.suffix != ".py"

        stamps = {file: _stamp(file) for file in self._stamps if counts(file)}
        if not stamps.items() <= self._stamps.items():
            for package, digests in self._digests.items():
                files = filter(counts, _files_of(package, package == self._own))
                if {file: _digest(file) for file in files} != {it: digests[it] for it in filter(counts, digests)}:
                    return True
        self._stamps |= stamps
        self._modules, self._has_read_source = len(sys.modules), False
        return False

    def _audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        self._has_read_source |= event == "open" and str(arguments[0]).endswith(".py")

    def _note(self, packages: set[str]) -> None:
        for package in packages - self._digests.keys() - (_NO_STEPS_CODE - {self._own}):
            if files := _files_of(package, package == self._own):
                folders = {file.parent for file in files if package == self._own and len(files) > 1}
                self._stamps |= {path: _stamp(path) for path in (*files, *folders)}
                self._digests[package] = {file: _digest(file) for file in files}


def _stamp(path: Path) -> object:
    with contextlib.suppress(OSError):
        return (found := path.stat()).st_ino, found.st_size, found.st_ctime_ns
    return None


def _digest(file: Path) -> str:
    with contextlib.suppress(FileNotFoundError), file.open("rb") as opened:
        return hashlib.file_digest(opened, xxhash.xxh3_128).hexdigest()
    return ""


def _has_had_children() -> bool:
    """They load code for themselves."""
    with contextlib.suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return True
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss > 0


def _without_bytecode(package: str) -> None:
    """Python takes a file of the same size and time for the one that it has compiled."""
    cached = SourceFileLoader.get_code

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        if name.partition(".")[0] != package:
            return cached(loader, name)
        return loader.source_to_code(loader.get_data(loader.path), loader.path)

    SourceFileLoader.get_code = get_code  # type: ignore[method-assign,assignment]


def _files_of(package: str, is_own: bool) -> list[Path]:
    try:
        spec = importlib.util.find_spec(package)
    except (ImportError, ValueError):  # It was made up by another module.
        return []
    if not spec or not spec.submodule_search_locations:
        return [Path(spec.origin)] if spec and spec.origin and os.access(spec.origin, os.F_OK) else []
    files = []
    for top in spec.submodule_search_locations:
        for folder, folders, names in os.walk(top):
            folders[:] = sorted(name for name in folders if name != "__pycache__" and name[0] != ".")
            files += [Path(folder, name) for name in sorted(names) if name[0] != "." and (is_own or name[-3:] == ".py")]
    return [file for file in files if os.access(file, os.R_OK)]


def _imported_by(files: list[Path]) -> Iterator[str]:
    """Also within functions, which may import only for some data."""
    for file in (file for file in files if file.suffix == ".py"):
        with contextlib.suppress(SyntaxError, ValueError):
            for node in ast.walk(ast.parse(file.read_bytes())):
                if isinstance(node, ast.Import):
                    yield from (alias.name.partition(".")[0] for alias in node.names)
                elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
                    yield node.module.partition(".")[0]


def lack_of(name: str, every: importlib.metadata.EntryPoints) -> str | None:
    if not (entries := every.select(name=name)):
        return _plain(f"is not installed. The steps are: {', '.join(sorted(every.names)) or 'none'}.")
    places = sorted({entry.value for entry in entries})
    return _plain(f"is installed twice, as {' and '.join(places)}.") if len(places) > 1 else None


def loaded(name: str, values: dict[str, Any]) -> tuple[Any, _Code] | str:
    """The step, or in words why it cannot be called with these values."""
    every = importlib.metadata.entry_points(group=GROUP)
    if lack := lack_of(name, every):
        return lack
    try:
        code = _Code(every[name].module)
        step = every[name].load()
    except BaseException as error:
        return f"cannot be loaded: {_told(error)}"
    margin = getattr(step, "margin_rows", 0)
    if not (callable(step) and hasattr(step, "version") and getattr(step, "stage", None) in _STAGES):
        return f"must be a function with a `version`, and with a `stage` that is one of {', '.join(_STAGES)}."
    if margin not in range(1 + MOST_MARGIN_ROWS * (step.stage == "projection")):
        return f"has margin_rows {margin!r}. That is from 0 to {MOST_MARGIN_ROWS}, and only for steps on projections."
    try:
        with contextlib.suppress(ValueError):  # A compiled function may have no signature.
            inspect.signature(step).bind(None, **values)
    except TypeError as error:
        return f"does not take these values: {error}."
    return step, code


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
    path, name, values = parent.recv()
    sys.path[:] = dict.fromkeys([*sys.path, *path])  # Its own is the newer, if a step has been installed since.
    if isinstance(found := loaded(name, values), str):
        parent.send(_plain(found))
        return
    step, code = found
    parent.send((*about(step), code.digest()))
    while True:
        _answer(parent, step, code)


def _answer(parent: Connection, step: Any, code: _Code) -> None:
    shape, values = parent.recv()
    for number, data in enumerate(np.frombuffer(parent.recv_bytes(), np.float32).reshape(shape), 1):
        result = called(step, data, values)
        if (number == shape[0] or isinstance(result, str)) and code.may_be_mixed():  # That voids the whole stack.
            result = ""
        if isinstance(result, str):
            parent.send_bytes(b"")
            parent.send(_plain(result))
            return
        parent.send_bytes(result.reshape(-1).data)


def _end_with_parent(lifeline: int) -> None:
    """The kernel kills this process's group once the pipe's other end is closed, even while it is paused."""
    fcntl.fcntl(lifeline, fcntl.F_SETOWN, -os.getpid())
    fcntl.fcntl(lifeline, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC)


def _outlast_stops() -> None:
    """The step's own children do not, since a pool ends them with these signals. They are blocked at the start."""

    def handle(handler: Any) -> None:
        for number in STOPS:
            signal.signal(number, handler)
            signal.siginterrupt(number, False)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, STOPS)

    handle(lambda *_: None)
    os.register_at_fork(
        before=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, STOPS),
        after_in_parent=lambda: signal.pthread_sigmask(signal.SIG_UNBLOCK, STOPS),
        after_in_child=lambda: handle(signal.SIG_DFL),
    )


if __name__ == "__main__":
    _end_with_parent(sys.stdin.fileno())
    _outlast_stops()
    with contextlib.suppress(EOFError, ConnectionError):
        _serve(Connection(int(sys.argv[1])))
