import asyncio
import json
import math
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from slicefarm.coordinator.api.public import cancel_scan, get_scan
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.publications import make_lasting
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.records import Record
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import HOLDERS, Stage, record_frames, settings


@pytest.mark.parametrize("state", ["acquiring", "cancelled"])
async def test_a_status_counts_a_frame_that_no_store_reported(state, monkeypatch):
    stage, now_s = Stage(), 0.0
    scan = stage.accept("g/a", settings())
    monkeypatch.setattr("slicefarm.coordinator.term.time", SimpleNamespace(time=lambda: 0.0, monotonic=lambda: now_s))

    class SettlingAtOnce(Term):
        async def settle(self):
            stage.settle()

    term = SettlingAtOnce(stage.farm, None, MemoryLedger(stage.ledger), None, loaded_at=-math.inf)
    term.manifests.require_on_stores = term.manifests.require_first  # It has no stores.
    for saved, index in enumerate([5, 9], start=1):
        record_frames(stage.ledger, scan.id, {f"projections/{index}": Record("d", HOLDERS)})
        now_s += 2  # As in a pause, the farm's own clock stands.
        for handler in (cancel_scan if state == "cancelled" else get_scan, get_scan):
            status = json.loads(
                (await handler(term, make_mocked_request("GET", "/", match_info={"group": "g", "name": "a"}))).body
            )
            assert (status["state"], status["saved_frames"]) == (state, saved)
            assert index not in status["missing_frames"].get("projections", [])


@pytest.mark.parametrize("is_in_reach", [True, False])
async def test_a_cancelled_scan_with_unreachable_data_lists_its_missing_frames_or_says_that_it_cannot(is_in_reach):
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings()), ["projections/0"])
    stage.farm.lifecycle.scan_cancelled(scan)
    stored = replace(scan.status(listing_frames=False), unreachable={"projections": [0]})
    term = AsyncMock(farm=Mock(statuses=Mock(stored=lambda _: stored, of=stage.farm.statuses.of)))
    term.entry.return_value = scan
    term.scan.side_effect, term.with_sources.side_effect = (
        [scan if is_in_reach else unavailable("Gone.")],
        lambda it: [it],
    )
    status = json.loads(
        (await get_scan(term, make_mocked_request("GET", "/", match_info={"group": "g", "name": "a"}))).body
    )
    assert (1 in status["missing_frames"].get("projections", ())) == is_in_reach
    assert any("cannot be listed" in warning for warning in status["warnings"]) != is_in_reach


async def test_a_cancelled_scan_with_unreachable_data_has_a_status_while_the_archive_hangs(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.api.public._MANIFEST_WAIT_S", 0)
    stage = Stage()
    stage.farm.lifecycle.scan_cancelled(scan := stage.accept("g/a", settings()))
    stored = replace(scan.status(listing_frames=False), unreachable={"projections": [0]})
    term = AsyncMock(farm=Mock(statuses=Mock(stored=lambda _: stored)), scan=lambda _: asyncio.Event().wait())
    term.entry.return_value = scan
    term.with_sources.side_effect = lambda it: [it]
    request = make_mocked_request("GET", "/", match_info={"group": "g", "name": "a"})
    assert json.loads((await asyncio.wait_for(get_scan(term, request), 20)).body)["unreachable"] == stored.unreachable


async def test_an_ended_scans_header_lists_its_missing_frames():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings()), ["projections/0", "projections/7"])
    stage.farm.lifecycle.scan_cancelled(scan)
    stage.farm.catalog.compact(scan)
    stored = replace(scan.header.summary, unreachable={"projections": [0]})
    term = AsyncMock(farm=Mock(statuses=Mock(stored=lambda _: stored)))
    term.entry.return_value, term.scan.side_effect = scan, unavailable("Gone.")
    term.with_sources.side_effect = lambda it: [it]
    reply = await get_scan(term, make_mocked_request("GET", "/", match_info={"group": "g", "name": "a"}))
    assert json.loads(reply.body)["missing_frames"]["projections"] == [*range(1, 7), *range(8, 100)]


async def test_publications_wait_for_the_stores_only_while_those_have_room():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings()))
    stage.result("w0", scan, 0)
    term = AsyncMock(farm=stage.farm, running_tier=stage.farm.fleet.running_tier)
    term.manifests.write_sidecar.side_effect = unavailable("Refused.")
    with pytest.raises(Problem):
        await make_lasting(term, scan, 1)
    stage.free_gb = 0
    stage.stores_report()
    await make_lasting(term, scan, 1)
    stage.farm.catalog.draining.add(HOLDERS[0])
    leaving = stage.farm.fleet.stores[HOLDERS[0]]
    leaving.report = replace(leaving.report, free_bytes=10**9)
    await make_lasting(term, scan, 1)


def test_a_rerun_that_may_have_ended_before_a_restore_does_not_fail():
    stage = Stage()
    stage.finish(source := stage.accept("g/a", settings()))
    rerun = stage.rerun("g/b", source)
    stage.farm.catalog.indexes.feed_start, rerun.failures.verdict = 1 << 60, "Its frames are lost."
    stage.wait(1)
    assert not rerun.header.ended
    stage.farm.staffing.scan_cleared(rerun)
    stage.wait(1)
    assert rerun.state == "failed"
