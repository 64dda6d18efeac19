"""The publications that readers were given while no store could save them. The next leader learns of them too."""

from collections import deque
from collections.abc import Mapping

from slicefarm.coordinator.core.writes import Write
from slicefarm.model.records import UNLISTED_PREFIX


class Unlisted:
    def __init__(self, values: Mapping[str, bytes], writes: deque[Write]) -> None:
        found = ((key.split("/"), value) for key, value in values.items() if key.startswith(UNLISTED_PREFIX))
        self.counts = {(parts[1], int(parts[2])): int(value) for parts, value in found}
        """By the scan's id and the volume's number, how many of its first publications the stores must get."""
        self._writes = writes

    def add(self, scan_id: str, number: int, count: int) -> None:
        if count > self.counts.get((scan_id, number), 0):
            self.counts[scan_id, number] = count
            self._writes.append(Write({_key(scan_id, number): b"%d" % count}))

    def saved(self, scan_id: str, number: int, count: int) -> None:
        """A reader may have been given more meanwhile."""
        if self.counts[scan_id, number] == count:
            del self.counts[scan_id, number]
            self._writes.append(Write({}, [_key(scan_id, number)]))


def _key(scan_id: str, number: int) -> str:
    return f"{UNLISTED_PREFIX}{scan_id}/{number}/"
