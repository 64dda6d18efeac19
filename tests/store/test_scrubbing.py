import asyncio
import random
from unittest.mock import MagicMock, patch

from slicefarm.store.keeping.housekeeping import keep_scrubbing


async def test_a_store_that_keeps_being_restarted_gets_to_every_scan():
    scans, begun_with = ["5a", "5b", "5c"], set()

    def stop_at(scan_id):
        begun_with.add(scan_id)
        raise InterruptedError

    disk = MagicMock(scans=scans.copy, in_order=stop_at)
    with patch("random.shuffle", random.Random(1).shuffle):
        await asyncio.gather(*(keep_scrubbing(disk) for _ in range(20)), return_exceptions=True)
    assert begun_with == set(scans)
