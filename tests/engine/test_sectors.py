"""Slices in sectors keep the promise on rounding, and have the same bytes however they are computed."""

import functools

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from scipy.ndimage import gaussian_filter

from benchmarks import sectors
from benchmarks.phantoms import SAMPLES, Phantom
from benchmarks.sectors import ORDINARY, PHASE, photon_noise, rms, summed
from slicefarm.engine import RunningSum, Threads, instruction_sets, reconstruct, reconstruct_sweep
from slicefarm.engine.footprint import Footprint
from slicefarm.engine.rings import Stripes
from slicefarm.engine.rounding import allowed_change, noise_of
from slicefarm.engine.sectors import codec
from slicefarm.engine.sectors.sector_sum import SectorSum
from slicefarm.engine.sweeps import Sums
from slicefarm.model.engines import for_engine
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Sweep
from slicefarm.model.sectors import can_go_on, in_sectors, late_flats, with_found_center
from tests.engine.bounds import assert_within_default_bound, late_error, trial
from tests.engine.scans import reader

HALF = np.arange(200) * 0.9
GOLDEN = np.arange(200) * 111.246
ORDERS = {
    "half a turn": HALF,
    "with its end point": np.linspace(0, 180, 201),
    "backwards from 37": 37 - HALF,
    "a full turn": 2 * HALF,
    "four passes": HALF.reshape(-1, 4).T.ravel(),
    "a wedge": HALF / 2 - 45,
}


@functools.cache
def small(rows=1, **changes):
    phantom = Phantom(**{"sample": "pin", "rows": rows, "angles_deg": HALF - 30, "photons": 3000} | changes)
    return phantom, phantom.frames()


def slices_of(settings, frames):
    with Threads(1) as threads:
        return list(reconstruct(settings, reader(frames), threads))


def change(settings, frames, row=0):
    """As shares of what is allowed: the RMS, and the worst pixel's. Without a tolerance, it takes 1e-4."""
    settings = replace(settings, tolerance=settings.rms_tolerance)
    exact = summed(RunningSum, replace(settings, tolerance=0), frames, row).slice(0)
    error = summed(SectorSum, settings, frames, row).close(0).final.image - exact
    return np.array([rms(error), abs(error).max()]) / allowed_change(
        settings.rms_tolerance, rms(exact), noise_of(exact)
    )


@pytest.mark.parametrize("sample", sorted(SAMPLES.keys() - {"grain outside", "region of a rock"}))
@pytest.mark.parametrize("photons", [3e3, 1e9])
def test_rounding_keeps_its_bounds(sample, photons):
    phantom = Phantom(sample, angles_deg=HALF, photons=photons, drift=0)
    assert (change(phantom.settings(), phantom.frames()) < [1, 8]).all()


def test_where_the_projections_cancel_the_tolerance_is_of_what_was_coded():
    phantom = Phantom("grain outside")
    frames = phantom.frames()
    exact = summed(RunningSum, phantom.settings(tolerance=0), frames).slice(0)
    summing = summed(SectorSum, phantom.settings(tolerance=1e-4), frames)
    grain_rms = 30 / 256 * 0.03 * np.sqrt(np.pi) / 2
    assert rms(exact) < rms(summing.close(0).final.image - exact) / 1e-4 < 1.1 * grain_rms


@pytest.mark.parametrize("order", ORDERS)
def test_any_order_that_finishes_cells_gives_the_slice_and_leaves_little_for_the_end(order):
    phantom = Phantom("dense grains", angles_deg=ORDERS[order])
    settings, frames = phantom.settings(), phantom.frames()
    assert in_sectors(settings) and (change(settings, frames) < [1, 8]).all()
    assert assert_within_default_bound(phantom, settings, frames)
    sizes = list(map(len, summed(SectorSum, settings, frames).sectors(0)))
    assert len(sizes) > 5 and sizes[-1] < 0.25 * sum(sizes)


