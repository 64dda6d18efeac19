"""What can still go wrong with frames that come straight from a detector."""

from tests.coordinator.test_joining_senders import Joined
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_new_leader_knows_that_a_sender_has_joined():
    (stage := (story := Joined()).stage).settle()
    stage.fail_over()
    stage.save(scan := stage.farm.catalog.open[story.scan.id])
    with the_bug():
        assert stage.farm.joins.holds_back(scan)
