"""A bridge that is behind needs few turns of its event loop to catch up, since each is slow on crowded cores."""

import asyncio
from unittest.mock import AsyncMock, Mock, patch

from slicefarm.bridges.buffer import FrameBuffer
from slicefarm.bridges.pixels import Packed, Shape
from slicefarm.bridges.pva.marks import Marking
from slicefarm.bridges.pva.monitor import Monitor
from slicefarm.net.loops import run_together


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
