"""A store goes by the ledger for whether a link's scan is deleted."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock

import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request

from slicefarm.blobs.protocol import Link
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.records import HEADERS_PREFIX, NAMES_PREFIX, Header
from slicefarm.store.serving.deletions import Deletions
from slicefarm.store.serving.readers import Previews, ReaderService
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.test_read_lease import clock, leader  # noqa: F401
from tests.store.test_readers import BLOB, CONFIG, SCAN, disk  # noqa: F401


def recorded(scan_id, phase, name="g/a"):
    header = msgspec.msgpack.encode(Header(scan_id, phase, 0, "engine"))
    return {NAMES_PREFIX + scan_id: name.encode(), HEADERS_PREFIX + name: header}


@pytest.fixture
async def store():
    """Makes a function that tells how a store on this ledger answers for a scan."""

    def store(ledger):
        async def status(scan_id):
            try:
                await deletions.require_kept(scan_id)
            except Problem as problem:
                return problem.status
            return 200

        tasks.append(asyncio.create_task((deletions := Deletions(ledger)).run()))
        return status

    tasks = []
    yield store
    for task in tasks:
        task.cancel()


async def test_a_leader_that_was_frozen_with_its_clocks_serves_no_slice_of_a_deleted_scan(leader, store):  # noqa: F811
    status, scan = store(leader.ledger), leader.scan
    assert (await leader.status("0"), await status(scan.id)) == (307, 200)
    leader.ledger.values |= recorded(scan.id, "deleted", scan.name)  # By another leader. No clock has moved.
    assert (await leader.status("0"), await status(scan.id)) == (307, 410)


async def test_readers_share_reads_but_none_that_began_before_they_came(store):
    ledger, has_read, may_answer = MemoryLedger(recorded("ab", "complete")), asyncio.Event(), asyncio.Event()
    status, transact = store(ledger), ledger.transact
    assert await status("ab") == 200

    async def slowly(**request):
        outcome = await transact(**request)
        has_read.set()
        await may_answer.wait()
        return outcome

    ledger.transact, ledger.history = slowly, []
    early, leaving = (asyncio.create_task(status("ab")) for _ in range(2))
    await has_read.wait()
    leaving.cancel()
    ledger.values |= recorded("ab", "deleted")
    late = asyncio.gather(*(status("ab") for _ in range(100)))
    await asyncio.sleep(0)
    may_answer.set()
    assert (await early, set(await late), len(ledger.history)) == (200, {410}, 2)


async def test_a_scan_that_the_ledger_has_lost_is_unknown_even_if_its_name_is_used_again(store):
    status = store(ledger := MemoryLedger(recorded("ab", "complete")))
    assert [await status(scan_id) for scan_id in ("ab", "cd")] == [200, 404]
    ledger.values = recorded("cd", "complete")
    assert [await status(scan_id) for scan_id in ("ab", "cd")] == [404, 200]


async def test_a_store_that_cannot_reach_the_ledger_sends_its_reader_to_the_other_copy(disk):  # noqa: F811
    link = Link(SCAN, BLOB, ["here", "there"], {}).path(Credentials(CONFIG.secret).links).split("/")[2]
    with ThreadPoolExecutor(1) as pool:
        service = ReaderService(CONFIG, disk, Previews(), pool, AsyncMock(side_effect=unavailable("Cut off.")))
        assert (await service._get(make_mocked_request("GET", "/", match_info={"link": link}))).status == 307
