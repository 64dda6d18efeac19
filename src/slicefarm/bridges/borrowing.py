"""Getting the centre, flats and darks of a scan's `previous`, from the cluster or from the spool."""

import itertools
import logging
from dataclasses import dataclass, field

from slicefarm.bridges.assembly import LiveScan
from slicefarm.bridges.lenders import Lender, stem_of
from slicefarm.bridges.pixels import Shape
from slicefarm.bridges.spool import Spool
from slicefarm.client import AsyncClient, Problem
from slicefarm.model.errors import invalid
from slicefarm.model.scan import FrameKind

log = logging.getLogger(__name__)

_PAGE = 50


@dataclass
class Previous:
    names: dict[str, str] = field(default_factory=dict)
    """By `center`, `flats` or `darks`: the scan on the cluster that lends it."""
    parts: dict[FrameKind, list[int]] = field(default_factory=dict)
    """The frames that a lender has, if it lacks some."""


async def find_previous(client: AsyncClient, spool: Spool, scan: LiveScan, kinds: list[FrameKind]) -> Previous:
    """Frames of a lender that waits in the spool are copied there, and are then the scan's own.

    Older darks can stand in for those that are of no use. Older flats cannot, unless the newer ones were deleted.
    """
    lenders, spooled, previous = spool.state.lenders, spool.state.assembly.scans, Previous()
    if isinstance(latest := next(iter(lenders.before(scan, "center", spooled)), None), Lender):
        previous.names["center"] = latest.name
    for kind in (kind for kind in kinds if not scan.counts[kind]):
        for lender in lenders.before(scan, kind, spooled):
            if kind == "darks" and lender.shape not in (None, scan.shape):
                continue
            if kind == "flats":
                await _require_no_scan_between(client, spool, lender, scan)
            try:
                if isinstance(lender, LiveScan):
                    has_lent = await _copy_in_spool(spool, lender, scan, kind)
                else:
                    has_lent = await _borrow(client, lender, scan, kind, previous)
            except Problem as problem:
                if problem.status in (401, 403, 429, 503):
                    raise
                log.warning("%s: Passing over %s for its %s. %s", scan.name, lender.name, kind, problem)
                lenders.forget(lender.name, f"{scan.group}/{kind}")
                continue
            if has_lent:
                break
            if kind == "flats":
                raise invalid(f"The previous scan, {lender.name}, has no flats of {scan.shape}. Give --flats-from.")
    return previous


async def lacking_frames(client: AsyncClient, lender: str, kind: FrameKind) -> dict[int, Problem]:
    """Those that cannot be copied, and why."""
    if (status := await client.status(lender)).saved_frames == status.frames and not status.lost:
        return {}
    settings, lacking = (await client.recipe(lender)).settings, dict[int, Problem]()
    for index in range(settings.count(kind)):
        try:
            await client.frame(lender, kind, index, settings)
        except Problem as problem:
            if problem.status in (429, 503):
                raise
            lacking[index] = problem
    return lacking


async def _require_no_scan_between(
    client: AsyncClient, spool: Spool, lender: Lender | LiveScan, scan: LiveScan
) -> None:
    """A start whose disk was read-only leaves no trace in the spool, but its scans are on the cluster."""
    if lender.number > spool.taken_before or lender.shape is None:  # Up to 0.7.0, a spool did not know all its scans.
        return
    match, names, state = stem_of(scan.name).partition("/")[2], list[str](), spool.state
    for skip in itertools.count(0, _PAGE):
        listed = await client.scans(scan.group, match, _PAGE, skip)
        names += [status.name for status in listed.scans]
        if not listed.more:
            break
    if unknown := state.lenders.unknown(lender.name, scan, state.assembly.scans, names):
        raise invalid(
            f"{unknown[0]} was taken after {lender.name}, but this spool does not know it: its disk was read-only, "
            "or another bridge has the same --prefix. So the previous scan is in doubt. Give --flats-from."
        )


async def _borrow(client: AsyncClient, lender: Lender, scan: LiveScan, kind: FrameKind, previous: Previous) -> bool:
    theirs = (await client.recipe(lender.name)).settings
    if Shape(theirs.rows, theirs.columns, theirs.dtype) != scan.shape or (kind == "flats" and lender.has_lost_flats):
        return False
    if lacking := await lacking_frames(client, lender.name, kind):
        if not (part := sorted(set(range(theirs.count(kind))) - {*lacking, *getattr(theirs, f"skip_{kind}")})):
            return False
        previous.parts[kind] = part
    previous.names[kind] = lender.name
    return True


async def _copy_in_spool(spool: Spool, lender: LiveScan, scan: LiveScan, kind: FrameKind) -> bool:
    """After an `OSError` the scan is as it was."""
    if lender.shape != scan.shape or (kind == "flats" and lender.has_lost_flats):
        return False
    serials = [serial for _, serial in sorted(lender.placed[kind].items()) if serial is not None]
    if copies := await spool.buffer.copy(serials):
        scan.placed[kind], scan.counts[kind] = dict(enumerate(copies)), len(copies)
        scan.notes.append(f"The {kind} are those of {lender.name}.")
    return bool(copies)
