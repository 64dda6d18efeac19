"""Getting the centre, flats and darks of a scan's `previous`, from the cluster or from the spool."""

import itertools
import logging
from dataclasses import dataclass, field

from slicefarm.bridges.assembly import LiveScan
from slicefarm.bridges.lenders import Lender, may_be_stale
from slicefarm.bridges.pixels import Shape
from slicefarm.bridges.spool import Spool
from slicefarm.client import AsyncClient, Problem
from slicefarm.client.retries import is_verdict
from slicefarm.model.errors import invalid
from slicefarm.model.scan import FrameKind

log = logging.getLogger(__name__)

_GONE = "deleted", "unknown_scan"


@dataclass
class Previous:
    names: dict[str, str] = field(default_factory=dict)
    """By `center`, `flats` or `darks`: the scan on the cluster that lends it."""
    parts: dict[FrameKind, list[int]] = field(default_factory=dict)
    """The frames that a lender has, if it lacks some."""


async def find_previous(client: AsyncClient, spool: Spool, scan: LiveScan, kinds: list[FrameKind]) -> Previous:
    """Frames of a lender that waits in the spool are copied there, and are then the scan's own.

    Only the last flats or darks that were taken are lent, unless their scan was deleted. If those are of no use, or
    may not be the last, this refuses the scan.
    """
    lenders, spooled, previous = spool.state.lenders, spool.state.assembly.scans, Previous()
    latest = next(iter(lenders.before(scan, "center", spooled)), None)
    if isinstance(latest, Lender) and not may_be_stale(latest, scan):
        previous.names["center"] = latest.name
    for kind in (kind for kind in kinds if not scan.counts[kind]):
        has_misfit = False
        for lender in lenders.before(scan, kind, spooled):
            if kind == "darks" and lender.shape not in (None, scan.shape):
                has_misfit = True
                continue
            try:
                refusal = await _lend(client, spool, lender, scan, kind, previous)
            except Problem as problem:
                if problem.code not in _GONE:
                    raise
                log.warning("%s: Passing over %s for its %s. %s", scan.name, lender.name, kind, problem)
                lenders.forget(lender.name, f"{scan.group}/{kind}")
                continue
            if refusal:
                raise invalid(refusal)
            break
        else:
            if has_misfit and scan.geometry.dark_value is None:
                raise invalid(f"It has no darks, and none of the earlier ones are {scan.shape}. Give --darks-from.")
    return previous


async def find_stand_ins(client: AsyncClient, spool: Spool, series: LiveScan, kind: FrameKind) -> tuple[str, list[int]]:
    """For a series that was stopped before its only flats or darks: a lender, and one of its frames for each slot."""
    earlier = spool.state.lenders.before(series, kind, spool.state.assembly.scans)
    for lender in itertools.takewhile(lambda each: isinstance(each, Lender), earlier):
        if kind == "darks" and lender.shape not in (None, series.shape):
            continue
        try:
            if refusal := await _lend(client, spool, lender, series, kind, previous := Previous()):
                raise invalid(refusal)
            theirs = (await client.recipe(lender.name)).settings
        except Problem as problem:
            if problem.code not in _GONE:
                raise
            continue
        sound = previous.parts.get(kind) or sorted({*range(theirs.count(kind))} - {*getattr(theirs, f"skip_{kind}")})
        return lender.name, list(itertools.islice(itertools.cycle(sound[-series.counts[kind] :]), series.counts[kind]))
    raise invalid(f"No previous scan on the cluster has {kind} for it.")


async def lacking_frames(client: AsyncClient, lender: str, kind: FrameKind) -> dict[int, Problem]:
    """Those that cannot be copied, and why."""
    if (status := await client.status(lender)).saved_frames == status.frames and not status.lost:
        return {}
    settings, lacking = (await client.recipe(lender)).settings, dict[int, Problem]()
    for index in range(settings.count(kind)):
        try:
            await client.frame(lender, kind, index, settings)
        except Problem as problem:
            if not is_verdict(problem):
                raise
            lacking[index] = problem
    return lacking


async def _lend(
    client: AsyncClient, spool: Spool, lender: Lender | LiveScan, scan: LiveScan, kind: FrameKind, previous: Previous
) -> str | None:
    """Returns why the scan cannot be sent, if it cannot. Raises a `Problem` if the lender is gone."""
    if may_be_stale(lender, scan) or scan.has_lost(kind):
        if (scan.geometry.flat_value if kind == "flats" else scan.geometry.dark_value) is not None:
            return None
        if isinstance(lender, Lender):
            await client.status(lender.name)
        return (
            f"It has no {kind}. The last that this bridge saw are those of {lender.name}, but it may have missed "
            f"later ones. Give --{kind}-from {lender.name} if they still hold, or name another scan."
        )
    if lender.has_lost(kind):
        has_lent = False
    elif isinstance(lender, LiveScan):
        has_lent = await _copy_in_spool(spool, lender, scan, kind)
    else:
        has_lent = await _borrow(client, lender, scan, kind, previous)
    return None if has_lent else f"The previous scan, {lender.name}, has no {kind} of {scan.shape}. Give --{kind}-from."


async def _borrow(client: AsyncClient, lender: Lender, scan: LiveScan, kind: FrameKind, previous: Previous) -> bool:
    theirs = (await client.recipe(lender.name)).settings
    if Shape(theirs.rows, theirs.columns, theirs.dtype) != scan.shape:
        return False
    if lacking := await lacking_frames(client, lender.name, kind):
        if not (part := sorted(set(range(theirs.count(kind))) - {*lacking, *getattr(theirs, f"skip_{kind}")})):
            return False
        previous.parts[kind] = part
    previous.names[kind] = lender.name
    return True


async def _copy_in_spool(spool: Spool, lender: LiveScan, scan: LiveScan, kind: FrameKind) -> bool:
    """After an `OSError` the scan is as it was."""
    if lender.shape != scan.shape:
        return False
    serials = [serial for _, serial in sorted(lender.placed[kind].items()) if serial is not None]
    if copies := await spool.buffer.copy(serials):
        scan.placed[kind], scan.counts[kind] = dict(enumerate(copies)), len(copies)
        scan.notes.append(f"The {kind} are those of {lender.name}.")
    return bool(copies)
