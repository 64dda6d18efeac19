"""How a sender names its acquisition, and what a scan holds already if that sender did not create it."""

import asyncio
import contextlib
import itertools
import re
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import Literal

import numpy as np
from msgspec import UNSET
from msgspec.structs import fields, replace

from slicefarm.client import AsyncClient
from slicefarm.client.reuse import Reuse
from slicefarm.detector.schedule import Frame, frames_of
from slicefarm.detector.stream import FrameReader
from slicefarm.model.acquisitions import is_successor
from slicefarm.model.blanks import without_notes_on_blanks
from slicefarm.model.errors import Problem
from slicefarm.model.processing import SETTINGS, given
from slicefarm.model.recipe import Recipe, lent_note
from slicefarm.model.records import digest_of
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.comparison import digest_of_pixels, digests_of
from slicefarm.sources.files.plans import NO_MATTER, SPELLED_FREELY, unlike
from slicefarm.sources.source import Pixels

_ASKED_AT_ONCE = 64


def with_recipe_of(begun: Recipe, own: ScanSettings, choices: Choices) -> ScanSettings:
    """In place of today's flags. What the file itself says stays."""
    unsaid = {field.name for field in fields(own) if getattr(own, field.name) == field.default} | given(choices).keys()
    theirs = {name: getattr(begun.settings, name) for name in SETTINGS if name in unsaid}
    if begun.settings.metadata and own.metadata:
        said = {key: value for key, value in own.metadata.items() if key not in (choices.metadata or ())}
        theirs["metadata"] = begun.settings.metadata | said
    with contextlib.suppress(Problem):
        return replace(own, **theirs | ({"center": None} if begun.search and "center" in unsaid else {}))
    return own


def lenders_of(begun: Recipe) -> Reuse:
    def lender(what: FrameKind | Literal["centre"]) -> str | None:
        notes = (note for note in begun.settings.notes if note.startswith(lent_note(what)))
        return next((note.removeprefix(lent_note(what)).removesuffix(".") for note in notes), None)

    return Reuse(center_from=lender("centre"), flats_from=lender("flats"), darks_from=lender("darks"))


def declarations(
    begun: ScanSettings, own: ScanSettings, choices: Choices, jitters: Mapping[str, float]
) -> Iterator[ScanSettings]:
    """What this file's scan may have been declared with. A recipe also has what the cluster has found out since."""
    if unlike(begun, own, jitters):
        return
    own = replace(own, **{name: getattr(begun, name) for name in {*NO_MATTER, *SPELLED_FREELY}})
    is_assumed = begun.center is not None and own.center_guess == (own.columns - 1) / 2
    for each in [own, replace(own, center_guess=UNSET)] if is_assumed else [own]:
        yield each
        if (notes := without_notes_on_blanks(each.notes)) != each.notes:
            skips = {name: getattr(choices, name) or () for name in ("skip_flats", "skip_projections")}
            yield replace(each, notes=notes, blank_projections=UNSET, **skips)


def acquisition_of(first_projection: Pixels) -> str:
    """Of frames that are still to come. Blanks, flats and darks would not do, since acquisitions often share them."""
    return digest_of_pixels(first_projection)


def acquisition_in(read: FrameReader, settings: ScanSettings, readers: int) -> str:
    """A finished file's name begins as a follower's does, and goes on with a digest of every frame.

    No sample would do, since a retake may leave any of the old frames in place. See journal/acquisitions.md.
    """
    first = acquisition_of(first_lit(read, settings))
    # Backwards, so that the frames which are sent first are still in the system's cache.
    return f"{first}-{digest_of(''.join(digests_of(read, frames_of(settings)[::-1], readers)).encode())}"


def first_lit(read: FrameReader, settings: ScanSettings) -> Pixels:
    lit = (pixels for index in range(settings.angles) if (pixels := read("projections", index)).any())
    return next(itertools.chain(lit, [np.zeros(0)]))


def is_of_every_frame(acquisition: str) -> bool:
    return bool(re.fullmatch("[0-9a-f]{32}-[0-9a-f]{32}", acquisition))


async def bound_to(client: AsyncClient, scan: str) -> str | None:
    try:
        return (await client.status(scan)).acquisition
    except Problem as problem:
        if problem.code != "unknown_scan":
            raise
        return None


def acquisition_at(path: Path, choices: Choices, first_projection: Pixels) -> str:
    """Only followers of the very same files are sure to send the same frames. All mounts give a file one inode."""
    files = repr((path.name, path.stat().st_ino, choices.projections, choices.flats, choices.darks))
    return f"{acquisition_of(first_projection)}@{digest_of(files.encode())}"


async def take_over(
    client: AsyncClient, scan: str, settings: ScanSettings, own: str, compared: Collection[Frame]
) -> bool:
    """Has a scan that another sender began handed over to the finished file, whose every frame `own` names.

    The stores have found the `compared` frames to be that file's own. False if the scan has others by now.
    Only a projection that is not blank shows that they are of one taking.
    A name that says what the missing frames are keeps its scan, since that file may yet send them.
    """
    status = await client.status(scan)
    if not (bound := status.acquisition) or status.state not in ("acquiring", "stalled"):
        return True
    if is_successor(bound) or is_of_every_frame(bound):
        if bound.endswith(f">{own}"):
            await client.open(scan, settings, bound)
        return True
    begins_alike = own.partition("-")[0] == bound.partition("@")[0]
    for kind, index in compared:
        if begins_alike or (kind == "projections" and (await client.frame(scan, kind, index, settings)).any()):
            try:
                await client.hand_over(scan, bound, own, len(compared))
            except Problem as problem:
                now = await client.status(scan)
                if problem.code != "conflict" or (now.acquisition, now.saved_frames) == (bound, len(compared)):
                    raise
                return False
            break
    return True


async def saved_frames(client: AsyncClient, scan: str, settings: ScanSettings) -> list[Frame]:
    """A running scan's status only counts them, so they are asked for in order until that many are found."""
    frames = frames_of(settings)
    if (await client.status(scan)).saved_frames == len(frames):
        return frames
    await client.is_saved(scan, *frames[-1])  # Asking for a missing frame brings the status up to date.
    status = await client.status(scan)
    missing = {(kind, index) for kind, indexes in status.missing_frames.items() for index in indexes}
    if missing and len(missing) + status.saved_frames == len(frames):  # A series lists only some.
        return [frame for frame in frames if frame not in missing]
    saved: list[Frame] = []
    for first in range(0, len(frames), _ASKED_AT_ONCE):
        if len(saved) >= status.saved_frames and len(saved) >= (status := await client.status(scan)).saved_frames:
            break
        batch = frames[first : first + _ASKED_AT_ONCE]
        answers = await asyncio.gather(*(client.is_saved(scan, *frame) for frame in batch))
        saved += [frame for frame, is_saved in zip(batch, answers, strict=True) if is_saved]
    return saved
