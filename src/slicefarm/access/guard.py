"""Who gets past the door of a coordinator or a store.

/ and /page/...        anyone
/links/, /looks/,      whoever has the link, for as long as the token that asked for it is in force
/volumes/
/v1/scans/GROUP...     that group, and the operator. A read-only token may only get, and make links
/v1/scans, /v1/whoami  any group, and the operator. Their handlers go by `request[GROUP]`
/v1/events             the same
other /v1/, /metrics   the operator
/metrics               also a token for that alone
all else               nodes, by their roles
"""

import re
import secrets
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from aiohttp import web
from aiohttp.typedefs import Handler

from slicefarm.access.register import Register
from slicefarm.access.tokens import (
    LINK_SALT,
    UNBOUND,
    Holder,
    Scope,
    ends_with,
    link_in_edition,
    seal,
    unbound_link,
    unseal,
)
from slicefarm.model.credentials import Credentials, Keys, LinkKey, fingerprint
from slicefarm.model.errors import Problem
from slicefarm.model.looking import signed_text
from slicefarm.net.handshake import Handshake
from slicefarm.net.server import BIND, GROUP, RECHECK, admit_node, bearer_token, is_public, matches, unauthorized


class Caller(NamedTuple):
    holder: Holder | None
    """None for those whom nothing limits where they are asking."""
    key: str
    """The fingerprint of the key for its links. So they end with the secret that let it in."""


GUARD = web.RequestKey["Guard"]("guard")
CALLER = web.RequestKey[Caller]("known caller")
_FOR_EVERY_GROUP = ("/v1/scans", "/v1/events", "/v1/usage", "/v1/expiring", "/v1/whoami", "/v1/openapi.json")
_SIGNED_LINK = re.compile(r"(?P<start>(?<!/)/(?P<kind>links|looks|volumes)/(?P<link>[^/]+)/)[^/?]+")


