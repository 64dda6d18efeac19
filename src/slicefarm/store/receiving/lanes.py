"""A frame or slice may take seconds to save, and a gigabyte. Such ones queue apart, so that they hold up no others."""

from typing import NamedTuple

from slicefarm.blobs.format import HUGE_BYTES
from slicefarm.net.allowance import LIMIT_BYTES, Allowance
from slicefarm.net.loops import run_together
from slicefarm.net.memory_limit import total_bytes
from slicefarm.store.measuring.strain import Strain
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.receiving.gate import Gate
from slicefarm.store.receiving.urgency import Urgency

_RATIO_OF_ROLES = 8.0
"""Roles are few, so each may take more of an allowance than a group may."""


class Lane(NamedTuple):
    """Frames wait for their second copies, so with one allowance two busy stores could starve each other."""

    gate: Gate
    senders: Allowance
    nodes: Allowance


class Lanes:
    def __init__(self, urgency: Urgency, tally: Tally, strain: Strain) -> None:
        self.usual, self._huge = (
            Lane(Gate(urgency, counts, strain), Allowance(limit_bytes), Allowance(limit_bytes, _RATIO_OF_ROLES))
            for counts, limit_bytes in ((tally, LIMIT_BYTES), (Tally(), huge_limit_bytes()))
        )

    def of(self, size_bytes: int) -> Lane:
        return self._huge if size_bytes > HUGE_BYTES else self.usual

    async def run(self) -> None:
        await run_together(self.usual.gate.run(), self._huge.gate.run())


def huge_limit_bytes() -> int:
    """Of each allowance for huge blobs."""
    return total_bytes() // 8
