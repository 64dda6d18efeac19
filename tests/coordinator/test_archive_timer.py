import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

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


@pytest.mark.parametrize("answer", [0.0, TimeoutError()], ids=["no_read_ends", "no_store_answers"])
async def test_an_archive_that_cannot_be_timed_admits_nothing_until_it_can(answer):
    stage, source, first = rerunning()
    stage.farm.lifecycle.scan_cancelled(first)
    probe = AsyncMock(side_effect=[each for each in (answer, 100.0) for _ in stage.config.stores])
    timer = ArchiveTimer(stage.farm.fleet, SimpleNamespace(probe_bands=probe))
    await timer.require_rate(source)
    with pytest.raises(Problem, match="archive gave no frame") as raised:
        stage.rerun("g/again", source)
    assert raised.value.status == 429 and raised.value.extra["waiting_may_help"]
    await asyncio.sleep(raised.value.extra["retry_after_s"] + 0.1)
    await timer.require_rate(source)
    assert stage.rerun("g/again", source)
