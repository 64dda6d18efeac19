"""Helical scans. test_pairs.py crosses them with the other features."""

import re

import numpy as np
import pytest
from msgspec.structs import replace

from slicefarm import engine
from slicefarm.model.bands import Bands
from slicefarm.model.engines import for_engine
from slicefarm.model.errors import Problem
from slicefarm.model.flaws import total_flaws
from slicefarm.model.lens import Lens
from slicefarm.model.recipe import Flaws, LeftOut, Recipe, Sweep, warnings_about
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import in_sectors
from tests.engine.steps.scans import Held, error

ROWS, COLUMNS, AXIS = 24, 64, 32.25
BLOBS = np.random.default_rng(1).uniform((-15, -15, -60), (15, 15, 84), (120, 3))
TURNS = np.arange(300) * 2.4 + 17


class Helical(Held):
    """Each pixel has its own gain, and shows what the helix, the shifts and the lens bring there."""

    def __init__(self, rise=-20.0, angles=TURNS, shifts=None, lens=None, rows=range(ROWS)):
        down, across = np.meshgrid(np.array(rows, float), np.arange(COLUMNS), indexing="ij")
        if lens:
            radii, seen = np.arange(200.0), np.hypot(across - lens.xcenter, down - lens.ycenter)
            shrink = 1 / lens.stretch(np.interp(seen, radii * lens.stretch(radii), radii))
            across, down = (at + (some - at) * shrink for some, at in ((across, lens.xcenter), (down, lens.ycenter)))
        moves = np.outer(angles - angles[0], [0, rise / 360]) + (0 if shifts is None else shifts)
        lines = []
        for turned, (sideways, along) in zip(np.radians(angles), moves, strict=True):
            places = BLOBS[:, 0] * np.cos(turned) + BLOBS[:, 1] * np.sin(turned) + AXIS + sideways
            near = np.abs(BLOBS[:, 2] + along - np.mean(rows)) < len(rows) / 2 + 12
            apart = (across[..., None] - places[near]) ** 2 + (down[..., None] - BLOBS[near, 2] - along) ** 2
            lines.append(0.3 * np.exp(-apart / 12).sum(axis=2))
        beam = np.random.default_rng(2).uniform(18_000, 22_000, down.shape)
        frames = {
            "darks": 0 * beam[None],
            "flats": np.stack([beam] * 2),
            "projections": beam * np.exp(-np.array(lines)),
        }
        self.frames = {kind: np.rint(some + 100).astype(np.uint16) for kind, some in frames.items()}
        acquired = {"rows": len(rows), "columns": COLUMNS, "angles_deg": angles, "flats": 2, "darks": 1}
        moved = {"helical_rows_per_turn": rise, "shifts_px": shifts, "distortion": lens}
        self.settings = ScanSettings(**acquired, **moved, center=AXIS, tolerance=0)


def declared(rise, angles=TURNS, rows=ROWS, **more):
    return ScanSettings(rows=rows, columns=COLUMNS, angles_deg=angles, flats=2, helical_rows_per_turn=rise, **more)


CASES = {
    "rising": {},
    "sinking": {"rise": 20.0},
    "backwards": {"angles": -TURNS},
    "steep": {"rise": -43.0},
    "slow": {"rise": 3.3},
    "shifted, through a lens": {
        "shifts": np.random.default_rng(0).normal(0, 0.3, (len(TURNS), 2)) * [4, 1],
        "lens": Lens(30.0, 9.0, (1.0, 1e-4, 1e-5)),
    },
}


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("case", CASES)
def test_each_slice_shows_its_height_in_any_task(threads, case, size):
    settings = (scan := Helical(**CASES[case])).settings.changed({"bin": size})
    first = Recipe(id="", settings=settings, engine="", software="").helical_first_row
    tall = Helical(0, np.arange(75) * 2.4, rows=range(first, first + settings.volume_rows))
    whole, truth = scan.volume(threads, bin=size), tall.volume(threads, bin=size)
    assert whole.shape == truth.shape and error(whole, truth) < 0.03 * size**2 < error(whole[1:], truth[:-1])
    for row in (0, 7, len(whole) - 1):
        assert scan.volume(threads, range(row, row + 1), bin=size).tobytes() == whole[row].tobytes()


