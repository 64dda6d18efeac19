"""Sending a row's frequency grid tile by tile, and finishing its slice from them. This module does no I/O.

Rounded tiles give only an estimate of the slice. The sender makes the ordinary slice as well, and sends the whole steps
by which the estimate misses it. So the bytes are the ordinary route's, and a badly chosen tile step costs only time.
"""

import functools
import math

import msgspec
import numpy as np
import xxhash
import zstandard

from slicefarm.blobs.slices import Packed, pack_slice, unpack_slice
from slicefarm.blobs.strips import npy_header
from slicefarm.engine import RunningSum, _native, grid
from slicefarm.engine.angles import cos_sin
from slicefarm.engine.plan import plan_for
from slicefarm.engine.sums_memory import aligned
from slicefarm.engine.threads import instruction_sets
from slicefarm.model.records import digest_of
from slicefarm.model.scan import ScanSettings, slot

SIDE = grid.TILE + grid.WINDOW
ESTIMATE_ERROR = 1.0
"""The RMS error of the estimate that the tile step aims at, in tolerances."""
MOST_LATE_TILES = 0.4
"""With a greater share of its tiles still to cross, a row is sent as a slice."""
_FIRST_PROJECTIONS, _FIRST_SHARE = 65, 0.05
"""Nothing is sent before the screening has judged its opening, or before a preview tells something of the slice."""
_LEAST_BATCH, _MOST_BATCH = 4, 48
_MOST_STEPS = 1 << 21
_INSTRUCTION_SET = instruction_sets()[0]


class Batch(msgspec.Struct, frozen=True):
    """Some tiles of one row, or a whole image, packed by the slices' codec."""

    tiles: list[int]
    name: str
    blob: bytes


class Ending(msgspec.Struct, frozen=True):
    """What crosses the link after the last frame."""

    batches: list[Batch]
    scale: float
    step: float
    corrections: bytes
    digest: str


class MismatchError(Exception):
    """The finisher does not hold what the sender thinks it does."""


@functools.lru_cache(maxsize=4)
def final_after(columns: int, angles_deg: tuple[float, ...]) -> np.ndarray:
    """For each tile, how many projections have been added when the last ray has crossed it."""
    cells, points, corners = grid.cells_for(columns), grid.points_for(columns), np.array(grid.tiles(columns))
    cos, sin = cos_sin(np.array(angles_deg))
    directions = np.where(sin < 0, -1, 1) * np.array([sin, -cos]) + 1e-12
    low = corners[:, :, None] - grid.RAY_ORIGIN - 0.01
    high = low + grid.TILE + cells / (2 * points) + 0.02  # A window begins at the lower sample of its bunch.
    enters, leaves = np.sort([low / directions, high / directions], axis=0)
    crosses = np.maximum(enters.max(axis=1), 0) <= leaves.min(axis=1)
    return (crosses * np.arange(1, len(angles_deg) + 1)).max(axis=1)


def can_gain(settings: ScanSettings, projections: int) -> bool:
    """Whether tiles are worth sending, once so many projections are in. Ring removal changes them all near the end."""
    if not settings.rms_tolerance or settings.remove_rings or settings.chosen.angles != settings.angles:
        return False
    if projections < max(_FIRST_PROJECTIONS, _FIRST_SHARE * settings.angles):
        return False
    return np.mean(final_after(settings.columns, settings.angles_deg) > 0.9 * settings.angles) < MOST_LATE_TILES


@functools.cache
def error_per_step(columns: int) -> float:
    """The RMS change of a slice when its tiles are rounded to a step of 1."""
    noise = np.random.default_rng(0).random(grid.floats_per_sum(columns), np.float32) - np.float32(0.5)
    return rms(invert(columns, noise, 1))


def tile_step(settings: ScanSettings, running: RunningSum, row: int, error: float = ESTIMATE_ERROR) -> float:
    """The slice's RMS is not known yet. Wedges of the spectrum hold about equal energy, so a preview predicts it."""
    preview, projections = running.preview(row)
    expected_rms = rms(preview) * math.sqrt(projections / settings.angles)
    return float(np.float32(error * settings.rms_tolerance * expected_rms / error_per_step(settings.columns)))


def rms(image: np.ndarray) -> float:
    return math.sqrt(_native.sum_of_squares(image) / image.size)


def invert(columns: int, tiles: np.ndarray, scale: float) -> np.ndarray:
    plan, image = plan_for(columns, columns, (0.0,)).native, np.empty((columns, columns), np.float32)
    _native.invert(_INSTRUCTION_SET, plan, tiles, scale, image, aligned(_native.workspace_floats(plan)))
    return image


