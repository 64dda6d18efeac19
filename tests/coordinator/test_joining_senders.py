"""What a sender learns when it opens a scan that exists."""

from unittest.mock import patch

import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request

from slicefarm.coordinator.api import internal, public
from slicefarm.model.joining import hold_s
from slicefarm.model.messages.stores import Conflict
from slicefarm.model.messages.work import Result
from slicefarm.model.records import Record, ScanKeys
from tests.coordinator.stage import ENGINE, HOLDERS, Stage, record_frames, settings
from tests.coordinator.terms import next_term
from tests.coordinator.test_blocks import projections


async def test_the_status_then_counts_the_frames_that_no_store_has_reported_yet():
    stage, declared = Stage(), settings(2, 16, 30)
    scan = stage.accept("g/a", declared)
    stage.settle()
    async with next_term(stage) as term:
        record_frames(stage.ledger, scan.id, projections(range(1, 30)))
        request = make_mocked_request("PUT", "/", match_info={"group": "g", "name": "a"})
        with patch.object(public, "read_json", return_value=declared):
            assert (await public.put_scan(term, request)).status == 200
        assert (await term.status("g/a")).saved_frames == 29


class Joined:
    """A scan that had some of its thirty projections when a sender joined it."""

    def __init__(self, projections=10, **declared):
        self.stage = Stage()
        self.scan = self.stage.accept("g/a", settings(2, 16, 30, **declared))
        self.stage.save(self.scan, [slot for slot in self.scan.unsaved if not slot.startswith("projections")])
        self.adds(projections)
        self.stage.wait(2)
        self.joins()

    def joins(self):
        self.stage.farm.joins.sender_joined(self.scan)

    def adds(self, count):
        for slot in list(self.scan.unsaved)[:count]:
            self.stage.save(self.scan, [slot])
            self.stage.wait(0.1)

    def is_refused(self, *indexes, ago_s=0, is_anothers=False):
        at = {"first": self.stage.farm.unix_s - ago_s}
        self.stage.stores = {
            "conflicts": [Conflict(self.scan.id, f"projections/{index}", at, is_anothers) for index in indexes]
        }
        self.stage.stores_report()
        self.stage.stores = {}

    def has_failed(self):
        assert not self.scan.unsaved and (self.scan.header.ended or self.stage.farm.joins.holds_back(self.scan))
        self.stage.wait(1.2)
        assert not self.stage.farm.joins.holds_back(self.scan)
        return self.scan.header.phase == "failed"


@pytest.fixture
def owns_up():
    """The sender says that the refused slot is another's. The known issues have these stories without that."""
    return True


def test_a_refusal_just_after_the_last_gap_fails_the_scan(owns_up):
    (story := Joined()).adds(20)
    story.is_refused(9, is_anothers=owns_up)
    assert story.has_failed()


def test_so_does_a_sender_that_goes_on_through_its_refusals():
    (story := Joined()).is_refused(*range(10))
    story.adds(20)
    assert story.has_failed()


def test_a_later_sender_cannot_complete_what_a_retake_has_added_to(owns_up):
    (story := Joined()).adds(5)
    story.is_refused(9, is_anothers=owns_up)
    story.joins()
    story.adds(15)
    assert story.has_failed()


def test_a_live_sender_outlasts_another_that_gives_up_at_its_first_refusal():
    (story := Joined()).adds(2)
    story.is_refused(0, is_anothers=True)
    story.adds(18)
    assert not story.has_failed()


def test_a_paused_sender_goes_on_after_a_retake_that_added_nothing():
    (story := Joined()).is_refused(*range(10))
    story.stage.wait(2)
    story.adds(20)
    assert not story.has_failed()


def test_refusals_of_the_joiners_own_frames_or_from_before_it_show_nothing():
    (story := Joined()).adds(20)
    story.is_refused(12, 13)
    story.is_refused(0, 1, ago_s=3, is_anothers=True)
    assert not story.has_failed()


@pytest.mark.parametrize("refused", ["before", "after", "never"])
def test_a_new_leader_knows_of_the_join(refused, owns_up):
    (story := Joined()).adds(5)
    if refused == "before":
        story.is_refused(9, is_anothers=owns_up)
    record_frames((stage := story.stage).ledger, story.scan.id, story.scan.records)
    stage.settle()
    stage.fail_over()
    story.scan = stage.farm.catalog.open[story.scan.id]
    story.adds(15)
    if refused == "after":
        story.is_refused(9, is_anothers=owns_up)
    assert story.has_failed() == (refused != "never")


def test_two_acquisitions_that_opened_an_empty_scan_do_not_complete_it():
    (story := Joined(0)).adds(30)
    at = {"first": story.stage.farm.unix_s}
    story.stage.farm.joins.frame_refused(Conflict(story.scan.id, "projections/15", at, is_anothers=True))
    assert story.has_failed()


@pytest.mark.parametrize(
    ("before", "refused", "fails"),
    [(30, [14, 15], False), (10, range(10), True), (30, [14], False), (10, [3, 4], False), (30, [3, 4, 20], False)],
    ids=["two late retakes", "they race", "one retake", "two early retakes", "scattered retakes"],
)
def test_senders_that_say_nothing_of_themselves_show_by_a_run_of_refusals(before, refused, fails):
    story = Joined(0)
    story.stage.save(story.scan, list(story.scan.unsaved)[:before])
    story.is_refused(*refused)
    story.adds(30)
    assert story.has_failed() == fails


