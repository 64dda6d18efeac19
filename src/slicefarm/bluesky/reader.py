"""A process that reads a run's files.

HDF5 shows nothing new of a file that is open elsewhere in a process, and a reader keeps a writer in that process from
opening it. It has one lock for all threads, and a torn file can crash it. So it stays out of the RunEngine's process.
"""

import contextlib
import os
import pickle
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

from slicefarm.bluesky.files import Files
from slicefarm.bluesky.runs import Resource
from slicefarm.model.errors import Problem, invalid

T = TypeVar("T")


class Reader:
    """It starts at its first use, and again after a crash. Only one thread may use it."""

    def __init__(self) -> None:
        self._process: subprocess.Popen[bytes] | None = None

    def look(
        self,
        how: Callable[[Files, Resource, Sequence[int], bool], Iterator[T | Problem]],
        resource: Resource,
        places: Sequence[int],
        last: bool,
    ) -> Iterator[T | Problem]:
        """Runs a method of `Files`."""
        left = len(places)
        try:
            self._process = process = self._process or _started()
            assert process.stdin and process.stdout
            pickle.dump((how, resource, places, last), process.stdin)
            process.stdin.flush()
            while left:
                result, left = pickle.load(process.stdout), left - 1
                yield result
        except (OSError, EOFError, pickle.UnpicklingError) as error:
            yield from [invalid(f"The process that reads it has failed: {error}")] * left
        finally:
            if left:
                self.close()

    def close(self) -> None:
        if process := self._process:
            self._process = None
            with contextlib.suppress(BrokenPipeError), process:
                process.kill()


def _started() -> subprocess.Popen[bytes]:
    """In a session of its own, since Ctrl-C only pauses a plan. It ends with its input."""
    code = f"import sys; sys.path[:] = {list(map(str, sys.path))!r}; from {__name__} import serve; serve()"
    pipe = subprocess.PIPE
    return subprocess.Popen([sys.executable, "-c", code], stdin=pipe, stdout=pipe, start_new_session=True)


def serve() -> None:
    files = Files()
    with contextlib.suppress(EOFError, BrokenPipeError), os.fdopen(os.dup(1), "wb") as out:
        os.dup2(2, 1)  # HDF5's filters may print.
        while True:
            how, resource, places, last = pickle.load(sys.stdin.buffer)
            for result in _each(how(files, resource, places, last), len(places)):
                pickle.dump(result, out, pickle.HIGHEST_PROTOCOL)
                out.flush()


def _each(results: Iterator[object], count: int) -> Iterator[object]:
    """What spoils a look is the result for all that is left of it."""
    try:
        for result in results:
            count -= 1
            yield result
    except Exception as error:
        yield from [invalid(str(error))] * count
