"""What holds where a file cannot show the truth. See journal/limits-of-the-inputs.md."""

import numpy as np

from tests.engine.test_bad_pixels import result
from tests.sources.scan_files import Read, dxchange

ANGLES = np.arange(360) * 0.5


def slice_of(path, **choices):
    read = Read(path, center=63.5, **choices)
    return result(read.settings, {kind: getattr(read, kind) for kind in ("darks", "flats", "projections")})[0]


def test_flats_that_lead_a_sample_with_no_pattern_can_be_skipped(h5, tmp_path):
    """A filter that goes into the beam at projection 40 gives the very same counts."""
    light = np.full((370, 8, 128), 1000.0)
    light[50:] *= np.exp(-0.3 * np.sqrt(25 - np.linspace(-1, 1, 128) ** 2))
    flats, projections = np.split(np.random.default_rng(0).poisson(light).astype("u2"), [10])
    for path, first in (h5, 0), (sound := tmp_path / "sound.h5", 40):
        dxchange(path, data=projections[first:], data_white=flats, data_dark=None, theta=(ANGLES[first:], "degrees"))
    assert np.array_equal(slice_of(h5, skip_projections=tuple(range(40))), slice_of(sound))
