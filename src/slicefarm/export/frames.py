"""Exporting a scan's saved frames as a DXchange file. HDF5 lays it out, and threads put each frame at its offset."""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import Bytes
from slicefarm.client import AsyncClient
from slicefarm.client.origins import name_now
from slicefarm.client.volumes import POLL_S
from slicefarm.export.draft import Draft, drafting, unchanged
from slicefarm.export.feed import fresh_status, volumes_of
from slicefarm.export.formats import format_of
from slicefarm.export.formats.hdf5 import Hdf5, write_metadata
from slicefarm.export.metadata import INCOMPLETE, Metadata, OnProgress, Request, first_row_of, metadata_of, unwatched
from slicefarm.export.pieces import Piece, Receipt, write_piece
from slicefarm.model.api import ScanStatus
from slicefarm.model.blanks import SKIPPED_KINDS
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.incomplete import with_references_as
from slicefarm.model.metadata import FIRST_ROW, joined
from slicefarm.model.old_formats import MAY_BE_MIXED, MIXED
from slicefarm.model.scan import FRAME_KINDS, MAX_NOTES, FrameKind, ScanSettings, series_name, volume_name
from slicefarm.model.series import counted_within
from slicefarm.net.tasks import all_of
from slicefarm.sources.dxchange import FLAT_VALUE, MAX_STORED_FRAMES, lay_out_dxchange, record_settings
from slicefarm.sources.hdf5_output import hdf5_in

_ASKED_AT_ONCE = 16


@dataclass
class _Zeros:
    """Which frames of zeros the file of some rows has got. The cluster skips only those that are zeros in all rows."""

    in_all_rows: bool = False
    in_these_rows_only: bool = False


async def export_frames_async(
    client: AsyncClient,
    scan: str,
    out: Path | str,
    on_progress: OnProgress = unwatched,
    *,
    volumes: slice | None = None,
) -> Metadata:
    """Writes the frames that a scan's slices are made from, with its settings, to the `.h5` file `out`.

    It waits until the scan has ended. A stalled or cancelled one gives the frames that it has, marked incomplete.
    Of a series it writes every projection, or those from the first to the last of some `volumes`, once they are saved.
    """
    if format_of(Path(out)) is not Hdf5:
        raise invalid(f"Frames are exported as a DXchange file, so {out} must end in .h5.")
    scan = await client.pinned(scan)
    status, own, span = await _wanted(client, scan, volumes, on_progress)
    recipe = await client.recipe(scan)
    if recipe.settings.measured_angles and recipe.settings.is_series:
        raise invalid(f"{scan} has measured angles, so export the frames of one volume at a time: {scan}/volumes/0.")
    if recipe.settings.measured_angles:
        raise invalid(f"{scan} lacks some of its measured angles. Export the frames of an incomplete re-run of it.")
    origin = recipe.origin
    if origin and origin.asked.sweep:
        raise invalid(f"{scan} is a sweep, which has no one recipe to record. Export the frames of {origin.scan}.")
    if origin and recipe.settings.margin_rows and recipe.settings.volume_rows < recipe.detector.volume_rows:
        raise invalid(f"{scan} is made from more rows than its own. Export those of {origin.scan}.")
    owner = await name_now(client, origin.scan, origin.scan_id) if origin else own
    lender = await name_now(client, origin.lender, origin.lender_id) if origin and origin.lender else None
    whole = (await client.recipe(owner)).settings
    if lender:
        await client.status(lender)  # It may be gone.
        whole = whole.changed(recipe.settings.lending("flats") | recipe.settings.lending("darks"))
    missing = left_out = (await client.recipe(own)).missing_frames
    if span:
        unsaved = await _never_came(client, owner, span)
        missing = {
            kind: sorted(
                {*left_out.get(kind, ()), *(() if lender and kind != "projections" else unsaved.get(kind, ()))}
            )
            for kind in FRAME_KINDS
        }
    elif not origin:
        missing = status.missing_frames
    every = {kind: span if span and kind == "projections" else range(whole.count(kind)) for kind in FRAME_KINDS}
    saved = {kind: sorted(set(every[kind]) - set(missing.get(kind, []))) for kind in FRAME_KINDS}
    if not saved["projections"]:
        raise Problem(409, "not_saved", f"No projection of {scan} was saved, so its frames cannot make a scan's file.")

    lacking = {kind: sorted(set(some).difference(left_out.get(kind, ()))) for kind, some in missing.items()}
    never_came = sum(map(len, lacking.values()))
    lost = recipe.settings.lost_frames + never_came
    ends = (span.start, span.stop) if span else None
    request = Request(scan=scan, scan_id=recipe.id, content="frames", missing_frames=lost, projections=ends)
    marks = [f"{INCOMPLETE}: {never_came:,} of the scan's frames never came."] if never_came else []
    if span and recipe.settings.is_series:
        settings = _part_of(recipe.settings, span, lacking | {"projections": missing["projections"]})
    else:
        places = [index - (span.start if span else 0) for index in lacking.get("projections", ())]
        settings = _as_saved(recipe.settings, lacking | {"projections": places})
    doubts = [MAY_BE_MIXED] * (MIXED in recipe.warnings) + recipe.center_doubts
    settings = replace(
        settings, lost_frames=lost, notes=tuple(dict.fromkeys([*marks, *doubts, *settings.notes]))[:MAX_NOTES]
    )
    if recipe.first_slice:
        with contextlib.suppress(Problem):  # The metadata may be full.
            settings = replace(settings, metadata=joined(settings.metadata, {FIRST_ROW: first_row_of(recipe)}))
    is_cut = bool(origin and settings.rows < origin.rows and not settings.keep_blanks)
    zeros_seen = _Zeros()
    rows = slice(first := recipe.first_slice * settings.bin, first + settings.rows)
    done = itertools.count(1)
    receipts: list[Receipt] = []
    with drafting(Path(out), request, Hdf5) as draft, ThreadPoolExecutor(1) as thread:
        if isinstance(draft, Metadata):
            return await asyncio.to_thread(unchanged, Path(out), draft, Hdf5)
        laying_out = thread.submit(_lay_out, draft, settings, bool(whole.flats and not saved["flats"]))
        for kind, start in (await asyncio.wrap_future(laying_out)).items():
            placed = every[kind] if settings.is_series and kind == "projections" else saved[kind]
            offsets = {index: start + place * settings.frame_bytes for place, index in enumerate(placed)}
            for index in offsets.keys() - set(saved[kind]):
                zeros = Piece("", [memoryview(bytes(settings.frame_bytes))], offsets.pop(index))
                receipts.append(await asyncio.wrap_future(thread.submit(write_piece, draft.root, zeros)))
            holder = lender if lender and kind != "projections" else owner
            with contextlib.closing(client.fetcher(holder, kind, whole.frame_bytes)) as fetcher:
                seen = zeros_seen if is_cut and kind in SKIPPED_KINDS else None
                write = functools.partial(_write, draft.root, whole, rows, offsets, receipts, seen)
                await fetcher.fetch(offsets, write, lambda: on_progress(next(done), settings.frames))
        if is_cut and not (settings.is_series and zeros_seen.in_all_rows):  # A series' settings lack those skips.
            settings = replace(settings, keep_blanks=True)
        elif zeros_seen.in_these_rows_only:
            both = f"Some frames of {scan} are all zeros, and others only in its rows. Its file could not tell which."
            raise invalid(f"{both} Export the frames of {owner}.")
        metadata = metadata_of(request, recipe, receipts, warnings=marks)
        await asyncio.wrap_future(thread.submit(_finish, draft, settings, metadata))
    return metadata


