"""How a store knows a group's token, though it has no key that could make one.

Coordinators put a keyed hash of each token in the ledger, and a store compares what it is shown with that.
While the secret is being changed, that value has several hashes end to end.
"""

import asyncio
import hmac
import itertools
import logging
import time

from slicefarm.access.register import holder_in
from slicefarm.access.tokens import TOKENS_PREFIX, Holder, named_in, seal
from slicefarm.ledger.client import Ledger
from slicefarm.model.credentials import Credentials, LinkKey
from slicefarm.model.errors import Problem, unavailable

log = logging.getLogger(__name__)

_PREFIX = "proofs/"
_MOST_LOOK_UPS = 8
"""Strangers can cause them, and must not crowd out the store's other calls to the ledger."""
_MOST_FALSE, _FALSE_FOR_S = 10_000, 10.0
"""Nobody has a token before its proof is in the ledger, so remembering a false one delays no true one."""
_PROOF_BYTES, _PROOFS_A_WRITE = 32, 1000
_RETRY_S = 0.2
_COMPLAIN_EVERY = 50


class Proofs:
    def __init__(self, ledger: Ledger, links: list[LinkKey]) -> None:
        self._ledger, self._links = ledger, links
        self._proven: set[bytes] = set()
        self._false_until: dict[bytes, float] = {}
        self._look_ups = asyncio.Semaphore(_MOST_LOOK_UPS)

    async def holder_of(self, token: str) -> Holder | None:
        """None unless the cluster made this token. Raises a 503 if that cannot be known."""
        if not (holder := named_in(token)):
            return None
        shown = _proof(self._links[0], token)
        if self._is_in_doubt(shown):
            async with self._look_ups:
                if self._is_in_doubt(shown):
                    await self._look_up(holder, token, shown)
        return holder if shown in self._proven else None

    def _is_in_doubt(self, shown: bytes) -> bool:
        return shown not in self._proven and self._false_until.get(shown, 0) <= time.monotonic()

    async def _look_up(self, holder: Holder, token: str, shown: bytes) -> None:
        value = await self._read(holder)
        proofs = [value[start : start + _PROOF_BYTES] for start in range(0, len(value), _PROOF_BYTES)]
        if any(hmac.compare_digest(_proof(key, token), proof) for key in self._links for proof in proofs):
            self._proven.add(shown)
            return
        if len(self._false_until) >= _MOST_FALSE:
            self._false_until.clear()
        self._false_until[shown] = time.monotonic() + _FALSE_FOR_S

    async def _read(self, holder: Holder) -> bytes:
        found = (await self._ledger.transact(read=[_key(holder), holder.key])).values
        if holder.key in found and _key(holder) not in found:
            raise unavailable("Stores can check this token once a coordinator of this version has started.")
        return found.get(_key(holder), b"")


async def publish(ledger: Ledger, credentials: list[Credentials], holder: Holder) -> None:
    await ledger.transact(put={_key(holder): _proof_for(credentials, holder)})


async def publish_missing(ledger: Ledger, credentials: list[Credentials]) -> None:
    """For the tokens that were issued by 0.4.0. It tries until the ledger answers."""
    for attempt in itertools.count(1):
        try:
            tokens, published = await ledger.read_prefix(TOKENS_PREFIX), await ledger.read_prefix(_PREFIX)
            holders = map(holder_in, tokens.values())
            missing = [(_key(each), _proof_for(credentials, each)) for each in holders if _key(each) not in published]
            for start in range(0, len(missing), _PROOFS_A_WRITE):
                await ledger.transact(put=dict(missing[start : start + _PROOFS_A_WRITE]))
        except Problem as problem:
            if attempt % _COMPLAIN_EVERY == 0:
                log.warning("Still waiting to let stores check older tokens. %s", problem)
            await asyncio.sleep(_RETRY_S)
        else:
            return


def _key(holder: Holder) -> str:
    return f"{_PREFIX}{holder.group}/{holder.id}"


def _proof_for(credentials: list[Credentials], holder: Holder) -> bytes:
    """Each secret vouches for its own token and for a newer secret's, so a token ends with the secret that made it."""
    pairs = itertools.combinations_with_replacement(credentials, 2)
    return b"".join(_proof(older.links, seal(newer, holder)) for older, newer in pairs)


def _proof(links: LinkKey, token: str) -> bytes:
    """It is keyed, so that a new secret ends the old tokens although their proofs stay."""
    return links.derive(f"proof {token}")
