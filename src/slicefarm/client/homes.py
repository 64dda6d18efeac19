"""Which of a scan's ingest URLs gets the next request."""

from slicefarm.model.api import Accepted

_RUN_BYTES, _RUN_REQUESTS = 32 << 20, 8
"""So much goes to one store before the next has its turn. A worker then fetches those frames in one request."""


class IngestUrls(list[str]):
    def __init__(self, accepted: Accepted) -> None:
        super().__init__(accepted.ingest)
        self._homes, self._run, self._left_bytes = set(self[: accepted.preferred or 0]), "", 0

    def next_among(self, sound: list[str], size_bytes: int) -> str:
        """`sound` are in the order of their turns. The others stand in only while no home is among them."""
        if self._left_bytes <= 0 or self._run not in sound or self._run not in self._homes:
            self._run, self._left_bytes = next(filter(self._homes.__contains__, sound), sound[0]), _RUN_BYTES
        self._left_bytes -= max(size_bytes, _RUN_BYTES // _RUN_REQUESTS)
        return self._run
