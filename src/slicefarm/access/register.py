"""The ledger's register of tokens, and what one node has lately read in it.

A node trusts a reading for `TRUST_S` from when it asked, and renews it in the background while the token is in use.
A revocation waits that long before it is answered. So no node accepts the token afterwards, whether it was paused,
cut off or restarted meanwhile, and a busy token never waits for the ledger.

Nobody knows which revocations were among writes that the ledger has lost. So accepting a loss ends every token.
The operator's links outlast that, even without a record, since the stores remember which of them were revoked.
"""

import asyncio
import itertools
import math
import time
from dataclasses import dataclass

import msgspec
from msgspec.structs import asdict, replace

from slicefarm.access.tokens import (
    LINK_ID,
    LINK_SALT,
    TOKENS_PREFIX,
    TRUST_S,
    UNBOUND,
    Holder,
    Scope,
    TokenRecord,
    edition_of_links,
    is_edition,
)
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.records import LOSS_KEY

_RENEW_AFTER_S = TRUST_S / 4
_CLOCK_SLACK = 1.01
"""Machines' clocks run at slightly different rates."""
_ALL_UNBOUND = Holder(UNBOUND, "")
"""There is a link for each picture, so they share one reading."""


class _Issue(msgspec.Struct):
    """It is stored beside the fields of the record."""

    after_loss: bytes = b""
    """The value of `LOSS_KEY` when the token was issued."""
    salt: str = ""


@dataclass
class _Reading:
    asked_at: float = -math.inf
    in_force: TokenRecord | None = None
    renewal: asyncio.Task[Problem | None] | None = None


class Register:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._readings: dict[Holder, _Reading] = {}
        """Only of tokens that the cluster made, so strangers cannot fill it."""
        self.ended_links = set[str]()
        """The keys of the `UNBOUND` links that were revoked, at the last reading."""

    @property
    def edition(self) -> int:
        """That of new `UNBOUND` links, at the last reading."""
        return next(number for number in itertools.count() if edition_of_links(number).key not in self.ended_links)

    async def read_ended_links(self) -> None:
        """Unless the last reading can still be trusted."""
        await self.in_force(_ALL_UNBOUND)

    async def in_force(self, holder: Holder) -> TokenRecord | None:
        """Its record, unless it was revoked. Raises a 503 if that cannot be known."""
        reading, now = self._readings.setdefault(holder, _Reading()), time.monotonic()
        if now - reading.asked_at > _RENEW_AFTER_S:
            self._renewal(holder, reading)
        while now - reading.asked_at > TRUST_S:
            if failure := await asyncio.shield(self._renewal(holder, reading)):
                if failure.code != "unavailable":
                    raise Problem(failure.status, failure.code, failure.detail)
                raise unavailable(f"Cannot tell whether the token was revoked. {failure}")
        return reading.in_force

    async def issue(
        self, holder: Holder, label: str, scope: Scope = "full", expires_s: float | None = None
    ) -> tuple[TokenRecord, Holder]:
        """The lasting record of that group and id, and its holder. That has another salt if it was issued before."""
        now, loss = time.time(), await self._loss()
        record = TokenRecord(holder.group, holder.id, label, now, None, scope, expires_s and now + expires_s)
        put = {holder.key: msgspec.msgpack.encode(asdict(record) | asdict(_Issue(loss, holder.salt)))}
        found = (await self._ledger.transact(expect={holder.key: None}, put=put, read=[holder.key])).values
        return _decode(found[holder.key], loss), holder_in(found[holder.key])

    async def revoke(self, holder: Holder) -> TokenRecord:
        """Returns once no node accepts the token."""
        record, _ = await self._read(holder._replace(salt=LINK_SALT) if LINK_ID.fullmatch(holder.id) else holder)
        if not record:
            raise Problem(404, "unknown_token", f"Group {holder.group!r} has no token {holder.id!r}.")
        if record.revoked_at is None:
            record = replace(record, revoked_at=time.time())
            await self._ledger.transact(put={holder.key: msgspec.msgpack.encode(record)})
        await asyncio.sleep(TRUST_S * _CLOCK_SLACK)  # A repeat waits too, since the first may still be waiting.
        return record

    async def records(self, group: str | None) -> list[TokenRecord]:
        found = await self._ledger.read_prefix(TOKENS_PREFIX if group is None else f"{TOKENS_PREFIX}{group}/")
        loss = await self._loss()
        return sorted((_decode(value, loss) for value in found.values()), key=lambda r: (r.group, r.issued_at))

    async def aclose(self) -> None:
        renewals = [reading.renewal for reading in self._readings.values() if reading.renewal]
        for renewal in renewals:
            renewal.cancel()
        await asyncio.gather(*renewals, return_exceptions=True)

    def _renewal(self, holder: Holder, reading: _Reading) -> asyncio.Task[Problem | None]:
        """All requests with one token share one read."""

        async def renew() -> Problem | None:
            asked_at = time.monotonic()
            try:
                if holder == _ALL_UNBOUND:
                    self.ended_links = {*await self._ledger.read_prefix(holder.key)}
                else:
                    record, issued = await self._read(holder)
                    reading.in_force = record if record and record.revoked_at is None and issued == holder else None
            except Problem as problem:
                return problem
            reading.asked_at = asked_at
            return None

        if reading.renewal is None or reading.renewal.done():
            reading.renewal = asyncio.create_task(renew())
        return reading.renewal

    async def _read(self, holder: Holder) -> tuple[TokenRecord, Holder] | tuple[None, None]:
        found = (await self._ledger.transact(read=[holder.key, LOSS_KEY])).values
        if not (value := found.get(holder.key)) and holder.salt == LINK_SALT:
            return record_of_link(holder), holder
        return (_decode(value, found.get(LOSS_KEY, b"")), holder_in(value)) if value else (None, None)

    async def _loss(self) -> bytes:
        return (await self._ledger.transact(read=[LOSS_KEY])).values.get(LOSS_KEY, b"")


def record_of_link(holder: Holder) -> TokenRecord:
    """For one that the ledger has none of."""
    if is_edition(holder):
        return TokenRecord(holder.group, holder.id, "The operator's links in redirects or from 0.9.0", 0, None, "read")
    return TokenRecord(holder.group, holder.id, "A link of the operator's", time.time(), None, "read")


def holder_in(value: bytes) -> Holder:
    record = msgspec.msgpack.decode(value, type=TokenRecord)
    return Holder(record.group, record.id, msgspec.msgpack.decode(value, type=_Issue).salt)


def _decode(value: bytes, loss: bytes) -> TokenRecord:
    record = msgspec.msgpack.decode(value, type=TokenRecord)
    issue = msgspec.msgpack.decode(value, type=_Issue)
    if loss and record.revoked_at is None and issue.after_loss != loss and issue.salt != LINK_SALT:
        return replace(record, revoked_at=msgspec.msgpack.decode(loss, type=float))
    return record