@pytest.mark.parametrize(
    "recipe",
    [
        {"sharp": True, "filter": "ramlak"},
        {"filter": "parzen"},
        {"tolerance": 0.01},
        {"slice_width": 603},
        {"tilt_deg": 0.3},
        {"remove_zingers": True},
        {"skip_projections": (0, 70, 71)},
        PHASE,
    ],
    ids=str,
)
def test_every_setting_gives_the_slice_of_the_exact_pass(recipe):
    phantom, frames = small(rows=7)
    assert (change(phantom.settings(**recipe), frames, row=3) < [1, 8]).all()
    assert assert_within_default_bound(phantom, phantom.settings(**recipe | {"tolerance": None}), frames, row=3)


@pytest.mark.parametrize("bad", [[0, 1, 2], [100, 101, 150], [198, 199]], ids=str)
def test_bad_projections_are_left_out_as_in_the_exact_pass(bad):
    phantom, frames = small()
    frames = frames | {"projections": frames["projections"].copy()}
    frames["projections"][bad] = frames["darks"][0]
    assert (change(phantom.settings(), frames) < [1, 8]).all()
    assert assert_within_default_bound(phantom, phantom.settings(), frames)
    settings = phantom.settings(**ORDINARY, center_guess=255.5)
    assert (late_error(phantom, settings, frames) < 1 / 30).all()
    (late := summed(SectorSum, settings, frames)).close(0)
    assert late.flaws(0) == summed(RunningSum, settings, frames).flaws(0) and late.flaws(0).left_out


@pytest.mark.parametrize(
    ("sample", "order", "recipe"),
    [
        ("rock", "with its end point", ORDINARY),
        ("wide rock", "backwards from 37", ORDINARY),
        ("plate first", "four passes", ORDINARY),
        ("air", "a wedge", ORDINARY),
        ("rock", "half a turn", ORDINARY | {"tilt_deg": 0.3}),
        ("rock", "half a turn", ORDINARY | {"bin": 2}),
        ("rock", "half a turn", PHASE | {"remove_rings": True}),
        ("dense grains", "half a turn", PHASE | ORDINARY),
        ("dense grains", "a full turn", PHASE | ORDINARY | {"paganin": 800}),
        ("rock", "a full turn", ORDINARY),
        ("rock", "golden", ORDINARY),
    ],
    ids=str,
)
def test_late_corrections_are_within_a_30th_of_the_noise_also_when_binned(sample, order, recipe):
    phantom = Phantom(sample, 6, 512 * recipe.get("bin", 1), ORDERS.get(order, GOLDEN), photons=5000)
    settings = with_found_center(phantom.settings(**recipe, center=None), phantom.center)
    assert (late_error(phantom, settings, phantom.frames(), row=1) < 1 / 30).all()


def faint_flat_among_the_projections(frames):
    """The beam tilts so much that only the halfway flat shows this frame to be a flat."""
    tilt = np.exp(0.04 * np.linspace(-1, 1, 512))
    frames["projections"][:] = 0.2 * frames["projections"] + 0.8 * frames["flats"][np.arange(200) % 5]
    frames["flats"][5:] = 100 + (frames["flats"][5:] - 100.0) * tilt * tilt
    frames["projections"][120] = frames["flats"][0]
    frames["projections"][:] = 100 + (frames["projections"] - 100.0) * tilt


HARD = {
    "no noise": ({"photons": 1e9}, {}, None),
    "a wall at the edge": ({"sample": "tube at the rim", "photons": 5e4}, {"center_guess": 272.5}, None),
    "a strong drift with phase retrieval": (
        {"drift": 0.2, "sample": "wide rock", "photons": 3e4},
        PHASE | {"paganin": 800},
        None,
    ),
    "a pixel that goes bad": ({}, {}, lambda frames: frames["flats"][5:, :, 200].fill(9000)),
    "a frame that is condemned in hindsight": ({"drift": 0}, {}, faint_flat_among_the_projections),
    "a marker that may be an overflow": (
        {"photons": 52e3},
        {},
        lambda frames: frames["projections"][90, :, 200:300].fill(65535),
    ),
    "only one opening flat with beam": ({}, {}, lambda frames: frames["flats"][1:5].fill(0)),
    "light only after the opening": ({}, {}, lambda frames: frames["projections"][:70].fill(100)),
}