@pytest.mark.parametrize("case", CASES)
def test_the_search_finds_the_axis(case):
    search = engine.find_center(replace((scan := Helical(**CASES[case])).settings, center=None), scan.read_band)
    assert search.center == pytest.approx(AXIS, abs=0.25) and not search.doubt


def test_the_search_looks_elsewhere_if_the_middle_of_the_scan_shows_nothing():
    scan = Helical(-40.0, np.arange(450) * 2.4)
    scan.frames["projections"][150:] = scan.frames["flats"][0]
    search = engine.find_center(replace(scan.settings, center=None), scan.read_band)
    assert search.center == pytest.approx(AXIS, abs=0.25)


@pytest.mark.parametrize("seed", range(60))
def test_the_volume_is_every_height_that_is_seen_for_half_a_turn_and_a_task_gets_its_rows(seed):
    rng = np.random.default_rng(seed)
    rows, step = int(rng.integers(6, 90)), rng.uniform(0.5, 3) * rng.choice([-1, 1])
    angles = rng.uniform(-400, 400) + step * np.arange(int(rng.uniform(185, 1500) / abs(step)))
    settings = declared(rise := rng.uniform(-1.9, 1.9) * (rows - 2), angles, rows)
    engine.check_geometry(settings)
    helix, fine = settings.helix, np.linspace(0, step * len(angles), 20_001)
    heights = np.arange(helix.first_row - 1, helix.first_row + helix.slices + 1)
    seen_deg = (np.abs(np.add.outer(heights, rise * fine / 360) - (rows - 1) / 2) <= (rows - 1) / 2).sum(axis=1)
    seen_deg = seen_deg * abs(fine[1])
    assert seen_deg[1:-1].min() > 179.8 and seen_deg[[0, -1]].max() < 180.2
    for slices, window in helix.storeys(range(helix.slices)):
        places = np.add.outer(heights[1:][slices], rise * (angles[window] - angles[0]) / 360)
        assert places.min() > -1e-3 and places.max() < rows - 1 + 1e-3
        assert (len(window) + 1) * abs(step) >= max(180, seen_deg[1:][slices].max() - 45.2)
    task = range(first := int(rng.integers(helix.slices)), int(rng.integers(first, helix.slices)) + 1)
    outer, inner = Bands.of(settings, task), Bands.of(settings, task[len(task) // 2 :][:3])
    assert outer.height <= len(task) + 5 and set(inner.rows) <= set(outer.rows) <= set(range(rows))
    for number in range(settings.angles):
        own = set(inner.of_frame("projections", number))
        assert own <= set(outer.of_frame("projections", number)) <= set(outer.rows)


def test_a_sweep_of_the_rise_has_the_slices_of_whole_scans(threads):
    scan, sweep = Helical(), Sweep(row=20, setting="helical_rows_per_turn", values=(-24, -20, 15))
    swept = engine.reconstruct_sweep(scan.settings, scan.read_band, threads, sweep)
    for rise, image in zip(sweep.values, swept, strict=True):
        assert image.tobytes() == scan.volume(threads, range(20, 21), helical_rows_per_turn=rise).tobytes()
    for values, words in [((-20, 0), "cannot have 0"), ((-20, 1), "Choose rows"), ((-20, 50), "half a turn")]:
        with pytest.raises(Problem, match=words):
            replace(sweep, row=30, values=values).applied_to(scan.settings)


@pytest.mark.parametrize("size", [1, 2])
def test_rows_behind_slits_are_done_without(threads, size):
    scan, flaws, noise = Helical(rows=range(40)), [], np.random.default_rng(0)
    truth = scan.volume(threads, bin=size)
    for kind in ("flats", "projections"):
        for unlit in (scan.frames[kind][:, :4], scan.frames[kind][:, -2:]):
            unlit[:] = noise.normal(110, 3, unlit.shape)
    whole, lit = scan.volume(threads, flaws=flaws, bin=size), slice(8 // size, -6 // size)
    assert max(map(error, whole[lit], truth[lit])) < 0.02 * size**2 and not any(one.left_out for one in flaws[lit])
    assert flaws[0].left_out and flaws[-1].left_out
    assert scan.volume(threads, range(12, 13), bin=size).tobytes() == whole[12].tobytes()
    search = engine.find_center(replace(scan.settings, center=None), scan.read_band)
    assert search.center == pytest.approx(AXIS, abs=0.25)


@pytest.mark.parametrize("is_skipped", [True, False])
def test_a_run_of_missing_projections_warns_of_the_slices_that_it_leaves_a_wedge(is_skipped):
    def warned(settings):
        return " ".join(warnings_about(settings, None, Flaws(), settings.slices))

    angles, gap = np.arange(900.0), tuple(range(400, 490))
    lacking = declared(24, angles, 16, skip_projections=gap) if is_skipped else declared(24, np.delete(angles, gap), 16)
    first, last = map(int, re.search(r"slices (\d+)\D+(\d+) of the helix", warned(lacking)).groups())
    for slices, window in lacking.helix.storeys(range(lacking.slices)):
        directions = {lacking.angles_deg[number] % 180 for number in lacking.used_within(window)}
        assert (first <= slices[0] <= last) == (len(directions) <= 170)
    assert not warned(declared(24, angles, 16)) and not warned(declared(6, angles, 16, skip_projections=gap))


def test_blank_frames_cost_only_the_slices_that_they_would_have_shown(threads):
    scan, blanks = Helical(-40.0), tuple(range(100, 200))
    whole = scan.volume(threads)
    scan.frames["projections"][100:200] = 0
    scan.settings = replace(scan.settings, skip_projections=blanks, blank_projections=blanks)
    without = scan.volume(threads)
    assert np.isfinite(without).all() and without[[0, -1]].tobytes() == whole[[0, -1]].tobytes()


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"rise": 47}, "no height stays in view"),
        ({"angles": TURNS % 360}, "turn back at projection 143"),
        ({"angles": TURNS[:60]}, "half a turn or more"),
        ({"rise": 20_000, "rows": 12_000}, "The most is 16,384"),
        ({"rise": 1e-9}, "must be from"),
        ({"tilt_deg": 1}, "tilt_deg"),
        ({"turn": 0}, "turn"),
        ({"measured_angles": True}, "measured_angles"),
        ({"skip_projections": tuple(range(76))}, "skip_projections"),
        ({"shifts_px": [(0, 0)] * 299 + [(0, -9999)]}, "shifts_px and distortion move the picture by 9,999 rows"),
        ({"distortion": Lens(30.0, 5000.0, (1.5,))}, "more than the detector's height"),
    ],
)
def test_what_gives_no_volume_is_refused_by_both_names(changes, words):
    with pytest.raises(Problem, match=words) as refusal:
        engine.check_geometry(declared(**{"rise": -20} | changes))
    assert refusal.value.status == 422 and "helical_rows_per_turn" in refusal.value.detail


