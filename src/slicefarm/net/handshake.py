"""The one handshake between nodes. Every request of a node, and its answer, has a header such as

    Slicefarm-Version: 6-7 6 slicefarm 0.10.0

It gives the cluster versions at which the sender can work, the one in force or else 0, and the sender's release. Either
side refuses the other unless both can work at one version, which is not older than the one in force.

The version in force comes from the ledger, and only rises. So a node believes any peer that knows of a higher one.
"""

import functools
import logging
import re
from collections.abc import Callable
from typing import NamedTuple

from slicefarm.model.errors import Problem
from slicefarm.model.recipe import SOFTWARE
from slicefarm.model.versions import KNOWN, Span
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import Bell

VERSION_HEADER = "Slicefarm-Version"
_OFFER = re.compile(r"([0-9]{1,9})-([0-9]{1,9}) ([0-9]{1,9}) ([ -~]{1,100})")


class IncompatibleError(Problem):
    """To its callers, such a peer is as good as down."""


class Offer(NamedTuple):
    span: Span
    in_force: int
    release: str

    def __str__(self) -> str:
        return f"{self.span.oldest}-{self.span.newest} {self.in_force} {self.release}"


@functools.lru_cache(maxsize=16)
def offer_in(header: str | None) -> Offer:
    if found := _OFFER.fullmatch(header or ""):
        return Offer(Span(int(found[1]), int(found[2])), int(found[3]), found[4])
    return Offer(Span(5, 5), 0, "slicefarm 0.8.0 or earlier")


class Handshake:
    """One process's side of it."""

    def __init__(self, span: Span = KNOWN, release: str = SOFTWARE) -> None:
        self.offer = Offer(span, 0, release)
        self.header = str(self.offer)
        self.raised = Bell()
        self._complaints = Complaints(logging.getLogger(__name__))

    @property
    def version(self) -> int:
        """What this node may write and send. It can lag behind the ledger, but is never ahead of it."""
        return max(self.offer.in_force, self.offer.span.oldest)

    def learn(self, in_force: int) -> None:
        if in_force > self.offer.in_force:
            self.offer = self.offer._replace(in_force=in_force)
            self.header = str(self.offer)
            self.raised.ring()

    def check(self, header: str | None, peer: Callable[[], str]) -> None:
        """Raises unless this node can work with the one that sent the header. `peer` gives that one's name."""
        if header == self.header:
            return
        ours, theirs = self.offer, offer_in(header)
        in_force = max(ours.in_force, theirs.in_force)
        if max(in_force, ours.span.oldest, theirs.span.oldest) <= min(ours.span.newest, theirs.span.newest):
            self.learn(in_force)
            return
        name, older = peer(), min(ours, theirs, key=lambda offer: offer.span.newest)
        detail = (
            f"{name} runs {theirs.release}, which works at cluster {theirs.span}, and cannot work with {ours.release}"
            + (f" in a cluster of version {in_force}" if in_force else f", which needs {ours.span}")
            + f". Upgrade the nodes that run {older.release}, as the changelog says."
        )
        self._complaints.add(f"Refusing {name}", detail)
        raise IncompatibleError(503, "unavailable", detail)
