"""Who gets past the door of a coordinator or a store.

/ and /page/...        anyone
/links/...             whoever has the link, for as long as the token that asked for it is in force
/v1/scans/GROUP...     that group, and the operator
/v1/scans, /v1/whoami  any group, and the operator. Their handlers go by `request[GROUP]`
other /v1/, /metrics   the operator
all else               nodes
"""

import re

from aiohttp import web
from aiohttp.typedefs import Handler

from slicefarm.access.register import Register
from slicefarm.access.tokens import Holder, seal, unseal
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem
from slicefarm.net.server import GROUP, bearer_token, matches, unauthorized

_FOR_EVERY_GROUP = ("/v1/scans", "/v1/whoami", "/v1/openapi.json")
_SIGNED_LINK = re.compile(r"(?P<start>/links/(?P<link>[^/]+)/)[^/?]+")


class Guard:
    def __init__(self, credentials: Credentials, register: Register) -> None:
        self._credentials, self._register = credentials, register

    async def __call__(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        holder = self._identify(request)
        request[GROUP] = holder.group if holder else None
        if not holder:
            return await handler(request)
        if not request.match_info.http_exception:  # Senders take a store's pulse on no route, and must not wait.
            await self._require_in_force(holder)
        if "signature" not in request.match_info and not _reaches(holder.group, request):
            raise Problem(403, "forbidden", f"This token reaches only the scans of group {holder.group!r}.")
        response = await handler(request)
        if request.method == "GET" and not response.prepared:  # It may have been held for minutes.
            await self._require_in_force(holder)
        if location := response.headers.get("Location"):
            response.headers["Location"] = self._bound(location, holder)
        return response

    def _identify(self, request: web.Request) -> Holder | None:
        """None for those whom nothing limits where they are asking. Raises 401 for strangers."""
        credentials, path = self._credentials, request.path
        if "signature" in request.match_info:
            link = request.match_info["link"]
            given, master, purpose = request.match_info["signature"], credentials.sign(link), f"link {link}"
        elif path.startswith("/v1/") or path == "/metrics":
            given, master, purpose = bearer_token(request), credentials.operator_token, "token"
        elif path == "/" or path.startswith("/page/") or matches(bearer_token(request), credentials.node_token):
            return None
        else:
            raise unauthorized()
        if matches(given, master):
            return None
        if holder := unseal(credentials, given, purpose):
            return holder
        raise unauthorized()

    async def _require_in_force(self, holder: Holder) -> None:
        if not await self._register.in_force(holder):
            raise unauthorized(
                f"Token {holder.id} of group {holder.group!r} was revoked. Ask the operator for another."
            )

    def _bound(self, location: str, holder: Holder) -> str:
        """Signs a link anew, so that it ends with the holder's token."""
        return _SIGNED_LINK.sub(
            lambda found: found["start"] + seal(self._credentials, holder, f"link {found['link']}"), location
        )


def _reaches(group: str, request: web.Request) -> bool:
    if request.path in _FOR_EVERY_GROUP:
        return True
    if not request.path.startswith("/v1/scans/"):
        return False
    if request.match_info.http_exception:  # No handler will run, so this only chooses between 403 and 404.
        return request.path.split("/")[3] == group
    return request.match_info.get("group") == group
