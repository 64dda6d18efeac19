"""The sums of one piece of a job, as the rest of the worker uses them. `forks.py` has the same in another process."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.slices import Packed, pack_slice, slice_digest
from slicefarm.engine import Threads
from slicefarm.engine.sums_memory import KeptSector
from slicefarm.engine.sweeps import Sums
from slicefarm.model.recipe import Flaws, Sweep
from slicefarm.model.scan import FrameKind, ScanSettings


class Order(NamedTuple):
    """What `Sums` are made from."""

    settings: ScanSettings
    slices: range
    sweep: Sweep | None
    centers_by_value: Sequence[float]
    exact: Sequence[int]


class Finished(NamedTuple):
    """A final slice."""

    chunks: list[bytes]
    """Its sectors and their closing record, if it has any."""
    digest: str
    """If it has chunks."""
    whole: Callable[[str], Packed]
    """Packs its pixels for a slot."""


class LocalSums:
    """Any thread may use it."""

    room: memoryview | None = None
    """Where frames must be for `add`, if that matters."""

    def __init__(self, order: Order, threads: Threads) -> None:
        self._sums = Sums(order.settings, order.slices, threads, order.sweep, order.centers_by_value, order.exact)
        self.shown = 0
        """So many projections are in a preview."""

    @property
    def has_strayed(self) -> bool:
        return self._sums.has_strayed

    def add(self, kind: FrameKind, frames: np.ndarray, measured_deg: Sequence[float] | None) -> None:
        if measured_deg is not None:
            self._sums.take_angles(measured_deg)
        self._sums.add(kind, frames)
        self.shown = self._sums.shown

    def sectors(self, index: int) -> list[KeptSector]:
        return self._sums.sectors(index)

    def close(self, index: int, center: float, alone: bool = False) -> Finished | None:
        """None if the row needs another pass."""
        self._sums.take_center(center)
        if not (closed := self._sums.close(index, alone)):
            return None
        image, step = closed.final
        digest = slice_digest(image) if closed.chunks else ""
        return Finished(closed.chunks, digest, partial(pack_slice, image=image, step=step))

    def preview(self, index: int, center: float | None) -> tuple[NDArray[np.float32], int]:
        return self._sums.preview(index, center)

    def flaws(self, index: int) -> Flaws:
        return self._sums.flaws(index)
