"""What lets a wide scan with corrections be summed before its closing flats and its centre, or be returned early."""

import copy
import functools

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.ndimage import gaussian_filter

from slicefarm import engine
from slicefarm.engine.steps.trial import with_tried_steps
from slicefarm.engine.sweeps import Sums
from slicefarm.model.lens import Lens
from slicefarm.model.sectors import in_sectors, late_flats, with_found_center
from tests.engine.steps.scans import SMALL, Held, error

WIDE, ROWS = SMALL.but(rows=24, columns=512, angles=np.arange(360) * 0.5, counts=20_000), range(10, 14)
JITTER, DRIFT = np.random.default_rng(0).normal(0, 1.5, (360, 2)), np.outer(np.arange(360) / 360, [4, 3])
CORRECTIONS = {
    "lens": {"distortion": Lens(250, 12, (1, 0, 3e-7))},
    "hardening": {"beam_hardening": (1, 0.3)},
    "jitter": {"shifts_px": JITTER},
    "drift": {"shifts_px": DRIFT, "beam_hardening": (1, 0.1)},
    "helix": {"helical_rows_per_turn": -20},
}
WAITING = "hardening", "jitter", "drift", "helix"


@functools.cache
def in_a_beam(moves, is_helical):
    """Its stripes move by this share of their height, and it fades. Half of the flats come last."""
    scan = Held(WIDE.but(angles=np.arange(720) * 0.75) if is_helical else WIDE)
    first, second = gaussian_filter(np.random.default_rng(5).normal(size=(2, 24, 512)), (0, 1.5, 25))
    for kind in ("flats", "projections"):
        time = np.linspace(0, 1, len(scan.frames[kind]))[:, None, None]
        moved = moves * (time.round() if kind == "flats" else time)
        stripes = 0.05 * (first * (np.cos(moved) - 1) + second * np.sin(moved)) / np.std([first, second])
        scan.frames[kind] = np.rint((scan.frames[kind] - 100.0) * np.exp(stripes - 0.06 * moved) + 100).astype("u2")
    scan.settings = replace(scan.settings, closing_flats=5, tolerance=None, remove_rings=True)
    return scan


def streamed(scan, settings, threads, rows=ROWS):
    """As a worker does it, with any late flats and the centre last. Also gives how many sectors came before them."""
    sums, first = Sums(replace(settings, center=None), rows, threads), 10 - late_flats(settings)
    for kind, numbers in [("darks", range(5)), ("flats", range(first)), ("projections", range(settings.angles))]:
        for number in numbers:
            band = sums.bands.of_frame(kind, number) or range(sums.bands.height)
            sums.add(kind, scan.read_band(kind, [number], band))
    early = len(sums.sectors(0))
    if first < 10:
        sums.add("flats", scan.read_band("flats", range(first, 10), sums.band))
    sums.take_center(settings.center)
    return [sums.close(index) for index in range(len(rows))], early


def as_found(scan, correction):
    settings = scan.settings.changed(CORRECTIONS[correction])
    return with_found_center(replace(settings, center=None), settings.center)


def without_waiting(settings):
    """Behind shifts, ring removal needs the centre first. That is a known issue."""
    return settings.changed({"remove_rings": not settings.shifts_px})


@pytest.mark.parametrize("correction", CORRECTIONS)
def test_in_a_steady_beam_a_corrected_scan_needs_its_centre_and_its_late_flats_only_to_close(threads, correction):
    settings = without_waiting(as_found(scan := in_a_beam(0, correction == "helix"), correction))
    assert in_sectors(settings) and late_flats(settings) == (0 if correction in WAITING else 5)
    closed, early = streamed(scan, settings, threads)
    assert early > 1 and all(closed)
    whole = np.array(list(engine.reconstruct(settings, scan.read_band, threads, range(9, 15))))
    assert np.array([one.final.image for one in closed]).tobytes() == whole[1:-1].tobytes()


@pytest.mark.parametrize("correction", ["jitter", "drift"])
def test_with_a_given_centre_ring_removal_behind_shifts_returns_sectors_early(threads, correction):
    settings = (scan := in_a_beam(0, False)).settings.changed(CORRECTIONS[correction])
    assert in_sectors(settings) and not in_sectors(replace(settings, center=None))
    sums = Sums(settings, ROWS, threads)
    for kind, frames in scan.frames.items():
        sums.add(kind, frames[:300, sums.band.start : sums.band.stop])
    assert len(sums.sectors(0)) > 1
    sums.add("projections", scan.read_band("projections", range(300, 360), sums.band))
    assert (
        sums.close(1).final.image.tobytes()
        == next(engine.reconstruct(settings, scan.read_band, threads, ROWS[1:2])).tobytes()
    )


