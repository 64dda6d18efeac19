"""What earlier scans lend to a live scan's previews."""

import asyncio
from types import SimpleNamespace

from slicefarm.coordinator.api.previews import _stand_ins
from tests.coordinator.stage import Stage, settings


async def test_scans_that_cannot_be_loaded_in_time_are_passed_over():
    stage = Stage()
    earlier, live = stage.accept("g/earlier", settings(center=7.0)), stage.accept("g/live", settings(center=None))

    async def names(*_):
        return ["g/live", *(f"g/hung-{number}" for number in range(8)), "g/earlier"]

    async def scan(name):
        return {"g/live": live, "g/earlier": earlier}.get(name) or await asyncio.Event().wait()

    term = SimpleNamespace(history=SimpleNamespace(names=names), scan_or_series=scan)
    found = await asyncio.wait_for(_stand_ins(term, live), 5)
    assert (found.center, found.center_source) == (7.0, "that of g/earlier")
