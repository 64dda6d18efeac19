"""Python runs this at its start, if it is on PYTHONPATH. No delay is so long that its node counts as down."""

import asyncio
import os
import random
import sys
import time


def delay_writes(is_chosen, least_s=0.5):
    """For longer than a hedge waits, so the copy lands after two others."""
    from slicefarm.store.keeping.disk import Disk

    def write(disk, scan_id, blobs, write=Disk.write):
        if is_chosen(blobs):
            time.sleep(random.uniform(least_s, 1.2))
        write(disk, scan_id, blobs)

    Disk.write = write


def writes():
    delay_writes(lambda _: random.random() < 0.05)


def has_manifest(blobs):
    return any(name.startswith("manifest.") for name in blobs)


def manifests():
    """The last write of a scan, on one store."""
    delay_writes(lambda blobs: "store-0" in sys.orig_argv and has_manifest(blobs))


def spares():
    """On all stores, so that the ledger keeps a spare manifest."""
    delay_writes(has_manifest, least_s=1.1)


def reports():
    from slicefarm.net.leader import LeaderClient

    async def call(leader, path, *others, call=LeaderClient.call):
        if path in ("/workers", "/stores"):
            await asyncio.sleep(random.uniform(0, 0.4))
        return await call(leader, path, *others)

    LeaderClient.call = call


def news():
    """Of saved frames, so that a status trails them as it may. The leader has just looked for a new scan's."""
    from slicefarm.coordinator.term import Term
    from slicefarm.store.measuring.heartbeat import Outbox

    def tell(outbox, saved):
        outbox.saved.append(saved)
        outbox.has_news.set()

    def frames_saved(outbox, *arguments, frames_saved=Outbox.frames_saved, **options):
        frames_saved(outbox, *arguments, **options)  # It notes the time, which must stay true.
        asyncio.get_running_loop().call_later(0.8, tell, outbox, outbox.saved.pop())

    def look_for_frames(term, scan, since_s=0, look_for_frames=Term.look_for_frames):
        if not scan.saved_frames:
            term._looked_at.setdefault(scan, time.monotonic())
        return look_for_frames(term, scan, since_s)

    Outbox.frames_saved, Term.look_for_frames = frames_saved, look_for_frames


def loops():
    import uvloop

    def stall(loop):
        time.sleep(random.uniform(0.05, 0.5))
        loop.call_later(random.uniform(1, 3), stall, loop)

    async def stalling(main):
        (loop := asyncio.get_running_loop()).call_later(random.uniform(0, 3), stall, loop)
        return await main

    uvloop.run = lambda main, run=uvloop.run: run(stalling(main))


if "--config" in sys.orig_argv and {"store", "worker", "coordinator", "ledger"} & {*sys.orig_argv}:
    for kind in os.environ["SLICEFARM_TEST_DELAYS"].split(","):
        {each.__name__: each for each in (writes, manifests, spares, reports, news, loops)}[kind]()