BLURRED_LATER = {"shifts_px": np.outer(np.arange(360) > 64, [0.5, 0.5])}


@pytest.mark.parametrize("changes", [*CORRECTIONS.values(), BLURRED_LATER], ids=[*CORRECTIONS, "blurred later"])
def test_rounding_and_all_late_corrections_stay_within_a_twentieth_of_the_noise(threads, changes):
    scan = in_a_beam(0, "helical_rows_per_turn" in changes)
    settings = with_found_center(replace(scan.settings.changed(changes), center=None), scan.settings.center)
    scan, noisier = copy.copy(scan), copy.copy(scan)
    scan.settings = noisier.settings = settings
    counts = np.random.default_rng(3).poisson(scan.frames["projections"] - 100.0) + 100
    noisier.frames = scan.frames | {"projections": counts.astype("u2")}
    unrounded = scan.volume(threads, ROWS, tolerance=0)
    noise = error(noisier.volume(threads, ROWS, tolerance=0), unrounded)
    assert noise / 100 < error(scan.volume(threads, ROWS), unrounded) < noise / 20


@pytest.mark.parametrize("correction", CORRECTIONS)
def test_a_moving_beam_is_followed_as_well_as_with_all_flats_first(threads, correction):
    """A step makes the frames wait for all flats."""
    steady, scan = (in_a_beam(moves, correction == "helix") for moves in (0, 0.5))
    settings = as_found(scan, correction)
    waiting = with_tried_steps(settings.changed({"steps": ["scale_slice:factor=1"]}), threads.hosts)

    def coarse(scan, settings):
        return gaussian_filter(list(engine.reconstruct(settings, scan.read_band, threads, ROWS)), (0, 3, 3))

    truth, unfollowed = coarse(steady, settings), replace(settings, closing_flats=None)
    late, first, never = (error(coarse(scan, one), truth) for one in (settings, waiting, unfollowed))
    assert late < 1.1 * first < never / 1.5
    assert all(streamed(scan, without_waiting(settings), threads)[0])
    alone = engine.reconstruct(settings, scan.read_band, threads, range(11, 12))
    assert next(alone).tobytes() == list(engine.reconstruct(settings, scan.read_band, threads, ROWS))[1].tobytes()


@pytest.mark.parametrize("moves", [0, 0.02, 0.5])
@pytest.mark.parametrize("correction", WAITING)
def test_behind_moves_or_beam_hardening_each_projection_gets_its_own_flat(threads, correction, moves):
    """Against flats that are interpolated here. A fit was off by a fifth of the noise, and more in bins."""
    scan, own = in_a_beam(moves, correction == "helix"), copy.copy(in_a_beam(moves, correction == "helix"))
    changes, dark = CORRECTIONS[correction] | {"remove_rings": False}, scan.frames["darks"].mean(axis=0)
    first, last = (some.mean(axis=0) - dark for some in np.split(scan.frames["flats"], 2))
    time = ((np.arange(scan.settings.angles) + 0.5) / scan.settings.angles)[:, None, None]
    own.settings = replace(scan.settings, dtype="float32", darks=0, flats=0, flat_value=1, closing_flats=None)

    def exact(counts):
        own.frames = {"projections": ((counts - dark) / first ** (1 - time) / last**time).astype(np.float32)}
        return own.volume(threads, ROWS, **changes, tolerance=0)

    def rms(volume, size):
        bins = volume.shape[1] // size
        binned = volume[:, : bins * size, : bins * size].reshape(-1, bins, size, bins, size).mean(axis=(2, 4))
        return np.sqrt(np.mean(np.square(binned)))

    truth = exact(scan.frames["projections"])
    noise = exact(np.random.default_rng(3).poisson(scan.frames["projections"] - 100.0) + 100) - truth
    for tolerance, shares in ({}, (1 / 20, 1 / 10)), ({"tolerance": 0}, (1 / 100, 1 / 100)):
        missed = scan.volume(threads, ROWS, **changes, **tolerance) - truth
        for size, share in zip((1, 16), shares, strict=True):
            assert rms(missed, size) < share * rms(noise, size)


