"""A worker finishes every slice, with the bytes of `reconstruct`, whatever the recipe and the order of arrival."""

import itertools
import os
import random
from types import SimpleNamespace

import pytest

from slicefarm.model.recipe import Sweep
from tests.worker.workshop import PHASE, Acquisition, Workshop, declared, wrong_rows

SEEDS = sorted({*range(int(os.environ.get("WORKER_SEEDS", "60"))), 209})


async def test_blanks_are_skipped_though_a_late_projection_brings_the_last_angle():
    settings = declared(arc_deg=360, measured_angles=True)
    *others, late, _, _ = range(settings.frames)
    made = Acquisition(settings, blanks=(late + 1, late + 2))
    assert not await wrong_rows(made, others, made.blanks, [late])


async def test_a_sweep_has_its_closing_flats_though_only_some_of_its_centres_go_in_sectors():
    settings = declared(arc_deg=360, center=268, closing_flats=4, **PHASE)
    assert not await wrong_rows(Acquisition(settings, sweep=Sweep(row=1, centers=(260, 264, 268, 272))))


@pytest.mark.parametrize("worker", [{"staging_mb": 0.05}, {"prefetch_chunks": 1}])
async def test_closing_flats_keep_no_projection_from_being_fetched(worker):
    assert not await wrong_rows(Acquisition(declared(closing_flats=60)), chunk_angles=4, **worker)


def random_acquisition(rng):
    def sometimes(chance, **changes):
        return changes if rng.random() < chance else {}

    columns, angles = rng.choice([64, 512, 512, 512, 530]), rng.choice([129, 150, 200])
    axis = columns * (0.5 + rng.choice([0, 0.004, -0.018, 0.023, 0.04, 0.2]))
    recipe = (
        sometimes(0.4, closing_flats=rng.choice([1, 3, 30]))
        | sometimes(0.25, **PHASE)
        | sometimes(0.3, ring_strength=rng.choice([1, 1, 3]))
        | sometimes(0.15, remove_zingers=True)
        | sometimes(0.15, tilt_deg=0.2)
        | sometimes(0.1, bin=2)
        | sometimes(0.1, tolerance=rng.choice([0, 1e-3]))
        | sometimes(0.1, keep_bad_frames=True)
        | sometimes(0.15, skip_projections=tuple(sorted(rng.sample(range(angles), 2))))
        | sometimes(0.1, skip_flats=(1,))
    )
    sweeps = (
        Sweep(row=1, centers=tuple(axis + columns * step / 128 for step in range(-2, 3))),
        Sweep(row=1, setting="tilt_deg", values=(0, 0.1, 0.3)),
        Sweep(row=1, setting="ring_strength", values=(1, 2)),
        Sweep(row=1, setting="tolerance", values=(0, 1e-4)),
        Sweep(row=1, setting="paganin", values=(0, 5, 20)),
    )
    if sweep := rng.choices([None, *sweeps], [20, 4, 1, 1, 1, 1])[0]:
        recipe |= PHASE if sweep.setting == "paganin" else {}
    else:
        recipe |= sometimes(0.5, measured_angles=True) | sometimes(0.4, center=None)
    arc_deg = rng.choice([180, 180, -180, 360, 360, 200])
    settings = declared(rng.randint(2, 5), columns, angles, arc_deg, **{"center": axis} | recipe)
    first, end = settings.position("projections", 0), settings.frames
    starts = [settings.darks, first - 1, first, rng.randrange(first, end), end - 2, end - 2]
    runs = (range(start, min(end, start + rng.randint(1, 3))) for start in rng.sample(starts, rng.randint(0, 2)))
    blanks = tuple(sorted(set(itertools.chain(*runs))))
    return Acquisition(settings, axis, blanks, sweep, rng.choice([0.01, 0.01, 0.6]), rng.randrange(1000))


def random_arrivals(rng, made):
    """Mostly as a detector sends them, with some frames late. Blank ones tend to end a piece of news."""
    settings, order = made.settings, list(range(made.settings.frames))
    first = settings.position("projections", 0)
    last = rng.choice([range(first - (settings.closing_flats or 0), first)] * 3 + [range(first), ()])
    order.sort(key=last.__contains__)
    if rng.random() < 0.15:
        rng.shuffle(order)
    for position in rng.sample(order, rng.randint(0, 2)):
        order.remove(position)
        order.insert(rng.choice([len(order), rng.randrange(len(order))]), position)
    cuts = {*rng.sample(order, rng.randint(0, 8)), *(order.index(x) + 1 for x in made.blanks if rng.random() < 0.7)}
    return [order[start:stop] for start, stop in itertools.pairwise(sorted({0, *cuts, len(order)}))]


@pytest.mark.parametrize("seed", SEEDS)
async def test_random_scans(seed, tmp_path):
    rng = random.Random(seed)
    await check_bytes(random_acquisition(rng), rng, seed, tmp_path)


@pytest.mark.parametrize("seed", SEEDS[::2])
async def test_random_scans_with_leading_flats_and_blocked_views(seed, tmp_path):
    rng = random.Random(-seed)
    made = random_acquisition(rng)
    settings, first = made.settings, made.settings.position("projections", 0)
    made.frames[first:][: rng.choice([0, 40])] = made.frames[settings.darks :][:4].max(axis=0)
    hidden = made.frames[first + rng.randrange(settings.angles) :][: rng.randint(1, 40), :, : settings.columns // 3]
    hidden[:] = 100 + (hidden - 100.0) * rng.choice([0, 0.1, 0.4])
    made.frames[list(made.blanks)] = 0
    await check_bytes(made, rng, seed // 2, tmp_path)


async def check_bytes(made, rng, seed, tmp_path):
    arrivals = random_arrivals(rng, made)
    found_at = rng.randint(1, 2 * len(arrivals))
    worker = {"chunk_angles": rng.choice([None, 5, 32]), "staging_mb": rng.choice([0.05, 600])}
    if seed % 2 and not made.sweep:
        worker |= {"scratch": SimpleNamespace(folder=str(tmp_path)), "memory_mb": 6}
    with Workshop(made, rng.choice([1, 3, 16]), **worker) as shop:
        for number, positions in enumerate(arrivals):
            await shop.take(positions, with_center=number >= found_at and not made.settings.measured_angles)
        slices = await shop.finish([])
    assert [got == wanted for got, wanted in zip(slices, made.reconstructed(), strict=True)] == [True] * len(slices)
