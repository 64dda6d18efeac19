"""Binning and the correction of a tilted axis."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from scipy.ndimage import gaussian_filter

from experiments.checks.scans import Made
from slicefarm.engine import Threads, find_center, reconstruct, reconstruct_sweep
from slicefarm.engine.check import check_scan, report_of
from slicefarm.model.errors import Problem
from slicefarm.model.flaws import total_flaws
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import PIXEL_BYTES
from tests.engine.scans import frames_of, noisy_scan, reader, slices_of

OPTICS = {"energy_kev": 20, "distance_mm": 50, "pixel_size_um": 2}


def error(found, true):
    return np.linalg.norm(found - true) / np.linalg.norm(true)


@settings(deadline=None, max_examples=100)
@given(st.data())
@pytest.mark.slow
@pytest.mark.long
def test_bytes_do_not_depend_on_tasks_chunks_or_threads_and_a_sweep_has_them_too(data):
    size = data.draw(st.integers(1, 4))
    rows, columns = data.draw(st.integers(size, 40)), data.draw(st.integers(2 * size, 70))
    scan, frames = noisy_scan(
        rows,
        columns,
        angles_deg=tuple(np.arange(37) * data.draw(st.sampled_from([4.9, 7.0]))),
        dtype=data.draw(st.sampled_from(list(PIXEL_BYTES))),
        center=data.draw(st.floats(0, columns - 1)),
        bin=size,
        tilt_deg=data.draw(st.sampled_from([0, 0.3, -4, 10])),
        paganin=data.draw(st.sampled_from([0, 30])),
        ring_strength=data.draw(st.sampled_from([None, 1, 3])),
        closing_flats=data.draw(st.sampled_from([None, 2])),
        **OPTICS,
    )
    whole = slices_of(scan, frames)
    assert whole.shape == (rows // size, columns // size, columns // size) and np.isfinite(whole).all()
    parts = slices_of(
        scan, frames, task_rows=data.draw(st.integers(1, 5)), chunk=data.draw(st.integers(1, 9)), threads=3
    )
    assert parts.tobytes() == whole.tobytes()
    row = data.draw(st.integers(0, len(whole) * size - 1))
    with Threads(2) as threads:
        for sweep in (
            Sweep(row=row, centers=(scan.center, 1)),
            Sweep(row=row, setting="tilt_deg", values=(scan.tilt_deg, 7)),
        ):
            assert (
                next(reconstruct_sweep(scan, reader(frames), threads, sweep)).tobytes() == whole[row // size].tobytes()
            )


def test_phase_retrieval_takes_tilted_rows_of_which_only_some_are_one_sided():
    angles = tuple(np.arange(37) * 7.0)
    scan, frames = noisy_scan(15, 2, angles_deg=angles, dtype="uint8", center=0.0, tilt_deg=-4, paganin=30, **OPTICS)
    assert slices_of(scan, frames).tobytes() == slices_of(scan, frames, task_rows=1).tobytes()


@pytest.mark.parametrize("size", [2, 3])
@pytest.mark.parametrize("turn", [180, 360])
def test_a_binned_scan_is_the_scan_of_a_coarser_detector_in_the_same_grey_values(size, turn):
    sample = Made(rows=4, columns=96, angles=np.arange(240) * turn / 240, center_px=(turn - 170) / 6, counts=50_000)
    fine = sample.but(rows=4 * size, columns=96 * size, center_px=sample.center_px * size)
    coarse = slices_of(replace(sample.settings, slice_width=160), frames_of(sample))
    binned = slices_of(replace(fine.settings, bin=size, slice_width=160 * size), frames_of(fine))
    assert error(binned * size, coarse) < 0.06
    assert binned.mean() * size == pytest.approx(coarse.mean(), rel=0.005)


@pytest.mark.parametrize(("tilt_deg", "size"), [(2, 1), (-5, 1), (3, 2)])
@pytest.mark.parametrize("half_acquisition", [False, True])
def test_a_tilted_axis_is_found_and_corrected(tilt_deg, size, half_acquisition):
    upright = Made(rows=96, columns=128, angles=np.arange(180.0), counts=50_000, grains=30, grain_height=0.15)
    upright = upright.but(angles=np.arange(360.0), center_px=35, size=1.1) if half_acquisition else upright
    tilted = upright.but(tilt_deg=tilt_deg)
    # A slice's plane goes through the middle of its row, and so meets the axis higher or lower.
    upright = upright.but(rise=lambda time: 0 * time - tilted.center_px * np.tan(np.radians(tilt_deg)) / 48)
    plain = replace(tilted.settings, bin=size)
    corrected, rows = replace(plain, tilt_deg=tilt_deg), np.s_[12 // size : -12 // size]
    true, before, after = (
        gaussian_filter(slices_of(own, frames_of(scan))[rows], (0, 1, 1))  # Without most of the noise.
        for own, scan in ((plain, upright), (plain, tilted), (corrected, tilted))
    )
    assert error(after, true) < min(0.035, error(before, true) / 4)
    search = find_center(replace(corrected, center=None), tilted.read_band)
    assert search.center == pytest.approx(tilted.center, abs=0.5)


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("rows", [(0, 256), (128, 256)])
def test_the_report_names_the_tilt_and_centre_that_then_leave_no_finding(rows, size):
    scan = Made(rows=256, tilt_deg=1.5, height=30)

    def report(**changes):
        own = replace(scan.settings, bin=size, **changes)
        return report_of(check_scan(own, scan.read_band, own.slices_of(*rows)), own, own.slices_of(*rows))

    words = report().findings[-1].detail.rstrip(".").split()
    tilt_deg, center = float(words[-5]), float(words[-1])
    assert (tilt_deg, center) == (pytest.approx(1.5, abs=0.05), pytest.approx(scan.center, abs=0.3))
    assert report(tilt_deg=tilt_deg, center=center).findings == []


@pytest.mark.parametrize("changes", [{"bin": 2}, {"tilt_deg": 3}])
def test_masked_pixels_are_still_mended(changes):
    scan = Made(rows=16, columns=128, angles=np.arange(90.0) * 2, grains=0)
    own, frames, flaws = replace(scan.settings, **changes), frames_of(scan), []
    true = slices_of(own, frames)
    for kind in ("flats", "projections"):
        frames[kind][:, 7, 51] = 65535
    with Threads(1) as threads:
        found = np.stack(list(reconstruct(own, reader(frames), threads, None, flaws.append)))
    assert error(found, true) < 0.02
    assert total_flaws(flaws).bad_pixels == 2 // own.bin


@pytest.mark.parametrize("changes", [{"bin": 0}, {"bin": 6}, {"bin": 9}, {"tilt_deg": 11}, {"tilt_deg": np.nan}])
def test_impossible_values_are_refused(changes):
    with pytest.raises(Problem, match=next(iter(changes))):
        noisy_scan(rows=5, **changes)
