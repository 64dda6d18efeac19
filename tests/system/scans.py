"""Small scans of random pixels, and the slices that they must give."""

import functools
import uuid
from dataclasses import dataclass

import msgspec
import numpy as np

from slicefarm import engine
from slicefarm.model.scan import ScanSettings


@dataclass
class Scan:
    name: str
    settings: dict
    frames: dict

    @property
    def rows(self):
        return self.settings["rows"]

    @property
    def updates(self):
        return self.frames["projections"].size * self.settings["columns"]

    @property
    def slots(self):
        """Each frame's kind and index, in a detector's usual order."""
        return [(kind, index) for kind, frames in self.frames.items() for index in range(len(frames))]

    @functools.cached_property
    def reference(self):
        def read_band(kind, indices, rows):
            return np.ascontiguousarray(self.frames[kind][list(indices), rows.start : rows.stop])

        with engine.Threads(1) as threads:
            slices = engine.reconstruct(msgspec.convert(self.settings, ScanSettings), read_band, threads)
            return np.stack([image.copy() for image in slices])


def random_scan(name=None, rows=10, columns=24, angles=12, dtype="uint16", flats=2, darks=2, **settings):
    """No two frames or rows are alike, so any mix-up changes the slices."""
    generator = np.random.default_rng([rows, columns, angles])
    levels = {"darks": (darks, 0, 10), "flats": (flats, 200, 250), "projections": (angles, 30, 200)}
    scale = {"uint8": 1, "uint16": 250, "uint32": 1e7, "float32": 0.01}[dtype]
    frames = {
        kind: (scale * generator.uniform(low, high, (count, rows, columns))).astype(dtype)
        for kind, (count, low, high) in levels.items()
    }
    shape = {"rows": rows, "columns": columns, "dtype": dtype, "flats": flats, "darks": darks}
    geometry = {"angles_deg": np.linspace(0, 180, angles, endpoint=False).tolist(), "center": columns / 2 - 0.3}
    return Scan(name or f"tests/{uuid.uuid4().hex}", shape | geometry | settings, frames)
