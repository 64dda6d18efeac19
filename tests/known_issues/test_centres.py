"""The search gets some centres wrong, although the frames show the right one."""

from experiments.centers import drifting
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_wrong_centre_is_doubted():
    outcome, about = drifting.trial(41, sparse=True)  # Half a turn of a wide tube.
    with the_bug():
        assert outcome != "WRONG", about
