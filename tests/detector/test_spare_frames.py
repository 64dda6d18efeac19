"""A followed scan does not stall while its file may still get `theta`. The writer and the cluster are fakes."""

import asyncio
import time
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from slicefarm.client.reuse import Reuse
from slicefarm.detector import following
from slicefarm.sources.files import Choices
from tests.detector.test_one_name import FRAMES, SETTINGS

SECOND = 0.04
"""So much real time stands for one."""


class Writer:
    path, choices, stamps, may_get_theta, is_retaken = Path(__file__), Choices(), None, True, False

    def __init__(self, interval_s):
        self.whole_s = {frame: time.monotonic() + at * interval_s for at, frame in enumerate(FRAMES, 24 - len(FRAMES))}

    def whole_frames(self, planned, wanted):
        yield from ((frame, np.ones(1)) for frame in wanted if self.whole_s[frame] <= time.monotonic())


class Cluster:
    def __init__(self):
        self.saved_s = {}

    async def open(self, scan, settings, acquisition):
        return True

    async def put_frame(self, scan, kind, index, pixels):
        self.saved_s[kind, index] = time.monotonic()


@pytest.mark.parametrize("interval_s", [0.1, 5, 9])
async def test_frames_keep_coming_however_slow_the_writer_was(interval_s, monkeypatch):
    follower = following.Follower(
        cluster := Cluster(), "g/rock", writer := Writer(interval_s * SECOND), Reuse(), quiet_s=60
    )
    follower._plan = lambda: asyncio.sleep(0, SimpleNamespace(settings=SETTINGS, jitters={}))
    follower._judge = lambda declared: asyncio.sleep(45 * SECOND, "")
    follower._in_thread = lambda work: asyncio.sleep(0, work())
    for name in "_POLL_S", "_LOOK_S", "_SPARE_EVERY_S":
        monkeypatch.setattr(following, name, getattr(following, name) * SECOND)
    await follower.run()
    assert cluster.saved_s.keys() == set(FRAMES)
    assert cluster.saved_s[FRAMES[-1]] >= writer.whole_s[FRAMES[-1]] + 45 * SECOND
    assert max(after - before for before, after in pairwise(cluster.saved_s.values())) < 15 * SECOND
