"""Writing the records of frames that have two copies. Whatever is ready, of all scans, shares one transaction.

Only one is under way at a time, so a slow ledger gets larger transactions, and not more of them.

Each transaction expects the members and the sealed stores to be those that it knows. So a record names members on two
machines, of which none has moved or ended its drain, however long its writer was paused or cut off.
It also claims each scan for its frames' acquisition, so no scan gets records of two, whichever stores write them.
And it expects the ledger's epoch, so a store that outlives a restore adds nothing before the rebuild.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from itertools import compress

import msgspec

from slicefarm.ledger.batching import Batcher
from slicefarm.ledger.client import Ledger
from slicefarm.ledger.protocol import MAX_ADDING_KEYS
from slicefarm.model.acquisitions import bound_name
from slicefarm.model.blocks import Entries
from slicefarm.model.changes import MEMBERS_KEY, Changes
from slicefarm.model.epochs import Epoch, awaits_rebuild
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.membership import Membership
from slicefarm.model.nodes import StoreNode
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import LOSS_KEY, OPEN, SEALED_KEY, Record, ScanKeys
from slicefarm.model.segments import Door, is_inner, outer_id, whole_key
from slicefarm.store.measuring.heartbeat import Outbox
from slicefarm.store.saving.drains import names_in

_MOST_RECORDS = 8192
_CANNOT_RECORD = "Cannot record frames"
_GATHERED_FRAMES_PER_S, _GATHERED_BYTES_PER_S = 500, 1e9
"""The ledger's pauses leave at least this to a sender that waits for its answers."""
_GATHERING = 0.7
"""Of the ledger's pause. If the next call set out at once, the frames that follow it would wait for two pauses."""


class Commit(msgspec.Struct, frozen=True):
    scan_id: str
    records: dict[str, Record]
    size_bytes: int = 0
    written_at: tuple[StoreNode, ...] = ()
    """The holders' entries, as their writer knew them."""
    sidecars: tuple[tuple[str, ...], ...] = ()
    """The holders of each sidecar that was written apart."""
    acquisition: str | None = None
    is_offer: bool = False
    """Its store did not know that the scan is bound to that one, or that is a successor."""
    epoch: int = 0
    """In which its store found that the scan takes frames."""

    @property
    def may_wait_s(self) -> float:
        return len(self.records) / _GATHERED_FRAMES_PER_S + self.size_bytes / _GATHERED_BYTES_PER_S

    def through(self, door: Door) -> dict[str, Record]:
        return self.records if door.end is None else {s: it for s, it in self.records.items() if door.admits(s)}

    def is_safe(self, members: Membership, sealed: Set[str]) -> bool:
        pairs = {record.holders for record in self.records.values()}.union(self.sidecars)
        are_members = all(members.machines(pair) >= 2 and sealed.isdisjoint(pair) for pair in pairs)
        return are_members and not any(map(members.has_moved, self.written_at))


class Saved(msgspec.Struct, frozen=True):
    records: dict[str, Record]
    """The slots' lasting records. None are given once the scan is not open, or for projections after its end."""
    created: set[str]
    scan_is_open: bool = True
    acquisition: str | None = None
    """The scan's, if the frames named one. They get no records if theirs is another."""

    def part(self, slots: Collection[str]) -> "Saved":
        """Takes those slots' claims with it."""
        records = {slot: self.records[slot] for slot in slots if slot in self.records}
        part = Saved(records, self.created.intersection(slots), acquisition=self.acquisition)
        self.claim(slots)
        return part

    def claim(self, slots: Iterable[str]) -> bool:
        """Whether any of them is new. That is true only once, since a slot may have come twice."""
        count = len(self.created)
        self.created.difference_update(slots)
        return len(self.created) < count


