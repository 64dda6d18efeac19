"""One acquisition that is taken for two."""

from tests.coordinator.test_joining_senders import Joined
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_lone_sender_that_opened_twice_may_retake_two_recent_neighbours():
    (story := Joined(0)).adds(30)
    story.is_refused(26, 27)
    has_failed = story.has_failed()
    with the_bug():
        assert not has_failed