@pytest.mark.parametrize("seed", range(40))
def test_with_shifts_a_slice_has_only_projections_that_show_it(seed):
    rng = np.random.default_rng(seed)
    rows, angles = int(rng.integers(30, 90)), np.arange(900) * rng.uniform(1, 2) * rng.choice([-1, 1])
    along = np.linspace(0, rng.uniform(-0.3, 0.3) * rows, 900) + rng.uniform(-2, 2, 900) * (seed % 2)
    settings = declared(
        rise := rng.uniform(0.4, 1.2) * rows * rng.choice([-1, 1]), angles, rows, shifts_px=np.c_[0 * along, along]
    )
    helix, plain = settings.helix, declared(rise, angles, rows).helix
    assert (helix.first_row, helix.slices) == (plain.first_row, plain.slices)
    places = np.add.outer(helix.first_row + np.arange(helix.slices), rise * angles / 360 + along)
    is_seen = np.abs(places - (rows - 1) / 2) < (rows - 1) / 2 + 1e-3
    seen_deg = is_seen.sum(axis=1) * abs(angles[1])
    for slices, window in helix.storeys(range(helix.slices)):
        assert (len(window) + 1) * abs(angles[1]) >= 180
        assert all(is_seen[number, window].all() for number in slices if seen_deg[number] > 180 + 60 * (seed % 2) + 3)
    assert set(np.flatnonzero(seen_deg < 165)) <= {*helix.slices_out_of_view} <= set(np.flatnonzero(seen_deg < 175))
    assert ("in view for under" in " ".join(warnings_about(settings, None, Flaws(), 1))) == bool(
        helix.slices_out_of_view
    )
    earlier = for_engine("fourier-10", settings).helix
    assert list(earlier.storeys(range(helix.slices))) == list(plain.storeys(range(helix.slices)))


