"""Ring removal in front of a map keeps tubes and wires about the axis, however they move over the detector."""

import numpy as np
import pytest

from slicefarm import engine
from slicefarm.model.lens import Lens
from slicefarm.model.scan import ScanSettings

COLUMNS, ROWS, ANGLES, CENTER, RADIUS, WALL = 512, 8, 400, 256.3, 150, 0.02
TIME, JITTER = np.linspace(0, 1, ANGLES), np.random.default_rng(0).normal(0, 1, ANGLES)
MOVES = {
    "drift": 3 * TIME,
    "far drift": -12 * TIME,
    "early step": 6.0 * (TIME > 0.03) + JITTER / 5,
    "step": 4.5 * (TIME > 0.4),
    "late step": 5.0 * (TIME > 0.6),
    "far step": 20.0 * (TIME > 0.2),
    "jitter": 2 + JITTER,
}
PHASE = {"paganin": 3, "energy_kev": 20, "distance_mm": 30, "pixel_size_um": 3}
WAYS = {
    "given centre": ({}, {"remove_rings": True}),
    "found centre": ({"center_guess": 255}, {"remove_rings": True}),
    "strength": ({}, {"ring_strength": 2}),
    "phase retrieval": (PHASE, {"remove_rings": True}),
    "binning": ({"bin": 2}, {"remove_rings": True}),
}


def capillary(places, off_axis=0.0, gains=1):
    """`places` are (projection, row, column): how far from the axis each pixel looks. It has a wire on the axis."""
    turned = np.cos(np.pi * np.arange(ANGLES) / ANGLES)[:, None, None]
    discs = (off_axis, RADIUS, WALL), (off_axis, RADIUS - 3, -WALL), (0, 1.5, 0.1), (40, 15, 0.01)
    shares = [places + part - x * turned for x, _, _ in discs for part in (-1 / 3, 0, 1 / 3)]
    lines = sum(
        2 / 3 * discs[k // 3][2] * np.sqrt((discs[k // 3][1] ** 2 - off**2).clip(0)) for k, off in enumerate(shares)
    )
    return frames_of(lines - np.log(gains))


def frames_of(lines):
    shape, rng = (max(ROWS, lines.shape[1]), COLUMNS), np.random.default_rng(1)
    flats, projections = rng.poisson(50_000, (6, *shape)), rng.poisson(50_000 * np.exp(-lines), (ANGLES, *shape))
    return {"flats": flats.astype("u2"), "projections": projections.astype("u2")}


def slice_of(frames, threads, row=2, flaws=None, **recipe):
    angles_deg = tuple(np.arange(ANGLES) * 180 / ANGLES)
    settings = ScanSettings(
        rows=frames["flats"].shape[1], columns=COLUMNS, angles_deg=angles_deg, flats=6, center=CENTER, **recipe
    )
    (image,) = engine.reconstruct(
        settings,
        lambda kind, some, rows: frames[kind][some][:, rows],
        threads,
        range(row, row + 1),
        None if flaws is None else flaws.append,
    )
    return image


def changes(frames, threads, recipe, removal, row=2):
    """The most that ring removal changes about the wall and about the wire, as shares of their contrasts."""
    plain, cleaned = (slice_of(frames, threads, row, **recipe, **more) for more in ({}, removal))
    across = (np.arange(len(plain)) - len(plain) // 2) * COLUMNS / len(plain)
    radii = np.hypot(across, across[:, None] + COLUMNS / len(plain))
    return [np.abs(cleaned - plain)[part].max() / plain[part].max() for part in (abs(radii - RADIUS) < 20, radii < 20)]


def moved(across):
    return np.arange(COLUMNS) - CENTER - across[:, None, None], {"shifts_px": np.c_[across, 0 * across]}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("move", MOVES)
def test_a_shifted_capillary_is_kept(threads, move, way):
    (places, shifts), (recipe, removal) = moved(MOVES[move]), WAYS[way]
    assert max(changes(capillary(places, 0.7), threads, recipe | shifts, removal)) < 0.05


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("move", ["step", "jitter"])
def test_stripes_beside_it_still_go(threads, move, way):
    (places, shifts), (recipe, removal) = moved(MOVES[move]), WAYS[way]
    frames = capillary(places)
    gains = np.where(np.isin(np.arange(COLUMNS), [30, 170, 200, 330, 460]), 0.9, 1)
    striped = frames | {"projections": (frames["projections"] * gains).astype("u2")}
    kept, left = (
        np.std(np.subtract(*(slice_of(some, threads, **recipe | shifts | more) for some in (striped, frames))))
        for more in ({}, removal)
    )
    assert left < 0.35 * kept


def test_so_is_one_behind_a_lens_that_is_off_the_axis(threads):
    seen, recipe = np.linspace(-600, 600, 12_001), PHASE | {"distortion": Lens(100, 2, (1, 0, 2e-7))}
    unbent = 100 + np.interp(np.arange(COLUMNS) - 100, seen * (1 + 2e-7 * seen * seen), seen)
    assert max(changes(capillary(unbent[None, None] - CENTER), threads, recipe, {"remove_rings": True})) < 0.05


def test_and_one_on_a_tilted_axis(threads):
    places, shifts = moved(0 * TIME)
    tilted = capillary(places - (np.arange(64)[:, None] - 31.5) * np.tan(np.radians(6)))
    assert max(changes(tilted, threads, shifts | {"tilt_deg": 6}, {"ring_strength": 2}, row=45)) < 0.05


def test_a_wall_that_turns_back_at_the_edge_of_the_view_leaves_no_dead_columns(threads):
    """But a column there that is stuck is dead."""
    turned = np.cos(np.pi * np.arange(ANGLES) / ANGLES)[:, None, None]
    frames = frames_of(0.01 * np.sqrt((200**2 - (np.arange(COLUMNS) - CENTER - 52 * turned) ** 2).clip(0)))
    for dead in (0, 1):
        frames["projections"][..., COLUMNS - dead :], flaws = 20_000, []
        slice_of(frames, threads, flaws=flaws, ring_strength=3)
        assert flaws[0].bad_pixels == dead
