"""A group's token, as text and as a record.

The text names its group and is signed, so a coordinator can tell alone that the cluster made it. Only the ledger knows
whether it is still in force. The ledger never holds the text.
"""

import base64
import hmac
import re
from collections.abc import Iterable
from typing import Annotated, Literal, NamedTuple

import msgspec

from slicefarm.model.credentials import Key

TRUST_S = 2.0
"""For how long a node goes by what the ledger said about a token. A revocation is answered only after this long."""
TOKENS_PREFIX = "tokens/"
LINK_ID, LINK_SALT = re.compile("link-[0-9a-f]{16}"), "link"
"""Those of a link that the operator has made. No token has that salt."""
UNBOUND = "unbound-links"
"""The group under which links are revoked that no token stands behind: those in redirects that answer the operator,
and those that it made up to 0.9.0."""
_SIGNATURE_DIGITS = 64
_UNBOUND_LINK = re.compile("/(?:links|looks|volumes)/[^/]+/([0-9a-f]{64})")

TokenId = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9_-]{0,39}\Z")]
Scope = Literal["full", "read", "metrics"]
"""All that a group may do; only reading its scans; or only `/metrics`."""


class Holder(NamedTuple):
    """Which token, without the power to use it."""

    group: str
    id: str
    salt: str = ""
    """Random, so that an id which the ledger has forgotten gives another token. Those of 0.7.0 have none."""

    @property
    def key(self) -> str:
        return f"{TOKENS_PREFIX}{self.group}/{self.id}"


class TokenRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    label: Annotated[str, msgspec.Meta(max_length=200)] = ""
    """Whom it is for."""
    scope: Scope = "full"
    expires_s: Annotated[float, msgspec.Meta(gt=0, le=1e10)] | None = None


class TokenRecord(msgspec.Struct, frozen=True):
    group: str
    id: str
    label: str
    issued_at: float
    """Unix time, for people. Nothing is decided by it."""
    revoked_at: float | None = None
    scope: Scope = "full"
    expires_at: float | None = None
    """Unix time. Each node goes by its own clock."""


class IssuedToken(TokenRecord, frozen=True, kw_only=True):
    token: str


class TokenList(msgspec.Struct, frozen=True):
    tokens: list[TokenRecord]


def seal(key: Key, holder: Holder, purpose: str = "token") -> str:
    """Text that proves `holder` for this purpose alone. It is safe in a header, a URL and a shell."""
    group = base64.urlsafe_b64encode(holder.group.encode()).decode().rstrip("=")
    named = f"sf.{group}.{holder.id}"
    signed = f"{named}.{holder.salt}" if holder.salt else named
    return f"{named}.{holder.salt}{key.derive(f'holder {signed} {purpose}').hex()}"


def unseal(key: Key, text: str, purpose: str = "token") -> Holder | None:
    """None unless exactly this text was sealed with this key for this purpose."""
    holder = named_in(text)
    return holder if holder and hmac.compare_digest(text, seal(key, holder, purpose)) else None


def unseal_with_any(keys: Iterable[Key], text: str, purpose: str = "token") -> Holder | None:
    return next(filter(None, (unseal(key, text, purpose) for key in keys)), None)


def named_in(text: str) -> Holder | None:
    """Whose the text claims to be. That proves nothing."""
    try:
        _, group, token_id, end = text.split(".")
        holder = Holder(base64.urlsafe_b64decode(group + "==").decode(), token_id, end[:-_SIGNATURE_DIGITS])
        return holder if text.isascii() else None
    except ValueError:
        return None


def unbound_link(signature: str) -> Holder:
    return Holder(UNBOUND, f"link-{signature[:16]}", LINK_SALT)


def edition_of_links(number: int) -> Holder:
    """Revoking it ends all the `UNBOUND` links that were made since the one before it was revoked."""
    return link_in_edition(number, "0" * _SIGNATURE_DIGITS)


def is_edition(holder: Holder) -> bool:
    return holder.group == UNBOUND and bool(re.fullmatch("link-[0-9a-f]{4}0{12}", holder.id))


def link_in_edition(number: int, signature: str) -> Holder:
    return unbound_link(f"{number:04x}{signature}")


def ends_with(signature: str) -> tuple[Holder, Holder]:
    """An `UNBOUND` link itself, and its edition. A plain signature is of the first."""
    if holder := named_in(signature):
        return holder, edition_of_links(int(holder.id.removeprefix("link-")[:4], 16))
    return unbound_link(signature), edition_of_links(0)


def link_in(url: str, group: str) -> Holder | None:
    """None unless it claims to be a link of the operator's, and may be to a scan of that group."""
    if found := _UNBOUND_LINK.search(url):
        return unbound_link(found[1])
    holders = filter(None, map(named_in, re.split("[/?#]", url)))
    return next((each for each in holders if each.group in (group, UNBOUND) and each.salt == LINK_SALT), None)
