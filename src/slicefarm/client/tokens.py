"""The operator's requests about groups' tokens."""

import contextlib
import secrets
from collections.abc import AsyncIterator
from urllib.parse import quote

import msgspec

from slicefarm.access.tokens import TRUST_S, IssuedToken, TokenList, TokenRecord, TokenRequest
from slicefarm.client.access import Access
from slicefarm.client.endpoints import Endpoints
from slicefarm.client.retries import Retrier
from slicefarm.model.scan import scan_name
from slicefarm.net.calls import open_session


class Tokens:
    def __init__(self, endpoints: Endpoints) -> None:
        self._endpoints = endpoints

    async def issue(self, group: str, label: str = "") -> IssuedToken:
        """The id is chosen here, so that a repeat after silence cannot make a second token."""
        path, body = f"{_path(group)}/{secrets.token_hex(5)}", msgspec.json.encode(TokenRequest(label))
        return msgspec.json.decode((await self._endpoints.ask("PUT", path, data=body)).body, type=IssuedToken)

    async def records(self, group: str | None = None) -> list[TokenRecord]:
        answer = await self._endpoints.ask("GET", "/v1/tokens" if group is None else _path(group))
        return msgspec.json.decode(answer.body, type=TokenList).tokens

    async def revoke(self, group: str, token_id: str) -> None:
        """Returns once no node accepts the token, or a link that was made for it."""
        await self._endpoints.ask("DELETE", f"{_path(group)}/{quote(token_id, safe='')}", TRUST_S)


@contextlib.asynccontextmanager
async def open_tokens(access: Access, patience_s: float = 30) -> AsyncIterator[Tokens]:
    async with open_session(access.token, authority=access.authority) as session:
        yield Tokens(Endpoints(session, access.endpoints, Retrier(patience_s)))


def _path(group: str) -> str:
    scan_name(group, "any")
    return f"/v1/tokens/{quote(group)}"
