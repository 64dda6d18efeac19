"""Two acquisitions under one name."""

from slicefarm.model.messages.stores import Conflict
from tests.coordinator.stage import Stage, settings
from tests.coordinator.test_joining_senders import Joined
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_two_acquisitions_that_opened_an_empty_scan_do_not_complete_it():
    scan = (stage := Stage()).accept("g/a", settings(2, 16, 30))
    stage.farm.joins.sender_joined(scan)
    stage.save(scan)
    stage.farm.joins.frame_refused(Conflict(scan.id, "projections/15", {"first": stage.farm.unix_s}, is_anothers=True))
    stage.wait(2)
    with the_bug():
        assert scan.header.phase == "failed"


@open_bug
def test_a_mixture_gives_no_slice_although_its_store_reports_late():
    (story := Joined()).adds(20)
    story.stage.wait(2)
    if not story.stage.farm.joins.holds_back(story.scan):
        story.stage.finish(story.scan)
    story.is_refused(9, ago_s=2)
    with the_bug():
        assert not story.scan.final_slices
