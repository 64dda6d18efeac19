"""Seeded scans with corrections. For a long run on new seeds, set SLICEFARM_SEEDS to FIRST:STOP."""

import os

import numpy as np
import pytest
from scipy.ndimage import laplace

from slicefarm import engine
from slicefarm.engine.steps.trial import with_tried_steps
from slicefarm.model.errors import Problem
from slicefarm.model.lens import Lens
from slicefarm.model.phase import decay_pixels
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import ScanSettings
from tests.engine.steps.scans import SMALL, Held, error

SEEDS = range(*map(int, os.environ.get("SLICEFARM_SEEDS", "0:60").split(":")))
PHASE = {"paganin": 10, "energy_kev": 20, "distance_mm": 100, "pixel_size_um": 2}


def some_of(chance, choices, share):
    return {key: value for one in choices if chance.random() < share for key, value in one.items()}


def hard_scan(chance):
    """With a beam that fades, few counts, slits, gaps between modules, bad pixels and bad frames."""
    sides, slit, is_low = chance.choice([1, 0.1, 0.02]), chance.choice([1, 1, 0.8]), chance.random() < 0.2
    columns, is_half = int(chance.choice([96, 160, 512])), chance.random() < 0.2
    turn = {"angles": np.arange(240) * 1.5, "center_px": 0.25 * columns, "size": 1.0} if is_half else {}
    made = SMALL.but(
        seed=int(chance.integers(1 << 30)),
        rows=16,
        columns=columns,
        counts=chance.choice([5, 12, 3000, 3000, 30_000]),
        lit=lambda across, up: sides ** (across * across) * (np.abs(across) <= slit) * (up > -0.7 or not is_low),
        rise_of_stripes=chance.choice([0, 0.3]),
        **{"angles": np.arange(160) * 1.125} | turn,
    )
    scan, gap = Held(made), chance.integers(10, columns - 16)
    for part in (np.s_[..., gap : gap + 6], np.s_[:, 9:11], np.s_[:, 5, 30]):
        if chance.random() < 0.3:
            value = chance.choice([0, 65535])
            for frames in scan.frames.values():
                frames[part] = value
    projections, flats = scan.frames["projections"], scan.frames["flats"]
    if chance.random() < 0.4:
        projections[chance.integers(160, size=3)] = chance.choice([100, 65535])
        projections[chance.integers(160), 7] = 0
        flats[chance.integers(10)] = projections[80]
    return scan


