"""Keys and tokens. All are derived from the cluster's secret, and none leads back to it or to another."""

import hashlib
import hmac
from typing import Literal

import msgspec

from slicefarm.model.errors import invalid
from slicefarm.model.roles import Role


class Key:
    def __init__(self, text: str) -> None:
        if not text:
            raise invalid("This needs the cluster's own configuration, with the secret. A role's file will not do.")
        self.text = text

    def derive(self, purpose: str) -> bytes:
        return hmac.digest(self.text.encode(), purpose.encode(), "sha256")


class LinkKey(Key):
    def sign(self, link: str) -> str:
        """A signature that opens this one link without a token. It never expires, so clocks do not matter.

        Standbys up to 0.7.0 gave groups such signatures, for the purpose `link`. Those must never work again.
        """
        return self.derive(f"unbound link {link}").hex()


class RoleKey(Key):
    def token_for(self, server: Role, host: str) -> str:
        """It opens the nodes of one role on one host, so a node cannot use elsewhere the tokens that it is shown."""
        return self.derive(f"{server} {host}").hex()


class Credentials(Key):
    """The secret itself, which only the operator and the coordinators have."""

    @property
    def operator_token(self) -> str:
        return self.derive("operator").hex()

    @property
    def links(self) -> LinkKey:
        return LinkKey(self.derive("links").hex())

    def of(self, role: Role) -> RoleKey:
        return RoleKey(self.derive(f"role {role}").hex())


class Keys(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """What the nodes of one role on one host hold in place of the secret."""

    role: Role
    host: str = ""
    """Workers listen nowhere, so all of them share one set of keys."""
    role_key: str
    link_key: str = ""
    """A store checks links with it, and sends readers on to the other copy."""
    other_link_keys: list[str] = []
    """These are accepted too, while the secret is being changed."""
    authority: str = ""
    """The cluster's own, as PEM and without its private key."""
    identity: str = ""
    """A certificate for this host, followed by its private key."""
    callers: dict[str, Role | Literal["operator"]] = {}
    """By the fingerprints of their tokens, which are enough to check a token but not to make one."""

    @property
    def links(self) -> list[LinkKey]:
        """The first one signs."""
        return [LinkKey(text) for text in (self.link_key, *self.other_link_keys)]

    def caller(self, token: str) -> Role | Literal["operator"] | None:
        return self.callers.get(fingerprint(token)) if token.isascii() else None


def fingerprint(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()
