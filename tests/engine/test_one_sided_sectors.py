"""A turn whose axis is off the middle is summed in sectors, and gives the slices of the exact pass."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.phantoms import Phantom
from benchmarks.sectors import ORDINARY, PHASE, summed
from slicefarm.engine import Threads
from slicefarm.engine.sectors.sector_sum import SectorSum
from tests.engine.bounds import late_error
from tests.engine.test_sectors import change, with_closing_flats_last

COUNT = np.arange(300)
TURNS = {
    "even": COUNT * 1.2,
    "with its end point": np.linspace(37, -323, 301),
    "rippled and too long": (1.004 * COUNT + 2 * np.sin(COUNT / 9)) * 1.2,
    "two passes": np.r_[COUNT[::2], COUNT[1::2]] * 1.2,
}


def made(turn="even", off_middle=-190.3, rows=1):
    phantom = Phantom("wide rock", rows, 512, TURNS[turn], off_middle, photons=5000)
    return phantom, phantom.frames()


def fade(frames, rows=slice(None)):
    """The beam falls by 30%, and no flat shows it."""
    some = frames["projections"][:, rows]
    some[:] = 100 + (some - 100.0) * np.linspace(1, 0.7, len(some))[:, None, None]


@pytest.mark.parametrize("turn", TURNS)
@pytest.mark.parametrize("off_middle", [-190.3, 14])
def test_rounding_and_late_corrections_keep_their_bounds(turn, off_middle):
    phantom, frames = made(turn, off_middle)
    assert (change(phantom.settings(), frames) < [1, 8]).all()
    assert (late_error(phantom, phantom.settings(**ORDINARY), frames) < 1 / 30).all()


@pytest.mark.parametrize("recipe", [{"tilt_deg": 0.3}, {"skip_projections": (0, 70)}, PHASE], ids=str)
def test_every_setting_gives_the_slice_of_the_exact_pass(recipe):
    phantom, frames = made(rows=7)
    assert (change(phantom.settings(**recipe), frames, row=3) < [1, 8]).all()


@pytest.mark.parametrize("harm", ["a fading beam", "a slit", "bad projections"])
def test_what_the_frames_show_is_mended_as_in_the_exact_pass(harm):
    phantom, frames = made()
    if harm == "a fading beam":
        fade(frames)
    elif harm == "a slit":
        frames["flats"][..., :20] = frames["projections"][..., :20] = 100
    else:
        frames["projections"][[1, 100, 101, 299]] = frames["darks"][0]
    assert (change(phantom.settings(), frames) < [1, 8]).all()
    assert (late_error(phantom, phantom.settings(**ORDINARY), frames) < 1 / 30).all()


def test_a_row_has_the_same_pixels_whatever_its_neighbours_need():
    phantom, frames = made(rows=4)
    fade(frames, slice(1, 2))
    frames["flats"][:, 2, :20] = frames["projections"][:, 2, :20] = 100
    together = with_closing_flats_last(settings := phantom.settings(**ORDINARY), frames)
    for row in range(4):
        alone = summed(SectorSum, settings, frames, row).close(0)
        assert together.close(row).final.image.tobytes() == alone.final.image.tobytes()


def test_measured_angles_give_the_bytes_of_declared_ones():
    phantom, frames = made("rippled and too long")
    settings = phantom.settings(**ORDINARY)
    summing = SectorSum(
        replace(settings, angles_deg=tuple(TURNS["even"].tolist()), measured_angles=True), 1, Threads(1)
    )
    summing.add("darks", frames["darks"])
    summing.add("flats", frames["flats"])
    for stop in range(50, 301, 50):
        summing.take_angles(np.array(settings.angles_deg[:stop]))
        summing.add("projections", frames["projections"][stop - 50 : stop])
    assert summing.close(0).chunks == summed(SectorSum, settings, frames).close(0).chunks
