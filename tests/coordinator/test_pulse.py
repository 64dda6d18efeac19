"""A leader that is only busy keeps the lead, and one that hangs loses it. The ledger is a real one."""

import asyncio
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from slicefarm.coordinator.core.writes import Write
from slicefarm.coordinator.leadership import PULSE_KEY, DeposedError, Standby
from slicefarm.coordinator.pulse import Pulse
from slicefarm.model.nodes import Node
from tests.ledger.rig import running_rig

pytestmark = pytest.mark.slow
SILENCE_S = 3


@contextlib.asynccontextmanager
async def challenged(folder, monkeypatch, busy_for_s):
    """Gives the leader's fence, and the future of a standby that has an event loop of its own."""

    async def stand_by():
        async with rig.caller("standby") as own, asyncio.timeout(60):
            return await Standby(own, "standby", Mock()).win()

    monkeypatch.setattr("slicefarm.coordinator.leadership.SILENCE_S", SILENCE_S)
    monkeypatch.setattr("slicefarm.coordinator.pulse.BUSY_FOR_S", busy_for_s)
    with running_rig(folder, 1) as rig, ThreadPoolExecutor(1) as thread:
        await rig.serving()
        async with rig.caller("leader") as ledger:
            fence = await Standby(ledger, "leader", Mock()).win()
            both = [*rig.config.coordinators, Node(name="standby", port=2, data_dir="standby")]
            pulse = asyncio.create_task(Pulse(replace(rig.config, coordinators=both), lambda: fence).run())
            await fence.commit(Write({}))
            try:
                yield fence, thread.submit(asyncio.run, stand_by()), ledger
            finally:
                pulse.cancel()
                await asyncio.wait([pulse])


async def test_a_leader_that_computes_for_long_in_one_step_keeps_the_lead(tmp_path, monkeypatch):
    async with challenged(tmp_path, monkeypatch, busy_for_s=3600) as (fence, _, _):
        while time.monotonic() < fence.proven_at + 2 * SILENCE_S:
            pass
        await fence.commit(Write({}))


@pytest.mark.parametrize("spins", [False, True])
async def test_a_leader_that_hangs_loses_the_lead_and_has_no_pulse_afterwards(tmp_path, monkeypatch, spins):
    async with challenged(tmp_path, monkeypatch, busy_for_s=2 if spins else 3600) as (fence, takeover, ledger):
        while spins and not takeover.done():
            pass
        takeover.result()
        before = await ledger.transact(read=[PULSE_KEY])
        await asyncio.sleep(1)
        assert await ledger.transact(read=[PULSE_KEY]) == before
        with pytest.raises(DeposedError):
            await fence.commit(Write({}))
