"""Winning and keeping the lead, through one ledger key.

The leader replaces that key's *beat* in every write, on condition that it still holds its previous one. That fences a
deposed leader, tells whether a timed-out write landed, and keeps a delayed write from landing after later ones. A
standby takes over when the beat and the `pulse` have stood still for a while. Time decides when to try; the ledger
decides who leads.

No standby replaces a beat until it has seen it stand for `_AFTER_STALL_S`. So each write also gives the leader a short
*read lease*, as in Raft, during which it knows that it leads without asking the ledger.
"""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import Awaitable, Callable, Mapping
from time import CLOCK_BOOTTIME, clock_gettime
from typing import Protocol, TypeVar

import msgspec
from msgspec import UNSET, UnsetType

from slicefarm.coordinator.core.health.reach import Appeal
from slicefarm.coordinator.core.writes import Write
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem
from slicefarm.model.records import LEADER_KEY
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import Bell

T = TypeVar("T")
log = logging.getLogger(__name__)

PULSE_KEY, APPEAL_KEY = "pulse", "appeal"
SILENCE_S = 1.2
"""A standby takes over after this long without a beat or a pulse."""
_AFTER_STALL_S = 0.4
"""When the ledger itself has stalled, the leader gets only this long to write again: its machine may be the cause."""
READ_LEASE_S = 0.9 * _AFTER_STALL_S
"""The rest allows for clocks that run at different rates."""
_BEATS_OF_PROOF = 3
"""After a stall, the first may be from before it, and the second a write whose answer the leader never hears."""
_OUTRUN_S = 2.0
"""A standby waits so much longer if its own network has just proved far slower than another coordinator's."""
_POLL_S, _BEAT_S = 0.1, 0.3
_NEXT_BEAT_S = 0.15
"""While the leader beats, a standby's read waits this long to go with the next beat. That costs the ledger nothing."""
_HEAD_START_S = 0.6
"""How long before a takeover is due the next term is prepared. A healthy leader never lets it come to that."""


class DeposedError(Exception):
    """This coordinator no longer leads."""


class Beat(msgspec.Struct, frozen=True):
    coordinator: str
    term: str
    count: int
    url: str = ""
    """A coordinator that was moved shares its name with its old self."""
    successor: str | UnsetType = UNSET
    """The term is over, and this standby need not wait to be sure of that."""


class Preparation(Protocol):
    """Work for the next term that holds only for as long as the beat stands still."""

    def begin(self) -> object: ...

    def abandon(self) -> None: ...


class Fence:
    """One term's right to write."""

    def __init__(self, ledger: Ledger, beat: Beat, claimed_at: float) -> None:
        self._ledger, self._beat, self._complaints = ledger, beat, Complaints(log)
        self.proven_at = claimed_at
        """When the last write that landed was sent. No other coordinator had taken over by then."""
        self.coordinator, self.term = beat.coordinator, beat.term
        self._leased_until, self._successor = -math.inf, beat.successor
        self._appeal: bytes | None = None
        self._has_new_appeal = False

    @property
    def holds_read_lease(self) -> bool:
        return _lease_clock() < self._leased_until

    @property
    def probably_leads(self) -> bool:
        """Good enough for steering workers, never for answering clients."""
        return time.monotonic() - self.proven_at < SILENCE_S

    async def commit(self, write: Write, at: Mapping[str, float] = {}) -> Mapping[str, float]:
        """Returns the ledger's `at` once the write has landed, however long that takes, or raises `DeposedError`."""
        following = msgspec.structs.replace(self._beat, count=self._beat.count + 1, successor=self._successor)
        old, new = msgspec.msgpack.encode(self._beat), msgspec.msgpack.encode(following)
        leased_until = _lease_clock() + READ_LEASE_S  # From the first attempt, which may be the one that lands.
        while True:
            began = time.monotonic()
            try:
                outcome = await self._ledger.transact(
                    expect={LEADER_KEY: old},
                    put=write.put | {LEADER_KEY: new},
                    delete_prefixes=write.delete_prefixes,
                    read=[LEADER_KEY, APPEAL_KEY],
                    at=at,
                )
            except Problem as problem:
                if problem.code == "ledger_rolled_back":
                    raise
                log.warning("Cannot write to the ledger. %s", problem)
                await asyncio.sleep(_POLL_S)
                continue
            if outcome.values.get(LEADER_KEY) != new:
                raise DeposedError("another coordinator has taken over")
            if (took_s := time.monotonic() - began) > _AFTER_STALL_S:
                self._complaints.add("The ledger is slow", f"a write took {took_s:.2f} s")
            self._beat, self.proven_at, self._leased_until = following, began, leased_until
            if (appeal := outcome.values.get(APPEAL_KEY)) != self._appeal:
                self._appeal, self._has_new_appeal = appeal, True
            return outcome.at

    def take_appeal(self) -> Appeal | None:
        """If one has come since this was last called."""
        is_new, self._has_new_appeal = self._has_new_appeal, False
        return msgspec.msgpack.decode(self._appeal, type=Appeal) if is_new and self._appeal else None

    async def hand_over(self, successor: str) -> None:
        """After the term has ended. It only saves time, so it may fail."""
        self._successor = successor
        with contextlib.suppress(DeposedError, Problem, TimeoutError):
            async with asyncio.timeout(_AFTER_STALL_S):
                await self.commit(Write({}))

    async def keep_during(self, reading: Awaitable[T]) -> T:
        """Beats until it has ended. If it fails, one more beat rules out that another leader is the cause."""
        task = asyncio.ensure_future(reading)
        try:
            while not (await asyncio.wait([task], timeout=_BEAT_S))[0]:
                await self.commit(Write({}))
            if task.exception():
                await self.commit(Write({}))
            return task.result()
        finally:
            task.cancel()


