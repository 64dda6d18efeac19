"""A reader gets every event, or is told that it has missed some."""

import json
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request

from slicefarm.coordinator.api.events import get_events
from slicefarm.coordinator.core import indexes
from slicefarm.model import events
from slicefarm.model.errors import Problem
from slicefarm.model.records import LOSS_KEY, Header, ScanKeys
from slicefarm.net.server import GROUP
from tests.coordinator.stage import Stage, settings
from tests.coordinator.terms import next_term


class Leader:
    """A term whose writes land at once."""

    def __init__(self, values):
        self.values, self.ledger, self.indexes = values, self, indexes.Indexes(values)
        self.farm = SimpleNamespace(catalog=self)

    def accept(self, name):
        put, gone = self.indexes.change(name, None, Header("0" * 16, "active", 1, "engine"))
        self.values |= put
        for key in [key for prefix in gone for key in self.values if key.startswith(prefix)]:
            del self.values[key]

    async def settle(self, *_):
        pass

    until = settle

    async def read_prefix(self, prefix, start):
        return {key: value for key, value in self.values.items() if key.startswith(prefix) and key >= start}

    async def all_events(self, group, after=None):
        request = make_mocked_request("GET", "/v1/events" + f"?after={after}" * (after is not None))
        request[GROUP] = group
        page = [each["seq"] for each in json.loads((await get_events(self, request)).body)["events"]]
        return page and page + await self.all_events(group, page[-1])


async def test_only_a_reader_whose_next_event_was_dropped_is_told_so(monkeypatch):
    monkeypatch.setattr(events, "KEPT_PAGES", 3)
    leader = Leader({})
    for seq in range(1, 4001):
        leader.accept({5: "idle/a", 7: "gone/a", 3700: "idle/b"}.get(seq, f"busy/{seq}"))
    leader = Leader(leader.values)
    assert await leader.all_events(None) == await leader.all_events(None, 1799) == list(range(1800, 4001))
    assert sum(key.startswith("events/") for key in leader.values) == 2201
    assert await leader.all_events("idle", 5) == await leader.all_events("idle") == [3700]
    assert await leader.all_events("gone", 7) == await leader.all_events("new", 0) == []
    for group, after in (None, 1798), ("busy", 1798), ("idle", 4), ("gone", 0):
        with pytest.raises(Problem, match="no longer kept"):
            await leader.all_events(group, after)


@pytest.mark.parametrize("group", [None, "g", "new"])
async def test_a_reader_from_before_a_restore_is_told_so_however_many_events_follow(group):
    (first := Leader({})).accept("g/in-the-backup")
    seen = [1, 2, 3]
    for restored_at in 1.8e9, 1.8e9 + 60:
        leader = Leader(first.values | {LOSS_KEY: msgspec.msgpack.encode(restored_at)})
        assert await leader.all_events(group) == []
        for number in range(4):
            leader = Leader(leader.values)
            leader.accept(f"{group or 'g'}/{number}")
            for after in seen:
                with pytest.raises(Problem, match="has been restored"):
                    await leader.all_events(group, after)
        seen = await leader.all_events(group)
        assert len(seen) == sum(key.startswith("events/") for key in leader.values) == 4
        assert await leader.all_events(group, seen[0]) == seen[1:]


async def test_an_ended_scan_that_cannot_be_loaded_holds_up_no_event():
    stage, request = Stage(), make_mocked_request("GET", "/v1/events")
    stage.farm.lifecycle.scan_cancelled(scan := stage.accept("g/a", settings()))
    stage.accept("g/b", settings())
    stage.settle()
    stage.ledger[ScanKeys(scan.id).settings], request[GROUP] = b"damaged", None
    async with next_term(stage) as term:
        term.salvage.other_manifest = AsyncMock(return_value=None)
        feed = json.loads((await get_events(term, request)).body)["events"]
        with pytest.raises(Problem, match="cannot be loaded"):
            await term.scan("g/a")
    assert [each["event"] for each in feed] == ["accepted", "cancelled", "accepted"]
