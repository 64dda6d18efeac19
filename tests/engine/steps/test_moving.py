"""Shifts and lenses are undone, for the slices, the search and the report."""

import numpy as np
import pytest
from msgspec.structs import replace

from slicefarm import engine
from slicefarm.engine.check import check_scan, report_of
from slicefarm.engine.steps.moving import Mover, reading_unmoved
from slicefarm.model.errors import Problem
from slicefarm.model.lens import Lens
from slicefarm.model.scan import ScanSettings
from tests.engine.steps.scans import Held, error

ROWS, COLUMNS, AXIS, ANGLES = 40, 96, 49.25, np.arange(120) * 1.5
SHIFTS = np.random.default_rng(0).normal(0, 1.5, (len(ANGLES), 2)) + np.outer(ANGLES, [0.02, -0.015])
LENS = Lens(45.0, 14.0, (1.01, 1e-4, 3e-5))
BLOBS = np.random.default_rng(1).uniform((-20, -20, 0), (20, 20, ROWS), (40, 3))


class Blobs(Held):
    """Each pixel shows what the shifts, the lens and the tilt bring there."""

    def __init__(self, shifts=0 * SHIFTS, lens=None, tilt_deg=0):
        down, across = np.mgrid[:ROWS, :COLUMNS].astype(float)
        if lens:
            radii, seen = np.arange(200.0), np.hypot(across - lens.xcenter, down - lens.ycenter)
            shrink = 1 / lens.stretch(np.interp(seen, radii * lens.stretch(radii), radii))
            across, down = (at + (some - at) * shrink for some, at in ((across, lens.xcenter), (down, lens.ycenter)))
        lines = []
        for turned, (sideways, along) in zip(np.radians(ANGLES), shifts, strict=True):
            place = (across - sideways - AXIS + 1j * (down - along - 19.5)) * np.exp(1j * np.radians(tilt_deg))
            blobs = BLOBS[:, 0] * np.cos(turned) + BLOBS[:, 1] * np.sin(turned) + 1j * (BLOBS[:, 2] - 19.5)
            lines.append(0.3 * np.exp(-np.square(np.abs(place[..., None] - blobs)) / 12).sum(axis=2))
        beam = np.random.default_rng(2).uniform(18_000, 22_000, (ROWS, COLUMNS))
        frames = {
            "darks": 0 * beam[None],
            "flats": np.stack([beam] * 2),
            "projections": beam * np.exp(-np.array(lines)),
        }
        self.frames = {kind: np.rint(some + 100).astype(np.uint16) for kind, some in frames.items()}
        acquired = {"rows": ROWS, "columns": COLUMNS, "angles_deg": ANGLES, "flats": 2, "darks": 1}
        self.settings = ScanSettings(**acquired, center=AXIS, tilt_deg=tilt_deg, tolerance=0)


CASES = {
    "shifts": {"shifts": SHIFTS},
    "lens": {"lens": LENS},
    "all three": {"shifts": SHIFTS, "lens": LENS, "tilt_deg": 3},
}


def undoing(case):
    return {"shifts_px": CASES[case].get("shifts"), "distortion": CASES[case].get("lens")}


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("case", CASES)
def test_the_slices_show_the_sample_unmoved_in_any_task(case, size):
    scan, inner = Blobs(**CASES[case]), range(10 // size, 30 // size)
    with engine.Threads(2) as threads:
        truth = Blobs(tilt_deg=scan.settings.tilt_deg).volume(threads, inner, bin=size)
        whole = scan.volume(threads, bin=size, **undoing(case))
        assert error(whole[inner], truth) < 0.02 * size**2 < error(scan.volume(threads, inner, bin=size), truth)
        for row in (0, 7, len(whole) - 1):
            assert (
                scan.volume(threads, range(row, row + 1), bin=size, **undoing(case)).tobytes() == whole[row].tobytes()
            )


@pytest.mark.parametrize("case", CASES)
def test_the_search_and_the_report_see_the_sample_unmoved(case):
    settings = (scan := Blobs(**CASES[case])).settings.changed(undoing(case))
    assert engine.find_center(replace(settings, center=None), scan.read_band).center == pytest.approx(AXIS, abs=0.25)
    assert report_of(check_scan(settings, scan.read_band, inner := range(8, 32)), settings, inner).findings == []


def test_shifts_with_the_wrong_sign_get_a_finding():
    settings = (scan := Blobs(SHIFTS)).settings.changed({"shifts_px": -SHIFTS})
    assert {one.code for one in report_of(check_scan(settings, scan.read_band), settings).findings} & {
        "motion",
        "wrong_angles",
    }


@pytest.mark.parametrize("seed", range(40))
def test_the_rows_that_a_task_fetches_are_all_that_its_lines_pass_through(seed):
    rng = np.random.default_rng(seed)
    rows, columns, scale = int(rng.integers(4, 300)), int(rng.integers(8, 700)), rng.choice([0.1, 5, 400])
    lens = Lens(rng.uniform(0, columns), rng.uniform(0, rows), (rng.uniform(0.9, 1.1), rng.normal(0, 5e-5), 1e-7))
    recipe = {
        "shifts_px": rng.normal(0, scale, (3, 2)),
        "tilt_deg": rng.uniform(-10, 10) * (seed % 2),
        "bin": 1 + seed % 3,
    }
    settings = ScanSettings(rows=rows, columns=columns, angles_deg=range(3), flats=1, distortion=lens, **recipe)
    lines, every = rng.random((3, settings.slices, columns // settings.bin), np.float32), range(settings.slices)
    whole = Mover(settings, every, every).moved(range(3), lines)
    for row in every[:: 1 + len(every) // 10]:
        band = settings.geometry.rows_for(own := range(row, row + 1))
        assert np.array_equal(Mover(settings, own, band).moved(range(3), lines[:, band]), whole[:, own])
        assert len(band) <= 2 * settings.margin_rows + 3
    for row in (0, len(every) // 2, len(every) - 1):  # The report's rows are read from the same band.
        fetched = settings.with_margins(range(row, row + 1))

        def read_band(kind, frames, some, fetched=fetched):
            assert fetched.start <= some.start and some.stop <= fetched.stop
            return np.full((len(frames), len(some), columns), 100, np.uint16)

        reading_unmoved(settings, read_band)("projections", [0], range(row * settings.bin, (row + 1) * settings.bin))


def test_shifts_stay_with_their_projections_when_some_are_left_out():
    settings = Blobs().settings.changed({"shifts_px": SHIFTS, "skip_projections": (0, 5)})
    assert np.array_equal(settings.chosen.shifts_px, np.delete(SHIFTS, [0, 5], axis=0))


@pytest.mark.parametrize(
    ("changes", "why"),
    [
        ({"shifts_px": SHIFTS[:-1]}, "119 lines of numbers for the 120 projections. It ends before line 120"),
        ({"shifts_px": SHIFTS[:, 0]}, "two numbers for each projection"),
        ({"shifts_px": SHIFTS * np.nan}, "A shift in shifts_px is nan"),
        ({"distortion": Lens(0, 0, (1, -0.01))}, "folds the picture"),
    ],
)
def test_what_cannot_be_right_is_refused(changes, why):
    with pytest.raises(Problem, match=why):
        engine.check_geometry(Blobs().settings.changed(changes))
