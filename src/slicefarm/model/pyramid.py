"""A served volume as multiscale OME-Zarr 0.4, on Zarr format 2, which every viewer reads. Pure.

Each level has the means of 2 x 2 x 2 voxels of the one before, and leaves out an odd last one. z stops halving once
it is one plane, and is not halved at all in a sweep.
"""

import contextlib
import math
import re
from collections.abc import Iterator
from typing import Any

import msgspec

from slicefarm.model import ngff
from slicefarm.model.errors import Problem
from slicefarm.model.looking import CHUNK_SIDE, Box, Grey, Triple, dtype_of

_SMALLEST_SIDE = 256
_HUGE_SIDE = 8192
"""Wider slices get thinner chunks, so that the decoded slices of one chunk never take over 6.4 GB."""
_CHUNK_KEY = re.compile(r"(0|[1-9][0-9]{0,8})(/(0|[1-9][0-9]{0,8})){3,4}")


def is_chunk(key: str) -> bool:
    return bool(_CHUNK_KEY.fullmatch(key))


@contextlib.contextmanager
def never_empty(is_for_a_chunk: bool = True) -> Iterator[None]:
    """Zarr takes a 404 for a chunk that is all fill value. So whatever is unknown here gets a 409 in its place."""
    try:
        yield
    except Problem as problem:
        if is_for_a_chunk and problem.status == 404:
            raise Problem(409, "not_final", problem.detail) from problem
        raise


class Pyramid(msgspec.Struct, frozen=True, kw_only=True):
    title: str
    shape: Triple
    volumes: int | None = None
    declared_volumes: int = 0
    """Of a series. It may end with fewer than a viewer was told of, who must not draw the others as zeros."""
    is_sweep: bool = False
    bin: int = 1
    first_row: int = 0
    corner: tuple[float, float] = (0, 0)
    size_um: float | None = None
    """These four are about the detector's pixels."""

    @property
    def levels(self) -> int:
        """Down to sides of at most 256, and two even for a small volume."""
        wanted = 1 + max(1, ((max(self.shape[self.is_sweep :]) - 1) // _SMALLEST_SIDE).bit_length())
        return min(wanted, self.shape[1].bit_length())

    def chunk(self, key: str) -> tuple[int | None, Box, Triple]:
        """Its volume in a series, its voxels, and its whole shape. Raises a 404 if there can never be such a chunk."""
        level, *volume, z, y, x = map(int, key.split("/"))
        if level < self.levels and len(volume) == (self.volumes is not None) and volume < [self.declared_volumes]:
            if volume >= [self.volumes or 0]:
                raise Problem(409, "not_final", f"The series has ended with {self.volumes} volumes.")
            (deep, wide), (depth, side, _), chunk = self._bins(level), self._shape(level), self._chunk_shape(level)
            z, y, x = z * chunk[0], y * chunk[1], x * chunk[2]
            if min(shape := (min(chunk[0], depth - z), min(chunk[1], side - y), min(chunk[2], side - x))) > 0:
                return next(iter(volume), None), Box((z * deep, y * wide, x * wide), shape, (deep, wide)), chunk
        raise _no_such_key()

    def document(self, key: str, grey: Grey | None) -> object:
        documents: dict[str, object] = {".zgroup": {"zarr_format": 2}, ".zattrs": {"multiscales": [self._multiscale()]}}
        for level in range(self.levels):
            documents[f"{level}/.zarray"] = self._array(level, grey)
            documents[f"{level}/.zattrs"] = {}
        if key == ".zmetadata":
            return {"zarr_consolidated_format": 1, "metadata": documents}
        if key not in documents:
            raise _no_such_key()
        return documents[key]

    def _bins(self, level: int) -> tuple[int, int]:
        return 1 if self.is_sweep else 1 << min(level, self.shape[0].bit_length() - 1), 1 << level

    def _shape(self, level: int) -> Triple:
        return self.shape[0] // self._bins(level)[0], self.shape[1] >> level, self.shape[2] >> level

    def _chunk_shape(self, level: int) -> Triple:
        """Thin ones are wider, so that they hold as much."""
        depth, side, _ = self._shape(level)
        depth = min(depth, CHUNK_SIDE // 4) if self.shape[1] > _HUGE_SIDE else depth
        side = min(side, CHUNK_SIDE * math.isqrt(max(1, CHUNK_SIDE // depth)))
        return min(depth, CHUNK_SIDE), side, side

    def _with_time(self, time: Any, space: Any) -> list[Any]:
        return [*space] if self.volumes is None else [time, *space]

    def _array(self, level: int, grey: Grey | None) -> dict[str, object]:
        shape, chunks = self._with_time(self.volumes, self._shape(level)), self._with_time(1, self._chunk_shape(level))
        return ngff.array_document(shape, chunks, dtype_of(grey), 0 if grey else "NaN")

    def _multiscale(self) -> dict[str, object]:
        levels = ([self.bin * n for n in (deep, wide, wide)] for deep, wide in map(self._bins, range(self.levels)))
        first = None if self.volumes is None else 0
        corner = self.first_row, *self.corner
        return {"version": "0.4"} | ngff.multiscale(self.title, levels, corner, self.size_um, first)


def _no_such_key() -> Problem:
    return Problem(404, "not_found", "This Zarr store has no such key. Open its address in a viewer, or with zarr.")
