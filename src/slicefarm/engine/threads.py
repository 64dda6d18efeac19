"""The cores that sums are computed on."""

import itertools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Self

from slicefarm.engine import _native
from slicefarm.engine.sums_memory import SumsMemory
from slicefarm.model.errors import invalid

MAX_THREADS = 4096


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
        self.memory = SumsMemory()
        self._team: _native.Team | None = _native.new_team(count)

    @property
    def team(self) -> "_native.Team":
        team = self._team
        if team is None:
            raise RuntimeError("These threads have been closed")
        return team

    def share(self, work: Callable[[slice], object], items: int) -> None:
        """Gives each core its share of so many items, for work that is not the team's."""
        count = min(self.count, items)
        shares = [slice(k * items // count, (k + 1) * items // count) for k in range(count)]
        with ThreadPoolExecutor(self.count) as pool:
            others = pool.map(work, shares[1:])
            list(itertools.chain(map(work, shares[:1]), others))  # The caller takes the first itself.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._team = None  # The threads end with the last reference, so a running `add` finishes safely.
