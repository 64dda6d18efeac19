"""Whether a deletion was made in the cluster that a disk was part of.

The ledger of a trial on copied disks has the real history, and then deletions of its own. Whatever else of the trial
stays in, no real disk took part when those were made. So each store's disk, and the archive, notes from when on it
took part in each of the ledger's generations, and lets go of a scan only for a deletion that falls in such a time.

See journal/bugs/recovery/trial-deletions-erase-real-scans.md.
"""

from collections.abc import Mapping

from slicefarm.model.errors import Problem

LedgerMoment = tuple[str, int]
"""The token of a generation, and the stamp of a call in it."""
UNATTENDED = "unattended_deletion"


def has_attended(first_stamps: Mapping[str, int], moment: LedgerMoment | None) -> bool:
    return moment is not None and moment[0] in first_stamps and first_stamps[moment[0]] <= moment[1]


def unattended(place: str) -> Problem:
    return Problem(409, UNATTENDED, f"The scan was deleted in a run of the ledger that {place} had no part in.")
