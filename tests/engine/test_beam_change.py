import numpy as np
import pytest

from experiments.checks.scans import Made
from slicefarm.engine import Threads, reconstruct_sweep
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Sweep
from tests.engine.scans import frames_of, reader, slices_of

SCAN = Made(rows=2, counts=30_000, rise_of_stripes=0.5)
FULL_TURN = SCAN.but(angles=np.arange(360.0), center_px=70, size=1)
OPTICS = {"paganin": 1, "energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2}


def distance(one, other):
    return np.linalg.norm(one - other) / np.linalg.norm(other)


@pytest.mark.parametrize(
    ("scan", "recipe"),
    [
        (SCAN, {}),
        (SCAN, {"ring_strength": 3}),
        (SCAN, OPTICS),
        (SCAN, {"skip_flats": (0, 1, 9), "skip_projections": tuple(range(0, 200, 2))}),
        (FULL_TURN, {}),
    ],
)
@pytest.mark.parametrize("blank", [[], [100, 101]])
def test_the_slices_are_those_of_frames_that_were_each_divided_by_their_own_flat(scan, recipe, blank):
    settings, frames = scan.settings.changed(recipe | {"tolerance": 1e-4}), frames_of(scan)
    frames["projections"][blank] = 0
    dark, used = frames["darks"].mean(axis=0), np.array(settings.used("flats"))
    first, last = (frames["flats"][some].mean(axis=0) - dark for some in (used[used < 5], used[used >= 5]))
    time = (np.arange(360)[:, None, None] + 0.5) / 360
    divided = np.float32((frames["projections"] - dark) / (first ** (1 - time) * last**time))
    divided[blank] = 0
    bare = settings.changed({"flats": 0, "darks": 0, "skip_flats": (), "flat_value": 1, "dtype": "float32"})
    expected = slices_of(bare, {"projections": divided})
    plain, followed = (distance(slices_of(settings.changed({"closing_flats": n}), frames), expected) for n in (0, 5))
    assert followed < plain / 20


def test_a_row_that_lost_one_series_keeps_the_other():
    frames = frames_of(SCAN)
    frames["flats"][7:, 0] = 0
    plain, followed = (slices_of(SCAN.settings.changed({"closing_flats": n}), frames) for n in (0, 3))
    assert np.array_equal(plain[0], followed[0]) and not np.array_equal(plain[1], followed[1])


def test_a_sweep_has_the_bytes_of_ordinary_slices():
    settings = SCAN.settings.changed({"closing_flats": 5, "remove_zingers": True, "ring_strength": 3})
    with Threads(2) as threads:
        swept = list(reconstruct_sweep(settings, reader(frames_of(SCAN)), threads, Sweep(row=1, centers=(128, 130.5))))
    assert swept[1].tobytes() == slices_of(settings.changed({"center": 130.5}), frames_of(SCAN))[1].tobytes()


def test_more_closing_flats_than_flats_are_refused():
    with pytest.raises(Problem, match="closing_flats is 11"):
        SCAN.settings.changed({"closing_flats": 11})