@pytest.mark.parametrize("seed", SEEDS)
def test_a_correction_that_changes_nothing_gives_the_plain_slice(threads, seed):
    scan = hard_scan(chance := np.random.default_rng(seed))
    made, of_plain, flaws = scan.made, [], []
    settings = [{"closing_flats": 5}, {"bin": 2}, {"remove_zingers": True}, {"skip_projections": (0, 50, 51)}, PHASE]
    recipe = some_of(chance, [*settings, {"remove_rings": True}, {"ring_strength": 2}, {"keep_bad_frames": True}], 0.2)
    idle = [
        {"shifts_px": np.zeros((len(made.angles), 2))},
        {"distortion": Lens(made.columns / 2, 8, (1, 0))},
        {"beam_hardening": (1,)},
        {"steps": [f"scale_{chance.choice(['projection', 'sinogram', 'slice'])}:factor=1"]},
    ]
    correction = idle[seed % 4] | some_of(chance, idle, 0.15)
    plain, same = (
        scan.volume(threads, None, of_plain, **recipe),
        scan.volume(threads, None, flaws, **recipe, **correction),
    )
    assert [one.left_out for one in flaws] == [one.left_out for one in of_plain]
    counts = scan.frames["projections"]
    is_light = (counts > 100) & (counts < 65535)
    counts[is_light] = chance.poisson(counts[is_light] - 100.0).clip(0, 65_000) + 100
    noise = rms(scan.volume(threads, **recipe) - plain)
    allowed = np.maximum(noise / 20, 1e-4 * rms(plain)) + 1e-12
    factors = ("closing_flats" in recipe) + bool(recipe.keys() & {"remove_rings", "ring_strength"})
    factors += "ring_strength" in recipe and any(one.left_out for one in of_plain)  # Stand-ins get the last factors.
    if factors and factors + (made.counts < 100) + ("paganin" in recipe) + scan.settings.is_full_turn > 1:
        # A plain sum applies those after it has filled pixels and after the filter. So it sees other stripes and
        # another drift, and leaves their trace in rows that measured nothing.
        is_dead = np.array([one.bad_pixels == made.columns // recipe.get("bin", 1) for one in of_plain])
        allowed = np.where(is_dead, np.inf, np.maximum(0.6 * noise, 0.04 * rms(plain)))
    assert (rms(same - plain) <= allowed).all()


def rms(volume):
    return np.sqrt(np.mean(np.square(volume), axis=(1, 2)))


class Blobs:
    """A smooth sample, which resampling hardly blurs. Its truth is a formula, and so is what any ray sees."""

    def __init__(self, chance, reach):
        places, self.widths = chance.uniform(-reach, reach, (2, 14)), chance.uniform(6, 6 + reach / 4, 14)
        self.parts = list(zip(*places, np.linspace(-30, 70, 14), self.widths, strict=True))

    def seen(self, radians, across, height):
        cos, sin = np.cos(radians), np.sin(radians)
        return sum(
            0.8 * np.exp(-(((across - x * cos - y * sin) / width) ** 2) - ((height - z) / 12) ** 2)
            for x, y, z, width in self.parts
        )

    def truth(self, across, up, height):
        return sum(
            0.8
            / width
            / np.pi**0.5
            * np.exp(-((across - x) ** 2 + (up - y) ** 2) / width**2 - ((height - z) / 12) ** 2)
            for x, y, z, width in self.parts
        )


def drawn_settings(chance):
    """The fields of a scan whose corrections are all needed."""
    columns, is_half = int(chance.choice([96, 96, 512])), chance.random() < 0.2
    is_helical = chance.random() < 0.25
    count = (180 + 180 * is_half + 240 * is_helical) * 2 // 3 * (1 + (columns > 96))
    angles_deg = np.arange(count) * 1.5 / (1 + (columns > 96))
    shifts = np.outer(np.arange(count) / count, chance.uniform(-4, 4, 2)) + chance.normal(0, 0.7, (count, 2))
    choices = [
        {"shifts_px": shifts},
        {"distortion": Lens(columns * chance.uniform(0.3, 0.7), 10, (1, 0, chance.uniform(-0.1, 0.1) / columns**2))},
        {"beam_hardening": tuple(chance.choice([0.5, 1, 30]) * np.array([1, 0.3]))},
        {"steps": [f"scale_{chance.choice(['projection', 'sinogram', 'slice'])}:factor=2"]},
    ]
    rings = [{}, {}, {}, {"remove_rings": True}, {"ring_strength": 2}, {"ring_method": "sorting"}][chance.integers(6)]
    others = [{"closing_flats": 3}, PHASE]
    others += [{"tilt_deg": chance.uniform(-1, 1)}, {"bin": 2}, {"skip_projections": (0, 31, 32)}]
    others += [{"remove_zingers": True}, {"center_guess": columns / 2}]
    fields = {"rows": 32, "columns": columns, "angles_deg": angles_deg, "flats": 6, "dtype": "float32"}
    fields |= {"center": columns * (0.25 if is_half else 0.5) + chance.uniform(-1, 1)}
    fields |= {"helical_rows_per_turn": chance.uniform(-26, -18)} if is_helical else {}
    return fields | rings | choices[chance.integers(4)] | some_of(chance, choices, 0.35) | some_of(chance, others, 0.25)


def frames_of(sample, settings, chance):
    """What a detector sees if all that the settings correct is so."""
    row, column = np.mgrid[: settings.rows, : settings.columns].astype(float)
    if lens := settings.lens:
        x, y, stretch = column - lens.xcenter, row - lens.ycenter, 1
        for _ in range(6):
            stretch = 1 + lens.factors[2] * (x * x + y * y) / stretch**2
        column, row = lens.xcenter + x / stretch, lens.ycenter + y / stretch
    angles = np.array(settings.angles_deg)[:, None, None]
    dx, dy = np.array(settings.shifts_px or [(0, 0)]).T[..., None, None]
    u, v = column - dx - settings.center, row - dy - angles / 360 * (settings.helical_rows_per_turn or 0) - 15.5
    cos, sin = np.cos(np.radians(settings.tilt_deg)), np.sin(np.radians(settings.tilt_deg))
    lines = sample.seen(np.radians(angles), u * cos - v * sin, u * sin + v * cos + 15.5)
    light = np.exp(-((np.sqrt(1 + 1.2 * lines) - 1) / 0.6 if settings.beam_hardening else lines))
    if settings.paganin:
        light -= decay_pixels(settings) ** 2 * np.stack([laplace(one, mode="nearest") for one in light])
    if settings.remove_rings and not settings.paganin:
        light[..., chance.integers(settings.columns // 2 + 8, settings.columns)] *= 0.97
    change = np.exp(0.025 * np.sin(column / 9 + row / 7) * bool(settings.closing_flats))
    light = light * change ** ((np.arange(len(light)) + 0.5) / len(light))[:, None, None]
    flats, beam = np.stack([change**late for late in (0, 0, 0, 1, 1, 1)]), 3e6 * (1 - 0.5 * (u[0] / len(u[0, 0])) ** 2)
    return {kind: chance.poisson(beam * some).astype("f4") for kind, some in (("flats", flats), ("projections", light))}


@pytest.mark.parametrize("seed", SEEDS)
def test_settings_are_right_together_or_refused_by_name(threads, seed):
    fields = drawn_settings(chance := np.random.default_rng(seed))
    if fields.get("helical_rows_per_turn") and fields.get("tilt_deg"):
        with pytest.raises(Problem, match="helical_rows_per_turn does not go with tilt_deg"):
            ScanSettings(**fields)
        return
    settings = with_tried_steps(ScanSettings(**fields), threads.hosts)
    engine.check_geometry(settings)
    frames, size = frames_of(sample := Blobs(chance, 0.18 * settings.columns), settings, chance), settings.bin

    def read_band(kind, some, rows):
        return frames[kind][some][:, rows]

    number = settings.slices // 2
    (image,) = engine.reconstruct(settings, read_band, threads, range(number, number + 1))
    first_row = settings.helix.first_row * size if settings.helix else 0
    climb = ((settings.columns - 1) / 2 - settings.center) * np.sin(np.radians(settings.tilt_deg))
    across = (np.arange(len(image)) - len(image) // 2) * size
    truth = sample.truth(across, -across[:, None] - size, first_row + number * size + (size - 1) / 2 + climb)
    factor = (settings.beam_hardening or [1])[0] * (2 if settings.steps else 1)
    flattens = settings.ring_method or (settings.ring_strength and len(image) < 64)  # So they do in plain scans.
    assert error(image / factor, truth) < (0.15 if flattens else 0.05)

    own = {"setting": "beam_hardening.2", "values": (0, settings.beam_hardening[1])} if settings.beam_hardening else {}
    own = {"setting": "tilt_deg", "values": (settings.tilt_deg - 0.2, settings.tilt_deg)} if settings.tilt_deg else own
    sweep = Sweep(row=number * size, **own or {"centers": (settings.center - 1, settings.center)})
    *_, swept = engine.reconstruct_sweep(settings, read_band, threads, sweep)
    assert error(swept, image) < 0.02