class Committer:
    def __init__(self, ledger: Ledger, outbox: Outbox, members: Membership) -> None:
        self._ledger, self._outbox, self._members = ledger, outbox, members.under(Changes())
        self._standing: dict[str, bytes | None] = dict.fromkeys([MEMBERS_KEY, SEALED_KEY, LOSS_KEY])
        """As last read. `_members` goes by this alone, and not by the leader's orders."""
        self._ends: dict[str, bytes] = {}
        """The doors of finished series, as they were last read."""
        self._batcher = Batcher(self._commit_all)
        self.commit, self.run = self._batcher.submit, self._batcher.run

    async def _commit_all(self, commits: list[Commit]) -> Sequence[Saved | Problem]:
        try:
            saved = await self._commit_together(commits)
        except Problem as problem:
            self._outbox.complaints.add(_CANNOT_RECORD, problem)
            return [Problem(problem.status, problem.code, problem.detail) for _ in commits]  # Without the traceback.
        self._outbox.complaints.withdraw(_CANNOT_RECORD)
        return saved

    async def _commit_together(self, commits: list[Commit]) -> list[Saved | Problem]:
        """It takes every scan to be open, and the stores to be as they were. Only if that is wrong does it read."""
        door_keys = {commit.scan_id: ScanKeys(outer_id(commit.scan_id)).open for commit in commits}
        whole_keys = {scan_id: whole_key(scan_id) for scan_id in door_keys if is_inner(scan_id)}
        known: dict[str, bytes | None] = {key: self._ends.get(key, OPEN) for key in door_keys.values()}
        known |= dict.fromkeys(whole_keys.values())
        binding_keys = {scan_id: ScanKeys(outer_id(scan_id)).acquisition for scan_id in door_keys}
        # No slice is published before its scan's last frames are recorded, so those allow the ledger no pause.
        may_wait_s = sum(commit.may_wait_s for commit in commits if outer_id(commit.scan_id) not in self._outbox.ending)
        bound = dict[str, str]()
        while True:
            sealed, epoch = names_in(self._standing, SEALED_KEY), Epoch.found_in(self._standing).number
            safe = [commit.epoch == epoch and commit.is_safe(self._members, sealed) for commit in commits]
            states = {
                each: None if known.get(whole_keys.get(each, "")) else known[key] for each, key in door_keys.items()
            }
            doors = {scan_id: door for scan_id, state in states.items() if (door := Door.decode(state))}
            offered = {scan_id: dict[str, Record]() for scan_id in doors}
            claims = dict[str, str]()
            for commit in (commit for commit in compress(commits, safe) if commit.scan_id in doors):
                records, key, own = (
                    commit.through(doors[commit.scan_id]),
                    binding_keys[commit.scan_id],
                    commit.acquisition,
                )
                if records and own and bound.get(key, own) == own:
                    claims.setdefault(key, own)
                if own in (None, claims.get(key)):
                    offered[commit.scan_id] = records | offered[commit.scan_id]  # The first offer for a slot counts.
            keys = [key for scan_id in offered for key in (door_keys[scan_id], whole_keys.get(scan_id)) if key]
            expect = self._standing | {key: known[key] for key in keys}
            entries = dict[str, Entries]()
            for scan_id, records in offered.items():
                entries |= RecordSet(scan_id).entries_of(records)
            key_count, claim = (
                len(expect) + len(entries) + len(claims),
                {key: it.encode() for key, it in claims.items()},
            )
            is_large = key_count > MAX_ADDING_KEYS or sum(map(len, offered.values())) > _MOST_RECORDS
            if is_large and (half := len(commits) // 2):
                return [*await self._commit_all(commits[:half]), *await self._commit_all(commits[half:])]
            if (taken := await self._ledger.add(entries, expect, self._outbox.now(), may_wait_s, claim)) is not None:
                break
            values = (await self._ledger.transact(read=[*expect, *claims])).values
            bound |= {key: name for key in claims if (name := bound_name(values.get(key, b"")))}
            self._standing = {key: values.get(key) for key in self._standing}
            self._members = self._members.under(Changes.found_in(values))
            known |= {key: values.get(key) for key in keys}
            self._ends = {key: value for key, value in values.items() if value.startswith(OPEN + b" ")}
        self._batcher.gather_s = _GATHERING * self._ledger.gathers_s
        bound |= claims
        saved = {each: self._announce(each, it, taken, bound.get(binding_keys[each])) for each, it in offered.items()}

        def outcome(commit: Commit, is_safe: bool) -> Saved | Problem:
            if commit.epoch != epoch:
                return awaits_rebuild()
            if not is_safe:
                return unavailable("A store that took the frame has been drained or moved meanwhile. Send it again.")
            if door := doors.get(commit.scan_id):
                if commit.acquisition and (its := saved[commit.scan_id].acquisition) not in (None, commit.acquisition):
                    self._outbox.to_repair.add(outer_id(commit.scan_id))  # An audit tells the stores which has won.
                    return Saved({}, set(), acquisition=its)
                if not door.is_final and len(commit.through(door)) < len(commit.records):
                    return unavailable("The series may be about to end before this frame. Send it again.")
                return saved[commit.scan_id].part(commit.records)
            if states[commit.scan_id]:
                return unavailable("A coordinator has yet to upgrade this scan's records. Send the frame again.")
            return Saved({}, set(), scan_is_open=False)

        return list(map(outcome, commits, safe))

    def _announce(
        self, scan_id: str, offered: dict[str, Record], taken: Mapping[str, Entries], acquisition: str | None
    ) -> Saved:
        created = offered
        if found := RecordSet(scan_id).frames_in(taken):
            created = {slot: record for slot, record in offered.items() if slot not in found}
            self._outbox.frames_saved(scan_id, found, acquisition=acquisition)
        if created:
            self._outbox.frames_saved(scan_id, created, just_now=True, acquisition=acquisition)
        return Saved(created | found, set(created), acquisition=acquisition)
