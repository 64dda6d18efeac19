"""The detector that holds frames back for a fault must not starve the parts that it waits for."""

import asyncio
import math
import random
from types import SimpleNamespace

import pytest

from checker.workload.detector import Detector
from tests.coordinator.world import in_no_time

FRAMES = [f"projections/{number}" for number in range(49)]


class SlowFarm:
    """Its parts take `work_s` at a stretch. The scan stalls after 3 s without a frame, and the work is then lost."""

    def __init__(self, work_s):
        self.now, self.work_s, self.sent = asyncio.get_running_loop().time, work_s, []
        self.began_s = self.heard_s = self.now()
        self.detector = Detector(self, SimpleNamespace(name="wide", rows=1), random.Random(0))
        self.detector.stream = self.stream

    async def stream(self, frames, untidy):
        if self.now() > self.heard_s + 3:
            self.began_s = self.now()
        self.heard_s, self.sent = self.now(), self.sent + frames

    async def rows_with_parts(self, _):
        return {0} if min(self.now(), self.heard_s + 3) >= self.began_s + self.work_s else set()

    async def insist(self, request, *_):
        return request()

    def status(self):
        state = "stalled" if self.now() > self.heard_s + 3 else "acquiring"
        return SimpleNamespace(report=SimpleNamespace(state=state))


@pytest.mark.parametrize("work_s", [0, 2.9, 5, 20])
@in_no_time
async def test_frames_are_spent_only_after_a_stall_and_the_fault_still_meets_parts(work_s):
    farm = SlowFarm(work_s)
    rest = await asyncio.wait_for(farm.detector._wait_for_parts(FRAMES), 280)
    assert await farm.rows_with_parts("wide")
    assert farm.sent + rest == FRAMES
    assert bool(farm.sent) == (work_s > 3)


@in_no_time
async def test_a_farm_that_makes_no_parts_still_fails_the_run():
    farm = SlowFarm(math.inf)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(farm.detector._wait_for_parts(FRAMES), 280)
    assert farm.sent == FRAMES[:24]