def _lease_clock() -> float:
    """Unlike the monotonic clock, it runs on while the machine is suspended."""
    return clock_gettime(CLOCK_BOOTTIME)


class Standby:
    def __init__(self, ledger: Ledger, name: str, preparation: Preparation, url: str = "") -> None:
        self._ledger, self._name, self._preparation, self._url = ledger, name, preparation, url
        self.leader: str | None = None
        """The other coordinator that was last seen leading."""
        self.heard_at = -math.inf
        """When the ledger last answered."""
        self.trouble: Problem | None = None
        """Why it did not serve the last read."""
        self.leader_changed, self._complaints = Bell(), Complaints(log)
        self._relieves_until: dict[str, float] = {}

    def relieve(self, leader: str) -> None:
        """It is about to give way to this standby, and may be too sick to say so in its beat."""
        self._relieves_until[leader] = time.monotonic() + 2 * SILENCE_S

    async def win(
        self,
        hold_back_s: float = 0,
        is_a_member: Callable[[], bool] = lambda: True,
        is_prepared: Callable[[], bool] = lambda: True,
        is_outrun: Callable[[], bool] = lambda: False,
    ) -> Fence:
        """Watches the beat, and returns once this coordinator has taken over."""
        mine = Beat(self._name, secrets.token_hex(8), 0, self._url)
        claim, seen, felt, beats_owed = msgspec.msgpack.encode(mine), None, None, 0
        answered_at = due = seen_at = time.monotonic()
        earliest, may_wait_s = answered_at + hold_back_s, 0.0
        while True:
            with self._complaints.noting("Cannot watch the leader in the ledger"):
                asked_at = time.monotonic()
                value, pulse = await self._read_beat(may_wait_s)
                previous_at, answered_at = answered_at, time.monotonic()
                self.heard_at = answered_at
                stalled = answered_at - previous_at > _AFTER_STALL_S + may_wait_s
                may_wait_s = _NEXT_BEAT_S if seen is not None and value != seen and not stalled else 0
                if stalled and not beats_owed and seen is not None:  # Only the first stall excuses the leader.
                    beats_owed, due = _BEATS_OF_PROOF, max(due, answered_at + _AFTER_STALL_S)
                holder = msgspec.msgpack.decode(value, type=Beat) if value else mine
                if pulse != felt:
                    felt, due = pulse, max(due, answered_at + SILENCE_S)
                if value != seen:
                    self._preparation.abandon()
                    seen, seen_at, beats_owed = value, answered_at, max(0, beats_owed - 1)
                    alive_at = answered_at if not beats_owed else previous_at if stalled else -math.inf
                    due = max(due, alive_at + SILENCE_S, answered_at + _AFTER_STALL_S)
                if holder.successor == self._name or answered_at < self._relieves_until.get(holder.coordinator, 0):
                    due = seen_at + _AFTER_STALL_S
                # Our own name and address mean an earlier life of ours: we hold its port. Until we have read ahead,
                # we still wait our turn, since a standby would serve sooner.
                has_ended = (holder.coordinator, holder.url) == (self._name, self._url) and (not value or is_prepared())
                self._follow(None if holder.coordinator == self._name else holder.coordinator)
                if answered_at > max(due, earliest) - _HEAD_START_S:
                    self._preparation.begin()
                if asked_at >= earliest and (has_ended or asked_at > due + _OUTRUN_S * is_outrun()) and is_a_member():
                    put, claimed_at = {LEADER_KEY: claim}, time.monotonic()
                    if (await self._ledger.transact(expect={LEADER_KEY: value}, put=put)).succeeded:
                        self._follow(None)
                        return Fence(self._ledger, mine, claimed_at)
            await asyncio.sleep(_POLL_S)

    async def _read_beat(self, may_wait_s: float) -> tuple[bytes | None, bytes | None]:
        try:
            found = await self._ledger.transact(read=[LEADER_KEY, PULSE_KEY], may_wait_s=may_wait_s)
        except Problem as problem:
            self.trouble = problem
            raise
        self.trouble = None
        return found.values.get(LEADER_KEY), found.values.get(PULSE_KEY)

    def _follow(self, leader: str | None) -> None:
        if leader != self.leader:
            self.leader = leader
            self.leader_changed.ring()
