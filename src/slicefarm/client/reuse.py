"""Reusing an earlier scan's centre, flats and darks, so that computing can start with the first projection.

The frames are copied, so the new scan does not depend on the earlier one, which may then be deleted.
"""

from collections.abc import Container
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from slicefarm.client.asynchronous import AsyncClient
from slicefarm.model.errors import invalid
from slicefarm.model.exposures import with_lent_flats
from slicefarm.model.flips import LEFT_TO_RIGHT, require_same_flips
from slicefarm.model.recipe import Recipe, lent_note, without_center_doubts
from slicefarm.model.scan import MAX_NOTES, FrameKind, ScanSettings
from slicefarm.net.tasks import all_of

_AT_ONCE = 8


@dataclass(frozen=True, kw_only=True)
class Reuse:
    """Each field names an earlier scan, as `GROUP/NAME`."""

    center_from: str | None = None
    flats_from: str | None = None
    darks_from: str | None = None

    @property
    def lenders(self) -> dict[FrameKind, str]:
        """The kinds of frame that are reused, and that the detector's own are left out for."""
        named: dict[FrameKind, str | None] = {"darks": self.darks_from, "flats": self.flats_from}
        return {kind: scan for kind, scan in named.items() if scan}

    def holder(self, lender: str) -> str:
        """The scan that is asked for what `lender` lends."""
        return lender

    async def settings(self, client: AsyncClient, own: ScanSettings) -> ScanSettings:
        """What to open the new scan with. Whatever is reused replaces what `own` says of it."""
        changes: dict[str, Any] = {}
        notes = []
        if self.center_from:
            earlier = await client.recipe(self.holder(self.center_from))
            changes["center"] = _center(self.center_from, earlier, own)
            notes.append(f"{lent_note('centre')}{self.center_from}.")
            notes += earlier.center_doubts
            own = replace(own, notes=without_center_doubts(own.notes))
        for kind, lender in self.lenders.items():
            theirs = _lender_settings(lender, await client.recipe(self.holder(lender)), own, kind)
            changes |= theirs.lending(kind)
            if kind == "flats":
                own = replace(own, notes=with_lent_flats(own.notes, theirs.notes)[:MAX_NOTES])
            notes.append(f"{lent_note(kind)}{lender}.")
        return replace(own, notes=(*notes, *own.notes)[:MAX_NOTES], **changes)

    async def send_frames(
        self,
        client: AsyncClient,
        scan: str,
        settings: ScanSettings,
        only: Container[tuple[FrameKind, int]] | None = None,
    ) -> None:
        """Copies the reused frames into `scan`, which is open with `settings`. It is safe to repeat."""
        frames = ((kind, lender, i) for kind, lender in self.lenders.items() for i in range(settings.count(kind)))

        async def copy() -> None:
            for kind, lender, index in frames:
                if only is None or (kind, index) in only:
                    pixels = await client.frame(self.holder(lender), kind, index, settings)
                    await client.put_frame(scan, kind, index, pixels)

        await all_of(copy() for _ in range(_AT_ONCE))


def _center(name: str, earlier: Recipe, own: ScanSettings) -> float:
    if earlier.origin and earlier.origin.asked.sweep and earlier.origin.asked.sweep.centers:
        raise invalid(f"{name} is a sweep of many centres. Give the one that you chose.")
    if earlier.settings.center is None:
        raise invalid(f"The centre of {name} is not known yet.")
    if earlier.settings.columns != own.columns:
        raise invalid(f"{name} has {earlier.settings.columns} columns and not {own.columns}, so its centre is no use.")
    require_same_flips(name, earlier.settings, own, (LEFT_TO_RIGHT,))
    return earlier.settings.center


def _lender_settings(name: str, earlier: Recipe, own: ScanSettings, kind: FrameKind) -> ScanSettings:
    theirs = earlier.settings
    if earlier.origin:
        raise invalid(f"{name} is a re-run. Reuse the {kind} of {earlier.origin.scan}.")
    if not theirs.count(kind):
        raise invalid(f"{name} has no {kind}.")
    if (theirs.rows, theirs.columns, theirs.dtype) != (own.rows, own.columns, own.dtype):
        raise invalid(
            f"The {kind} of {name} are {theirs.dtype} {theirs.rows} x {theirs.columns}, "
            f"and this scan's frames are {own.dtype} {own.rows} x {own.columns}."
        )
    require_same_flips(name, theirs, own)
    return theirs
