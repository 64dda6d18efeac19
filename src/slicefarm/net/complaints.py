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
        self._latest: dict[str, tuple[float, str]] = {}

    @property
    def recent(self) -> str:
        """The last one that was logged, if that was in the last minute."""
        at, text = next(reversed(self._latest.values()), (-math.inf, ""))
        return text if time.monotonic() - at < _RECENT_S else ""

    def add(self, what: str, cause: object) -> None:
        """`what` names the kind, so it may hold a node's name but not a scan's."""
        if (now := time.monotonic()) >= self._quiet_until.get(what, now):
            self._quiet_until[what] = now + _QUIET_S
            self.withdraw(what)
            self._log.warning("%s: %s", what, cause)
        self._latest.setdefault(what, (now, f"{what}: {cause}"))

    def withdraw(self, what: str) -> None:
        """That works again, so it is no longer `recent`."""
        self._latest.pop(what, None)

    @contextlib.contextmanager
    def noting(self, what: str, kind: type[Exception] = Problem) -> Iterator[None]:
        """Like `contextlib.suppress`, but it leaves a trace."""
        try:
            yield
        except kind as error:
            self.add(what, error)
