"""Writing the records of frames that have two copies. Whatever is ready, of all scans, shares one transaction.

Each transaction expects the sealed stores to be those that it knows. So no record names a store whose drain has ended,
however long its writer was paused or cut off.
"""

import asyncio
from collections.abc import Container, Iterable, Mapping, Sequence, Set

import msgspec

from slicefarm.ledger.batching import Batcher
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import OPEN, SEALED_KEY, Record, ScanKeys
from slicefarm.store.measuring.heartbeat import Outbox
from slicefarm.store.saving.drains import names_in

_MOST_RECORDS = 1000
_OVERTAKE_AFTER_S, _GATHER_S = 0.05, 0.01


class Commit(msgspec.Struct, frozen=True):
    scan_id: str
    records: dict[str, Record]

    def names_any(self, stores: Set[str]) -> bool:
        return bool(stores) and not all(stores.isdisjoint(record.holders) for record in self.records.values())


class Saved(msgspec.Struct, frozen=True):
    records: dict[str, Record]
    """The slots' lasting records. Once the scan is not open, some may have none, or have been compacted."""
    created: set[str]
    scan_is_open: bool = True

    def claim(self, slots: Iterable[str]) -> bool:
        """Whether any of them is new. That is true only once, since a slot may have come twice."""
        count = len(self.created)
        self.created.difference_update(slots)
        return len(self.created) < count


class Committer:
    def __init__(self, ledger: Ledger, outbox: Outbox) -> None:
        self._ledger, self._outbox = ledger, outbox
        self._sealed: dict[str, bytes | None] = {SEALED_KEY: None}
        self._batcher = Batcher(self._commit_all, _OVERTAKE_AFTER_S, _GATHER_S)
        self.commit, self.run = self._batcher.submit, self._batcher.run

    async def _commit_all(self, commits: list[Commit]) -> Sequence[Saved | Problem]:
        if len(commits) > 1 and sum(len(commit.records) for commit in commits) > _MOST_RECORDS:
            half = len(commits) // 2
            first, second = await asyncio.gather(self._commit_all(commits[:half]), self._commit_all(commits[half:]))
            return [*first, *second]
        try:
            return await self._commit_together(commits)
        except Problem as problem:
            self._outbox.complaints.add("Cannot record frames", problem)
            return [Problem(problem.status, problem.code, problem.detail) for _ in commits]  # Without the traceback.

    async def _commit_together(self, commits: list[Commit]) -> list[Saved | Problem]:
        """One slot that has a record fails a whole transaction. One read then finds all such, and the rest go again."""
        lasting = {commit.scan_id: dict[str, Record]() for commit in commits}
        ended, created = set[str](), dict[int, Commit]()
        refused = set[int]()
        while new := _unrecorded(commits, lasting, ended, refused):
            # Only a read refuses a commit, since the drain may have been undone.
            if self._on_sealed_stores(commits) <= refused and await self._write(list(new.values())):
                for commit in (created := new).values():
                    lasting[commit.scan_id] |= commit.records
                break
            scans = {commit.scan_id: ScanKeys(commit.scan_id) for commit in new.values()}
            slots = [key for commit in new.values() for key in RecordSet(commit.scan_id).keys_of(commit.records)]
            asked = [SEALED_KEY, *(keys.open for keys in scans.values()), *slots]
            values = (await self._ledger.transact(read=asked)).values
            self._sealed = {SEALED_KEY: values.get(SEALED_KEY)}
            refused |= self._on_sealed_stores(commits)
            for scan_id, keys in scans.items():
                lasting[scan_id] |= (found := RecordSet(scan_id).records_in(values))
                if keys.open in values:
                    self._outbox.frames_saved(scan_id, found)
                else:
                    ended.add(scan_id)
        return [
            unavailable("A store that took the frame has been drained meanwhile. Send it again.")
            if place in refused
            else Saved(
                {slot: record for slot in commit.records if (record := lasting[commit.scan_id].get(slot))},
                set(created[place].records if place in created else ()),
                commit.scan_id not in ended,
            )
            for place, commit in enumerate(commits)
        ]

    def _on_sealed_stores(self, commits: list[Commit]) -> set[int]:
        sealed = names_in(self._sealed, SEALED_KEY)
        return {place for place, commit in enumerate(commits) if commit.names_any(sealed)}

    async def _write(self, commits: list[Commit]) -> bool:
        put, expect = dict[str, bytes](), dict(self._sealed)
        for commit in commits:
            keys = ScanKeys(commit.scan_id)
            expect[keys.open] = OPEN
            put |= RecordSet(commit.scan_id).values_of(commit.records)
        if succeeded := (await self._ledger.transact(expect=expect | dict.fromkeys(put), put=put)).succeeded:
            for commit in commits:
                self._outbox.frames_saved(commit.scan_id, commit.records, just_now=True)
        return succeeded


def _unrecorded(
    commits: list[Commit], lasting: Mapping[str, Iterable[str]], ended: set[str], refused: Container[int]
) -> dict[int, Commit]:
    """By its place, what each commit has still to write. Of those that share a slot, the first does."""
    new, taken = dict[int, Commit](), {scan_id: set(slots) for scan_id, slots in lasting.items()}
    for place, commit in enumerate(commits):
        records = {slot: record for slot, record in commit.records.items() if slot not in taken[commit.scan_id]}
        if records and commit.scan_id not in ended and place not in refused:
            new[place] = Commit(commit.scan_id, records)
            taken[commit.scan_id].update(records)
    return new
