"""What a sender learns when it opens a scan that exists."""

from unittest.mock import patch

from aiohttp.test_utils import make_mocked_request

from slicefarm.coordinator.api import public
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
        with patch.object(public, "read_json", return_value=declared):
            assert (await public.put_scan(term, request)).status == 200
        assert (await term.status("g/a")).saved_frames == 29
