"""The report blames some sound scans."""

from experiments.checks.mixups import SOUND
from tests.engine.test_check import codes, report
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_sound_flats_in_a_beam_that_has_settled_are_not_doubted():
    found = report(SOUND["a beam that settled"](1002))
    with the_bug():
        assert codes(found) == []
