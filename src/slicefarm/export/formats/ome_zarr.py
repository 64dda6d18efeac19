"""Multiscale OME-Zarr: 0.4 on Zarr format 2, or 0.5 on format 3. Their chunks have the same bytes.

Each level halves the one before, and a slab makes its own chunks of every level. So slabs can come in any order, and
nothing is read back. The price: z stops halving at the level where a slab has become one slice.
"""

import functools
import itertools
import math
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np
from numcodecs import blosc
from numpy.typing import NDArray

from slicefarm.export import grey
from slicefarm.export.formats.volume import Band, Bands, Volume
from slicefarm.export.metadata import Metadata
from slicefarm.export.pieces import Piece
from slicefarm.model import ngff
from slicefarm.model.paths import exists
from slicefarm.model.recipe import pretty_json

T = TypeVar("T")

_Y, _X = 1, 2
_TILE = 512
_SMALLEST_SIDE = 128
_CHUNK_VOXELS = 1 << 21
_MOST_SLAB_ROWS = 64
_MOST_SLAB_BYTES = 1 << 28
_BLOSC_SIZE = slice(12, 16)
"""Where a chunk's header gives the size of the whole chunk."""


class _Attributes(msgspec.Struct):
    slicefarm: Metadata


class _Group(msgspec.Struct):
    attributes: _Attributes


