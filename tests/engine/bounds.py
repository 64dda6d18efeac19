"""The errors of late corrections at a tolerance of 1e-4. Each check has a twin without one, which these make too."""

import numpy as np
from msgspec.structs import replace

from benchmarks import sectors
from benchmarks.rounding import shares_of_bound


def assert_within_default_bound(phantom, settings, frames, row=0):
    """Returns whether it was made in sectors."""
    shares, is_in_sectors = shares_of_bound(settings, frames, sectors.photon_noise(phantom, settings, row), row)
    assert (shares < 1).all()
    return is_in_sectors


def late_error(phantom, settings, frames, row=0):
    error = sectors.late_error(phantom, replace(settings, tolerance=1e-4), frames, row)
    assert assert_within_default_bound(phantom, settings, frames, row) or error is None
    return error


def trial(seed):
    error = sectors.trial(seed)[1]
    assert error is None or (error < np.array([1 / 20, 1 / 10])).all()
    return sectors.trial(seed, tolerance=1e-4)
