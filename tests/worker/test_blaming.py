"""An error is held against a scan only if the frames that it came from are saved."""

import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, patch

import pytest

from slicefarm.model.config import WorkerSettings
from slicefarm.model.errors import Problem
from slicefarm.model.steps import FAILED
from slicefarm.worker.known_scan import KnownScan
from slicefarm.worker.node import _Worker
from tests.coordinator.stage import config
from tests.worker.workshop import declared


@pytest.mark.parametrize("is_pending", [True, False])
@pytest.mark.parametrize("work", ["sums", "search"])
async def test_an_error_with_a_pending_frame_only_gives_the_task_back(work, is_pending):
    scan, raising = KnownScan("a" * 16, declared()), AsyncMock(side_effect=Problem(422, FAILED, "Too dark."))
    scan.pending = {scan.settings.frames - 1} if is_pending else set()
    with contextlib.ExitStack() as stack, patch("slicefarm.worker.node.search", raising):
        worker = _Worker(config(), "w0", WorkerSettings(cores=1), MagicMock(), MagicMock(), stack, [])
        if work == "search":
            await worker._search(scan)
        else:
            job = worker._conveyor.jobs[scan.all_rows] = MagicMock(task=scan.all_rows, scan=scan)
            await worker._containing_errors(raising, SimpleNamespace(job=job))
        scan.pending = set()  # Another frame has won by the time that it is reported.
        await worker._blame(worker._next_failures())
    assert [(each.task, each.is_own_fault) for each in worker._failures] == [(scan.all_rows, is_pending)]