class Guard:
    def __init__(
        self,
        keys: Keys,
        register: Register,
        holder_of: Callable[[str], Awaitable[Holder | None]],
        handshake: Handshake,
        previous: Credentials | None = None,
    ) -> None:
        """`holder_of` tells whose a token is, if the cluster made it. The `previous` secret is about to end."""
        self._keys, self._register, self._holder_of = keys, register, holder_of
        self._handshake, self._previous = handshake, previous
        self._links = {fingerprint(key.text): key for key in keys.links}
        self._anyone = Caller(None, fingerprint(keys.link_key))
        self._known: dict[str, Caller] = {}
        """By the header that showed them, the tokens that the cluster made. That saves hashing one for each frame."""

    async def __call__(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        caller = await self._identify(request)
        if not caller.holder and (signature := request.match_info.get("signature")):
            request[RECHECK] = lambda: self._require_unrevoked(signature)  # Each handler calls it.
        return await self.admit(caller, request, handler)

    async def admit(self, caller: Caller, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Handles a request in the name of a token that has been shown, here or to a standby."""
        holder = caller.holder
        request[GUARD], request[CALLER], request[GROUP] = self, caller, holder.group if holder else None
        if caller is self._anyone:
            return await handler(request)
        if not (key := self._links.get(caller.key)):
            raise unauthorized()

        async def bind(url: str) -> str:
            if not holder:
                await self._register.read_ended_links()
                if signature := request.match_info.get("signature"):  # No ended link is traded for a new one.
                    await self._require_unrevoked(signature)
            return self._bound(url, key, holder)

        request[BIND] = bind
        response = await (self._within_limits(holder, request, handler) if holder else handler(request))
        if (location := response.headers.get("Location")) and not request.path.startswith("/links/"):
            response.headers["Location"] = await bind(location)
        return response

    async def revocable(self, caller: Caller, url: str, scan: str, expires_s: float) -> str:
        """Signs a link that will be handed on. The operator's token cannot be revoked, so its link gets another."""
        if not (holder := caller.holder):
            fresh = Holder(scan.partition("/")[0], f"link-{secrets.token_hex(8)}", LINK_SALT)
            _, holder = await self._register.issue(fresh, f"The operator's link to {scan}", "read", expires_s)
        return self._bound(url, self._links[caller.key], holder)

    async def _within_limits(self, holder: Holder, request: web.Request, handler: Handler) -> web.StreamResponse:
        # A sender's liveness probe has no route, and must not wait.
        scope = "full" if request.match_info.http_exception else await self._scope_of(holder)
        if "signature" not in request.match_info and (refusal := _refusal(holder.group, scope, request)):
            raise Problem(403, "forbidden", refusal)
        request[RECHECK] = lambda: self._require_in_force(holder)
        try:
            response = await handler(request)
        except Problem as problem:
            if problem.code != "unavailable":  # A refusal tells of the scan too.
                await self._require_in_force(holder)
            raise
        if not response.prepared and not request.match_info.http_exception:  # It may have been held for minutes.
            await self._require_in_force(holder)
        return response

    async def _identify(self, request: web.Request) -> Caller:
        """Raises 401 for strangers."""
        path = request.path
        if "signature" in request.match_info:
            link = signed_text(path.split("/")[1], request.match_info["link"])
            return self._by_signature(link, request.match_info["signature"])
        if path.startswith("/v1/") or path == "/metrics":
            if (shown := request.headers.get("Authorization", "")) in self._known:
                return self._known[shown]
            caller = await self._by_token(token := bearer_token(request))
            if shown == f"Bearer {token}":
                self._known[shown] = caller
            return caller
        if not is_public(path):
            admit_node(request, self._keys, self._handshake)
        return self._anyone

    def _by_signature(self, link: str, signature: str) -> Caller:
        for name, key in self._links.items():
            if (holder := unseal(key, signature, f"link {link}")) or matches(signature, key.sign(link)):
                return Caller(None if holder and (holder.group, holder.salt) == (UNBOUND, LINK_SALT) else holder, name)
        raise unauthorized()

    async def _by_token(self, token: str) -> Caller:
        is_operator = self._keys.caller(token) == "operator"
        holder = None if is_operator else await self._holder_of(token)
        if not (is_operator or holder):
            raise unauthorized()
        if (previous := self._previous) and (matches(token, previous.operator_token) or unseal(previous, token)):
            return Caller(holder, fingerprint(previous.links.text))
        return Caller(holder, self._anyone.key)

    def _bound(self, location: str, key: LinkKey, holder: Holder | None) -> str:
        """Signs a link anew, so that it ends with the key and with the holder's token."""

        def signed(found: re.Match[str]) -> str:
            link = signed_text(found["kind"], found["link"])
            signer = holder or self._stand_in(key, link)
            return found["start"] + (seal(key, signer, f"link {link}") if signer else key.sign(link))

        return _SIGNED_LINK.sub(signed, location)

    def _stand_in(self, key: LinkKey, link: str) -> Holder | None:
        """The operator gets the same link for a picture each time, until that is revoked."""
        signature, edition, ended = key.sign(link), self._register.edition, self._register.ended_links
        if not edition and unbound_link(signature).key not in ended:
            return None
        while (holder := link_in_edition(edition, signature)).key in ended:
            signature = key.sign(signature)
        return holder

    async def _require_unrevoked(self, signature: str) -> None:
        await self._register.read_ended_links()
        if any(each.key in self._register.ended_links for each in ends_with(signature)):
            raise unauthorized("This link was revoked. Ask the operator for another.")

    async def _require_in_force(self, holder: Holder) -> None:
        await self._scope_of(holder)

    async def _scope_of(self, holder: Holder) -> Scope:
        record = await self._register.in_force(holder)
        if not record or (record.expires_at and time.time() >= record.expires_at):
            fate = "has expired" if record else "was revoked"
            raise unauthorized(f"Token {holder.id} of group {holder.group!r} {fate}. Ask the operator for another.")
        return record.scope


def _refusal(group: str, scope: Scope, request: web.Request) -> str | None:
    if scope == "metrics":
        return None if request.path == "/metrics" else "This token reaches only /metrics."
    if not _reaches(group, request):
        return f"This token reaches only the scans of group {group!r}. Only the operator's reaches more."
    if scope == "read" and request.method not in ("GET", "HEAD"):
        resource = request.match_info.route.resource  # The path will not do, since a re-run can be named `links`.
        return None if resource and resource.canonical.endswith("/links") else "This token is read-only."
    return None


def _reaches(group: str, request: web.Request) -> bool:
    if request.path in _FOR_EVERY_GROUP:
        return True
    if not request.path.startswith("/v1/scans/"):
        return False
    if request.match_info.http_exception:  # No handler will run, so this only chooses between 403 and 404.
        return request.path.split("/")[3] == group
    return request.match_info.get("group") == group