@pytest.mark.parametrize("case", HARD)
def test_what_cannot_be_corrected_late_takes_the_exact_pass(case):
    changes, recipe, spoil = HARD[case]
    phantom = small(**changes)[0]
    settings, frames = phantom.settings(**ORDINARY | {"center_guess": 255.5} | recipe), phantom.frames()
    if spoil:
        spoil(frames)
    assert summed(SectorSum, settings, frames).close(0) is None
    assert slices_of(settings, frames)[0].tobytes() == summed(RunningSum, settings, frames).slice(0).tobytes()


def test_a_plate_that_turns_edge_on_between_the_watched_views_keeps_the_bound_with_phase_retrieval():
    name, error = trial(5189)
    assert name.startswith("plate") and name.endswith("phase") and (error is None or (error < 1 / 30).all())


@pytest.mark.parametrize("seed", [26, 48, 136, 30728])
def test_something_dense_at_the_rim_keeps_the_bound(seed):
    name, error = trial(seed)
    assert "at the rim" in name and (error is None or (error < 1 / 30).all())


def test_strong_rings_keep_the_bound_with_a_given_centre_too():
    phantom = Phantom("air", angles_deg=np.arange(520) * 180 / 520, photons=5e4)
    assert (late_error(phantom, phantom.settings(remove_rings=True), phantom.frames()) < 1 / 30).all()


@pytest.mark.parametrize(("blur", "dimmer"), [(0, 1), (1.5, 1), (0, 5)])
def test_corrections_go_by_no_more_noise_than_there_is_if_it_is_blurred_or_the_beam_is_refilled(blur, dimmer):
    rng, light = np.random.default_rng(0), np.where(np.arange(460) < 75, 5e4 / dimmer, 5e4)[:, None, None]
    noise = gaussian_filter(rng.normal(size=(460, 1, 512)), (0, 0, blur))
    counts = (light + np.sqrt(light) * noise).astype("uint16")
    frames = {"flats": counts[:10], "projections": counts[10:]}
    settings = Phantom().settings(darks=0, filter="ramlak", sharp=True, keep_bad_frames=True, center_guess=255)
    noisy, quiet = (
        summed(RunningSum, settings, frames | {"projections": each[10:]}).slice(0)
        for each in (counts, (light + 0 * noise).astype("uint16"))
    )
    assert 0.6 < summed(SectorSum, settings, frames)._corrections._noise[0, 0] / rms(noisy - quiet) < 1.1


def test_a_grain_that_differs_in_every_projection_is_not_taken_for_noise_even_if_the_flats_are_dimmer():
    rng, settings = np.random.default_rng(0), Phantom().settings(darks=0, center_guess=255)
    flats = rng.poisson(1e4, (10, 1, 512)).astype("uint16")
    plain, grainy = (
        summed(SectorSum, settings, {"flats": flats, "projections": rng.poisson(light).astype("uint16")})
        for light in (np.full((450, 1, 512), 4e4), rng.normal(4e4, 1e3, (450, 1, 512)))
    )
    assert (grainy._corrections._noise < 1.2 * plain._corrections._noise).all()


def test_a_stripe_at_the_threshold_keeps_the_bound(monkeypatch):
    monkeypatch.setattr("slicefarm.engine.sectors.bounds._OTHERS_SHARE", 1)  # It may not take the exact pass.
    assert (trial(30217)[1] < 1 / 30).all()