async def _wanted(
    client: AsyncClient, scan: str, volumes: slice | None, on_progress: OnProgress
) -> tuple[ScanStatus, str, range | None]:
    """Waits for the frames. Gives the status, the scan's name or its series', and which projections of a series."""
    status, own = await client.status(scan), series_name(scan)
    if volumes and (status.volumes is None or own != scan):
        raise invalid(f"{scan} is not a series, so it has no volumes to choose from.")
    chosen = range(*await volumes_of(client, scan, volumes)) if volumes else None
    last = volume_name(scan, chosen[-1]) if chosen else scan
    while (status := await fresh_status(client, last)).state in ("acquiring", "reconstructing"):
        on_progress(0, status.frames)
        await asyncio.sleep(POLL_S)
    if not (series := (recipe := await client.recipe(own)).settings).is_series:
        return status, own, None
    if status.volume is not None:
        first, end = (series.windowing.projections_of(k) for k in ((chosen or [status.volume])[0], status.volume))
        span = range(first.start, end.stop)
    elif status.state == "complete" and status.projections is None:  # A re-run that ended before its series did.
        return await _wanted(client, scan, slice(0, status.volumes), on_progress)
    elif not (span := range(status.projections or 0)):
        raise invalid(f"{scan} is {status.state}, and was never finished. Name some of its volumes with --volumes.")
    if len(span) > MAX_STORED_FRAMES:
        raise invalid(f"That is {len(span):,} projections, and a file may have {MAX_STORED_FRAMES:,}. Give --volumes.")
    owner = await name_now(client, recipe.origin.scan, recipe.origin.scan_id) if recipe.origin else own
    for volume in chosen[:-1] if chosen else ():
        while {(await client.status(name)).state for name in (volume_name(scan, volume), owner)} == {"acquiring"}:
            await asyncio.sleep(POLL_S)
        window, after = (series.windowing.projections_of(volume + step) for step in (0, 1))
        await _await_saved(client, owner, range(window.stop, after.start))
    return status, own, span