class OmeZarr(Volume):
    has_independent_pieces = True
    pixel_files = r"\d+(/c)?(/\d+){3,4}"
    own_files = rf"\.zattrs|\.zgroup|\d+/\.zarray|(\d+/)?zarr\.json|{pixel_files}"

    @functools.cached_property
    def slab_rows(self) -> int:
        """A power of two: enough for chunks of a useful size and for z to halve at each level, if memory allows."""
        wanted = max(_CHUNK_VOXELS // (self._tile(0, _Y) * self._tile(0, _X)), 2 ** (self._levels - 1))
        allowed = max(1, min(wanted, _MOST_SLAB_ROWS, _MOST_SLAB_BYTES // self.float_slice_bytes))
        return 1 << min(allowed.bit_length() - 1, (self.shape[0] - 1).bit_length())

    @property
    def band_lines(self) -> int:
        return self._tile(0, _Y)

    def pieces(self, slab: range, bands: Bands) -> Iterator[Piece]:
        upper_halves: dict[int, Band] = {}
        time, row = divmod(slab.start, self.shape[0])
        for y, band in enumerate(bands):  # A band is a row of chunks. Two, halved, make a band of the next level.
            for level in range(self._levels):
                for x, left in enumerate(range(0, self._side(level, _X), _TILE)):
                    packed = _packed(band[:, :, left : left + _TILE], self._chunk_shape(level))
                    yield Piece(self._key(level, self._in_time(time, [row // self.slab_rows, y, x])), packed)
                if level + 1 == self._levels:
                    break
                if y % 2:
                    band = np.concatenate([upper_halves.pop(level), _halved(band)], axis=1)
                elif (y + 1) * _TILE >= self._side(level, _Y):
                    band = _halved(band)
                else:
                    upper_halves[level] = _halved(band)
                    break
                y //= 2

    def describe(self, root: Path, metadata: Metadata) -> None:
        version, levels = {"version": self.request.ngff}, range(self._levels)
        multiscale, display = self._multiscale(metadata), self._display(metadata)
        if self.request.ngff == "0.4":
            documents = {f"{level}/.zarray": self._array_2(level) for level in levels}
            documents[".zgroup"] = {"zarr_format": 2}
            documents[".zattrs"] = {
                "multiscales": [version | multiscale],
                "omero": version | display,
                "slicefarm": metadata,
            }
        else:
            documents = {f"{level}/zarr.json": self._array_3(level) for level in levels}
            attributes = {"ome": version | {"multiscales": [multiscale], "omero": display}, "slicefarm": metadata}
            documents["zarr.json"] = {"zarr_format": 3, "node_type": "group", "attributes": attributes}
        for name, document in documents.items():
            (root / name).write_bytes(pretty_json(document))

    @staticmethod
    def read_metadata(root: Path) -> Metadata:
        if is_format_3 := exists(root / "zarr.json"):
            metadata = msgspec.json.decode((root / "zarr.json").read_bytes(), type=_Group).attributes.slicefarm
        else:
            metadata = msgspec.json.decode((root / ".zattrs").read_bytes(), type=_Attributes).slicefarm
            msgspec.json.decode((root / ".zgroup").read_bytes())
        volume = OmeZarr(metadata.request, metadata.recipe, metadata.grey_range)
        for level in range(volume._levels):
            array = msgspec.json.decode((root / str(level) / ("zarr.json" if is_format_3 else ".zarray")).read_bytes())
            chunks = array["chunk_grid"]["configuration"]["chunk_shape"] if is_format_3 else array["chunks"]
            counts = (math.ceil(size / max(chunk, 1)) for size, chunk in zip(array["shape"], chunks, strict=False))
            for place in itertools.product(*map(range, counts)):
                _require_chunk(root / volume._key(level, place))
        return metadata

    def _key(self, level: int, place: Iterable[int]) -> str:
        return "/".join(map(str, [level, *["c"] * (self.request.ngff != "0.4"), *place]))

    def _in_time(self, of_time: T, of_space: list[T]) -> list[T]:
        """One value for each axis."""
        return [of_time, *of_space] if self.request.volumes else of_space

    @property
    def _levels(self) -> int:
        """Down to a side of at most 256, and two even for a small volume."""
        return max(2, ((max(self.shape[1:]) - 1) // _SMALLEST_SIDE).bit_length())

    def _factors(self, level: int) -> list[int]:
        return [min(2**level, self.slab_rows), 2**level, 2**level]

    def _side(self, level: int, axis: int) -> int:
        return math.ceil(self.shape[axis] / (1 << level))

    def _tile(self, level: int, axis: int) -> int:
        return min(_TILE, self._side(level, axis))

    def _chunk_shape(self, level: int) -> list[int]:
        return [self.slab_rows // self._factors(level)[0], self._tile(level, _Y), self._tile(level, _X)]

    def _shape(self, level: int) -> list[int]:
        sizes = [math.ceil(size / factor) for size, factor in zip(self.shape, self._factors(level), strict=True)]
        return self._in_time(len(self.volumes), sizes)

    def _array_3(self, level: int) -> dict[str, object]:
        packing = {"cname": "lz4", "clevel": ngff.BLOSC[1], "shuffle": "shuffle", "blocksize": 0}
        return {
            "zarr_format": 3,
            "node_type": "array",
            "shape": self._shape(level),
            "data_type": self.dtype.name,
            "chunk_grid": {
                "name": "regular",
                "configuration": {"chunk_shape": self._in_time(1, self._chunk_shape(level))},
            },
            "chunk_key_encoding": {"name": "default", "configuration": {"separator": "/"}},
            "fill_value": 0,
            "codecs": [
                {"name": "bytes", "configuration": {"endian": "little"}},
                {"name": "blosc", "configuration": packing | {"typesize": self.dtype.itemsize}},
            ],
            "dimension_names": self._in_time("t", list("zyx")),
        }

    def _array_2(self, level: int) -> dict[str, object]:
        return ngff.array_document(self._shape(level), self._in_time(1, self._chunk_shape(level)), self.dtype.str, 0)

    def _multiscale(self, metadata: Metadata) -> dict[str, object]:
        """z counts from detector row 0."""
        pixels, first = self.settings.bin * self.region.bin, self.volumes.start if self.request.volumes else None
        levels = ([pixels * factor for factor in self._factors(level)] for level in range(self._levels))
        across = zip(self.settings.slice_corner, self.region.start[1:], strict=True)
        corner = [metadata.first_row, *(edge + self.settings.bin * start for edge, start in across)]
        return ngff.multiscale(self.request.title, levels, corner, self.settings.pixel_size_um, first)

    def _display(self, metadata: Metadata) -> dict[str, object]:
        """The label and the contrast that a viewer starts with."""
        values = np.array(metadata.value_range, np.float32)
        low, high = (grey.to_levels(values, self.grey, self.dtype) if self.grey else values).tolist()
        high = high if high > low else low + 1
        window = {"min": low, "max": high, "start": low, "end": high}
        channel = {"label": self.request.title, "color": "FFFFFF", "active": True, "window": window}
        return {"name": self.request.title, "channels": [channel], "rdefs": {"model": "greyscale"}}


def _require_chunk(path: Path) -> None:
    """Readers take a missing chunk for zeros. An export writes them all, even those that are."""
    with path.open("rb", buffering=0) as chunk:
        size = int.from_bytes(chunk.read(_BLOSC_SIZE.stop)[_BLOSC_SIZE], "little")
    if not size or size != path.stat().st_size:
        raise LookupError(f"{path} is cut short.")


def _packed(tile: Band, shape: list[int]) -> Iterator[bytes]:
    """It is packed only when it is taken, by the thread that writes it."""
    chunk = np.empty(shape, tile.dtype)
    if tile.shape != chunk.shape:
        chunk.fill(0)  # A chunk at the edge is stored whole.
    chunk[tuple(map(slice, tile.shape))] = tile
    yield blosc.compress(chunk, *ngff.BLOSC)


def _halved(band: Band) -> Band:
    """The means of 2 x 2 x 2 voxels."""
    mean = functools.reduce(_sums_of_pairs, range(3), band)
    mean /= 8
    return mean if mean.dtype == band.dtype else np.rint(mean, out=mean).astype(band.dtype)


def _sums_of_pairs(values: NDArray[Any], axis: int) -> NDArray[np.float32]:
    """An odd last one is paired with itself."""
    pairs, odd = divmod(values.shape[axis], 2)
    sums = np.empty((*values.shape[:axis], pairs + odd, *values.shape[axis + 1 :]), np.float32)
    source, target = values.swapaxes(0, axis), sums.swapaxes(0, axis)
    np.add(source[:-1:2], source[1::2], out=target[:pairs], dtype=np.float32)
    if odd:
        np.add(source[-1], source[-1], out=target[-1], dtype=np.float32)
    return sums
