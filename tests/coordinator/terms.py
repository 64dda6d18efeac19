"""A real takeover of a stage's ledger, with the shell around the farm."""

import asyncio
import contextlib
import json

from aiohttp.test_utils import make_mocked_request

from slicefarm.coordinator.api.listing import list_scans
from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.leadership import Standby
from slicefarm.coordinator.loading import Loader
from slicefarm.coordinator.term import Term
from slicefarm.net.server import GROUP
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import ENGINE


@contextlib.asynccontextmanager
async def next_term(stage):
    loader = Loader(ledger := MemoryLedger(stage.ledger))
    fence = await Standby(ledger, "new", loader).win()
    stage.farm = Farm(stage.config, await loader.finish(fence), ENGINE, fence.term)
    term = Term(stage.farm, fence, ledger, None, loader.began_at)
    writing = asyncio.create_task(term.keep_writing())
    try:
        yield term
    finally:
        writing.cancel()


async def listed(term):
    request = make_mocked_request("GET", "/")
    request[GROUP] = None
    return {status["name"]: status for status in json.loads((await list_scans(term, request)).body)["scans"]}
