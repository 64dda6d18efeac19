"""What the checker's detector takes for the frames that won, which its reference is made from."""

import random
from types import SimpleNamespace

import numpy as np
import pytest

from checker.history import Call
from checker.workload.detector import Detector
from checker.workload.scans import noisy_scan, rival

FRAME = "projections/0"


@pytest.mark.parametrize(
    ("status", "code", "rival_won"), [(409, "conflict", True), (409, "cancelled", False), (201, "", False)]
)
async def test_a_conflict_shows_that_the_rival_won_although_it_was_never_acknowledged(status, code, rival_won):
    async def insist(*_, urls):
        return Call(action="put", scan=scan.name, url=urls[0], start_s=0, end_s=1, status=status, code=code)

    scan = noisy_scan("g/a", 1, (4, 2, 16), seconds=0.01)
    detector = Detector(SimpleNamespace(insist=insist, put=None, ingest={scan.name: ["store"]}), scan, random.Random(1))
    await detector.stream([FRAME], untidy=False)
    own = scan.frames[FRAME]
    assert np.array_equal((scan.frames | detector.winners)[FRAME], rival(own) if rival_won else own)
