"""The moment at which a scan's clock starts, agreed among its senders."""

import logging
import time

from slicefarm.detector.children import SPAWN
from slicefarm.model.errors import invalid

log = logging.getLogger(__name__)

OPENING_LEAD_S = 1.0
"""A scan is opened only this long before its first frame, since a silent scan loses its reservation."""

_DAY_S = 86_400


class CommonStart:
    """Each of `parties` processes calls this when it is ready, and gets the start as a Unix time.

    Machines are given the start. Processes on one machine need not be: theirs is set once the last is ready.
    """

    def __init__(self, parties: int, given: float | None = None) -> None:
        if given is not None and not abs(given - time.time()) < _DAY_S:
            raise invalid(f"The start, {given}, must be a Unix time within a day of now, which is {time.time():.0f}.")
        self._given = given
        self._all_ready = SPAWN.Barrier(parties)
        self._chosen = SPAWN.RawValue("d")

    def __call__(self) -> float:
        if self._given is not None:
            if (late_s := time.time() - self._given) > 0:
                log.warning("Ready %.1f s after the start. That counts against the cluster, so start later.", late_s)
            return self._given
        if self._all_ready.wait() == 0:
            self._chosen.value = time.time() + OPENING_LEAD_S
        self._all_ready.wait()
        return float(self._chosen.value)
