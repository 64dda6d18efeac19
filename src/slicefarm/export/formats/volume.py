"""What every format offers."""

import abc
from collections.abc import Iterator
from pathlib import Path
from typing import ClassVar

import numpy as np

from slicefarm.export.bands import Bands
from slicefarm.export.pieces import Piece
from slicefarm.export.record import GreyRange, Record, Request
from slicefarm.export.region import Region
from slicefarm.model.recipe import Recipe

_SLAB_BYTES = 1 << 20
_BAND_BYTES = 1 << 23
_MOST_SLICES_A_SLAB = 32


class Volume(abc.ABC):
    is_folder: ClassVar[bool] = True
    has_independent_pieces: ClassVar[bool] = False
    """Otherwise each piece of a slab must be written before the next is taken."""

    def __init__(self, request: Request, recipe: Recipe, grey: GreyRange | None) -> None:
        self.request, self.recipe, self.settings, self.grey = request, recipe, recipe.settings, grey
        self.region = request.region or Region.whole(recipe)
        self.shape = self.region.shape
        self.dtype = np.dtype("<f4" if not grey else "u1" if request.bits == 8 else "<u2")
        self.slice_bytes = self.shape[1] * self.shape[2] * self.dtype.itemsize
        self.float_slice_bytes = self.shape[1] * self.shape[2] * 4
        self.voxel_um = self.settings.pixel_size_um and self.settings.pixel_size_um * self.region.bin

    @property
    def slab_rows(self) -> int:
        return min(max(_SLAB_BYTES // self.float_slice_bytes, 1), _MOST_SLICES_A_SLAB)

    @property
    def band_lines(self) -> int:
        """A slab of several slices is one band, so their bytes come in the order of a file."""
        return min(_BAND_BYTES * self.shape[1] // self.float_slice_bytes, self.shape[1])

    def slabs(self) -> list[range]:
        rows = range(self.shape[0])
        return [rows[first : first + self.slab_rows] for first in rows[:: self.slab_rows]]

    @staticmethod
    def beside(root: Path) -> Path | None:
        """The file with the record, for a format that cannot hold one."""
        return None

    def prepare(self, root: Path) -> None:
        """Makes `root` ready for pieces, whatever state an earlier run left it in, and keeps that run's pieces."""
        root.mkdir(exist_ok=True)

    @abc.abstractmethod
    def pieces(self, slab: range, bands: Bands) -> Iterator[Piece]:
        """Touches no file, and may run in many threads at once."""

    @abc.abstractmethod
    def describe(self, root: Path, record: Record) -> None:
        """Adds the metadata, once every piece is there."""

    @staticmethod
    @abc.abstractmethod
    def read_record(root: Path) -> Record:
        """Raises `OSError`, `LookupError` or `msgspec.DecodeError` unless `root` is a whole export.

        Every part must be there, at its full size. Pixels are not read.
        """
