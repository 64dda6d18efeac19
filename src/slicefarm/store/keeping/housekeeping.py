"""What a store does for its disk in the background. The event loop itself never touches the disk."""

import asyncio
import contextlib
import logging
import random
import time
from collections import deque
from collections.abc import Callable, Iterator

from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import next_beat
from slicefarm.net.threads import Threads
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk

log = logging.getLogger(__name__)

_SCRUB_BYTES_PER_S = 50e6
_SCRUB_LEAST_BYTES = 100_000
"""What reading a blob counts as, or scrubbing tiny ones would take most of a core."""
_PROVING_COST = 4
"""A slice that is unpacked counts at about its unpacked size."""
_SCRUB_STEP_BYTES = 2_000_000
_SCRUB_REST_S = 5.0
_BUSY_SHARE, _BUSY_FACTOR, _LOOKS = 0.25, 10, 4


async def keep_measuring(disk: Disk, thread: Threads, *chores: Callable[[], None]) -> None:
    """The chores share its waking, and run on the loop."""
    complaints, written_bytes = Complaints(log), 0

    def look() -> None:
        disk.free_bytes()
        disk.recall_given_up()
        with complaints.noting("Cannot give back the space of dropped copies", OSError):
            disk.forget_idle_indexes()

    while True:
        had_bytes, written_bytes = written_bytes, disk.written_bytes
        await next_beat(HEARTBEAT_S if written_bytes > had_bytes else 1)
        for chore in chores:
            chore()
        await thread.run(look)


async def keep_scrubbing(disk: Disk, is_short_of_cpu: Callable[[], bool] = lambda: False) -> None:
    """Slowly reads every blob from the medium, so that damage is found while the other copy is still sound."""
    looks = deque([(time.monotonic(), time.thread_time(), disk.written_bytes)], _LOOKS)

    def is_busy() -> bool:
        """The event loop or the disk, over the last few steps. Large frames leave long gaps between their writes."""
        looks.append((time.monotonic(), time.thread_time(), disk.written_bytes))
        took_s, cpu_s, written_bytes = (now - then for now, then in zip(looks[-1], looks[0], strict=True))
        return max(cpu_s, written_bytes / _SCRUB_BYTES_PER_S) > _BUSY_SHARE * took_s

    while True:
        began = time.monotonic()
        with disk.complaints.noting("Cannot list the scans to scrub"):
            random.shuffle(scans := await asyncio.to_thread(disk.scans))  # Or restarts would leave the last unread.
            for scan_id in scans:
                with disk.complaints.noting("Cannot scrub a scan"):
                    prove = scan_id not in disk.proven
                    disk.proven.add(scan_id)
                    names = iter(await asyncio.to_thread(disk.in_order, scan_id))
                    while size_bytes := await asyncio.to_thread(_scrub_some, disk, scan_id, names, prove):
                        await asyncio.sleep(size_bytes / _SCRUB_BYTES_PER_S * (_BUSY_FACTOR if is_busy() else 1))
                        if is_short_of_cpu():
                            await asyncio.sleep(_SCRUB_REST_S)
        await asyncio.sleep(max(_SCRUB_REST_S, time.monotonic() - began))


def _scrub_some(disk: Disk, scan_id: str, names: Iterator[str], prove: bool) -> int:
    size_bytes = 0
    while size_bytes < _SCRUB_STEP_BYTES and (name := next(names, None)):
        with contextlib.suppress(NoCopyError):  # The disk has reported it.
            cost = _PROVING_COST if prove and name.startswith("slices.") else 1
            size_bytes += max(cost * len(disk.read_whole(scan_id, name, prove, uncached=True)), _SCRUB_LEAST_BYTES)
    return size_bytes
