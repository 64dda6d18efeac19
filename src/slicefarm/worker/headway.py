"""Telling a stage that is stuck from one that is idle or only waiting for its turn on the link."""

import time

_PATIENCE_S = 4.0
_LONGEST_RETRY_GAP_S = 1.5


class Headway:
    """Wrap each try at a transfer in `with`, and call `made` whenever something gets through."""

    def __init__(self) -> None:
        self._trying, self._idle_since = 0, 0.0
        self._since = self._usual_gap_s = 0.0

    def __enter__(self) -> None:
        if self._idle():
            self._since = time.monotonic()
        self._trying += 1

    def __exit__(self, *_: object) -> None:
        self._trying, self._idle_since = self._trying - 1, time.monotonic()

    def made(self) -> None:
        now = time.monotonic()
        self._usual_gap_s += (min(now - self._since, 2 * self._patience_s()) - self._usual_gap_s) / 4
        self._since = now

    def stuck(self) -> bool:
        return not self._idle() and time.monotonic() - self._since > self._patience_s()

    def _patience_s(self) -> float:
        return _PATIENCE_S + 3 * self._usual_gap_s

    def _idle(self) -> bool:
        return not self._trying and time.monotonic() - self._idle_since > _LONGEST_RETRY_GAP_S
