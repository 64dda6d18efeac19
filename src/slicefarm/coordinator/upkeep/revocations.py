"""The stores remember which of the operator's links were revoked, so that no restored ledger revives one."""

import asyncio
import contextlib

from slicefarm.access.register import Register
from slicefarm.access.tokens import LINK_ID, Holder
from slicefarm.blobs.client import Stores
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.tasks import all_of

_NOTING_S = 0.7


async def note_revoked(stores: Stores, link: Holder) -> None:
    """It does not wait for silent stores, which hear of it when they come back."""

    async def note(store: str) -> bool:
        with contextlib.suppress(Problem, TimeoutError):
            async with asyncio.timeout(_NOTING_S):
                return bool(await stores.revoked_links(store, {(link.group, link.id)}))
        return False

    if not any(await all_of(map(note, stores.members.in_zone("tier")))):
        raise unavailable("The link is revoked, but no store has noted that. Repeat this, or a restore may revive it.")


async def share_revocations(term: Term) -> bool:
    """Tells the ledger and every store of those that any of them has. False if one did not answer."""

    async def exchange(store: str) -> set[tuple[str, str]]:
        try:
            return await term.stores.revoked_links(store, revoked)
        except Problem as problem:
            if problem.status != 404:  # A store of 0.9.0 keeps none.
                raise
            return set()

    revoked, broadcast, register = set[tuple[str, str]](), Broadcast(term.farm.fleet), Register(term.ledger)
    told, all_told = await broadcast.ask("list the revoked links", exchange)
    known = {(each.group, each.id) for each in await register.records(None) if each.revoked_at is not None}
    if not (revoked := {each for each in known if LINK_ID.fullmatch(each[1])}.union(*told.values())):
        return all_told
    await all_of(register.revoke(Holder(*each)) for each in revoked - known)
    return (await broadcast.ask("note the revoked links", exchange))[1] and all_told
