"""Back-projection pixel by pixel, with linear interpolation, in float32 or in integers. For x86-64 only."""

import ctypes as c
import functools
import math
import subprocess
import tempfile
from pathlib import Path

import numpy as np

from experiments.engines.ramp import filter_tables
from slicefarm import engine
from slicefarm.engine.angles import angle_weights, cos_sin
from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.sums_memory import aligned
from slicefarm.model.scan import ScanSettings

WEIGHT_ONE = 32
LARGEST_FILTERED = math.log(1e6) / 2
"""Line integrals are within ln 1e6 of zero, and the sizes of the ramp's taps add up to 1/2."""
_PIXEL_TYPES = ["uint8", "uint16", "uint32", "float32"]


class _Chunk(c.Structure):
    _fields_ = (
        ("plan", c.c_void_p),
        *((name, c.c_int) for name in ("first_angle", "angles", "rows")),
        ("frames", c.c_void_p),
        *((name, c.c_ssize_t) for name in ("frame_stride", "row_stride")),
        ("pixel_type", c.c_int),
        *((name, c.c_void_p) for name in ("dark", "gain")),
        ("columns", c.c_int),
        ("ceiling", c.c_void_p),
        *((name, c.c_void_p) for name in ("filtered", "sums")),
    )


@functools.cache
def library() -> c.CDLL:
    with tempfile.TemporaryDirectory() as folder:
        path, sources = f"{folder}/image_space.so", Path(__file__).parent.glob("native/*.c")
        flags = ["-O3", "-ffp-contract=off", "-shared", "-fPIC", f"-I{Path(engine.__file__).parent}/native"]
        subprocess.run(["gcc", *flags, *sources, "-o", path, "-lm"], check=True)
        native = c.CDLL(path)
    native.plan_new.restype, native.add.restype = c.c_void_p, c.c_bool
    return native


class ImageSum:
    """Sums a multiple of 4 rows: as integers, if given the largest filtered sample. With flats, set `field` first."""

    def __init__(self, settings: ScanSettings, rows: int, instruction_set: str, largest: float | None = None) -> None:
        self._native, self._settings, self._avx512, self._added = library(), settings, instruction_set == "avx512", 0
        columns, degrees = settings.columns, np.array(settings.angles_deg)
        weights, first_column = angle_weights(degrees), math.floor(settings.center - columns / 2)
        twiddles, response = filter_tables(settings.filter, columns, first_column)
        views = np.column_stack([*cos_sin(degrees), weights]).tobytes()
        axis, points = c.c_double(settings.center - first_column), len(response) // 16
        self._plan = c.c_void_p(self._native.plan_new(columns, axis, views, len(degrees), twiddles, response, points))
        self._limit = min(2**15 - 1, (2**31 - 1) // (WEIGHT_ONE * settings.angles))  # So that no sum can wrap.
        self._unit = largest * weights.max() / self._limit if largest else 0
        dark = np.zeros((rows, columns), np.float32)
        self.field = FlatField(
            dark, np.full_like(dark, 1 / (settings.flat_value or 1)), np.full((rows, 1), np.inf, np.float32)
        )
        self._filtered = np.empty(0, np.float32)
        self._sums = aligned(rows * self._native.floats_per_sum(self._plan)).reshape(rows, -1)
        self._sums.fill(0)
        self.held_bytes = self._sums.nbytes

    def add(self, frames: np.ndarray) -> None:
        angles, rows, _ = frames.shape
        if len(self._filtered) < (floats := angles * rows * self._native.floats_per_line(self._plan)):
            self._filtered = aligned(floats)
        pixels = frames.ctypes.data, *frames.strides[:2], _PIXEL_TYPES.index(frames.dtype.name)
        dark, gain, *others = (array.ctypes.data for array in (*self.field, self._filtered, self._sums))
        chunk = _Chunk(self._plan, self._added, angles, rows, *pixels, dark, gain, self._settings.columns, *others)
        if not self._native.add(c.byref(chunk), self._avx512, c.c_float(self._unit), c.c_float(self._limit)):
            raise OverflowError("A filtered sample is too large for the integers' scale")
        self._added += angles

    def slice(self, row: int) -> np.ndarray:
        floats = self._sums[row].view(np.int32).astype(np.float32) if self._unit else self._sums[row]
        image = np.zeros((self._settings.columns,) * 2, np.float32)
        self._native.plan_unpack(self._plan, floats.ctypes, c.c_float(self._unit / WEIGHT_ONE or 1), image.ctypes)
        return image

    def __del__(self) -> None:
        self._native.plan_free(self._plan)