@pytest.mark.parametrize("recipe", [{}, PHASE, {"remove_zingers": True}], ids=str)
def test_both_ways_find_their_stripes_in_the_very_same_numbers(recipe, monkeypatch):
    found, factors = [], Stripes.factors
    monkeypatch.setattr(Stripes, "factors", lambda *given: found.append(factors(*given)) or found[-1])
    phantom = small(rows=7)[0]
    frames = phantom.frames()
    frames["projections"][::3, :, 5::17] += np.arange(300, 600, 10, np.uint16)  # Zingers about their threshold.
    for kind in (SectorSum, RunningSum):
        summing = summed(kind, phantom.settings(**ORDINARY, **recipe), frames, 3)
        summing.close(0) if kind is SectorSum else summing.slice(0)
    assert found[0].tobytes() == found[1].tobytes()


def with_closing_flats_last(settings, frames):
    sums = Sums(settings, range(settings.rows), Threads(1))
    sums.add("darks", frames["darks"])
    sums.add("flats", frames["flats"][: -late_flats(settings)])
    sums.add("projections", frames["projections"])
    sums.add("flats", frames["flats"][-late_flats(settings) :])
    return sums


@pytest.mark.parametrize(
    "recipe",
    [{"center_guess": 255.5}, {}, {"center_guess": 255.5, "tilt_deg": 0.3}, PHASE | {"paganin": 800}],
    ids=str,
)
def test_a_row_that_closes_alone_has_the_same_bytes_and_does_not_wait_for_its_bundle(recipe):
    phantom, frames = small(rows=7, off_middle=3.3)
    together, apart = (with_closing_flats_last(phantom.settings(**ORDINARY, **recipe), frames) for _ in range(2))
    before = [len(apart.sectors(row)) for row in range(7)]
    alone = apart.close(2, alone=True).chunks
    assert [row for row in range(7) if len(apart.sectors(row)) > before[row]] == [2]
    expected = [together.close(row).chunks for row in range(7)]
    assert alone == expected[2] and [apart.close(row, alone=row == 5).chunks for row in range(7)] == expected


EXACT = {
    "no rounding": ({}, {"tolerance": 0, "skip_projections": (0, 7, 8, 199)}),
    "golden angles": ({"angles_deg": GOLDEN}, {"remove_zingers": True}),
    "a half acquisition": ({"angles_deg": 2 * HALF, "off_middle": 200}, {}),
    "a full turn beside a slit": ({"angles_deg": 2 * HALF}, {}),
}


@pytest.mark.parametrize("case", EXACT)
def test_the_exact_pass_need_not_wait_for_closing_flats(case, monkeypatch):
    phantom = Phantom("rock", 2, **{"angles_deg": HALF} | EXACT[case][0])
    settings, frames = phantom.settings(**ORDINARY, **EXACT[case][1]), phantom.frames()
    if case == "a half acquisition":  # Later engines sum it in sectors.
        settings = for_engine("fourier-9", settings)
    frames["projections"][100] = frames["darks"][0]
    for kind in ("flats", "projections") * ("slit" in case):
        frames[kind][..., :60] = 100
    sums, slices = with_closing_flats_last(settings, frames), slices_of(settings, frames)
    assert [sums.close(row).final.image.tobytes() for row in (0, 1)] == [image.tobytes() for image in slices]
    assert sums.flaws(0) == summed(RunningSum, settings, frames).flaws(0)

    spoiled = frames | {"flats": frames["flats"].copy()}
    spoiled["flats"][5:, 1, 200] = 60_000
    assert [with_closing_flats_last(settings, spoiled).close(row) is None for row in (0, 1)] == [False, True]

    image = slices_of(replace(settings, tolerance=settings.rms_tolerance), frames)[0]
    by_default, noise = (
        slices_of(replace(settings, tolerance=msgspec.UNSET), frames)[0],
        photon_noise(phantom, settings),
    )
    monkeypatch.setattr("slicefarm.model.sectors.LEAST_COLUMNS", 9999)  # Each projection then gets its own flat.
    exact = slices_of(replace(settings, tolerance=0), frames)[0]
    assert rms(image - exact) < 1.5e-4 * rms(image) and rms(by_default - exact) < rms(noise) / 20


