import numpy as np
import pytest
from scipy.signal import resample
from scipy.signal.windows import parzen

from slicefarm.engine.angles import angle_weights, cos_sin
from slicefarm.model.scan import PIXEL_BYTES
from tests.engine.scans import grid, half_turn, noisy_scan, outside_circle, scan_of, slices_of

ATTENUATION = 0.01


def plain_slice(settings, frames, row):
    """The textbook method in float64, for evenly spaced angles. It shares no code with the engine.

    Lines are padded a long way, and resampled so finely that interpolating between the samples loses nothing.
    """
    dark, flat = (frames[kind][:, row].mean(axis=0, dtype=float) for kind in ("darks", "flats"))
    sinogram = -np.log((frames["projections"][:, row] - dark) / (flat - dark))
    size, finer = 1 << 17, 128
    left, reach = (size - settings.columns) // 2, 2048
    f = np.fft.rfftfreq(size)
    window = {
        "ramlak": 1,
        "shepp": np.sinc(f),
        "hann": (1 + np.cos(2 * np.pi * f)) / 2,
        "parzen": parzen(size + 1)[size // 2 :],
    }[settings.filter]
    roll_off = np.where(settings.sharp | (f < 0.3), 1, (1 + np.cos(np.pi * (f - 0.3) / 0.2)) / 2)
    x, y = grid(settings.columns)
    image = np.zeros(x.shape)
    for line, angle in zip(sinogram, np.radians(settings.angles_deg), strict=True):
        padded = np.pad(line, (left, size - left - settings.columns), "edge")
        filtered = np.fft.irfft(np.fft.rfft(padded) * f * window * roll_off)
        fine = resample(filtered[left - reach // 2 : left + reach // 2], reach * finer)
        u = settings.center + x * np.cos(angle) + y * np.sin(angle)
        image += np.interp(u, np.arange(len(fine)) / finer - reach // 2, fine)
    return np.where(outside_circle(settings.columns), 0, image * np.pi / settings.angles)


def ellipse_scan(angles_deg, a=50, b=20, x=20, y=-25, columns=200, center=98.3, **changes):
    """An ellipse with half axes a and b, and a mask of its inner part."""
    angles = np.radians(angles_deg)[:, None]
    across = np.arange(columns) - center - x * np.cos(angles) - y * np.sin(angles)
    reach = (a * np.cos(angles)) ** 2 + (b * np.sin(angles)) ** 2
    sinogram = 2 * ATTENUATION * a * b / reach * np.sqrt(np.maximum(reach - across**2, 0))
    pixel_x, pixel_y = grid(columns)
    return scan_of(sinogram, angles_deg, center, **changes), np.hypot((pixel_x - x) / a, (pixel_y - y) / b) < 0.7


@pytest.mark.parametrize(
    "changes",
    [
        *({"filter": name} for name in ("ramlak", "shepp", "hann", "parzen")),
        *({"dtype": dtype} for dtype in PIXEL_BYTES),
        *({"columns": columns} for columns in (33, 64, 127, 128, 129, 600)),
        *({"center": center} for center in (0.0, 22.0, 22.5, 44.0)),
    ],
    ids=str,
)
def test_slices_agree_with_a_plain_float64_backprojection(changes):
    settings, frames = noisy_scan(rows=2, angles_deg=half_turn(24), **changes)
    expected = plain_slice(settings, frames, 1)
    assert np.abs(slices_of(settings, frames)[1] - expected).max() < 1e-3 * np.abs(expected).max()


@pytest.mark.parametrize("name", ["ramlak", "shepp"])
def test_sharp_slices_have_no_roll_off(name):
    """The ringing of a hard cut reaches beyond any padding, so they agree less closely."""
    settings, frames = noisy_scan(rows=2, columns=128, angles_deg=half_turn(24), filter=name, sharp=True)
    expected = plain_slice(settings, frames, 1)
    assert np.linalg.norm(slices_of(settings, frames)[1] - expected) < 0.07 * np.linalg.norm(expected)


@pytest.mark.parametrize(
    "angles_deg",
    [
        half_turn(300),
        np.linspace(-88.2, 91.8, 91),
        np.linspace(0, 360, 400, endpoint=False),
        np.linspace(-180, 180, 401),
        np.linspace(270, 0, 450),
        np.concatenate([np.arange(0, 60, 0.1), np.arange(60, 180, 1.0)]),
        np.random.default_rng(0).uniform(0, 360, 1000),
        np.arange(400) * 137.50776,
        np.delete(half_turn(360), range(100, 108)),
    ],
    ids=["even", "both ends", "360", "360 with both ends", "270 backwards", "uneven", "random", "golden", "dropped"],
)
def test_attenuation_is_true_within_one_percent_however_the_angles_are_spread(angles_deg):
    scan, inside = ellipse_scan(angles_deg)
    assert slices_of(*scan)[0][inside] == pytest.approx(ATTENUATION, rel=0.01)


@pytest.mark.parametrize("name", ["ramlak", "shepp", "hann", "parzen"])
def test_attenuation_is_true_for_an_object_that_fills_the_view(name):
    scan, inside = ellipse_scan(half_turn(200), a=125, b=125, x=0, y=0, columns=256, center=127.5, filter=name)
    assert slices_of(*scan)[0][inside] == pytest.approx(ATTENUATION, rel=0.002)


@pytest.mark.parametrize("towards_deg", range(0, 360, 45))
def test_attenuation_is_true_at_the_rim_of_the_view(towards_deg):
    x, y = 222 * np.cos(np.radians(towards_deg)), 222 * np.sin(np.radians(towards_deg))
    scan, inside = ellipse_scan(half_turn(800), a=30, b=30, x=x, y=y, columns=512, center=255.5)
    assert slices_of(*scan)[0][inside] == pytest.approx(ATTENUATION, rel=0.005)


def test_attenuation_is_true_for_a_faint_sample_without_noise():
    (settings, frames), inside = ellipse_scan(half_turn(300))
    frames["projections"] **= 1e-4  # The thickest part now takes one photon in 10,000.
    assert slices_of(settings, frames)[0][inside] == pytest.approx(ATTENUATION * 1e-4, rel=0.01)


@pytest.mark.parametrize("columns", [*range(25, 140, 3), 250, 455, 911, 1279])
def test_a_smooth_spot_keeps_its_place_and_its_values_at_any_width(columns):
    width, center = max(columns / 40, 2.5), (columns - 1) / 2
    spot_x, spot_y = max(columns / 2 - 5 * width, 0) * np.array([-0.6, 0.8])
    angles = np.radians(half_turn(160))[:, None]
    across = np.arange(columns) - center - spot_x * np.cos(angles) - spot_y * np.sin(angles)
    sinogram = ATTENUATION * np.sqrt(2 * np.pi) * width * np.exp(-((across / width) ** 2) / 2)
    settings, frames = scan_of(sinogram, half_turn(160), center, filter="ramlak")
    x, y = grid(columns)
    spot = ATTENUATION * np.exp(-((np.hypot(x - spot_x, y - spot_y) / width) ** 2) / 2) * ~outside_circle(columns)
    assert np.abs(slices_of(settings, frames)[0] - spot).max() < 1e-3 * ATTENUATION


@pytest.mark.parametrize(
    ("degrees", "shares"),
    [
        ([17], [1]),
        ([0, 180], [1, 1]),
        ([0, 60, 120, 180], [1, 2, 2, 1]),
        ([0, 90, 180 - 1e-9, 270, 360], [2, 3, 2, 3, 2]),
        ([-1e-20, 90, 0], [1, 2, 1]),
        ([90, 0, 30], [5, 4, 3]),
        (range(120), [1] * 120),
    ],
    ids=["one", "opposite", "both ends", "repeats", "around zero", "unsorted", "missing wedge"],
)
def test_projections_share_half_a_turn(degrees, shares):
    assert angle_weights(np.array(degrees, float)) == pytest.approx(np.pi * np.array(shares) / sum(shares))


def test_sines_and_cosines_are_exact_to_double_precision():
    degrees = np.concatenate([np.linspace(-360, 360, 14_401), [1e6, -1e6]])
    radians = np.radians(np.fmod(degrees, 360))
    np.testing.assert_allclose(cos_sin(degrees), [np.cos(radians), np.sin(radians)], rtol=0, atol=2e-15)


@pytest.mark.parametrize("columns", [2, 3, 8, 45, 64, 65, 130])
def test_exactly_the_pixels_outside_the_circle_are_positive_zero(columns):
    image = slices_of(*noisy_scan(rows=1, columns=columns, slice_width=columns, tolerance=0))[0]
    assert np.array_equal(image.view(np.uint32) == 0, outside_circle(columns))


@pytest.mark.parametrize("kind", ["darks", "flats", "projections"])
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 0, -1, 3e38, -3e38, 1e-44])
@pytest.mark.parametrize("where", [np.s_[0, 1, 0], np.s_[:, 1, 20], np.s_[:, 1]], ids=["pixel", "column", "row"])
def test_bad_pixels_leave_their_slice_finite_and_other_slices_untouched(kind, value, where):
    settings, frames = noisy_scan(rows=3, dtype="float32")
    clean = slices_of(settings, frames)
    frames[kind][where] = value
    slices = slices_of(settings, frames)
    assert np.isfinite(slices).all()
    assert slices[::2].tobytes() == clean[::2].tobytes()


def test_frames_of_random_bits_give_finite_slices_that_all_instruction_sets_agree_on():
    settings, frames = noisy_scan(dtype="float32")
    random = np.random.default_rng(0)
    frames = {
        kind: np.frombuffer(random.bytes(stack.nbytes), np.float32).reshape(stack.shape)
        for kind, stack in frames.items()
    }
    slices = slices_of(settings, frames)
    assert np.isfinite(slices).all()
    assert slices.tobytes() == slices_of(settings, frames, instruction_set="portable").tobytes()


@pytest.mark.parametrize("column", [0, 20, 44])
def test_a_pixel_whose_flat_equals_its_dark_takes_its_neighbours_value(column):
    settings, frames = noisy_scan(rows=1)
    for stack in frames.values():
        stack[..., max(column - 1, 0) : column + 2] = stack[..., [column]]
    expected = slices_of(settings, frames)
    frames["darks"][..., column] = frames["flats"][..., column] = 100
    assert slices_of(settings, frames).tobytes() == expected.tobytes()
