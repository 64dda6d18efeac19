"""What a node believes about a token, and when it asks the ledger."""

import asyncio
import contextlib
import time
from types import SimpleNamespace

import pytest

from slicefarm.access import register as module
from slicefarm.access.register import Register
from slicefarm.access.tokens import TRUST_S, Holder, link_in, link_in_edition, seal
from slicefarm.ledger.client import Outcome
from slicefarm.model.credentials import LinkKey
from slicefarm.model.errors import Problem, unavailable

HOLDER = Holder("g01", "one")


class FakeLedger:
    """Reads at once, and answers when `answering` is set."""

    def __init__(self):
        self.values, self.calls, self.down, self.answering = {}, 0, False, asyncio.Event()
        self.answering.set()

    async def transact(self, expect=None, put=None, read=()):
        self.calls += 1
        if self.down:
            raise unavailable("Cut off.")
        self.values |= put or {}
        values = {key: self.values[key] for key in read if key in self.values}
        await self.answering.wait()
        return Outcome(True, values)


@pytest.fixture
async def node(monkeypatch):
    node = SimpleNamespace(now_s=0.0, ledger=FakeLedger())
    monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: node.now_s, time=time.time))
    async with contextlib.aclosing(Register(node.ledger)) as node.register:
        await node.register.issue(HOLDER, "")
        node.ledger.calls = 0
        yield node


async def test_a_burst_shares_one_read_and_a_busy_token_never_waits_for_the_next(node):
    assert all(await asyncio.gather(*(node.register.in_force(HOLDER) for _ in range(100))))
    node.ledger.answering.clear()
    node.now_s = 0.9 * TRUST_S
    for _ in range(100):
        assert await asyncio.wait_for(node.register.in_force(HOLDER), 20)
        await asyncio.sleep(0)  # Lets a renewal begin.
    assert node.ledger.calls == 2


async def test_a_node_that_is_cut_off_stops_vouching(node):
    assert await node.register.in_force(HOLDER)
    node.ledger.down, node.now_s = True, 1.001 * TRUST_S
    with pytest.raises(Problem, match="Cannot tell") as refusal:
        await node.register.in_force(HOLDER)
    assert refusal.value.status == 503


async def test_an_answer_that_was_long_on_its_way_does_not_count_as_fresh(node):
    node.ledger.answering.clear()
    early = asyncio.create_task(node.register.in_force(HOLDER))
    while not node.ledger.calls:
        await asyncio.sleep(0)
    node.ledger.values.clear()
    node.now_s = 1.001 * TRUST_S
    late = asyncio.create_task(node.register.in_force(HOLDER))
    await asyncio.sleep(0)
    node.ledger.answering.set()
    assert await early and not await late


def test_a_link_is_known_in_a_url_with_a_query():
    signature = seal(LinkKey("00" * 32), holder := link_in_edition(1, "ab" * 32))
    assert link_in(f"https://store/links/text/{signature}?at=store-1", "g") == holder