class Sender:
    """One row of a running sum, and what its finisher has been sent."""

    def __init__(self, settings: ScanSettings, running: RunningSum, row: int, step: float) -> None:
        self._settings, self._running, self._row, self._step = settings, running, row, step
        self._tiles = running._sums[row].reshape(-1, SIDE, 2 * SIDE)
        self._final_after = final_after(settings.columns, settings.angles_deg)
        self._checksums: dict[int, int] = {}
        self._exact: set[int] = set()
        """These have values too large for the codec's integers, and are sent unrounded."""

    def finished_tiles(self, projections: int) -> list[int]:
        """Those that have not been sent."""
        return [
            tile for tile in np.flatnonzero(self._final_after <= projections).tolist() if tile not in self._checksums
        ]

    def has_a_batch(self, projections: int) -> bool:
        """Batches shrink towards the end, since what waits then is part of the tail."""
        unsent = len(self._tiles) - len(self._checksums)
        ready = np.count_nonzero(self._final_after <= projections) - len(self._checksums)
        return ready >= min(_MOST_BATCH, max(_LEAST_BATCH, unsent // 4))

    def next_batches(self, projections: int) -> list[Batch]:
        return self.batches(self.finished_tiles(projections))

    def late_tiles(self) -> list[int]:
        """Those not sent, and those changed since, as happens when a bad frame's neighbours take its weight."""
        return [tile for tile, cells in enumerate(self._tiles) if self._checksums.get(tile) != _checksum(cells)]

    def batches(self, tiles: list[int]) -> list[Batch]:
        cells = np.empty((len(tiles), SIDE, 2 * SIDE), np.float32)
        self._exact -= set(tiles)
        for tile, place in zip(tiles, cells, strict=True):
            self._checksums[tile] = _checksum(self._tiles[tile])
            if not _native.round_to_step(self._tiles[tile], self._step, place)[2] < _MOST_STEPS:
                self._exact.add(tile)
        fits = np.array([tile not in self._exact for tile in tiles], bool)
        exact, rest = np.array(tiles, int)[~fits], np.array(tiles, int)[fits]
        groups = (rest, cells if fits.all() else cells[fits], self._step), (exact, self._tiles[exact], 0)
        return [_batch(some.tolist(), values, step) for some, values, step in groups if len(some)]

    def ending(self) -> Ending | None:
        """Once every projection is in. None if the ordinary route is the shorter one."""
        if len(late := self.late_tiles()) > MOST_LATE_TILES * len(self._tiles):
            return None
        image, step = self._running.final(self._row)
        if not step:
            return None
        batches, theirs, exact = self.batches(late), np.empty_like(self._tiles), sorted(self._exact)
        _native.round_to_step(self._tiles, self._step, theirs)
        theirs[exact] = self._tiles[exact]
        scale = self._running._plans[0].scale(self._settings.angles, self._running._screen.lost_weight(self._row))
        misses = in_steps(invert(self._settings.columns, theirs, scale), step)
        wanted = digest(image)
        np.subtract(in_steps(image, step), misses, out=misses)
        if not -128 <= misses.min() <= misses.max() <= 127:
            return None
        return Ending(batches, scale, step, zstandard.compress(misses.astype(np.int8).data, 1), wanted)


class Receiver:
    """One row's tiles, on the tier's side of the link."""

    def __init__(self, columns: int) -> None:
        self._columns = columns
        self._tiles = np.zeros(grid.floats_per_sum(columns), np.float32).reshape(-1, SIDE, 2 * SIDE)

    def take(self, batches: list[Batch]) -> None:
        for batch in batches:
            self._tiles[batch.tiles] = unpack_slice(batch.name, batch.blob).reshape(-1, SIDE, 2 * SIDE)

    def finish(self, row: int, ending: Ending) -> Packed:
        self.take(ending.batches)
        image = in_steps(invert(self._columns, self._tiles, ending.scale), ending.step)
        image += np.frombuffer(zstandard.decompress(ending.corrections), np.int8).reshape(image.shape)
        return checked_slice(row, image, ending)


def checked_slice(row: int, steps: np.ndarray, ending: Ending) -> Packed:
    steps *= np.float32(ending.step)
    if digest(steps) != ending.digest:
        raise MismatchError(f"What came early does not give the slice of row {row}.")
    return pack_slice(slot("slices", row), steps, ending.step)


def digest(image: np.ndarray) -> str:
    return digest_of(npy_header(image.shape), image.reshape(-1).data)


def _batch(tiles: list[int], cells: np.ndarray, step: float) -> Batch:
    packed = pack_slice("tiles", cells.reshape(-1, 2 * SIDE), step)
    return Batch(tiles, packed.name, packed.blob)


def in_steps(image: np.ndarray, step: float) -> np.ndarray:
    image /= np.float32(step)
    return np.rint(image, out=image)


def _checksum(cells: np.ndarray) -> int:
    return xxhash.xxh3_64_intdigest(cells.data)