def test_with_phase_retrieval_the_exact_pass_waits_for_closing_flats():
    phantom = Phantom("rock", 2, angles_deg=2 * HALF)
    settings, frames = phantom.settings(**ORDINARY, **PHASE), phantom.frames()
    for kind in ("flats", "projections"):
        frames[kind][..., :60] = 100
    assert with_closing_flats_last(settings, frames).close(0) is None
    with pytest.raises(Problem, match="all 10 flats"):
        summed(RunningSum, settings, frames | {"flats": frames["flats"][:5]})


def test_phase_retrieval_has_the_same_bytes_in_any_task_although_only_some_rows_wobble():
    phantom = Phantom("rock", 16, drift=0, photons=5000)
    settings, frames = phantom.settings(**ORDINARY, **PHASE), phantom.frames()
    frames["flats"][5:] = frames["flats"][:5]
    frames["flats"][5:, :3] = frames["flats"][5:, :3] * (1 + 0.03 * np.sin(np.arange(512) / 9))
    sums = with_closing_flats_last(settings, frames)
    closed = [sums.close(row) for row in (1, 15)]
    assert sums._parts[0]._corrections._wobbles[[1, 15]].tolist() == [True, False]
    assert [each.chunks for each in closed] == [
        summed(SectorSum, settings, frames, row).close(0).chunks for row in (1, 15)
    ]


def test_a_wobble_that_the_default_bound_has_room_for_is_left():
    phantom = Phantom("wide rock", 2, drift=0.003)
    settings, frames = phantom.settings(**ORDINARY, **PHASE, center_guess=255.5), phantom.frames()
    assert summed(SectorSum, replace(settings, tolerance=1e-4), frames)._corrections._wobbles.all()
    assert not summed(SectorSum, settings, frames)._corrections._wobbles.any()
    assert (sectors.late_error(phantom, settings, frames) < [1 / 20, 1 / 10]).all()


def test_with_phase_retrieval_what_moves_is_known_before_the_closing_flats(monkeypatch):
    phantom = Phantom("rock", 2)
    settings, frames = phantom.settings(**ORDINARY, **PHASE), phantom.frames()
    sums = summed(SectorSum, settings, frames | {"flats": frames["flats"][:5]})
    whole = summed(SectorSum, settings, frames).close(0)
    monkeypatch.delattr("slicefarm.engine.rings.moves")
    sums.add("flats", frames["flats"][5:])
    assert sums.close(0).chunks == whole.chunks


def test_a_dead_row_needs_no_exact_pass():
    phantom, frames = small()
    settings = phantom.settings(**ORDINARY, center_guess=255.5)
    assert not summed(SectorSum, settings, {kind: 0 * some for kind, some in frames.items()}).close(0).final.image.any()


@pytest.mark.parametrize("instruction_set", instruction_sets())
@pytest.mark.parametrize("recipe", [{}, ORDINARY | {"center_guess": 255.5}], ids=["plain", "ordinary"])
def test_the_bytes_do_not_depend_on_the_cpu_the_task_the_threads_or_the_order(instruction_set, recipe):
    phantom, frames = small(rows=31)
    settings, opening = phantom.settings(**recipe), 5 if recipe else 10
    with Threads(3, instruction_set) as threads:
        summing = SectorSum(replace(settings, center=None) if recipe else settings, 31, threads)
        summing.add("darks", frames["darks"])
        summing.add("flats", frames["flats"][:opening])
        for chunk in np.split(frames["projections"], [1, 50, 67, 68, 131]):
            summing.add("projections", chunk)
            summing.preview(17)
        summing.add("flats", frames["flats"][opening:])
        summing.center = settings.center
        for row in (9, 21, 27, 29, 30):  # One in a bundle of each size.
            closed, alone = summing.close(row), _alone(settings, row)
            assert closed.chunks == alone.chunks and closed.final.image.tobytes() == alone.final.image.tobytes()
    image = np.empty_like(alone.final.image)
    codec.decode(closed.chunks[:-1], codec.closing_of(closed.chunks[-1]), image, instruction_set)
    assert image.tobytes() == alone.final.image.tobytes()


