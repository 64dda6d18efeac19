"""Requests that one sender and two acquisitions can both make."""

from tests.coordinator.test_joining_senders import Joined
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_retake_over_plain_http_that_stops_at_its_first_refusal_gives_no_slice():
    (story := Joined()).adds(20)
    story.is_refused(9)
    has_failed = story.has_failed()
    with the_bug():
        assert has_failed


@open_bug
def test_two_acquisitions_over_plain_http_that_stop_where_they_meet_give_no_slice():
    story = Joined(0)
    story.stage.save(story.scan)
    story.is_refused(14, 15)
    has_failed = story.has_failed()
    with the_bug():
        assert has_failed