@pytest.mark.parametrize(("period", "depth"), [(6, 0.02), (31, 0.005), (31, 0.012)], ids=str)
@pytest.mark.parametrize("correction", ["hardening", "drift", "helix", "lens"])
def test_nothing_is_missed_of_a_fine_or_faint_change(threads, correction, period, depth):
    def missed(scan):
        """Against a scan whose step makes it wait for all flats."""
        changes = CORRECTIONS[correction] | {"remove_rings": False, "tolerance": 0}
        return error(*(scan.volume(threads, ROWS, **changes, steps=steps) for steps in ([], ["scale_slice:factor=1"])))

    steady = in_a_beam(0, correction == "helix")
    scan, stripes = copy.copy(steady), depth * np.sin(2 * np.pi * np.add.outer(range(24), range(512)) / period)
    scan.frames = dict(steady.frames)
    for kind in ("flats", "projections"):
        time = ((np.arange(count := len(scan.frames[kind])) + 0.5) / count)[:, None, None]
        light = (scan.frames[kind] - 100.0) * np.exp(stripes * (time.round() if kind == "flats" else time))
        scan.frames[kind] = np.rint(light + 100).astype("u2")
    assert missed(scan) <= (0 if correction in WAITING else 1e-3)


def test_stripes_of_the_beam_that_the_closing_flats_take_out_are_not_steadied_too(threads):
    scan, stripes = copy.copy(in_a_beam(0, False)), 0.03 * np.sin(np.add.outer(range(24), range(512)))
    scan.frames = dict(scan.frames)
    for kind in ("flats", "projections"):
        time = ((np.arange(count := len(scan.frames[kind])) + 0.5) / count)[:, None, None]
        light = (scan.frames[kind] - 100.0) * np.exp(stripes * (time.round() if kind == "flats" else time))
        scan.frames[kind] = np.rint(light + 100).astype("u2")
    late, first = (scan.volume(threads, ROWS, shifts_px=JITTER, tolerance=0, steps=it) for it in ([], ["scale_slice"]))
    assert error(late, first) < 2e-3


def test_closing_flats_overrule_opening_ones_that_all_show_the_sample(threads):
    sound, scan = in_a_beam(0, False), Held(WIDE)
    scan.frames["flats"][:5] = scan.frames["projections"][0]
    scan.settings, flaws = sound.settings, []
    found, truth = (one.volume(threads, ROWS, flaws, beam_hardening=(1, 0.3)) for one in (scan, sound))
    assert error(*(gaussian_filter(it, (0, 3, 3)) for it in (found, truth))) < 0.02
    assert [(some.kind, some.frames) for some in flaws[0].left_out] == [("flats", [0, 1, 2, 3, 4])]


@pytest.mark.parametrize("shifts", [JITTER * [1, 0], DRIFT * [1, 0], DRIFT * [5, 0]], ids=["jitter", "drift", "far"])
def test_stripes_are_removed_though_shifts_make_them_wander(threads, shifts):
    made = WIDE.but(rows=6, counts=50_000, shift_px=lambda _: shifts[:, :1])
    striped = Held(made.but(spoil=lambda light: light * np.where(np.arange(512) % 23 == 7, 0.92, 1)))
    truth, kept = (scan.volume(threads, range(2, 4), shifts_px=shifts) for scan in (Held(made), striped))
    assert not striped.settings.changed({"shifts_px": shifts, "remove_rings": True}).holds_sinograms
    assert error(striped.volume(threads, range(2, 4), shifts_px=shifts, remove_rings=True), truth) < 0.55 * error(
        kept, truth
    )
    assert error(Held(made).volume(threads, range(2, 4), shifts_px=shifts, remove_rings=True), truth) < 0.02


def test_sorted_rows_are_worked_on_a_few_at_a_time_as_they_are_asked_for():
    settings = (scan := Held()).settings.changed({"ring_method": "sorting"})
    with engine.Threads(2) as threads:
        sums = Sums(settings, range(12), threads)
        for kind, frames in scan.frames.items():
            sums.add(kind, frames[:, :12])
        closed = sums.close(5)
        assert [sums.preview(index)[1] for index in range(12)] == [0] * 4 + [settings.angles] * 4 + [0] * 4
        assert closed.final.image.tobytes() == scan.volume(threads, range(5, 6), ring_method="sorting").tobytes()
