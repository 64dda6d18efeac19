"""Gives a new or restored ledger a scan's acquisition, before it gets back any of that scan's frames.

A store writes a frame before the ledger can refuse it. So until a store knows that an acquisition is the scan's, it
lists each such frame in an `Offer`. A receipt or the declaration then tells whose offer was taken.

After a handover, a store that has not heard of it still writes the earlier sender's frames with no offer. So all the
successor's frames have one, and the leader lists what was saved before.
"""

import re
import secrets
from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import NamedTuple

from slicefarm.blobs.protocol import Listing
from slicefarm.blobs.sidecars import read_sidecar
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.repair import sound_copies
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.canvass import ask_all
from slicefarm.model.acquisitions import QUERY, bound_name, is_successor, later, latest
from slicefarm.model.errors import unavailable
from slicefarm.model.records import ScanKeys
from slicefarm.model.scan import FrameKind
from slicefarm.model.segments import Door, frame_home
from slicefarm.model.sidecars import Declaration, Offer, binding_receipt, receipt_of


class Binding(NamedTuple):
    name: str | None = None
    of_others: Collection[bytes] = ()
    """The receipts that the frames would have which only other acquisitions have offered."""
    inherited: Mapping[str, list[range]] | None = None
    """If the scan was handed over: by kind, the frames that it had by then."""
    of_successor: Collection[bytes] = ()
    """The receipts that the frames of its offers would have."""

    def may_be_refused(self, slot: str, receipt: bytes) -> bool:
        """Whether this frame may be another acquisition's, or the earlier sender's from after the handover.

        The same pixels may have been acknowledged too, with no offer. So it takes a receipt or a winner to tell.
        """
        if receipt in self.of_others:
            return True
        if self.inherited is None or receipt in self.of_successor:
            return False
        kind, _, index = slot.partition("/")
        return not any(int(index) in run for run in self.inherited.get(kind, ()))


async def bind_again(
    term: Term, scan: Stored, declaration: Declaration | None, folders: Mapping[str, Mapping[str, Listing]]
) -> Binding | None:
    """None if two have had frames acknowledged, one before a restore and one after. Those cannot be told apart."""
    offers = [
        await read_sidecar(term.stores, folder, blob, holders, Offer)
        for folder, listings in folders.items()
        for blob, holders in sound_copies(listings, "offers").items()
    ]
    keys, offered = ScanKeys(scan.id), {offer.acquisition for offer in offers}
    receipts = await find_receipts(term, {binding_receipt(scan.id, name) for name in offered})
    in_ledger = (await term.ledger.transact(read=[keys.acquisition])).values.get(keys.acquisition)
    had_frames = {name for name in offered if binding_receipt(scan.id, name) in receipts}
    had_frames.update(filter(None, [declaration.acquisition if declaration else None, bound_name(in_ledger or b"")]))
    # A sender learns a successor's name only once the scan is handed over.
    if len(taken := latest(later(name, each) for name in had_frames for each in (name, *offered))) > 1:
        return None
    # With no rival, an offer may never have been answered. Its sender then knows no outcome, so either is right.
    name = min(candidates) if len(candidates := taken or latest(offered)) == 1 else None
    inherited = defaultdict[str, list[range]](list)
    for kind, runs in (each for offer in offers for each in offer.saved.items()):
        inherited[kind] += [range(*run) for run in runs]

    async def swap(old: bytes | None, new: bytes) -> None:
        door = Door(scan.course.end if isinstance(scan, Series) else None).encode()
        expect = {keys.open: door, keys.acquisition: old}
        if not (await term.ledger.transact(expect=expect, put={keys.acquisition: new})).succeeded:
            raise unavailable(f"{scan.name!r} has changed meanwhile.")

    if name and name != (earlier := bound_name(in_ledger or b"")):
        if earlier:  # The ledger is from before a handover, so it may have taken more of the earlier sender's frames.
            await swap(in_ledger, in_ledger := earlier.encode() + QUERY + secrets.token_bytes(8))
            for kind, runs in (await saved_runs(term, scan)).items():
                if not all(
                    any(it.start <= start and stop <= it.stop for it in inherited[kind]) for start, stop in runs
                ):
                    return None
        await swap(in_ledger, name.encode())
    term.farm.frames.bound(scan, name)
    own = _receipts_of(scan, [offer for offer in offers if later(offer.acquisition, name) == name])
    # Two acquisitions may have the same flats and darks.
    others = _receipts_of(scan, offers) - own
    if not (name and is_successor(name)):
        return Binding(name, others)
    return Binding(name, others, inherited, _receipts_of(scan, [it for it in offers if it.acquisition == name]))


async def saved_runs(term: Term, scan: Stored) -> dict[FrameKind, list[tuple[int, int]]]:
    """Where the runs of frames that the ledger has by now start and stop."""
    await term.look_for_frames(scan)
    if isinstance(scan, Series):
        await term.series.learn_all_gaps(scan)
    runs = {kind: [run.span() for run in re.finditer(b"\0+", mask)] for kind, mask in scan.unsaved.masks.items()}
    if isinstance(scan, Series):
        tally, stop, runs["projections"] = scan.course.projections, 0, []
        while (start := tally.next_done(stop)) < tally.limit:
            runs["projections"].append((start, stop := tally.next_lacking(start)))
    return runs


async def find_receipts(term: Term, sought: set[bytes]) -> set[bytes]:
    if not sought:
        return set()
    found = await ask_all(term, lambda store: term.stores.find_receipts(store, sought))
    return set[bytes]().union(*found.values())


def _receipts_of(scan: Stored, offers: Collection[Offer]) -> set[bytes]:
    """Those that their frames would have."""

    def home(slot: str) -> str:
        return frame_home(scan.id, slot) if scan.header.is_series else scan.id

    frames = (each for offer in offers for each in offer.frames.items())
    return {receipt_of(home(slot), slot, it.digest, it.angle_deg) for slot, it in frames}
