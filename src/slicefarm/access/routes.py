"""Issuing, listing and revoking tokens. They go straight to the ledger, so a standby answers as well as the leader."""

import itertools
import logging
import secrets
from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web

from slicefarm.access.proofs import publish
from slicefarm.access.register import Register, record_of_link
from slicefarm.access.tokens import (
    LINK_ID,
    UNBOUND,
    Holder,
    IssuedToken,
    TokenId,
    TokenList,
    TokenRequest,
    edition_of_links,
    is_edition,
    seal,
)
from slicefarm.ledger.client import Ledger
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem
from slicefarm.model.scan import scan_name
from slicefarm.model.versions import EDITIONS_OF_LINKS
from slicefarm.net.handshake import Handshake
from slicefarm.net.server import BODY, GROUP, bearer_token, json_response, matches, parse, read_json, unauthorized

log = logging.getLogger(__name__)

_GROUP_PATH = "/v1/tokens/{group:[^/]+}"

NoteRevoked = Callable[[Holder], Awaitable[None]]
"""Leaves word of a revoked link outside the ledger."""


def token_routes(
    credentials: list[Credentials], register: Register, ledger: Ledger, note_revoked: NoteRevoked, handshake: Handshake
) -> list[web.RouteDef]:
    async def put_token(request: web.Request) -> web.Response:
        secret = _callers_secret(request, credentials)
        fresh = _requested_holder(request)._replace(salt=secrets.token_hex(8))
        asked = await read_json(request, TokenRequest) if request.get(BODY) else TokenRequest()
        record, holder = await register.issue(fresh, asked.label, asked.scope, asked.expires_s)
        if record.revoked_at is not None:
            raise Problem(410, "revoked", f"Token {holder.id!r} was revoked, and its id cannot be used again.")
        lasts_s = (record.expires_at or record.issued_at) - record.issued_at
        if (record.label, record.scope) != (asked.label, asked.scope) or abs(lasts_s - (asked.expires_s or 0)) > 1e-4:
            raise Problem(409, "conflict", f"Token {holder.id!r} exists with other settings. Choose another id.")
        await publish(ledger, credentials, holder)
        if new := holder == fresh:
            _log_change("issued", holder)
        issued = IssuedToken(**msgspec.structs.asdict(record), token=seal(secret, holder))
        return json_response(issued, 201 if new else 200)

    async def delete_token(request: web.Request) -> web.Response:
        holder = _requested_holder(request)
        if is_edition(holder) and handshake.version < EDITIONS_OF_LINKS:
            raise Problem(
                409, "conflict", "Nodes of 0.9.0 would go on accepting these links. Run `slicefarm finalize` first."
            )
        record = await register.revoke(holder)
        _log_change("revoked", holder)
        if LINK_ID.fullmatch(holder.id):
            await note_revoked(holder)
        return json_response(record)

    async def get_tokens(request: web.Request) -> web.Response:
        group = _requested_group(request) if "group" in request.match_info else None
        records = await register.records(group)
        if group in (None, UNBOUND):
            ended = {each.id for each in records if each.group == UNBOUND}
            editions = map(edition_of_links, itertools.count())
            records.append(record_of_link(next(each for each in editions if each.id not in ended)))
        return json_response(TokenList(records))

    async def get_whoami(request: web.Request) -> web.Response:
        return json_response({"group": request[GROUP]})

    return [
        web.put(_GROUP_PATH + "/{id}", put_token),
        web.delete(_GROUP_PATH + "/{id}", delete_token),
        web.get(_GROUP_PATH, get_tokens),
        web.get("/v1/tokens", get_tokens),
        web.get("/v1/whoami", get_whoami),
    ]


def _callers_secret(request: web.Request, credentials: list[Credentials]) -> Credentials:
    """What the operator's token obtains must end with it, also while the secret is being changed."""
    for secret in credentials:
        if matches(bearer_token(request), secret.operator_token):
            return secret
    raise unauthorized()


def _requested_group(request: web.Request) -> str:
    scan_name(group := request.match_info["group"], "any")
    return group


def _requested_holder(request: web.Request) -> Holder:
    return Holder(_requested_group(request), parse(request.match_info["id"], TokenId, "A token's id"))


def _log_change(change: str, holder: Holder) -> None:
    fields = {"event": f"token_{change}", "group": holder.group, "token_id": holder.id}
    log.info("Token %s of group %s was %s.", holder.id, holder.group, change, extra=fields)
