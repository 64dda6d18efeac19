"""One line in the log for each scan, which says where its tail went on this worker."""

import contextlib
import logging
import time
from collections.abc import Callable, Iterator, Mapping
from typing import Literal

from slicefarm.worker.known_scan import KnownScan

log = logging.getLogger(__name__)

EVENT = "scan_timed"
Hop = Literal[
    "heard", "fetched", "added", "searched", "centre", "awaited packed", "awaited stored", "early", "packed", "stored"
]


class Hops:
    def __init__(self) -> None:
        self._last_at: dict[str, dict[Hop, float]] = {}

    def passed(self, scan: KnownScan, hop: Hop) -> None:
        if not scan.placing:  # A series has hundreds of volumes a second.
            self._last_at.setdefault(scan.id, {})[hop] = round(time.time(), 3)

    @contextlib.contextmanager
    def hearing(self, scans: Callable[[], Mapping[str, KnownScan]]) -> Iterator[None]:
        """Around the taking of orders. It logs the scans that they no longer have."""
        uncentred = [scan for scan in scans().values() if scan.settings.center is None]
        ended = {scan.id for scan in scans().values() if not scan.left_s}
        yield
        for scan in (scan for scan in scans().values() if scan.id not in ended):
            self.passed(scan, "heard")
        for scan in uncentred:
            self.passed(scan, "centre")
        for scan_id in self._last_at.keys() - scans().keys():
            if "stored" in (at := self._last_at.pop(scan_id)):
                first = min(at.values())
                text = ", ".join(f"{hop} {at[hop] - first:.2f}" for hop in sorted(at, key=at.__getitem__))
                log.info("The steps of scan %s ended at: %s s.", scan_id, text, extra={"event": EVENT, "hops": at})
