"""The decoder draws the streaks of late lines, so few angles leave little to code after the last frame."""

import numpy as np
import pytest

from benchmarks.phantoms import Phantom
from benchmarks.sectors import ORDERS, ORDINARY, summed
from slicefarm.engine import Threads
from slicefarm.engine.sectors import codec
from slicefarm.engine.sectors.sector_sum import SectorSum
from tests.engine.bounds import late_error

LATE = ORDINARY | {"center_guess": 255.5}
FEW = {
    "half a turn": (ORDERS["half"](300), 5.3),
    "backwards from any angle": (37.1 - ORDERS["half"](300), 5.3),
    "a full turn": (ORDERS["full"](600), 5.3),
    "one whose halves interlace": (ORDERS["full"](701), 5.3),
    "a half acquisition": (ORDERS["full"](900), -190.3),
}


def made(angles, off_middle, rows=1):
    phantom = Phantom("wide rock", rows, 512, angles, off_middle, photons=2000)
    return phantom, phantom.settings(**LATE, tolerance=1e-4), phantom.frames()


def closed_late(settings, frames):
    """The number of sectors that are coded once the slice is closed, and its rings."""
    sums = summed(SectorSum, settings, frames)
    before, chunks = len(sums.sectors(0)), sums.close(0).chunks
    return len(chunks) - 1 - before, codec.closing_of(chunks[-1]).rings


@pytest.mark.parametrize("scan", FEW)
def test_only_the_core_and_the_seams_are_coded_and_the_slice_is_that_of_the_exact_pass(scan):
    phantom, settings, frames = made(*FEW[scan])
    count, rings = closed_late(settings, frames)
    assert count == 2 and rings.streaks
    assert (late_error(phantom, settings, frames) < 1 / 100).all()


def test_interlaced_passes_leave_too_faint_streaks_to_draw_or_to_code():
    phantom, settings, frames = made(ORDERS["interlaced"](1000), 5.3)
    count, rings = closed_late(settings, frames)
    assert count == 2 and not rings.streaks
    assert (late_error(phantom, settings, frames) < 1 / 50).all()


@pytest.mark.parametrize(
    "angles",
    [ORDERS["half"](140), ORDERS["half"](300) + 0.025 * np.sin(np.arange(300) / 48)],
    ids=["a second term", "rays that stray"],
)
def test_streaks_that_the_formula_would_miss_are_coded(angles):
    phantom, settings, frames = made(angles, 5.3)
    count, rings = closed_late(settings, frames)
    assert count > 2 and not rings.streaks
    assert (late_error(phantom, settings, frames) < 1 / 30).all()


def test_a_row_has_the_same_bytes_beside_one_whose_streaks_are_coded():
    _, settings, frames = made(*FEW["half a turn"], rows=2)
    frames["projections"][100, 1] = frames["darks"][0, 1]
    both = SectorSum(settings, 2, Threads(2))
    for kind, some in frames.items():
        both.add(kind, some)
    for row in range(2):
        closed, alone = both.close(row), summed(SectorSum, settings, frames, row).close(0)
        assert bool(codec.closing_of(closed.chunks[-1]).rings.streaks) == (row == 0)
        assert closed.final.image.tobytes() == alone.final.image.tobytes()