async def _await_saved(client: AsyncClient, series: str, projections: Sequence[int]) -> None:
    """For those between two windows, which no volume waits for. It gives up once the series stalls or ends."""
    while projections and (await client.status(series)).state == "acquiring":
        if projections := await _unsaved(client, series, projections):
            await asyncio.sleep(POLL_S)


async def _unsaved(client: AsyncClient, series: str, projections: Sequence[int]) -> list[int]:
    unasked, missing = iter(projections), list[int]()

    async def ask() -> None:
        missing.extend([index for index in unasked if not await client.is_saved(series, "projections", index)])

    await all_of(ask() for _ in range(_ASKED_AT_ONCE))
    return missing


async def _never_came(client: AsyncClient, series: str, span: range) -> dict[FrameKind, list[int]]:
    """The flats and darks that a stalled or ended series lacks, and those of these projections."""
    status = await fresh_status(client, series)
    if status.state not in ("stalled", "cancelled", "failed"):
        return {}
    listed = status.missing_frames.get("projections", [])
    missing = [index for index in listed if index in span]
    lists_all = status.saved_frames + sum(map(len, status.missing_frames.values())) == status.frames
    if not lists_all and (listed or not await client.is_saved(series, "projections", span[-1])):
        missing += await _unsaved(client, series, range(max(span.start, max(listed, default=-1) + 1), span.stop))
    return status.missing_frames | {"projections": missing}


def _part_of(series: ScanSettings, span: range, missing: dict[FrameKind, list[int]]) -> ScanSettings:
    """The series of just these projections. A missing one keeps its place, as zeros."""
    saved = _as_saved(series.first_volume, missing | {"projections": []})
    return replace(
        with_references_as(series, saved),
        max_projections=len(span),
        absent_projections=counted_within(sorted([*(series.absent_projections or ()), *missing["projections"]]), span),
        earlier_projections=(series.earlier_projections or 0) + span.start,
        first_projection=series.first_projection if not span.start and series.windowing.within(span.stop).count else 0,
        volumes=UNSET if span.start else series.volumes,
    )


def _as_saved(settings: ScanSettings, missing: dict[FrameKind, list[int]]) -> ScanSettings:
    """If nothing that was chosen came, the choice goes, so that the other frames can still be had."""
    if settings.flats and len(missing.get("flats", ())) == settings.flats:
        settings = replace(settings, flats=0, skip_flats=(), closing_flats=None, flat_value=1.0)  # It is not written.
    unchosen: dict[FrameKind, dict[str, Any]] = {"flats": {}, "projections": {"turn": None, "pick_projections": ()}}
    for kind, choice in unchosen.items():
        if settings.count(kind) and set(settings.used(kind)) <= set(missing.get(kind, ())):
            note = f"None of the {kind} that were chosen came, so all that did are used."
            settings = replace(
                settings.changed({f"skip_{kind}": ()}), notes=(note, *settings.notes)[:MAX_NOTES], **choice
            )
    return settings.without(missing)


def _lay_out(draft: Draft, settings: ScanSettings, lacks_flats: bool) -> dict[FrameKind, int]:
    """Writes all but the pixels and the metadata, and gives where each kind's start. What an earlier run left goes."""
    draft.clear()
    draft.require_room(settings.frames * settings.frame_bytes)
    with draft.root.open("w+b") as stream, hdf5_in(stream, "w") as file:
        offsets = {kind: frames.id.get_offset() for kind, frames in lay_out_dxchange(file, settings).items()}
        if lacks_flats:  # So whoever reconstructs it is asked for some.
            del file[FLAT_VALUE]
        return offsets


def _finish(draft: Draft, settings: ScanSettings, metadata: Metadata) -> None:
    with draft.root.open("r+b") as stream, hdf5_in(stream, "r+") as file:
        record_settings(file, settings)
        write_metadata(file, metadata)
    draft.finish()


def _write(
    file: Path,
    whole: ScanSettings,
    rows: slice,
    offsets: dict[int, int],
    receipts: list[Receipt],
    zeros: _Zeros | None,
    index: int,
    name: str,
    blob: Bytes,
) -> None:
    read_at, row_bytes = blob_format.in_memory(blob), whole.frame_bytes // whole.rows
    pixels = memoryview(b"".join(blob_format.unpack(name, read_at, blob_format.read_index(name, read_at))))
    band = pixels[rows.start * row_bytes : rows.stop * row_bytes]
    if zeros and not np.frombuffer(band, np.uint8).any():
        if np.frombuffer(pixels, np.uint8).any():
            zeros.in_these_rows_only = True
        else:
            zeros.in_all_rows = True
    receipts.append(write_piece(file, Piece("", [band], offsets[index])))