def test_senders_of_shares_that_say_so_do_not_wait():
    scan = (stage := Stage()).accept("g/a", settings(2, 16, 30))
    stage.farm.joins.sender_joined(scan, is_share=True)
    stage.save(scan)
    assert not stage.farm.joins.holds_back(scan)


@pytest.mark.parametrize(("ago_s", "slices"), [(0, 0), (5, 1)])
async def test_a_refusal_that_no_store_reports_is_found_in_the_ledger(ago_s, slices, owns_up):
    (story := Joined()).adds(20)
    record_frames((stage := story.stage).ledger, story.scan.id, story.scan.records)
    stage.settle()
    async with next_term(stage) as term:
        term.read_clock()
        scan, at = term.farm.catalog.open[story.scan.id], term.farm.clocks.own_at(term.farm.unix_s - ago_s)
        conflict = msgspec.msgpack.encode(Conflict(scan.id, "projections/9", at, owns_up))
        await term.ledger.transact(put={ScanKeys(scan.id).refused + "9": conflict})
        with patch.object(term, "read_clock"):
            stage.wait(2)
            result = Result("w0", scan.id, 0, record=Record("d", HOLDERS), inputs=scan.inputs, engine=ENGINE)
            await internal.hear_results(term, [result])
        assert scan.final_slices == slices


async def test_a_repeated_open_does_not_overtake_a_refusal(owns_up):
    (story := Joined()).adds(5)
    record_frames((stage := story.stage).ledger, story.scan.id, story.scan.records)
    stage.settle()
    async with next_term(stage) as term:
        conflict = msgspec.msgpack.encode(Conflict(story.scan.id, "projections/9", {}, owns_up))
        await term.ledger.transact(put={ScanKeys(story.scan.id).refused + "9": conflict})
        request = make_mocked_request("PUT", "/", match_info={"group": "g", "name": "a"})
        with patch.object(public, "read_json", return_value=story.scan.declared):
            await public.put_scan(term, request)
        assert "two acquisitions" in str(term.farm.catalog.open[story.scan.id].failures.verdict)


def fails_after_reopening(refusals):
    story = Joined()
    for index in range(refusals):
        story.is_refused(index)
        story.joins()
    story.adds(20)
    return story.has_failed()


def test_a_strays_refusal_just_before_a_resumption_fails_no_scan():
    assert not fails_after_reopening(refusals=1)


def test_a_lone_sender_that_resumed_may_retake_scattered_frames():
    (story := Joined()).adds(20)
    story.is_refused(0, 1, 3, 8, 9, 10)
    assert not story.has_failed()


def test_a_lone_sender_may_open_twice_and_retake_its_last_two_frames():
    (story := Joined(0)).adds(30)
    story.is_refused(28, 29)
    assert not story.has_failed()


def test_old_refusals_on_a_clock_that_nobody_can_read_show_nothing():
    (story := Joined()).adds(20)
    for index in 3, 7:
        old = Conflict(story.scan.id, f"projections/{index}", {"gone": 5}, True, unix_s=story.stage.farm.unix_s - 10)
        story.stage.farm.joins.frame_refused(old)
    assert not story.has_failed()


def test_the_wait_leaves_most_of_the_deadline():
    assert hold_s(settings(fps=0.3, deadline_s=8)) == 2


@pytest.mark.parametrize("pause_s", [0, 1.6])
def test_a_run_of_refusals_may_come_in_batches_at_the_declared_rate(pause_s):
    (story := Joined(16, fps=5)).is_refused(*range(8))
    story.stage.wait(1.6)
    story.is_refused(*range(8, 16))
    story.stage.wait(pause_s)
    story.adds(14)
    assert story.has_failed()


@pytest.mark.parametrize(("refusals", "fails"), [(9, False), (10, True)])
def test_the_slices_wait_while_a_slow_run_of_refusals_grows(refusals, fails):
    (story := Joined(20, fps=5)).adds(10)
    for index in range(19, 19 - refusals, -1):
        assert story.stage.farm.joins.holds_back(story.scan)
        story.is_refused(index)
        story.stage.wait(0.2)
    assert story.has_failed() == fails


def test_a_slow_retake_that_added_nothing_fails_no_later_resumption():
    story = Joined(20, fps=5)
    for index in range(20):
        story.is_refused(index)
        story.stage.wait(0.2)
    story.stage.wait(1.5)
    story.adds(10)
    assert not story.has_failed()


async def test_a_mixture_that_has_stalled_keeps_its_warning_under_a_new_leader():
    (story := Joined()).is_refused(*range(10))
    story.adds(5)
    record_frames((stage := story.stage).ledger, story.scan.id, story.scan.records)
    stage.wait(20)
    stage.settle()
    async with next_term(stage) as term:
        status = await term.status("g/a")
    assert status.state == "stalled" and "two acquisitions" in str(status.warnings)


@pytest.mark.parametrize("is_mixed", [True, False])
def test_a_rerun_of_a_cancelled_mixture_carries_a_warning(is_mixed):
    (story := Joined()).is_refused(*range(10 * is_mixed))
    story.adds(5)
    story.stage.wait(2)
    story.stage.farm.lifecycle.scan_cancelled(story.scan)
    again = story.stage.rerun("g/again", story.scan, incomplete=True)
    assert ("two acquisitions" in str(again.recipe().warnings)) == is_mixed
