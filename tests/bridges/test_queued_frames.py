"""A bridge that is behind spools its frames before it sends any, and in few turns of its event loop."""

import asyncio
import time
from unittest.mock import AsyncMock, Mock, patch

from slicefarm.bridges.bridge import Intake
from slicefarm.bridges.buffer import FrameBuffer
from slicefarm.bridges.pixels import Packed, Shape
from slicefarm.bridges.pva.marks import Marking
from slicefarm.bridges.pva.monitor import Monitor
from slicefarm.bridges.report import Report
from slicefarm.bridges.spool import open_spool
from slicefarm.net.loops import run_together
from tests.bridges.test_spool import FRAME


async def test_large_frames_that_have_queued_up_share_trips_to_the_disk(tmp_path):
    buffer = FrameBuffer(tmp_path, 10**9, 1)
    for _ in range(40):
        await buffer.add(Packed(Shape(512, 1024, "uint16"), "", memoryview(bytes(1 << 20))))
    with patch.object(buffer, "_for_each", wraps=buffer._for_each) as trips:
        await run_together(asyncio.sleep(0.5), buffer.keep_spilling())
    assert len(list(tmp_path.glob("*.draft"))) == 40 and trips.call_count <= 12


async def test_queued_updates_are_taken_in_order_without_hearing_tomoscan_for_each():
    intake = Mock(is_past_last_call=True, out_of_time=asyncio.Event())
    monitor, queue = Monitor("camera", Marking(), None, {}, None, intake), iter(range(200))
    with patch.object(monitor, "_take", AsyncMock()) as take, patch.object(monitor, "_hear") as hear:
        await monitor._read(Mock(pop=lambda: next(queue, None)))
    assert [call.args[0] for call in take.call_args_list] == list(range(200)) and hear.call_count <= 6


async def delays_s(tmp_path, draft_s, frames=100):
    """How long each frame waits to be sent. They come 100 a second, and a trip to the disk takes `draft_s(index)`."""
    buffer, came, delays = FrameBuffer(tmp_path, 10**9, 1), asyncio.Queue(), []

    async def trip(*_):
        await asyncio.sleep(draft_s(buffer.next_serial))
        return {}

    async def detector():
        for _ in range(frames):
            came.put_nowait((await buffer.add(FRAME), time.monotonic()))
            await asyncio.sleep(0.01)
        await asyncio.Future()

    async def sender():
        for _ in range(frames):
            serial, came_s = await came.get()
            await buffer.take_turn(serial)
            delays.append(time.monotonic() - came_s)

    with patch.object(buffer, "_for_each", trip):
        await run_together(sender(), detector(), buffer.keep_spilling())
    return delays


async def test_frames_are_sent_at_once_while_drafts_are_prompt(tmp_path):
    assert max(await delays_s(tmp_path, lambda _: 0.002)) < 0.005


async def test_sending_gives_way_to_late_drafts_and_then_catches_up(tmp_path):
    delays = await delays_s(tmp_path, lambda index: 0.1 if index < 50 else 0.002, 700)
    assert min(delays[10:50]) > 0.4 and max(delays[-20:]) < 0.005


async def test_a_disk_that_hangs_delays_frames_only_briefly(tmp_path):
    assert max(await delays_s(tmp_path, lambda _: 600)) < 0.6


async def test_drafts_that_stay_late_do_not_stop_a_long_series(tmp_path):
    assert max(await delays_s(tmp_path, lambda _: 0.1, 900)) < 6.5


async def test_no_pvaccess_update_waits_in_its_queue_for_an_earlier_ones_draft(tmp_path):
    with open_spool(tmp_path, 10**7) as opened:
        intake, began_s = Intake(opened, Report(), 60), time.monotonic()
        await intake.hold(FRAME, 1)
        assert time.monotonic() - began_s < 0.01
