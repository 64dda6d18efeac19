"""Where two ways of summing a scan differ by more than its rounding may, or a correction has a long tail."""

import numpy as np
from msgspec.structs import replace

from slicefarm import engine
from slicefarm.model.sectors import in_sectors
from tests.engine.steps.scans import SMALL, Held, error
from tests.engine.steps.test_properties import PHASE, hard_scan
from tests.engine.steps.test_tails import as_found, in_a_beam, streamed
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_sectors_keep_their_bound_where_there_is_next_to_no_noise():
    scan, photons = Held(SMALL.but(rows=2, columns=512, angles=np.arange(600) * 0.3, size=0.9, off_axis=0)), 3e9
    light = photons * np.exp(-np.stack([scan.made._integrals(row, np.zeros((600, 1))) for row in (0, 1)], axis=1))
    scan.settings, rng = (
        replace(scan.settings, dtype="float32", darks=0, **PHASE | {"paganin": 1000}),
        np.random.default_rng(0),
    )
    scan.frames["flats"] = rng.poisson(photons, (10, 2, 512)).astype("f4")
    with engine.Threads(1) as threads:
        exact = []
        for _ in range(2):
            scan.frames["projections"] = rng.poisson(light).astype("f4")
            exact.append(scan.volume(threads))
        rounded = scan.volume(threads, tolerance=1e-4)
    noise = error(*exact) / np.sqrt(2)
    assert 0 < noise < 1e-4
    with the_bug():
        assert error(rounded, exact[1]) <= max(noise / 40, 1e-6) + noise / 30


@open_bug
def test_beside_bad_pixels_a_half_acquisition_with_closing_flats_is_as_with_shifts_of_zero():
    scan, recipe = hard_scan(np.random.default_rng(5247)), {"closing_flats": 5, "bin": 2, "keep_bad_frames": True}
    assert scan.settings.is_full_turn
    with engine.Threads(1) as threads:
        plain, same = (scan.volume(threads, **recipe, shifts_px=it) for it in ([], np.zeros((240, 2))))
    with the_bug():
        assert error(plain, same) < 0.01


@open_bug
def test_ring_removal_behind_shifts_needs_a_searched_centre_only_to_close():
    settings = as_found(scan := in_a_beam(0, False), "drift")
    assert settings.remove_rings and in_sectors(settings.changed({"center": settings.center}))
    with the_bug(), engine.Threads(2) as threads:
        assert in_sectors(settings)
        closed, early = streamed(scan, settings, threads)
        assert early > 1 and all(closed)
