"""A node whose certificate has expired keeps its open connections, and so looks well. But nobody new can call it."""

import asyncio
import contextlib
import logging
import math
import time
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn

from slicefarm.model.nodes import Node
from slicefarm.net.complaints import Complaints

if TYPE_CHECKING:
    from cryptography.x509 import Certificate


class Expiry:
    def __init__(self, node: Node, authority: str | None, complaints: Complaints | None = None) -> None:
        """The cluster's own certificates last. A file that cannot be read stops the node when it listens."""
        self._complaints, self._at = complaints or Complaints(logging.getLogger(__name__)), math.inf
        if node.certificate and node.uses_tls:
            from cryptography import x509  # Other nodes start sooner without it.

            with contextlib.suppress(OSError, ValueError):
                files = [Path(file).read_bytes() for file in (node.certificate, authority) if file]
                own, *others = x509.load_pem_x509_certificates(b"\n".join(files))
                self._at = _valid_until(own, others)

    def has_passed(self) -> bool:
        if passed := time.time() > self._at:
            self._complaints.add("Its certificate has expired", "renew it or its issuer's, and restart the node")
        return passed

    async def keep_complaining(self) -> NoReturn:
        while True:
            self.has_passed()
            await asyncio.sleep(1)


def _valid_until(certificate: "Certificate", others: list["Certificate"]) -> float:
    """By the chain of issuers that lasts longest, since a renewed authority is often listed beside its old self."""
    is_root = certificate.issuer == certificate.subject
    issuers = [] if is_root else [each for each in others if each.subject == certificate.issuer]
    issuers = [each for each in issuers if _has_signed(each, certificate)] or issuers
    further = [each for each in others if each not in issuers]
    vouched_until = max((_valid_until(each, further) for each in issuers), default=math.inf)
    return min(certificate.not_valid_after_utc.timestamp(), vouched_until)


def _has_signed(issuer: "Certificate", certificate: "Certificate") -> bool:
    """A renewed authority may have the same name and another key."""
    from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm

    try:
        certificate.verify_directly_issued_by(issuer)
    except (InvalidSignature, TypeError, ValueError, UnsupportedAlgorithm):
        return False
    return True
