"""The errors of late corrections at a tolerance of 1e-4. Each check has a twin without one, which these make too."""

import numpy as np
from msgspec.structs import replace

from benchmarks import sectors
from benchmarks.rounding import shares_of_bound
from tests.engine.scans import slices_of


def assert_within_default_bound(phantom, settings, frames, row=0):
    """Returns whether it was made in sectors."""
    shares, is_in_sectors = shares_of_bound(settings, frames, sectors.photon_noise(phantom, settings, row), row)
    assert (shares < 1).all()
    return is_in_sectors


def assert_default_is_near_unrounded(settings, frames):
    """For frames of photon counts from anywhere. Their noise is drawn once more, to see what it does to a slice."""
    counts, dark = frames["projections"], frames["darks"].mean(axis=0) if settings.darks else 0
    drawn = np.random.default_rng(0).normal(counts, np.sqrt(np.maximum(counts - dark, 0)))
    noisier = frames | {"projections": np.rint(drawn).clip(0).astype(counts.dtype)}
    exact, other = (slices_of(replace(settings, tolerance=0), each) for each in (frames, noisier))
    for image, own, noise in zip(slices_of(settings, frames), exact, other - exact, strict=True):
        assert sectors.rms(image - own) <= max(sectors.rms(noise) / 20, 1e-4 * sectors.rms(own))


def late_error(phantom, settings, frames, row=0):
    error = sectors.late_error(phantom, replace(settings, tolerance=1e-4), frames, row)
    assert assert_within_default_bound(phantom, settings, frames, row) or error is None
    return error


def trial(seed):
    error = sectors.trial(seed)[1]
    assert error is None or (error < np.array([1 / 20, 1 / 10])).all()
    return sectors.trial(seed, tolerance=1e-4)
