"""The report blames some sound scans, and a stack can get a wrong height."""

from experiments import stacks
from experiments.checks.mixups import SOUND
from tests.engine.test_check import codes, report
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_faint_sample_in_a_beam_that_has_settled_is_not_said_to_have_moved():
    found = report(SOUND["a beam that settled"](1003))
    with the_bug():
        assert codes(found) == []


@open_bug
def test_a_stack_with_few_grains_and_stripes_is_joined_at_its_height_or_refused():
    scans, apart, _ = stacks.made(23)
    found = stacks.joined(scans, apart + 3)
    with the_bug():
        assert found is None or abs(found[0] - apart) <= 1
