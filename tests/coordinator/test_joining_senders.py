"""What a sender learns when it opens a scan that exists."""

from unittest.mock import patch

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import asdict

from slicefarm.coordinator.api import handover, public
from slicefarm.model.acquisitions import Handover, Opening, successor
from slicefarm.model.errors import Problem
from slicefarm.model.old_formats import MIXED
from slicefarm.model.records import ScanKeys
from tests.coordinator.stage import Stage, record_frames, settings
from tests.coordinator.terms import next_term
from tests.coordinator.test_blocks import projections


async def test_the_status_then_counts_the_frames_that_no_store_has_reported_yet():
    stage, declared = Stage(), settings(2, 16, 30)
    scan = stage.accept("g/a", declared)
    stage.settle()
    async with next_term(stage) as term:
        record_frames(stage.ledger, scan.id, projections(range(1, 30)))
        request = make_mocked_request("PUT", "/", match_info={"group": "g", "name": "a"})
        with patch.object(public, "read_json", return_value=Opening(**asdict(declared))):
            assert (await public.put_scan(term, request)).status == 200
        assert (await term.status("g/a")).saved_frames == 29


def begun(stage, **header):
    scan = stage.accept("g/a", settings(2, 16, 30))
    stage.farm.catalog.change_header(scan, **header)
    stage.save(scan, list(scan.unsaved)[:-1])
    record_frames(stage.ledger, scan.id, scan.records)
    return scan


async def test_a_new_leader_knows_the_acquisition_that_no_store_has_reported():
    scan = (stage := Stage()).accept("g/a", settings(2, 16, 30))
    stage.farm.catalog.change_header(scan, binds=True)
    stage.settle()
    async with next_term(stage) as term:
        record_frames(stage.ledger, scan.id, projections(range(3)))
        stage.ledger[ScanKeys(scan.id).acquisition] = b"first"
        await term.look_for_frames(await term.scan("g/a"))
        assert (await term.status("g/a")).acquisition == "first"
    async with next_term(stage) as term:
        assert (await term.status("g/a")).acquisition == "first"


async def test_a_frame_that_is_recorded_after_the_leaders_count_stops_a_handover():
    async def then_a_frame(scan):
        await look(scan)
        record_frames(stage.ledger, scan.id, projections([3]))
        stage.ledger[key] = b"first"

    async def hand_over(saved_frames):
        request = make_mocked_request("POST", "/", match_info={"group": "g", "name": "a"})
        asked = Handover("first", "second", saved_frames)
        with patch.object(handover, "read_json", return_value=asked), patch.object(term.manifests, "write_sidecar"):
            await handover.hand_over(term, request)

    scan = (stage := Stage()).accept("g/a", settings(2, 16, 30))
    stage.farm.catalog.change_header(scan, binds=True)
    stage.settle()
    async with next_term(stage) as term:
        record_frames(stage.ledger, scan.id, projections(range(3)))
        stage.ledger[key := ScanKeys(scan.id).acquisition], look = b"first", term.look_for_frames
        with patch.object(term, "look_for_frames", then_a_frame), pytest.raises(Problem, match="Ask again"):
            await hand_over(3)
        with pytest.raises(Problem, match="has 4 frames"):
            await hand_over(3)
        assert (await term.status("g/a")).acquisition == "first"
        await hand_over(4)
        assert (await term.status("g/a")).acquisition == stage.ledger[key].decode() == successor("first", "second")


async def test_a_mixture_that_an_earlier_release_found_keeps_its_warning_and_fails():
    begun(stage := Stage(), joined=(10, True), reason=MIXED)
    stage.settle()
    async with next_term(stage) as term:
        assert "two acquisitions" in str((await term.status("g/a")).warnings)
        stage.save(scan := await term.scan("g/a"), list(scan.unsaved))
        stage.wait(1)
        assert (scan.state, scan.final_slices) == ("failed", 0)


@pytest.mark.parametrize("is_mixed", [True, False])
def test_a_rerun_of_a_cancelled_mixture_carries_a_warning(is_mixed):
    scan = begun(stage := Stage(), joined=(10, is_mixed))
    stage.farm.lifecycle.scan_cancelled(scan)
    again = stage.rerun("g/again", scan, incomplete=True)
    assert ("two acquisitions" in str(again.recipe().warnings)) == is_mixed
