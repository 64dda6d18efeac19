"""A node whose certificate has expired keeps its open connections, and so looks well. But nobody new can call it."""

import asyncio
import contextlib
import logging
import math
import time
from pathlib import Path
from typing import NoReturn

from slicefarm.model.config import Node
from slicefarm.net.complaints import Complaints


class Expiry:
    def __init__(self, node: Node, complaints: Complaints | None = None) -> None:
        """The cluster's own certificates last. A file that cannot be read stops the node when it listens."""
        self._complaints, self._at = complaints or Complaints(logging.getLogger(__name__)), math.inf
        if node.certificate and node.uses_tls:
            from cryptography import x509  # Other nodes start sooner without it.

            with contextlib.suppress(OSError, ValueError):
                certificate = x509.load_pem_x509_certificate(Path(node.certificate).read_bytes())
                self._at = certificate.not_valid_after_utc.timestamp()

    def has_passed(self) -> bool:
        if passed := time.time() > self._at:
            self._complaints.add("Its certificate has expired", "renew it, and restart the node")
        return passed

    async def keep_complaining(self) -> NoReturn:
        while True:
            self.has_passed()
            await asyncio.sleep(1)
