"""Slices that grow as frames arrive."""

import functools
import threading
from collections.abc import Callable

import numpy as np

from slicefarm.engine import _native
from slicefarm.engine.grid import floats_per_sum
from slicefarm.engine.plan import plan_for
from slicefarm.engine.threads import Threads
from slicefarm.model.errors import invalid
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings

PASS_PIXELS = 1 << 22
"""Projections are filtered and summed in passes of about this many pixels, which bounds the scratch memory."""
CACHE_LINE_FLOATS = 16


def sum_bytes(settings: ScanSettings, rows: int) -> int:
    """The memory that a `RunningSum` holds: a grid, and darks and flats in float64 and float32, for each row."""
    return rows * (4 * floats_per_sum(settings.columns) + 24 * settings.columns)


class RunningSum:
    """The sums of `rows` consecutive detector rows. Feed it all darks, then all flats, then the projections."""

    def __init__(self, settings: ScanSettings, rows: int, threads: Threads) -> None:
        if not 1 <= rows <= settings.rows:
            raise invalid(f"A sum of this scan holds 1 to {settings.rows} rows, not {rows}.")
        self._settings, self._rows, self._threads = settings, rows, threads
        self._plan = plan_for(settings)
        self._added = dict.fromkeys(FRAME_KINDS, 0)
        self._totals = {kind: np.zeros((rows, settings.columns)) for kind in ("darks", "flats")}
        self._sums = _aligned(np.zeros, rows * floats_per_sum(settings.columns)).reshape(rows, -1)
        self._changing = threading.Lock()

    @property
    def projections(self) -> int:
        return self._added["projections"]

    def add(self, kind: FrameKind, frames: np.ndarray) -> None:
        """Takes the next frames of this kind, (frame, row, column). A refused call changes nothing."""
        with self._changing:
            self._check(kind, frames)
            if kind == "projections":
                self._add_projections(frames)
                return
            with np.errstate(invalid="ignore"):
                for frame in frames:  # One by one, because numpy chooses its own order for a sum.
                    self._totals[kind] += frame
            self._added[kind] += len(frames)

    def slice(self, row: int) -> np.ndarray:
        """The final slice once every projection is in. Until then a preview, which waits for a running `add`."""
        if not 0 <= row < self._rows:
            raise invalid(f"This sum holds rows 0 to {self._rows - 1}, not {row}.")
        if self.projections == self._settings.angles:
            return self._invert(row)
        with self._changing:
            return self._invert(row)

    def _invert(self, row: int) -> np.ndarray:
        shape, plan = (self._settings.columns, self._settings.columns), self._plan
        if not self.projections:
            return np.zeros(shape, np.float32)
        image, workspace = np.empty(shape, np.float32), _aligned(np.empty, _native.workspace_floats(plan.native))
        scale = plan.scale(self.projections)
        _native.invert(self._threads.instruction_set, plan.native, self._sums[row], scale, image, workspace)
        return image

    def _check(self, kind: FrameKind, frames: np.ndarray) -> None:
        settings = self._settings
        if kind not in FRAME_KINDS:
            raise invalid(f"Frames are {', '.join(FRAME_KINDS)}, not {kind!r}.")
        if frames.shape[1:] != (self._rows, settings.columns) or frames.dtype != settings.dtype:
            raise invalid(
                f"Expected {settings.dtype} frames shaped (frame, {self._rows}, {settings.columns}), "
                f"but got {frames.dtype} shaped {frames.shape}."
            )
        for earlier in FRAME_KINDS[: FRAME_KINDS.index(kind)]:
            if self._added[earlier] < settings.count(earlier):
                raise invalid(f"Add all {settings.count(earlier)} {earlier} before any {kind}.")
        if self._added[kind] + len(frames) > settings.count(kind):
            raise invalid(f"The scan has {settings.count(kind)} {kind}, not {self._added[kind] + len(frames)}.")

    def _add_projections(self, frames: np.ndarray) -> None:
        step = max(16, PASS_PIXELS // (self._rows * self._settings.columns))
        for start in range(0, len(frames), step):
            part = frames[start : start + step]
            if not part.flags.aligned or part.strides[2] != part.itemsize:
                part = part.copy()
            _native.add(
                self._threads.team,
                self._threads.instruction_set,
                self._plan.native,
                self.projections,
                part.view(self._settings.dtype),  # Drops an explicit byte order, as h5py gives.
                *self._dark_and_gain,
                self._sums,
            )
            self._added["projections"] += len(part)

    @functools.cached_property
    def _dark_and_gain(self) -> tuple[np.ndarray, np.ndarray]:
        """A pixel whose flat is not above its dark measures nothing, and gets NaN for its gain."""
        settings = self._settings
        with np.errstate(all="ignore"):
            dark = self._totals["darks"] / max(settings.darks, 1)
            flat = self._totals["flats"] / settings.flats if settings.flat_value is None else settings.flat_value
            beam = flat - dark
            gain = np.where((beam > 0) & np.isfinite(beam), 1 / beam, np.nan)
            return dark.astype(np.float32), gain.astype(np.float32)


def _aligned(allocate: Callable[[int, type], np.ndarray], count: int) -> np.ndarray:
    """Vectors that straddle two cache lines are slower to load and store."""
    floats = allocate(count + CACHE_LINE_FLOATS, np.float32)
    start = -floats.ctypes.data // floats.itemsize % CACHE_LINE_FLOATS
    return floats[start : start + count]