def test_a_drift_gives_the_slices_of_the_rise_that_it_amounts_to(threads):
    scan, inner = Helical(-26.0, angles := np.arange(450) * 2.4), slice(10, 40)
    drifting = {"helical_rows_per_turn": -30, "shifts_px": np.outer(angles, [0, 4 / 360])}
    by = scan.settings.changed(drifting).helix.first_row - scan.settings.helix.first_row
    assert max(map(error, scan.volume(threads, **drifting)[inner], scan.volume(threads)[by:][inner])) < 0.03


def test_one_stray_shift_costs_other_slices_nothing():
    shifts = np.zeros((len(TURNS), 2))
    shifts[150, 1] = -40
    helix = declared(20, shifts_px=shifts).helix
    assert not helix.slices_out_of_view and helix.windows.lengths.min() >= 75


def test_bad_frames_warn_of_their_wedge_by_their_numbers_in_the_scan(threads):
    scan, flaws = Helical(-40.0), []
    scan.frames["projections"][200:230] = 101
    scan.volume(threads, flaws=flaws)
    named = {number for one in flaws for some in one.left_out for number in some.frames}
    assert named == set(range(200, 230))
    lost = Flaws(left_out=(LeftOut("projections", "no_beam", ((200, 229),), 3),))
    skipped = scan.settings.changed({"skip_projections": tuple(named)})
    wedge, _ = warnings_about(scan.settings, None, lost, scan.settings.slices)
    assert "wedge" in wedge and [wedge] == warnings_about(skipped, None, Flaws(), 1)


def test_a_gap_between_modules_is_no_wedge_and_no_dead_detector(threads):
    scan, flaws = Helical(-30.0, rows=range(40)), []
    for kind in ("flats", "projections"):
        scan.frames[kind][:, 20] = 100
    scan.volume(threads, flaws=flaws)
    said = " ".join(warnings_about(scan.settings, None, total_flaws(flaws), len(flaws)))
    assert not total_flaws(flaws).bad_pixels and "wedge" not in said and "rows that get no beam" in said


def test_a_sweep_of_the_rise_has_a_centre_for_each_and_one_width(threads):
    scan, sweep = Helical(), Sweep(row=20, setting="helical_rows_per_turn", values=(20, -20))
    search = engine.find_centers(sweep.applied_to(replace(scan.settings, center=None)), scan.read_band, sweep)
    assert search.by_value[1] == engine.find_center(replace(scan.settings, center=None), scan.read_band).center
    off_middle, sweep = replace(scan.settings, center=42), replace(sweep, values=(-28, -33))
    assert len({sweep.at(off_middle, rise).slice_columns for rise in sweep.values}) == 2
    assert len({image.shape for image in engine.reconstruct_sweep(off_middle, scan.read_band, threads, sweep)}) == 1


def test_a_sweep_of_the_tilt_reads_the_rows_of_every_value():
    settings = declared(0, rows=64, shifts_px=np.linspace([0, 0], [0.5, 1.5], len(TURNS)))
    for tilts in np.random.default_rng(0).uniform(-2, 2, (50, 3)).tolist():
        sweep = Sweep(row=32, setting="tilt_deg", values=tuple(tilts))
        read = set(Bands.of(sweep.applied_to(settings), range(32, 33), sweep).rows)
        assert all(set(sweep.at(settings, tilt).with_margins(range(32, 33))) <= read for tilt in tilts)


def test_a_wide_helix_is_summed_in_sectors_unless_its_slices_are_seen_for_many_turns():
    wide = {"columns": 512, "center": 255, "angles_deg": tuple(np.arange(3000) * 0.6)}
    assert in_sectors(replace(declared(20), **wide)) and not in_sectors(replace(declared(5), **wide))
