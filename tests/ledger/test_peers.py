"""How members ask each other for their statuses."""

import asyncio
import time
from unittest.mock import Mock

from slicefarm.ledger.etcd import peers
from slicefarm.ledger.protocol import Status
from slicefarm.model.config import LedgerNode
from slicefarm.model.errors import unavailable


async def test_a_paused_member_holds_up_only_two_rounds_and_is_heard_again_even_if_it_is_slow(monkeypatch):
    async def call(_, url, __, ___, timeout_s):
        delay_s = paused_s * (":2/" in url)
        await asyncio.sleep(min(delay_s, timeout_s))
        if delay_s > timeout_s:
            raise unavailable("No answer.")
        return Status()

    monkeypatch.setattr(peers, "call", call)
    others = peers.Peers(Mock(), "own", [LedgerNode(name=f"m{port}", port=port, data_dir="d") for port in (1, 2)])
    paused_s, began = 100.0, time.monotonic()
    for _ in range(10):
        assert [*await others.statuses()] == ["m1"]
    assert time.monotonic() - began < 3
    paused_s = 0.5
    heard = [await asyncio.sleep(0.1, len(await others.statuses())) for _ in range(30)]
    assert heard[-10:] == [2] * 10