@functools.cache
def _alone(settings, row):
    return summed(SectorSum, settings, small(rows=31)[1], row).close(0)


@pytest.mark.parametrize("count", [10, 120, 200])
def test_a_preview_about_a_stand_in_centre_is_that_of_the_exact_pass(count):
    phantom, frames = small()
    frames = frames | {"projections": frames["projections"][:count]}
    exact, _ = summed(RunningSum, phantom.settings(), frames).preview(0)
    summing = summed(SectorSum, phantom.settings(center=None), frames)
    image, projections = summing.preview(0, phantom.center)
    assert projections == count and rms(image - exact) < 0.01 * rms(exact)
    with pytest.raises(Problem, match="its centre"):
        summing.close(0)


def test_a_sweep_has_the_bytes_of_the_ordinary_slices():
    phantom = Phantom("pin", angles_deg=2 * HALF)
    settings, frames, centers = (
        phantom.settings(remove_rings=True),
        phantom.frames(),
        (256, 260.8, 270, 275.5, 250, 240),
    )
    with Threads(1) as threads:
        sweep = list(reconstruct_sweep(settings, reader(frames), threads, Sweep(row=0, centers=centers)))
    for center, image in zip(centers, sweep, strict=True):
        assert image.tobytes() == slices_of(replace(settings, center=center), frames)[0].tobytes()


def test_the_recipe_alone_decides_what_is_summed_in_sectors():
    settings, turn = Phantom(rows=2).settings, Phantom(angles_deg=2 * HALF).settings
    golden, few = Phantom(angles_deg=np.arange(500) * 111.246), Phantom(angles_deg=HALF[::2])
    usual = [settings(), settings(center=None, **ORDINARY), turn(), turn(center=None), golden.settings(center=None)]
    new = [turn(center=268, center_guess=260), turn(center=99), settings(center_guess=200)]
    assert all(map(in_sectors, usual + new))
    assert [in_sectors(for_engine("fourier-9", each)) for each in usual + new] == [True] * 5 + [False] * 3
    others = [
        settings(tolerance=0),
        settings(bin=2),
        settings(ring_strength=3),
        turn(center=None, center_guess=99),
        Phantom(angles_deg=1.9 * HALF).settings(center=99),
        settings(center=None, flats=1),
        settings(remove_rings=True, flats=0, flat_value=9),
        settings(flats=6, closing_flats=5),
    ]
    assert not any(map(in_sectors, [*others, golden.settings(), few.settings()]))


@pytest.mark.parametrize(("turns", "off_middle"), [(1, 30), (2, 12), (2, -190)])
def test_a_centre_that_the_guess_cannot_reach_has_the_bytes_of_a_given_one(turns, off_middle):
    phantom = Phantom("pin", angles_deg=turns * HALF, off_middle=off_middle)
    given, frames = phantom.settings(**ORDINARY), phantom.frames()
    begun = replace(given, center=None)
    found = with_found_center(begun, phantom.center)
    assert in_sectors(begun) and not can_go_on(begun, found)
    assert summed(SectorSum, found, frames).close(0).chunks == summed(SectorSum, given, frames).close(0).chunks


@pytest.mark.parametrize(
    ("turns", "width"), [(1, {}), (2, {"slice_width": 512})], ids=["half a turn", "a narrow slice"]
)
def test_stripes_far_outside_the_circle_draw_no_rings_in_it(turns, width):
    phantom = Phantom("air", angles_deg=np.arange(400 * turns) * 0.45, off_middle=-160, photons=20_000)
    assert late_error(phantom, phantom.settings(**ORDINARY, **width), phantom.frames()).max() < 1 / 30


