"""What every format offers. A *slab* is a run of consecutive slices that is written, and resumed, as one."""

import abc
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, ClassVar

import numpy as np
from numpy.typing import NDArray

from slicefarm.export.pieces import Piece
from slicefarm.export.record import GreyRange, Record, Request
from slicefarm.model.recipe import Recipe

Images = Sequence[NDArray[Any]]

VALUE_UNIT = "1/pixel"

_SLAB_BYTES = 1 << 20
_MOST_SLICES_A_SLAB = 32


class Volume(abc.ABC):
    is_folder: ClassVar[bool] = True
    packs: ClassVar[bool] = False
    """Whether a slab's pieces take enough computing to be worth a thread each."""

    def __init__(self, request: Request, recipe: Recipe, grey: GreyRange | None) -> None:
        self.request, self.recipe, self.settings, self.grey = request, recipe, recipe.settings, grey
        self.shape = (self.settings.rows, self.settings.columns, self.settings.columns)
        self.dtype = np.dtype("<u2" if grey else "<f4")
        self.slice_bytes = self.settings.columns**2 * self.dtype.itemsize

    @property
    def slab_rows(self) -> int:
        return min(max(_SLAB_BYTES // self.settings.slice_bytes, 1), _MOST_SLICES_A_SLAB)

    def slabs(self) -> list[range]:
        rows = range(self.settings.rows)
        return [rows[first : first + self.slab_rows] for first in rows[:: self.slab_rows]]

    def prepare(self, root: Path) -> None:
        """Makes `root` ready for pieces, whatever state an earlier run left it in, and keeps that run's pieces."""
        root.mkdir(exist_ok=True)

    @abc.abstractmethod
    def pieces(self, slab: range, images: Images) -> Iterator[Piece]:
        """Touches no file, and may run in many threads at once."""

    @abc.abstractmethod
    def describe(self, root: Path, record: Record) -> None:
        """Adds the metadata, once every piece is there."""

    @staticmethod
    @abc.abstractmethod
    def read_record(root: Path) -> Record:
        """Raises `OSError`, `LookupError` or `msgspec.DecodeError` unless `root` is a whole export."""


def raw(image: NDArray[Any]) -> memoryview:
    return image.data.cast("B")
