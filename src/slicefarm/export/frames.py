"""Exporting a scan's saved frames as a DXchange file."""

import asyncio
import collections
import concurrent.futures
import itertools
import threading
from pathlib import Path

import h5py
import msgspec
import numpy as np

from slicefarm.client import AsyncClient
from slicefarm.export.draft import Draft, drafting
from slicefarm.export.feed import POLL_S, STREAMS
from slicefarm.export.formats import format_of
from slicefarm.export.formats.hdf5 import Hdf5, write_record
from slicefarm.export.record import (
    INCOMPLETE,
    OnProgress,
    Record,
    Request,
    first_row,
    record_of,
    unwatched,
)
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.scan import FRAME_KINDS, MAX_NOTES, FrameKind, ScanSettings
from slicefarm.sources.dxchange import write_dxchange
from slicefarm.sources.source import Pixels

_HELD_BYTES = 1 << 28


async def export_frames_async(
    client: AsyncClient, scan: str, out: Path | str, on_progress: OnProgress = unwatched
) -> Record:
    """Writes the frames that a scan's slices are made from, with its settings, to the `.h5` file `out`.

    It waits until the scan has ended. A stalled or cancelled one gives the frames that it has, marked incomplete.
    """
    if format_of(Path(out)) is not Hdf5:
        raise invalid(f"Frames are exported as a DXchange file, so {out} must end in .h5.")
    while (status := await client.status(scan)).state in ("acquiring", "reconstructing"):
        on_progress(0, status.frames)
        await asyncio.sleep(POLL_S)
    recipe = await client.recipe(scan)
    origin = recipe.origin
    if origin and origin.asked.sweep:
        raise invalid(f"{scan} is a sweep, which has no one centre to record. Export the frames of {origin.scan}.")
    owner = origin.scan if origin else scan
    whole = (await client.recipe(owner)).settings
    missing = origin.missing_frames if origin else status.missing_frames
    saved = {kind: sorted(set(range(whole.count(kind))) - set(missing.get(kind, []))) for kind in FRAME_KINDS}
    if not saved["projections"] or (whole.flats and not saved["flats"]):
        lacking = "flat" if saved["projections"] else "projection"
        raise Problem(409, "not_saved", f"No {lacking} of {scan} was saved, so its frames cannot make a scan's file.")

    never_came = 0 if origin else sum(map(len, missing.values()))
    lost = recipe.settings.lost_frames + never_came
    request = Request(scan=scan, scan_id=recipe.id, content="frames", missing_frames=lost)
    marks = [f"{INCOMPLETE}: {never_came:,} of the scan's frames never came."] if never_came else []
    record = record_of(request, recipe, warnings=marks)
    settings = msgspec.structs.replace(
        recipe.settings,
        darks=len(saved["darks"]),
        flats=len(saved["flats"]),
        angles_deg=tuple(whole.angles_deg[index] for index in saved["projections"]),
        lost_frames=lost,
        notes=(*marks, *recipe.settings.notes)[:MAX_NOTES],
    )
    with drafting(Path(out), request, Hdf5) as draft:
        if isinstance(draft, Record):
            return draft
        source = _SavedFrames(client, owner, whole, saved, settings, first_row(recipe), on_progress)
        writing = asyncio.ensure_future(asyncio.to_thread(_write, source, draft, record))
        try:
            await asyncio.shield(writing)
        finally:
            source.stop()
            await asyncio.gather(writing, return_exceptions=True)
    return record


def _write(source: "_SavedFrames", draft: Draft, record: Record) -> None:
    """The writer makes its file in one go, so whatever an earlier run left is of no use."""
    draft.clear()
    draft.require_room(source.settings.frames * source.settings.frame_bytes)
    write_dxchange(source, draft.root)
    with h5py.File(draft.root, "r+", locking=False) as file:
        write_record(file, record)
    draft.finish()


class _SavedFrames:
    """A `Source` for one thread that takes every frame once, in order. It reads ahead on the client's event loop."""

    def __init__(
        self,
        client: AsyncClient,
        owner: str,
        whole: ScanSettings,
        saved: dict[FrameKind, list[int]],
        settings: ScanSettings,
        first_row: int,
        on_progress: OnProgress,
    ) -> None:
        self.settings, self._first_row, self._on_progress = settings, first_row, on_progress
        loop = asyncio.get_running_loop()
        self._reads = (
            asyncio.run_coroutine_threadsafe(client.frame(owner, kind, index, whole), loop)
            for kind in FRAME_KINDS
            for index in saved[kind]
        )
        self._most_ahead = min(max(_HELD_BYTES // whole.frame_bytes, 2), STREAMS)
        self._ahead: collections.deque[concurrent.futures.Future[Pixels]] = collections.deque()
        self._taken, self._stopped, self._lock = 0, False, threading.Lock()

    def read_band(self, kind: FrameKind, frames: range, rows: range, /) -> Pixels:
        assert self.settings.position(kind, frames.start) == self._taken and len(frames) == 1
        with self._lock:
            if self._stopped:
                raise concurrent.futures.CancelledError
            self._ahead.extend(itertools.islice(self._reads, self._most_ahead - len(self._ahead)))
        frame = self._ahead[0].result()
        with self._lock:
            self._ahead.popleft()
        self._taken += 1
        self._on_progress(self._taken, self.settings.frames)
        return frame[np.newaxis, self._first_row + rows.start : self._first_row + rows.stop]

    def stop(self) -> None:
        with self._lock:
            self._stopped = True
            for read in self._ahead:
                read.cancel()
