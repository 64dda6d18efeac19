"""Each step is done by nabu's own code instead, on the frames, and the slices are compared.

Rings, zingers and half acquisitions are compared with Algotom, in their own files.
"""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.ndimage import gaussian_filter

from experiments import phase
from experiments.checks.scans import Made
from slicefarm.engine.check import check_scan, report_of
from tests.engine.scans import frames_of, slices_of

pytest.importorskip("nabu")

SCAN = Made(rows=64, columns=128, angles=np.arange(181.0), counts=50_000, grains=30, grain_height=0.2)


def transmissions(frames):
    dark = frames["darks"].mean(axis=0)
    return ((frames["projections"] - dark) / (frames["flats"].mean(axis=0) - dark)).astype("f4")


def slices_from(settings, lines, **changes):
    plain = {"rows": lines.shape[1], "columns": lines.shape[2], "flats": 0, "darks": 0, "flat_value": 1}
    return slices_of(replace(settings, dtype="float32", **plain, **changes), {"projections": lines.astype("f4")})


def error(ours, theirs, blur=0):
    return np.linalg.norm(gaussian_filter(ours - theirs, (0, blur, blur))) / np.linalg.norm(theirs)


@pytest.mark.parametrize("size", [2, 3])
def test_binning(size):
    from nabu.misc.binning import binning

    frames = frames_of(SCAN)
    binned = {kind: np.stack([binning(one, (size, size)) for one in some]) for kind, some in frames.items()}
    theirs = slices_from(SCAN.settings, transmissions(binned), center=(SCAN.center + 0.5) / size - 0.5)
    assert error(size * slices_of(replace(SCAN.settings, bin=size), frames), theirs) < 1e-3


@pytest.mark.parametrize("tilt_deg", [1.5, -3])
def test_a_tilt_is_measured_and_corrected(tilt_deg):
    """nabu turns each frame, which blurs it along the rows too."""
    from nabu.estimation.tilt import CameraTilt
    from nabu.processing.rotation import Rotation

    scan = SCAN.but(tilt_deg=tilt_deg, center_px=0, height=30, grain_height=0.05)
    lines = transmissions(frames := frames_of(scan))
    found = report_of(check_scan(scan.settings, scan.read_band), scan.settings).tilt_deg
    _, theirs = CameraTilt().compute_angle(-np.log(lines[0]), -np.log(lines[-1, :, ::-1]))
    assert abs(theirs) == pytest.approx(abs(found), abs=0.15)
    turned = np.stack([Rotation(line.shape, -tilt_deg).rotate(line) for line in lines])
    ours = slices_of(replace(scan.settings, tilt_deg=tilt_deg), frames)
    assert error(ours[8:-8], slices_from(scan.settings, turned)[8:-8], blur=1) < 0.015


def test_flats_that_are_interpolated():
    from nabu.preproc.flatfield import FlatFieldArrays

    scan = SCAN.but(rows=4, rise_of_stripes=0.3)
    frames = frames_of(scan)
    lines, flats = (
        frames["projections"].astype("f4"),
        {-1: frames["flats"][:5].mean(0), 181: frames["flats"][5:].mean(0)},
    )
    FlatFieldArrays(lines.shape, flats, {0: frames["darks"].mean(axis=0)}, n_threads=1).normalize_radios(lines)
    theirs = slices_from(scan.settings, lines)
    following, averaging = (slices_of(replace(scan.settings, closing_flats=count), frames) for count in (5, None))
    assert error(following, theirs) < min(0.01, error(averaging, theirs) / 10)


def test_phase_retrieval():
    settings = phase.soft_settings(96, 60, paganin=100)
    frames = phase.soft_frames(settings)
    theirs = phase.slices_of_filtered(settings, phase.by_nabu(settings, frames["projections"] / frames["flats"]))
    assert error(phase.slices(settings, frames), theirs) < 0.01
