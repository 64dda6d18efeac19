"""Which store writes which blobs to the archive, and which checks them there."""

import bisect
import itertools
import random
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass

import msgspec

from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION, BLOB_PATTERN
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.stored import Stored
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.membership import Membership
from slicefarm.model.placement import Offer, place
from slicefarm.model.records import FORMAT, MANIFEST_SLOT, Record, blob_name, blob_slot
from slicefarm.model.sidecars import is_sidecar

BATCH_BYTES, _SIDECAR_BYTES = 100e6, 1 << 16
MOST_FILES, MOST_BUNDLED, _NEIGHBOURS = 256, 2048, 64
"""Of blobs in a batch. Each file has its own sync, so a request might not get through more."""


@dataclass(frozen=True)
class Batch:
    writer: str
    checker: str
    """On another machine. That also proves that the folder is shared, and not a mount point that lacks its mount."""
    slots: list[str]


def require_archive(config: ClusterConfig) -> None:
    if not config.archive_dir:
        raise Problem(409, "no_archive", "This cluster has no archive. Set archive_dir in its configuration.")


def described(scan: Stored) -> bytes:
    """Its `scan.json`. That follows from its manifest, so a damaged one is known by being different."""
    blobs = {slot: blob_name(slot, record.digest) for slot, record in sorted(scan.records.items())}
    return msgspec.json.encode({"format": FORMAT, "name": scan.name, "recipe": scan.recipe(), "blobs": blobs})


def has_more_of(scan: Stored, archived: Collection[str]) -> bool:
    """Whether these files of the archive show that the scan went on after the ledger's backup was taken."""
    slots = {blob_slot(file) for file in archived if re.fullmatch(BLOB_PATTERN, file)}
    return ARCHIVE_DESCRIPTION in archived and not slots <= {*scan.records, MANIFEST_SLOT}


def how_far(scan: Stored) -> tuple[int, ...]:
    """It orders the states that one scan has had."""
    in_segments = sum(tally.done for tally in scan.tallies) if isinstance(scan, Series) else 0
    has_end = isinstance(scan, Series) and scan.course.end is not None
    return len(scan.records) + in_segments, scan.header.phase == "complete", scan.header.phase == "failed", has_end


def size_in(scan: Stored) -> Callable[[str], float]:
    """A blob's bytes at most, by its slot or name."""
    frame_bytes, slice_bytes = scan.volume_settings.frame_bytes, scan.volume_settings.packed_slice_bytes
    sidecar_bytes = min(frame_bytes, _SIDECAR_BYTES)
    return lambda slot: slice_bytes if slot.startswith("slices") else sidecar_bytes if is_sidecar(slot) else frame_bytes


def first_batch(blobs: Iterable[str], size_of: Callable[[str], float], most: int = MOST_FILES) -> list[str]:
    some = list(itertools.islice(blobs, most))
    return some[: max(1, bisect.bisect(list(itertools.accumulate(map(size_of, some))), BATCH_BYTES))]


def plan_batches(
    records: Mapping[str, Record],
    members: Membership,
    stores: Collection[str],
    size_of: Callable[[str], float],
    dice: random.Random,
    most: int,
) -> list[Batch]:
    """One round for these running stores of the tier. Holders are drawn afresh, so a bad copy costs only a round.

    Neighbours go to one writer where they can, since they will be read together.
    """
    offered, writer = defaultdict[str, list[str]](list), ""
    for slot, record in records.items():
        if holders := [store for store in record.holders if store in stores]:
            if writer not in holders or not len(offered[writer]) % _NEIGHBOURS:
                writer = dice.choice(holders)
            offered[writer].append(slot)
    slots = {store: first_batch(offered[store], size_of, most) for store in stores}
    ring = dice.sample(sorted(stores), len(stores))
    batches = []
    for turn, writer in enumerate(ring):
        if slots[writer] and (checkers := place(members, 1, map(Offer, ring[turn:] + ring[:turn]), beside=[writer])):
            batches.append(Batch(writer, checkers[0], slots[writer]))
    return batches
