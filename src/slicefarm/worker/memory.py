"""What each stage of a worker may use of its memory."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from dataclasses import dataclass

import psutil

from slicefarm.model.config import WorkerSettings
from slicefarm.net.loops import Bell
from slicefarm.net.memory_limit import allowed_bytes

__all__ = ["MemoryBudget", "Room", "allowed_bytes"]

_SUMS_SHARE, _STAGING_SHARE, _RETURNING_SHARE, _PREVIEWS_SHARE = 0.5, 0.1, 0.2, 0.15
"""Sums go into the reserve first. The rest is for threads, scratch space and what the allocator keeps."""
_STEPS_SHARE, _LENT_TO_STEPS, _LEAST_STEPS_BYTES = 0.05, 1 / 3, 300e6
"""The processes of a beamline's steps have a share of their own, and may borrow from the sums."""
_RESERVE_SHARE, _RESERVE_BYTES_A_CORE = 0.1, 600e6
"""A core that keeps up with the Kestrel scan holds up to 25 of its rows, or 580 MB."""
_BYTES_A_FORK = 150e6
"""Each has a heap and scratch space of its own, beside the sums that the budget counts."""
_COPIES_OF_A_SLICE = 6
"""A slice takes about this many times its size while it is inverted, packed and sent."""


@dataclass(frozen=True)
class MemoryBudget:
    sums_bytes: float
    staging_bytes: float
    returning_bytes: float
    most_reserve_bytes: float
    previews_bytes: float
    own_steps_bytes: float = 0

    @classmethod
    def of(cls, settings: WorkerSettings, allowed_bytes: float, forks: int = 0) -> "MemoryBudget":
        """The settings never override a limit that the worker would be killed for."""
        allowed_bytes -= forks * _BYTES_A_FORK
        wanted_bytes = settings.memory_mb * 1e6 if settings.memory_mb else psutil.virtual_memory().total * _SUMS_SHARE
        return cls(
            min(wanted_bytes, allowed_bytes * _SUMS_SHARE),
            min(settings.staging_mb * 1e6, allowed_bytes * _STAGING_SHARE),
            allowed_bytes * _RETURNING_SHARE,
            min(wanted_bytes, allowed_bytes * _RESERVE_SHARE),
            min(allowed_bytes, psutil.virtual_memory().total) * _PREVIEWS_SHARE,
            min(allowed_bytes, psutil.virtual_memory().total) * _STEPS_SHARE,
        )

    def reserve_bytes(self, settings: WorkerSettings, cores: int) -> int:
        """The memory for sums that is made ready at the start."""
        wanted_bytes = cores * _RESERVE_BYTES_A_CORE if settings.reserve_mb is None else settings.reserve_mb * 1e6
        return int(min(wanted_bytes, self.most_reserve_bytes))

    @property
    def spare_bytes(self) -> float:
        """The cores either add or finish slices, so sums in files can borrow this for a moment."""
        return min(self.returning_bytes, _RETURNING_SHARE * psutil.virtual_memory().total)

    @property
    def steps_bytes(self) -> float:
        """For the processes of steps, and for their trials."""
        lent_bytes = self.sums_bytes * _LENT_TO_STEPS
        return min(self.own_steps_bytes + lent_bytes, max(_LEAST_STEPS_BYTES, lent_bytes))

    def left_for_sums(self, steps_bytes: float) -> float:
        """While the processes of steps take so much. Those in use may need more than `steps_bytes`."""
        return self.sums_bytes - min(max(0, steps_bytes - self.own_steps_bytes), 2 * self.sums_bytes * _LENT_TO_STEPS)

    def can_return_more(self, slices_bytes: float) -> bool:
        """Whether another slice may set out while these are on their way. One always may."""
        return slices_bytes * _COPIES_OF_A_SLICE < self.returning_bytes


class Room:
    """Memory that is taken before it is allocated, first come, first served."""

    def __init__(self, size_bytes: float) -> None:
        self.size_bytes, self._taken_bytes = size_bytes, 0
        self._turn, self._freed = asyncio.Lock(), Bell()

    @contextlib.asynccontextmanager
    async def taking(self, size_bytes: int) -> AsyncIterator[None]:
        """More than there is waits until the room is empty, and then has it alone."""
        async with self._turn:
            while self._taken_bytes and self._taken_bytes + size_bytes > self.size_bytes:
                await self._freed.wait()
            self._taken_bytes += size_bytes
        try:
            yield
        finally:
            self._taken_bytes -= size_bytes
            self._freed.ring()
