"""Writing the records of frames that have two copies. Whatever is ready, of all scans, shares one transaction."""

import asyncio
from collections.abc import Iterable, Sequence

import msgspec

from slicefarm.ledger.batching import Batcher
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem
from slicefarm.model.records import OPEN, Record, ScanKeys
from slicefarm.store.heartbeat import Outbox

_MOST_RECORDS = 1000
_OVERTAKE_AFTER_S, _GATHER_S = 0.05, 0.01


class Commit(msgspec.Struct, frozen=True):
    scan_id: str
    records: dict[str, Record]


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
        self._batcher = Batcher(self._commit_all, _OVERTAKE_AFTER_S, _GATHER_S)
        self.commit, self.run = self._batcher.submit, self._batcher.run

    async def _commit_all(self, commits: list[Commit]) -> Sequence[Saved | Problem]:
        """One slot that has a record fails a whole transaction, so then each half tries again."""
        try:
            if len(commits) == 1:
                return [await self._commit_alone(commits[0])]
            if sum(len(commit.records) for commit in commits) <= _MOST_RECORDS and await self._write(commits):
                return [Saved(commit.records, set(commit.records)) for commit in commits]
        except Problem as problem:
            self._outbox.complaints.add("Cannot record frames", problem)
            return [Problem(problem.status, problem.code, problem.detail) for _ in commits]  # Without the traceback.
        half = len(commits) // 2
        first, second = await asyncio.gather(self._commit_all(commits[:half]), self._commit_all(commits[half:]))
        return [*first, *second]

    async def _commit_alone(self, commit: Commit) -> Saved:
        keys, new, found = ScanKeys(commit.scan_id), commit.records, dict[str, Record]()
        while new and not await self._write([Commit(commit.scan_id, new)]):
            values = (await self._ledger.transact(read=[keys.open, *(keys.records + slot for slot in new)])).values
            found |= keys.records_in(values)
            if keys.open not in values:
                return Saved(found, set(), scan_is_open=False)
            self._outbox.frames_saved(commit.scan_id, found)
            new = {slot: record for slot, record in new.items() if slot not in found}
        return Saved(found | new, set(new))

    async def _write(self, commits: list[Commit]) -> bool:
        put, expect = dict[str, bytes](), dict[str, bytes | None]()
        for commit in commits:
            keys = ScanKeys(commit.scan_id)
            expect[keys.open] = OPEN
            put |= {keys.records + slot: msgspec.msgpack.encode(record) for slot, record in commit.records.items()}
        if len(put) < sum(len(commit.records) for commit in commits):  # A slot has come twice.
            return False
        if succeeded := (await self._ledger.transact(expect=expect | dict.fromkeys(put), put=put)).succeeded:
            for commit in commits:
                self._outbox.frames_saved(commit.scan_id, commit.records)
        return succeeded