def test_a_found_centre_keeps_its_guess_and_a_given_one_drops_it():
    found = with_found_center(Phantom().settings(center=None), 260)
    assert (found.center_guess, found.changed({"filter": "hann"}).center_guess) == (255.5, 255.5)
    assert "center_guess" not in msgspec.to_builtins(found.changed({"center": 260}))


@pytest.mark.parametrize("order", ["half a turn", "four passes", "a full turn", "golden"])
def test_the_footprint_covers_the_sums_and_their_sectors(order):
    phantom = Phantom("air", 32, angles_deg=ORDERS.get(order, GOLDEN) - 30)
    settings = phantom.settings(**ORDINARY, center_guess=255.5)
    with Threads(1) as threads:
        summing = SectorSum(settings, 32, threads)
        for kind, frames in phantom.frames().items():
            summing.add(kind, frames)
        summing.needs_exact_pass(0)
        held_bytes = threads.memory.mapped_bytes / 32 + sum(map(len, summing.sectors(31)))
    assert held_bytes < Footprint.of(settings).row_bytes


@pytest.mark.parametrize("recipe", [{"remove_rings": True}, ORDINARY | {"center_guess": 255.5}], ids=str)
def test_a_sharp_filter_keeps_the_bound_with_many_angles(recipe):
    phantom = Phantom("pin", angles_deg=np.arange(1800) / 10, photons=1000, drift=0.005)
    assert (
        late_error(phantom, phantom.settings(sharp=True, filter="ramlak", **recipe), phantom.frames()) < 1 / 30
    ).all()


def test_thin_plates_with_few_angles_keep_the_bound_when_binned(monkeypatch):
    monkeypatch.setitem(SAMPLES, "plates", lambda _: [(x, 0.006, 0.7, 0, 1.5) for x in np.arange(-0.4, 0.4, 0.07)])
    phantom = Phantom("plates", angles_deg=np.arange(150) * 1.2, off_middle=2.9, photons=2e5)
    settings = phantom.settings(filter="ramlak", center_guess=255.5)
    assert (late_error(phantom, settings, phantom.frames()) < 1 / 30).all()


def test_rings_keep_the_bound_if_the_end_projections_stand_in_for_a_gap():
    phantom = Phantom("pin", angles_deg=np.linspace(0, 171, 1200), photons=2000, drift=0.005)
    error = late_error(phantom, phantom.settings(**ORDINARY, filter="hann"), phantom.frames())
    assert (error < 1 / 90).all()  # The late lines' share of it.


@pytest.mark.parametrize(("count", "stuck", "is_exact"), [(65535, 20, True), (0, 20, True), (65535, 0, False)])
def test_a_stripe_whose_pixel_sticks_late_keeps_the_bound(count, stuck, is_exact):
    phantom, frames = small(photons=20_000)
    projections = frames["projections"].copy()
    projections[..., 100] = projections[..., 100] * 1.3
    projections[len(projections) - stuck :, :, 100] = count
    projections[-20:, :, 60] = count  # It has no stripe, and so does no harm.
    settings, frames = phantom.settings(remove_rings=True), frames | {"projections": projections}
    error = late_error(phantom, settings, frames)
    assert error is None if is_exact else (error < 1 / 30).all()


@pytest.mark.parametrize("place", [2.95 - 0.008j, 1.31j])
def test_a_late_centre_draws_no_ghost_of_a_wire_outside_the_view(monkeypatch, place):
    monkeypatch.setitem(SAMPLES, "far wire", lambda _: [(0, 0.8, 0.8, 0, 0.5), (place, 0.01, 0.01, 0, 121)])
    photons = 130_000 if abs(place) > 2 else 20_000
    phantom = Phantom("far wire", 1, 512, np.arange(600) * 0.3, 3.1, photons, drift=0.01, seed=7)
    assert late_error(phantom, phantom.settings(center_guess=255.5), phantom.frames()).max() < 1 / 30
