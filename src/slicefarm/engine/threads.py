"""The cores that sums are computed on."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Self, TypeVar

from slicefarm.engine import _native
from slicefarm.engine.steps.hosts import Hosts
from slicefarm.engine.sums_memory import SumsMemory
from slicefarm.model.errors import invalid

MAX_THREADS = 4096
_In = TypeVar("_In")
_Out = TypeVar("_Out")


def instruction_sets() -> list[str]:
    """Those of `avx512`, `avx2` and `portable` that this CPU runs, fastest first. All give the same bytes."""
    return _native.instruction_sets()


class Threads:
    """A pool of native threads and the memory that they work in. Calls to `RunningSum.add` take turns on it.

    The thread that calls `add` is one of the `count`.
    """

    def __init__(self, count: int, instruction_set: str | None = None) -> None:
        if not 1 <= count <= MAX_THREADS:
            raise invalid(f"Cannot compute on {count} threads. Use 1 to {MAX_THREADS}.")
        available = instruction_sets()
        self.count = count
        self.instruction_set = instruction_set or available[0]
        if self.instruction_set not in available:
            raise invalid(f"This CPU cannot run {instruction_set!r}. Use one of {', '.join(available)}.")
        self.memory, self.hosts = SumsMemory(), Hosts()
        self._team: _native.Team | None = _native.new_team(count)

    @property
    def team(self) -> "_native.Team":
        team = self._team
        if team is None:
            raise RuntimeError("These threads have been closed")
        return team

    def map(self, work: Callable[[_In], _Out], items: Sequence[_In]) -> list[_Out]:
        """On as many cores, for work in Python that mostly does without the interpreter's lock."""
        if min(self.count, len(items)) < 2:
            return list(map(work, items))
        with ThreadPoolExecutor(self.count) as pool:
            return list(pool.map(work, items))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.hosts.close()
        self._team = None  # The threads end with the last reference, so a running `add` finishes safely.
