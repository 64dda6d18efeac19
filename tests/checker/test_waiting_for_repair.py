from unittest.mock import AsyncMock, Mock

from checker.lab.cluster import Cluster


async def test_a_checker_that_oversleeps_does_not_take_repair_for_finished(monkeypatch):
    clock = Mock(return_value=0)

    async def oversleep(_):
        clock.return_value += 2

    monkeypatch.setattr("checker.lab.inspection.asyncio", Mock(sleep=oversleep))
    cluster = Mock(
        scrubbing_s=0, _why_unsettled=AsyncMock(side_effect=["a store is down", "repairs are pending", None])
    )
    assert await Cluster.wait_for_repair(cluster, Mock(history=Mock(now_s=clock)), {})
    assert cluster._why_unsettled.await_count == 3
