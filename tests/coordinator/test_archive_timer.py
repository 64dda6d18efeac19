import asyncio
from types import SimpleNamespace

import pytest

from slicefarm.coordinator.archive_timer import ArchiveTimer
from slicefarm.model.errors import Problem
from tests.coordinator.test_archive_reruns import rerunning


@pytest.mark.parametrize(
    ("band_s", "answers"),
    [([0.01], [201]), ([2, 2], [503, 429]), ([5, 0.01], [503, 201])],
    ids=["quick", "slow", "asleep"],
)
async def test_a_rerun_gets_its_answer_once_the_archive_is_timed(band_s, answers):
    stage, source, first = rerunning()
    stage.farm.lifecycle.scan_cancelled(first)
    times_s = (each_s for each_s in band_s for _ in stage.config.stores)

    async def probe_bands(_, request):
        assert request.blobs and request.scan_id == source.id
        await asyncio.sleep(took_s := next(times_s))
        return 1 / took_s

    timer, got = ArchiveTimer(stage.farm.fleet, SimpleNamespace(probe_bands=probe_bands)), {}
    while not got.keys() - {503}:
        try:
            await timer.require_rate(source)
            got[201] = stage.rerun("g/again", source)
        except Problem as problem:
            got[problem.status] = problem
    assert list(got) == answers
