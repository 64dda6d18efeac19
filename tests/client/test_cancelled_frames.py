"""Once a call has ended, its pixels are not read again."""

import asyncio
import threading

from slicefarm.client import ingest


async def test_a_cancelled_frame_waits_for_the_thread_that_packs_it(monkeypatch):
    has_begun, may_end = threading.Event(), threading.Event()

    def pack(slot, *_):
        has_begun.set()
        may_end.wait()
        return ingest.Frame(slot, "", b"")

    monkeypatch.setattr(ingest.Frame, "of", pack)
    sender = ingest.Ingest(None, None)
    call = asyncio.create_task(sender.put_pixels([], "/scan", "projections/0", bytes(32 << 20), None))
    await asyncio.to_thread(has_begun.wait)
    call.cancel()
    ended, _ = await asyncio.wait([call], timeout=0.1)
    may_end.set()
    await asyncio.wait([call])
    await sender.close()
    assert not ended and call.cancelled()
