"""The report blames some sound scans, and a stack can keep a wrong height."""

from experiments import stacks
from experiments.checks.mixups import SOUND
from experiments.checks.scans import random_scan
from tests.engine.test_check import codes, report
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_sound_flats_in_a_beam_that_has_settled_are_not_doubted():
    found = report(SOUND["a beam that settled"](1095))
    with the_bug():
        assert codes(found) == []


@open_bug
def test_a_stack_with_only_tiny_details_is_not_joined_18_slices_off():
    scans, apart, _ = stacks.made(98)
    assert stacks.joined(scans, apart)
    found = stacks.joined(scans, apart - 18)
    with the_bug():
        assert found is None or abs(found[0] - apart) <= 1


@open_bug
def test_a_thin_plate_that_is_longer_than_the_view_is_not_blamed():
    found = report(random_scan(50).but(rows=4, size=1.8, flatness=0.02, attenuation=6, grains=0, off_axis=0.05))
    with the_bug():
        assert set(codes(found)) <= {"leaves_view"}
