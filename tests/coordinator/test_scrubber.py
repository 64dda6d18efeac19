import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

from slicefarm.coordinator.upkeep.scrubber import Scrubber
from slicefarm.model.records import Header


async def test_a_copy_that_could_not_be_made_is_tried_again_although_the_next_pass_is_far_off():
    term, troubles, tries = MagicMock(), {"ab": "It is full."}, []
    term.farm.upkeep.archive_troubles, term.farm.losses = troubles, SimpleNamespace(lost={}, unreachable=["g/other"])
    archived = {"g/a": Header("ab", "complete", 1, "engine", archive="done")}
    term.history.named = AsyncMock(side_effect=lambda ids: archived if ids else {})

    async def check(name, paced):
        tries.append(name)
        if len(tries) == 3:
            troubles.clear()

    scrubber = Scrubber(term)
    scrubber._try, scrubber._keep_scrubbing = check, asyncio.Event().wait
    running = asyncio.create_task(scrubber.run())
    await asyncio.sleep(60)
    assert running.cancel() and tries == ["g/a"] * 3
