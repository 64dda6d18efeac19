"""Which frames in a scan's folders a ledger may record, if it has lost their records."""

from collections import defaultdict
from collections.abc import Callable, Collection, Container, Iterable, Mapping

from slicefarm.model.records import Record, blob_name, blob_slot
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.model.sidecars import SOME_ARE_DROPPED, receipt_of

_Told = Iterable[Mapping[str, Record]]
Version = tuple[str, float | None]
"""A frame's digest and its measured angle."""


def versions_among(
    holders: Mapping[str, list[str]], damaged: Collection[str], angles: _Told | None, winners: _Told
) -> dict[str, set[Version]]:
    """By slot, those that may have been acknowledged. `angles` is None unless they are measured.

    A winner that no store has rules out no other. It may be from before a restore, and the frame retaken since.
    """
    candidates, measured = defaultdict[str, set[Version]](set), _by_slot(angles or ())
    for blob in (blob for blob in (*holders, *damaged) if blob.startswith(FRAME_KINDS)):
        slot, digest = blob_slot(blob), blob.rpartition(".")[2]
        needs_angle = angles is not None and slot.startswith("projections/")
        candidates[slot] |= {it for it in measured[slot] if it[0] == digest} if needs_angle else {(digest, None)}
    for slot, won in _by_slot(winners).items():
        candidates[slot] = {it for it in won if _is_held(slot, it, holders, damaged)} or won | candidates[slot]
    return dict(candidates)


def receipts_to_seek(folder: str, versions: Mapping[str, set[Version]]) -> set[bytes]:
    return {receipt_of(folder, slot, *it) for slot, some in versions.items() if len(some) > 1 for it in some}


def suspects_among(
    folder: str, versions: Mapping[str, set[Version]], winners: _Told, is_suspect: Callable[[str, bytes], bool]
) -> dict[bytes, tuple[str, Version]]:
    """By their receipts, the versions that may get no record without one, even if they have no rival."""
    won = _by_slot(winners)
    each = {receipt_of(folder, slot, *it): (slot, it) for slot, some in versions.items() for it in some - won[slot]}
    return {receipt: (slot, it) for receipt, (slot, it) in each.items() if is_suspect(slot, receipt)}


def rule_out(
    versions: dict[str, set[Version]], suspects: Mapping[bytes, tuple[str, Version]], receipts: Container[bytes]
) -> set[str]:
    """Removes the suspects that have no receipt. Returns the slots left empty, if that may be as a receipt has gone."""
    emptied = set[str]()
    for slot, version in (it for receipt, it in suspects.items() if receipt not in receipts):
        versions[slot].remove(version)
        if not versions[slot]:
            del versions[slot]
            emptied.add(slot)
    return emptied if SOME_ARE_DROPPED in receipts else set()


def frames_among(
    folder: str,
    holders: Mapping[str, list[str]],
    damaged: Container[str],
    versions: Mapping[str, set[Version]],
    receipts: Container[bytes],
) -> tuple[dict[str, Record], set[str]]:
    """Returns the records, and the slots that stay in doubt.

    A frame with no rival may never have been acknowledged. Its sender then knows no outcome, so either is right.
    The number of copies proves nothing, since a store's disk may have been lost with the ledger.
    """

    def recorded(slot: str, some: set[Version]) -> set[Version]:
        return {it for it in some if receipt_of(folder, slot, *it) in receipts and _is_held(slot, it, holders, damaged)}

    candidates = {slot: some if len(some) == 1 else recorded(slot, some) for slot, some in versions.items()}
    records = {
        slot: Record(digest, tuple(holders[blob]), angle_deg=angle_deg)
        for slot, some in candidates.items()
        for digest, angle_deg in some
        if len(some) == 1 and (blob := blob_name(slot, digest)) in holders
    }
    return records, candidates.keys() - records.keys()


def _is_held(slot: str, version: Version, sound: Container[str], damaged: Container[str]) -> bool:
    return (blob := blob_name(slot, version[0])) in sound or blob in damaged


def _by_slot(told: _Told) -> defaultdict[str, set[Version]]:
    found = defaultdict[str, set[Version]](set)
    for records in told:
        for slot, record in records.items():
            found[slot].add((record.digest, record.angle_deg))
    return found
