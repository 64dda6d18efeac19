"""Logging errors that are survived and tried again, without flooding the log."""

import contextlib
import logging
import math
import time
from collections.abc import Iterator

from slicefarm.model.errors import Problem

_QUIET_S, _RECENT_S = 30.0, 60.0


class Complaints:
    """Logs the first of each kind at once, and then one every half minute for as long as it goes on."""

    def __init__(self, log: logging.Logger) -> None:
        self._log = log
        self._quiet_until: dict[str, float] = {}
        self._latest = -math.inf, ""

    @property
    def recent(self) -> str:
        """The last one that was logged, if that was in the last minute."""
        at, text = self._latest
        return text if time.monotonic() - at < _RECENT_S else ""

    def add(self, what: str, cause: object) -> None:
        """`what` names the kind, so it may hold a node's name but not a scan's."""
        if (now := time.monotonic()) >= self._quiet_until.get(what, now):
            self._quiet_until[what] = now + _QUIET_S
            self._latest = now, f"{what}: {cause}"
            self._log.warning("%s: %s", what, cause)

    @contextlib.contextmanager
    def noting(self, what: str, kind: type[Exception] = Problem) -> Iterator[None]:
        """Like `contextlib.suppress`, but it leaves a trace."""
        try:
            yield
        except kind as error:
            self.add(what, error)
