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
import time
from collections.abc import Awaitable, Callable

from aiohttp import web
from aiohttp.typedefs import Handler

from slicefarm.access.register import Register
from slicefarm.access.tokens import Holder, Scope, seal, unseal_with_any
from slicefarm.model.credentials import Keys
from slicefarm.model.errors import Problem
from slicefarm.model.looking import signed_text
from slicefarm.net.handshake import Handshake
from slicefarm.net.server import BIND, GROUP, RECHECK, admit_node, bearer_token, is_public, matches, unauthorized

GUARD = web.RequestKey["Guard"]("guard")
HOLDER = web.RequestKey[Holder | None]("holder")
_FOR_EVERY_GROUP = ("/v1/scans", "/v1/events", "/v1/whoami", "/v1/openapi.json")
_SIGNED_LINK = re.compile(r"(?P<start>(?<!/)/(?P<kind>links|looks|volumes)/(?P<link>[^/]+)/)[^/?]+")


class Guard:
    def __init__(
        self, keys: Keys, register: Register, holder_of: Callable[[str], Awaitable[Holder | None]], handshake: Handshake
    ) -> None:
        """`holder_of` tells whose a token is, if the cluster made it."""
        self._keys, self._links, self._register, self._holder_of = keys, keys.links, register, holder_of
        self._handshake = handshake
        self._known: dict[str, Holder | None] = {}
        """By the header that showed them, the tokens that the cluster made. That saves hashing one for each frame."""

    async def __call__(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        return await self.admit(await self._identify(request), request, handler)

    async def admit(self, holder: Holder | None, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Handles a request in the name of a token that has been shown, here or to a standby."""
        request[GUARD], request[HOLDER], request[GROUP] = self, holder, holder.group if holder else None
        if not holder:
            return await handler(request)
        # A sender's liveness probe has no route, and must not wait.
        scope = "full" if request.match_info.http_exception else await self._scope_of(holder)
        if "signature" not in request.match_info and (refusal := _refusal(holder.group, scope, request)):
            raise Problem(403, "forbidden", refusal)
        request[BIND] = lambda url: self._bound(url, holder)
        request[RECHECK] = lambda: self._require_in_force(holder)
        try:
            response = await handler(request)
        except Problem as problem:
            if problem.code != "unavailable":  # A refusal tells of the scan too.
                await self._require_in_force(holder)
            raise
        if not response.prepared and not request.match_info.http_exception:  # It may have been held for minutes.
            await self._require_in_force(holder)
        if location := response.headers.get("Location"):
            response.headers["Location"] = self._bound(location, holder)
        return response

    async def _identify(self, request: web.Request) -> Holder | None:
        """None for those whom nothing limits where they are asking. Raises 401 for strangers."""
        path = request.path
        if "signature" in request.match_info:
            link = signed_text(path.split("/")[1], request.match_info["link"])
            signature = request.match_info["signature"]
            if any(matches(signature, key.sign(link)) for key in self._links):
                return None
            holder = unseal_with_any(self._links, signature, f"link {link}")
        elif path.startswith("/v1/") or path == "/metrics":
            if (shown := request.headers.get("Authorization", "")) in self._known:
                return self._known[shown]
            is_operator = self._keys.caller(token := bearer_token(request)) == "operator"
            holder = None if is_operator else await self._holder_of(token)
            if (is_operator or holder) and shown == f"Bearer {token}":
                self._known[shown] = holder
            if is_operator:
                return None
        else:
            if not is_public(path):
                admit_node(request, self._keys, self._handshake)
            return None
        if not holder:
            raise unauthorized()
        return holder

    async def _require_in_force(self, holder: Holder) -> None:
        await self._scope_of(holder)

    async def _scope_of(self, holder: Holder) -> Scope:
        record = await self._register.in_force(holder)
        if not record or (record.expires_at and time.time() >= record.expires_at):
            fate = "has expired" if record else "was revoked"
            raise unauthorized(f"Token {holder.id} of group {holder.group!r} {fate}. Ask the operator for another.")
        return record.scope

    def _bound(self, location: str, holder: Holder) -> str:
        """Signs a link anew, so that it ends with the holder's token."""

        def signed(found: re.Match[str]) -> str:
            return found["start"] + seal(self._links[0], holder, f"link {signed_text(found['kind'], found['link'])}")

        return _SIGNED_LINK.sub(signed, location)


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
