"""Small scans in memory, to correct."""

import numpy as np
from msgspec.structs import replace

from experiments.checks.scans import Made
from slicefarm import engine
from slicefarm.model.scan import FRAME_KINDS

SMALL = Made(rows=21, columns=64, angles=np.arange(96) * 1.875)


class Held:
    def __init__(self, made=SMALL):
        self.made, self.settings, rows = made, replace(made.settings, tolerance=0), range(made.rows)
        self.frames = {kind: made.read_band(kind, range(self.settings.count(kind)), rows) for kind in FRAME_KINDS}

    def read_band(self, kind, frames, rows):
        return self.frames[kind][list(frames), rows.start : rows.stop]

    def volume(self, threads, rows=None, flaws=None, **changes):
        settings, told = self.settings.changed(changes), None if flaws is None else flaws.append
        return np.array(list(engine.reconstruct(settings, self.read_band, threads, rows, told)))

    @property
    def lines(self):
        dark, flat = (self.frames[kind].mean(axis=0) for kind in ("darks", "flats"))
        return -np.log((self.frames["projections"] - dark) / (flat - dark))

    def volume_of(self, lines, threads):
        """Of these line integrals, by the engine without corrections."""
        settings = replace(self.settings, dtype="float32", darks=0, flats=0, flat_value=1, keep_bad_frames=True)
        frames = np.exp(-lines).astype(np.float32)
        return np.array(list(engine.reconstruct(settings, lambda _, some, rows: frames[some][:, rows], threads)))


def error(volume, truth):
    return float(np.sqrt(np.mean(np.square(volume - truth)) / np.mean(np.square(truth))))
