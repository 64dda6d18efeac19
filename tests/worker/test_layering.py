"""A last layer is sent if it is clearly smaller than the whole slice."""

from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import msgspec
import pytest

from slicefarm.engine import RunningSum, Threads
from slicefarm.engine.estimates import first_cut
from slicefarm.model.messages.work import Task
from slicefarm.model.scan import ScanSettings
from slicefarm.worker.job import Job
from slicefarm.worker.known_scan import KnownScan
from slicefarm.worker.layering import Layering
from slicefarm.worker.witness import Witness
from tests.system.scans import random_scan

PAIR = "a", "b"


@pytest.mark.parametrize(("estimated_row", "holders"), [(0, PAIR), (1, ())])
async def test_the_earliest_cut_is_used_and_a_useless_one_is_not(estimated_row, holders):
    async def put(*_):
        return [PAIR]

    scan = random_scan(rows=2, columns=300, angles=100, tolerance=1e-4)
    settings = msgspec.convert(scan.settings, ScanSettings)
    job, running = Job(Task("a", 0, 2), KnownScan("a", settings), 64), RunningSum(settings, 2, Threads(1))
    computer = SimpleNamespace(witness=Witness(), estimate=lambda *_: running.estimate(estimated_row))
    for kind in "darks", "flats", "projections":
        running.add(kind, scan.frames[kind][: first_cut(settings)])
    with ThreadPoolExecutor(1) as packers:
        layering = Layering(SimpleNamespace(put=put, choose=lambda _: PAIR, is_down=bool), computer, packers, 1e9)
        await layering.cut(job, 0)
    running.add("projections", scan.frames["projections"][first_cut(settings) :])
    assert layering.last_layer(job, 0, running.final(0))[1] == holders
