"""The report blames some sound scans."""

from experiments.centers.hidden import FAMILIES
from experiments.checks.mixups import SOUND
from tests.engine.test_check import codes, report
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_sound_flats_in_a_beam_that_has_settled_are_not_doubted():
    found = report(SOUND["a beam that settled"](1011))
    with the_bug():
        assert codes(found) == []


@open_bug
def test_the_right_centre_of_a_faint_sample_in_a_furnace_is_not_called_wrong():
    found = report(FAMILIES["a furnace: faint"](21))
    with the_bug():
        assert codes(found) == []
