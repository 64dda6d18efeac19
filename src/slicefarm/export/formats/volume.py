"""What every format offers.

A *slab* is a run of consecutive slices that is written, and resumed, as one. It is converted a *band* at a time.
The slices of a series are counted straight through its volumes, and no slab has slices of two.
"""

import abc
import mmap
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, ClassVar

import numpy as np
from numpy.typing import NDArray

from slicefarm.export.metadata import GreyRange, Metadata, Request
from slicefarm.export.pieces import Piece, Place
from slicefarm.export.region import Region
from slicefarm.model.paths import is_dir
from slicefarm.model.recipe import Recipe

Band = NDArray[Any]
"""The same lines of pixels of each slice of a slab, (slice, line, column)."""
Bands = Iterator[Band]

_SLAB_BYTES = 1 << 20
_BAND_BYTES = 1 << 23
_MOST_SLICES_A_SLAB = 32


class Volume(abc.ABC):
    is_folder: ClassVar[bool] = True
    has_independent_pieces: ClassVar[bool] = False
    """Otherwise each piece of a slab must be written before the next is taken."""
    own_files: ClassVar[str] = ""
    """For a folder, a regular expression for the paths of the files that an export writes in it."""
    pixel_files: ClassVar[str] = ""
    """Those of them that are pieces."""

    def __init__(self, request: Request, recipe: Recipe, grey: GreyRange | None) -> None:
        self.request, self.recipe, self.settings, self.grey = request, recipe, recipe.settings, grey
        self.region = request.region or Region.whole(recipe)
        self.shape, self.volumes = self.region.shape, range(*request.volumes or (1,))
        self.whole_shape = (len(self.volumes), *self.shape) if request.volumes else self.shape
        self.slices = len(self.volumes) * self.shape[0]
        self.dtype = np.dtype("<f4" if not grey else "u1" if request.bits == 8 else "<u2")
        self.slice_bytes = self.shape[1] * self.shape[2] * self.dtype.itemsize
        self.float_slice_bytes = self.shape[1] * self.shape[2] * 4
        self.voxel_um = (pixel_um := self.settings.pixel_size_um) and pixel_um * self.region.bin * self.settings.bin

    @property
    def slab_rows(self) -> int:
        return min(max(_SLAB_BYTES // self.float_slice_bytes, 1), _MOST_SLICES_A_SLAB)

    @property
    def band_lines(self) -> int:
        """A slab of several slices is one band, so their bytes come in the order of a file."""
        return min(_BAND_BYTES * self.shape[1] // self.float_slice_bytes, self.shape[1])

    def bands(self, slab: NDArray[Any]) -> Bands:
        return (slab[:, first : first + self.band_lines] for first in range(0, slab.shape[1], self.band_lines))

    def slabs(self) -> list[range]:
        return [slab for time in range(len(self.volumes)) for slab in self.slabs_at(time)]

    def slabs_at(self, time: int) -> list[range]:
        rows = range(time * self.shape[0], (time + 1) * self.shape[0])
        return [rows[first : first + self.slab_rows] for first in range(0, len(rows), self.slab_rows)]

    @staticmethod
    def beside(root: Path) -> Path | None:
        """The file with the metadata, for a format that cannot hold it."""
        return None

    def prepare(self, root: Path) -> None:
        """Makes `root` ready for pieces, whatever state an earlier run left it in, and keeps that run's pieces."""
        root.mkdir(exist_ok=True)

    @abc.abstractmethod
    def pieces(self, slab: range, bands: Bands) -> Iterator[Piece]:
        """Touches no file, and may run in many threads at once."""

    def places(self, root: Path) -> list[Place]:
        """Where the pieces of a whole export are."""
        names = (str(path.relative_to(root)) for path in root.rglob("*") if not is_dir(path))
        return [Place(name, 0, (root / name).stat().st_size) for name in names if re.fullmatch(self.pixel_files, name)]

    @abc.abstractmethod
    def describe(self, root: Path, metadata: Metadata) -> None:
        """Adds the metadata, once every piece is there."""

    @staticmethod
    @abc.abstractmethod
    def read_metadata(root: Path) -> Metadata:
        """Raises `OSError`, `LookupError` or `msgspec.DecodeError` unless `root` is a whole export.

        Every part must be there, at its full size. Pixels are not read.
        """


class OneFile(Volume):
    """A header, and then the slices one after another."""

    is_folder = False

    @property
    @abc.abstractmethod
    def header(self) -> bytes: ...

    def offset(self, row: int) -> int:
        return len(self.header) + row * self.slice_bytes

    def prepare(self, root: Path) -> None:
        root.touch()
        with root.open("r+b") as file:
            file.truncate(self.offset(self.slices))
            file.write(self.header)

    def pieces(self, slab: range, bands: Bands) -> Iterator[Piece]:
        # Writes to one file through the cache take turns, so slices that are whole pages bypass it.
        direct = not (self.grey or self.slice_bytes % mmap.PAGESIZE or self.offset(0) % mmap.PAGESIZE)
        yield Piece("", bytes_of(bands), self.offset(slab.start), direct)

    def places(self, root: Path) -> list[Place]:
        return [Place("", self.offset(slab.start), len(slab) * self.slice_bytes) for slab in self.slabs()]


def bytes_of(bands: Bands) -> Iterator[memoryview]:
    return (lines.data.cast("B") for band in bands for lines in band)
