"""The search reads no more than it needs, so that little of it is left for the tail."""

import numpy as np
import pytest

from benchmarks.phantoms import Phantom
from slicefarm.engine import find_center
from slicefarm.model.engines import for_engine
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from tests.engine.scans import reader


def searched(settings, read_band):
    """With the last projection and the blocks that it read."""
    asked = []

    def read(kind, frames, rows):
        asked.append((frames[-1] * (kind == "projections"), rows))
        return read_band(kind, frames, rows)

    return find_center(settings, read), max(last for last, _ in asked), {rows for _, rows in asked}


@pytest.mark.parametrize(("engine", "is_early"), [("fourier-10", True), ("fourier-9", False)])
def test_a_centred_turn_has_its_centre_after_five_eighths(engine, is_early):
    phantom = Phantom("rock", angles_deg=np.arange(400) * 0.9, off_middle=5.3, photons=5000)
    search, last, _ = searched(for_engine(engine, phantom.settings(center=None)), reader(phantom.frames()))
    assert search.center == pytest.approx(phantom.center, abs=0.1) and not search.doubt
    assert (last < 250) == is_early


@pytest.mark.parametrize(("turn_deg", "center"), [(180, 260.3), (360, 260.3), (360, 70.3)])
def test_a_few_blocks_that_agree_are_enough(turn_deg, center):
    angles_deg = tuple((np.arange(720) * turn_deg / 720).tolist())
    settings = synthetic_settings(256, 512, 720).changed({"angles_deg": angles_deg, "center": center})
    scan, unknown = SyntheticScan(settings), settings.changed({"center": None})

    def read_band(kind, frames, rows):
        return np.concatenate([scan.read_band(kind, range(frame, frame + 1), rows) for frame in frames])

    (search, _, blocks), (_, _, earlier) = (searched(for_engine(e, unknown), read_band) for e in ("", "fourier-9"))
    assert search.center == pytest.approx(center, abs=0.1) and not search.doubt
    assert len(blocks) <= 5 and len(blocks) < len(earlier)
