"""Settings are compared as they are in effect."""

import pytest

from slicefarm.model.exposures import exposure_note
from slicefarm.model.scan import ScanSettings
from slicefarm.sources.files.plans import unlike

NOTES = {"notes": (exposure_note(0.1, 0.2),)}


@pytest.mark.parametrize(
    ("one", "other", "differ"),
    [
        ({"ring_strength": 1.0, "paganin": 0.0}, {"remove_rings": True}, False),
        ({"ring_strength": 2.0}, {"remove_rings": True}, True),
        ({"center_guess": 255.5}, {}, False),
        ({"center_guess": 250.0}, {}, True),
        (NOTES, {}, False),
        (NOTES | {"beam_hardening": (1, 0.1)}, {"beam_hardening": (1, 0.1)}, True),
    ],
)
def test_only_what_changes_the_slices_differs_and_in_either_order(one, other, differ):
    both = [ScanSettings(rows=2, columns=512, angles_deg=(0, 60, 120), flats=1, **own) for own in (one, other)]
    assert bool(unlike(*both, {})) == bool(unlike(*both[::-1], {})) == differ
