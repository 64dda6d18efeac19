"""What can still go wrong with frames that come straight from a detector."""

from tests.bridges.test_order import late_for_a_while
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_stamps_that_catch_up_slowly_are_not_taken_for_an_ignored_trigger():
    lacking = late_for_a_while(0.1).stop()[0]
    with the_bug():
        assert not lacking
