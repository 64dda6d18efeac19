"""Each fault is put into a noisy scan, whose slice must stay close to the one without the fault."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.scenes import Scene
from slicefarm.engine import Threads, reconstruct
from slicefarm.model.recipe import Flaws, warnings_about
from slicefarm.model.scan import FRAME_KINDS, ScanSettings
from tests.engine.scans import frames_of, reader

ANGLES, COLUMNS = 300, 400


def scan(dtype="uint16", darks=5, flats=10, **changes):
    scene = Scene(**{"rows": 1, "beam": 20_000, "grains": 10} | changes)
    frames = {kind: stack.astype(dtype) for kind, stack in frames_of(scene).items()}
    frames["darks"], frames["flats"] = frames["darks"][:darks], frames["flats"][:flats]
    return replace(scene.settings, center=scene.center, dtype=dtype, darks=darks, flats=flats), frames


def result(settings, frames):
    flaws = []
    with Threads(1) as threads:
        return np.stack(list(reconstruct(settings, reader(frames), threads, on_flaws=flaws.append))), flaws


def distance(image, clean):
    return np.linalg.norm(image - clean) / np.linalg.norm(clean)


@pytest.mark.parametrize("changes", [{}, {"flats": 1, "darks": 1}, {"flats": 2, "darks": 0}, {"beam": 200}], ids=str)
def test_a_sound_detector_has_no_flaws(changes):
    assert result(*scan(rows=16, **changes))[1] == [Flaws()] * 16


@pytest.mark.parametrize(
    ("changes", "kinds", "columns", "value"),
    [
        pytest.param({}, FRAME_KINDS, np.s_[150:151], 0, id="dead"),
        pytest.param({}, FRAME_KINDS, np.s_[:2], 0, id="dead at the edge"),
        pytest.param({}, FRAME_KINDS[1:], np.s_[150:152], 130, id="nearly dead"),
        pytest.param({}, FRAME_KINDS[1:], np.s_[150:157], 110, id="nearly dead cluster"),
        pytest.param({}, FRAME_KINDS, np.s_[150:151], 19_000, id="stuck"),
        pytest.param({"darks": 0}, FRAME_KINDS, np.s_[150:151], 19_000, id="stuck, no darks"),
        pytest.param({"flats": 1}, FRAME_KINDS[1:], np.s_[150:151], 45_000, id="hot in the beam"),
        pytest.param({}, ["darks"], np.s_[150:151], 9000, id="hot in the dark"),
        pytest.param({"flats": 1}, ["flats"], np.s_[150:151], 40_000, id="zinger in the only flat"),
        pytest.param({}, FRAME_KINDS, np.s_[150:160], 65535, id="gap"),
        pytest.param({"darks": 0, "flats": 1}, FRAME_KINDS, np.s_[150:160], 65535, id="gap, no darks"),
        pytest.param({"darks": 0, "dtype": "uint32"}, FRAME_KINDS, np.s_[150:160], 2**32 - 1, id="gap, uint32"),
        pytest.param({"darks": 0, "dtype": "float32"}, FRAME_KINDS, np.s_[150:160], 2**32 - 1, id="gap, as floats"),
        pytest.param({"dtype": "float32"}, FRAME_KINDS, np.s_[150:153], np.nan, id="masked"),
    ],
)
def test_bad_pixels_are_filled_and_counted(changes, kinds, columns, value):
    settings, frames = scan(**changes)
    clean, _ = result(settings, frames)
    for kind in kinds:
        frames[kind][..., columns] = value
    image, flaws = result(settings, frames)
    width = len(range(COLUMNS)[columns])
    assert flaws == [Flaws(bad_pixels=width)]
    assert distance(image, clean) < 0.025 * width**0.5


@pytest.mark.parametrize(
    ("dtype", "value"),
    [
        ("uint16", 0),
        ("uint16", 65535),
        ("uint32", 2**32 - 1),
        ("float32", -3),
        ("float32", np.nan),
        ("float32", np.inf),
    ],
)
def test_a_pixel_that_fails_only_in_the_projections_is_filled_and_counted(dtype, value):
    settings, frames = scan(dtype)
    clean, _ = result(settings, frames)
    frames["projections"][100:, :, 150] = value
    image, flaws = result(settings, frames)
    assert flaws == [Flaws(mended_samples=ANGLES - 100)]
    assert distance(image, clean) < 0.025


@pytest.mark.parametrize("kind", ["darks", "flats"])
@pytest.mark.parametrize("count", [2, 5])
def test_a_zinger_is_left_out_of_the_mean(kind, count):
    settings, frames = scan(darks=count, flats=count)
    clean, _ = result(settings, frames)
    frames[kind][1, 0, 190] += 4000
    image, flaws = result(settings, frames)
    assert flaws == [Flaws()]
    assert distance(image, clean) < 0.01


@pytest.mark.parametrize("beam", [64_000, 69_000])
def test_a_sample_survives_an_open_beam_that_overflows(beam):
    clean, _ = result(*scan(beam=50_000))
    settings, frames = scan(beam=beam)
    image, [flaws] = result(settings, frames)
    assert flaws.bad_pixels < 20
    assert flaws.mended_samples > 0.9 * (frames["projections"] == 65535).sum() > 1000
    assert image.sum() == pytest.approx(clean.sum(), rel=0.15)


def test_something_opaque_is_clamped_to_half_a_count_and_not_filled_over():
    settings, frames = scan(attenuation=0)
    frames["projections"][..., 200:216] = 0
    image, flaws = result(replace(settings, center=207.5), frames)
    assert flaws == [Flaws(mended_samples=16 * ANGLES)]
    assert image[0, 170:230, 170:230].sum() == pytest.approx(16 * np.log(20_000 / 0.5), rel=0.03)


@pytest.mark.parametrize("darks", [1, 5])
def test_a_scan_with_no_beam_is_finite_and_warned_about(darks):
    settings, frames = scan(beam=0, darks=darks)
    image, [flaws] = result(settings, frames)
    assert np.isfinite(image).all()
    assert "Was the beam on" in warnings_about(settings, None, flaws, 1)[0]


def test_each_row_reports_its_own_flaws_whatever_the_threads():
    settings, frames = scan(rows=20)
    for row in range(20):
        frames["projections"][:row, row, 33] = 0
        frames["flats"][:, row, 50 : 50 + row % 3] = 0
    flaws = []
    with Threads(4) as threads:
        list(reconstruct(settings, reader(frames), threads, range(2, 20), flaws.append))
    assert flaws == [Flaws(row % 3, row) for row in range(2, 20)]


@pytest.mark.parametrize(("bad", "warnings"), [(1, 0), (200, 2)])
def test_only_many_repairs_are_worth_a_warning(bad, warnings):
    settings = ScanSettings(rows=135, columns=160, angles_deg=tuple(range(0, 180, 2)), center=80, flats=1)
    assert len(warnings_about(settings, None, Flaws(bad_pixels=bad, mended_samples=90 * bad), 135)) == warnings
