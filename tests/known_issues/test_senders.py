"""Requests that one sender and two acquisitions can both make."""

import pytest

from tests.coordinator import test_joining_senders as stories
from tests.coordinator.test_joining_senders import Joined
from tests.detector.test_two_senders import SETTINGS, ending_if_its_creator_fills_anothers_gaps, send_two_at_once
from tests.known_issues.expecting import by_chance, open_bug, the_bug
from tests.system.conftest import farm as farm
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually


@open_bug
def test_a_retake_over_plain_http_that_stops_at_its_first_refusal_gives_no_slice():
    (story := Joined()).adds(20)
    story.is_refused(9)
    has_failed = story.has_failed()
    with the_bug():
        assert has_failed


@open_bug
@pytest.mark.parametrize("fps", [0.5, 100])
def test_two_acquisitions_over_plain_http_that_stop_where_they_meet_give_no_slice(farm, fps):
    scan = send_two_at_once(farm, fps, they_meet=True)
    eventually(lambda: farm.status(scan)["state"] in ("failed", "complete"))
    status = farm.status(scan)
    with the_bug():
        assert (status["state"], status["final_slices"]) == ("failed", 0)


@open_bug
def test_a_retake_that_opens_the_scan_again_after_each_refusal_is_no_resumption():
    has_failed = stories.fails_after_reopening(refusals=10)
    with the_bug():
        assert has_failed


@open_bug
@pytest.mark.parametrize(
    ("story", "given"),
    [
        (stories.test_a_later_sender_cannot_complete_what_a_retake_has_added_to, []),
        (stories.test_a_new_leader_knows_of_the_join, ["before"]),
        (stories.test_a_new_leader_knows_of_the_join, ["after"]),
        (stories.test_a_refusal_that_no_store_reports_is_found_in_the_ledger, [0, 0]),
        (stories.test_a_repeated_open_does_not_overtake_a_refusal, []),
    ],
)
async def test_a_retake_is_noticed_although_it_does_not_own_up(story, given):
    with the_bug():
        if running := story(*given, owns_up=False):
            await running


@open_bug
def test_a_retake_in_large_batches_gives_no_slice():
    (story := Joined(16, fps=5)).is_refused(*range(16))
    story.stage.wait(16 / 5)
    story.adds(14)
    has_failed = story.has_failed()
    with the_bug():
        assert has_failed


@open_bug
def test_a_retake_whose_flats_are_refused_gives_no_slice(farm):
    farm.open(scan := random_scan(angles=20))
    farm.send(scan, references := [slot for slot in scan.slots if slot[0] != "projections"])
    assert farm.declare(scan).status_code == 200
    for kind, index in references:
        pixels = (scan.frames[kind][index] + 1).tobytes()
        assert farm.ask("PUT", f"{scan_path(scan.name)}/{kind}/{index}", farm.ingest, data=pixels).status_code == 409
    farm.send(scan, [slot for slot in scan.slots if slot[0] == "projections"])
    eventually(lambda: farm.status(scan)["state"] in ("failed", "complete"))
    status = farm.status(scan)
    with the_bug():
        assert (status["state"], status["final_slices"]) == ("failed", 0)


@by_chance
async def test_a_fast_scans_creator_owns_up_in_time_if_it_fills_anothers_gaps(cluster_file):
    ending = await ending_if_its_creator_fills_anothers_gaps(cluster_file, SETTINGS.changed({"fps": 100}))
    with the_bug():
        assert ending == ("failed", 0)
