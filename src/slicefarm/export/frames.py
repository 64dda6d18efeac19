"""Exporting a scan's saved frames as a DXchange file. HDF5 lays it out, and threads put each frame at its offset."""

import asyncio
import contextlib
import itertools
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import h5py
import msgspec
import numpy as np
from numpy.typing import NDArray

from slicefarm.client import AsyncClient
from slicefarm.export.bands import raw
from slicefarm.export.downloads import BrokenDownloadError, Downloads
from slicefarm.export.draft import Draft, drafting
from slicefarm.export.feed import POLL_S, most_held
from slicefarm.export.formats import format_of
from slicefarm.export.formats.hdf5 import Hdf5, write_record
from slicefarm.export.pieces import Piece, write_piece
from slicefarm.export.record import (
    INCOMPLETE,
    OnProgress,
    Record,
    Request,
    first_row,
    record_of,
    unwatched,
)
from slicefarm.export.tasks import all_of
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.scan import FRAME_KINDS, MAX_NOTES, FrameKind, ScanSettings
from slicefarm.sources.dxchange import lay_out_dxchange

_THREADED_BYTES = 1 << 21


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
        recipe.settings if origin else recipe.settings.without(missing),
        lost_frames=lost,
        notes=tuple(dict.fromkeys([*marks, *recipe.center_doubts, *recipe.settings.notes]))[:MAX_NOTES],
    )
    with drafting(Path(out), request, Hdf5) as draft, contextlib.closing(Downloads(client.authority)) as downloads:
        if isinstance(draft, Record):
            return draft
        offsets = await downloads.in_thread(_lay_out, draft, settings, record)
        rows = slice(first_row(recipe), first_row(recipe) + settings.rows)
        copier, done = _Copier(client, downloads, owner, whole, rows, draft.root), itertools.count(1)
        places = (
            (kind, index, offset + place * settings.frame_bytes)
            for kind, offset in offsets.items()
            for place, index in enumerate(saved[kind])
        )

        async def copy_some() -> None:
            for place in places:
                await copier.copy(*place)
                on_progress(next(done), settings.frames)

        await all_of(copy_some() for _ in range(most_held(2 * whole.frame_bytes)))
        await downloads.in_thread(draft.finish)
    return record


def _lay_out(draft: Draft, settings: ScanSettings, record: Record) -> dict[FrameKind, int]:
    """Writes all but the pixels, and gives where each kind's start. Whatever an earlier run left is removed."""
    draft.clear()
    draft.require_room(settings.frames * settings.frame_bytes)
    with draft.root.open("w+b") as stream, h5py.File(stream, "w") as file:
        write_record(file, record)
        return {kind: frames.id.get_offset() for kind, frames in lay_out_dxchange(file, settings).items()}


@dataclass(frozen=True)
class _Copier:
    client: AsyncClient
    downloads: Downloads
    owner: str
    whole: ScanSettings
    rows: slice
    file: Path

    async def copy(self, kind: FrameKind, index: int, offset: int) -> None:
        if self.whole.frame_bytes >= _THREADED_BYTES:
            link = await self.client.frame_link(self.owner, kind, index)
            with contextlib.suppress(BrokenDownloadError):  # The client tries every copy, and raises the cause.
                return await self.downloads.in_thread(self._download, link, offset)
        frame = await self.client.frame(self.owner, kind, index, self.whole)
        return await self.downloads.in_thread(self._write, frame, offset)

    def _download(self, link: str, offset: int) -> None:
        frame = np.empty((self.whole.rows, self.whole.columns), self.whole.dtype)
        with self.downloads.start([link]) as [download]:
            if download.size != frame.nbytes:
                raise BrokenDownloadError
            download.fill(raw(frame))
        self._write(frame, offset)

    def _write(self, frame: NDArray[Any], offset: int) -> None:
        write_piece(self.file, Piece("", [raw(frame[self.rows])], offset))
