"""The tasks that one scan becomes, in either mode."""

import asyncio
import functools
import itertools
import logging
import math
from collections.abc import Awaitable, Callable
from typing import Any

import dask
from distributed import Client, Future

from experiments.dask import tasks
from experiments.dask.layout import DaskLayout
from experiments.dask.saved import SavedFrames, Span
from slicefarm.model.messages.work import Task
from slicefarm.model.scan import BLOCK_ROWS

log = logging.getLogger(__name__)

_RETRIES = 3
_ROLL_CALL_S = 0.1
_AWAITED, _COMPUTE = 2, 1
"""Priorities. Computing goes before storing, so that there is always something to send."""


class ScanGraph:
    """Calls `storing` with the future of each slice's `tasks.store`."""

    def __init__(
        self,
        client: Client,
        layout: DaskLayout,
        scan_id: str,
        frames: SavedFrames,
        awaited: Callable[[], set[int]],
        storing: Callable[[list[Future]], None],
    ) -> None:
        self._client, self._layout, self._scan_id, self._frames = client, layout, scan_id, frames
        self._awaited, self._storing = awaited, storing

    async def submit_after(self, look: Callable[[], Awaitable[None]]) -> None:
        """Small bands, one at a time on each worker, so that early slices go back while later bands are fetched."""
        while not self._frames.complete:
            await look()
        self._submit_unpinned(range(self._frames.settings.rows), self._layout.task_rows or BLOCK_ROWS)

    async def submit_during(self, look: Callable[[], Awaitable[None]]) -> None:
        """Each worker gets a band, and a chain of tasks that add each chunk as it is saved.

        Runs until cancelled. Dask cannot move a pinned chain, so once it drops a worker, that band is cut up and
        dealt out as in the other mode, which is quicker than running the chain again on one worker.
        """
        frames, workers = self._frames, sorted(await self._client.nthreads())
        rows = self._layout.task_rows or math.ceil(frames.settings.rows / len(workers))
        homes = dict(zip(self._bands(range(frames.settings.rows), rows), itertools.cycle(workers)))
        sums = self._submit_pinned(homes, lambda band: dask.delayed(tasks.begin_sum)(band, frames.settings))
        unfetched = frames.spans(self._layout.chunk_angles or 64)
        unadded, fetched = unfetched.copy(), dict[Span, dict[Task, Future]]()
        while unadded:
            await look()
            for span in list(filter(frames.has, unfetched)):
                unfetched.remove(span)
                fetched[span] = self._submit_fetches(homes, span)
            while unadded and unadded[0] in fetched:
                sums = self._submit_adds(homes, sums, unadded[0], fetched.pop(unadded.pop(0)))
        for band in sorted(homes, key=lambda band: self._awaited().isdisjoint(band.rows)):
            self._submit_stores(band, sums.pop(band), workers=[homes[band]])
        log.info("Every task is submitted.")
        while True:
            await asyncio.sleep(_ROLL_CALL_S)
            present = await self._client.nthreads()
            for band in [band for band, home in homes.items() if home not in present]:
                log.warning("Dask has dropped %s, so rows %s are dealt out again.", homes.pop(band), band.rows)
                self._submit_unpinned(band.rows, BLOCK_ROWS)

    def _submit_fetches(self, homes: dict[Task, str], span: Span) -> dict[Task, Future]:
        chunk = self._frames.chunk(span)
        return self._submit_pinned(homes, lambda band: dask.delayed(tasks.fetch)(band, chunk))

    def _submit_adds(
        self, homes: dict[Task, str], sums: dict[Task, Future], span: Span, bands: dict[Task, Future]
    ) -> dict[Task, Future]:
        return self._submit_pinned(homes, lambda band: dask.delayed(tasks.add)(sums[band], span[0], bands[band]))

    def _submit_pinned(self, homes: dict[Task, str], step: Callable[[Task], Any]) -> dict[Task, Future]:
        """One graph for all bands, which costs the scheduler far less than a call for each."""
        steps = []
        for band, home in homes.items():
            with dask.annotate(workers=[home]):
                steps.append(step(band))
        return dict(zip(homes, self._client.compute(steps, optimize_graph=False, retries=_RETRIES), strict=True))

    def _submit_unpinned(self, rows: range, band_rows: int) -> None:
        bands = sorted(self._bands(rows, band_rows), key=lambda band: self._awaited().isdisjoint(band.rows))
        # As a keyword of `map`, a value over 100 kB becomes a task of its own, which the scheduler then fails on.
        reconstruct = functools.partial(tasks.reconstruct, packed_frames=self._frames.packed())
        options = {"resources": {tasks.ENGINE: 1}, "retries": _RETRIES}
        slices = self._client.map(reconstruct, bands[:1], priority=_AWAITED, pure=False, **options)
        slices += self._client.map(reconstruct, bands[1:], priority=_COMPUTE, pure=False, **options)
        for band, band_slices in zip(bands, slices, strict=True):
            self._submit_stores(band, band_slices)

    def _submit_stores(self, band: Task, slices: Future, **placing: object) -> None:
        awaited = self._awaited()
        for urgent in (True, False):
            if rows := [row for row in band.rows if (row in awaited) == urgent]:
                options = {"priority": _AWAITED * urgent, "retries": _RETRIES, "pure": False, **placing}
                self._storing(self._client.map(tasks.store, rows, slices=slices, scan_id=self._scan_id, **options))

    def _bands(self, rows: range, band_rows: int) -> list[Task]:
        step = math.ceil(band_rows / BLOCK_ROWS) * BLOCK_ROWS
        return [Task(self._scan_id, start, min(start + step, rows.stop)) for start in rows[::step]]
