"""The packed bands that a worker has fetched, kept in case it needs them again. Pure, but for the clock.

A band is found by its scan, its frame's slot and digest, and its rows. Each row's checksum covers the last three, and
is checked whenever the row is handed out. So no fault in here can give other pixels than a store would.
Nothing may count on a band being kept: a cache is not a copy.
"""

import logging
import time
from collections import OrderedDict
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from slicefarm.blobs.bands import Band, is_sound, row_shape, some_rows
from slicefarm.model.segments import is_inner, outer_id
from slicefarm.worker.known_scan import KnownScan

log = logging.getLogger(__name__)

KEPT_S = 900
"""Since their last use. A re-run usually comes within ten minutes."""
MOST_SCANS = 24
"""Each report names them all."""
_ENTRY_BYTES = 500
"""What the interpreter needs for each band."""
_NEARLY_ALL = 0.9


@dataclass(eq=False)
class _Shelf:
    """The same rows of some frames of one scan, or of one segment of a series."""

    owner_id: str
    rows: range
    frames: int
    """So many make the whole scan."""
    bands: OrderedDict[str, Band] = field(default_factory=OrderedDict)


class BandCache:
    def __init__(self, room_bytes: Callable[[], float] = lambda: 0) -> None:
        self.size_bytes, self._room_bytes = 0, room_bytes
        self._shelves: dict[str, dict[range, _Shelf]] = {}
        """By the id of the frames' owner, and then by their rows."""
        self._used_s: OrderedDict[_Shelf, float] = OrderedDict()
        """The longest unused comes first."""

    def put(self, scan: KnownScan, rows: range, owner_id: str, name: str, band: Band) -> None:
        shelves = self._shelves.setdefault(owner_id, {})
        shelf = shelves.get(rows) or shelves.setdefault(rows, _Shelf(owner_id, rows, scan.settings.frames))
        if name not in shelf.bands:
            shelf.bands[name] = band
            self.size_bytes += len(band) + _ENTRY_BYTES
        self._use(shelf)

    def holds(self, scan: KnownScan, rows: range, position: int) -> bool:
        return sum(len(run) for _, run in self._runs(scan, rows, position)) == len(rows)

    def get(self, scan: KnownScan, rows: range, positions: Iterable[int]) -> dict[int, Band]:
        """By position, of the frames for which all these rows are kept and sound."""
        bands = dict[int, Band]()
        for position in positions:
            runs = list(self._runs(scan, rows, position))
            is_whole = sum(len(run) for _, run in runs) == len(rows)
            if is_whole and all(parts := [self._checked(scan, position, shelf, run) for shelf, run in runs]):
                bands[position] = parts[0] if len(parts) == 1 else b"".join(parts)
        return bands

    def longest_run(self, scan: KnownScan, rows: range, positions: Sequence[int]) -> range:
        """Of these rows, that one shelf has for all these frames."""
        for shelf, run in sorted(self._runs(scan, rows, positions[0]), key=lambda each: -len(each[1])):
            if all(scan.blob_name(position) in shelf.bands for position in positions):
                return run
        return range(0)

    def whole_rows(self) -> dict[str, list[tuple[int, int]]]:
        """For each scan or series that it has any band of: the ranges of rows that it has of nearly all frames."""
        kept = {outer_id(owner_id): list[tuple[int, int]]() for owner_id in self._shelves}
        for shelf in self._used_s:
            if not is_inner(shelf.owner_id) and len(shelf.bands) >= _NEARLY_ALL * shelf.frames:
                kept[shelf.owner_id].append((shelf.rows.start, shelf.rows.stop))
        return kept

    def forget(self, scan_ids: Container[str]) -> None:
        for shelf in [shelf for shelf in self._used_s if outer_id(shelf.owner_id) in scan_ids]:
            self._remove(shelf)

    def forget_the_stale(self) -> None:
        since_s = time.monotonic() - KEPT_S
        for shelf in [shelf for shelf, used_s in self._used_s.items() if used_s < since_s]:
            self._remove(shelf)
        newest_first = dict.fromkeys(outer_id(shelf.owner_id) for shelf in reversed(self._used_s))
        self.forget(set(list(newest_first)[MOST_SCANS:]))

    def fit(self) -> None:
        """Shrinks to its room. A scan is summed again from its first frame on, and a series needs its newest ones."""
        room_bytes = self._room_bytes()
        while self.size_bytes > room_bytes:
            shelf = next(iter(self._used_s))
            self._drop(shelf, next(iter(shelf.bands) if is_inner(shelf.owner_id) else reversed(shelf.bands)))

    def _runs(self, scan: KnownScan, rows: range, position: int) -> Iterator[tuple[_Shelf, range]]:
        """Those of these rows that are kept, in order, each from the shelf that reaches furthest."""
        if not (shelves := self._shelves.get(scan.owner_id(position))):
            return
        name, start = scan.blob_name(position), rows.start
        having = [each for each in shelves.values() if each.rows.start < rows.stop and name in each.bands]
        while start < rows.stop and (having := [each for each in having if each.rows.stop > start]):
            start = max(start, min(each.rows.start for each in having))
            shelf = max((each for each in having if start in each.rows), key=lambda each: each.rows.stop)
            yield shelf, range(start, start := min(rows.stop, shelf.rows.stop))

    def _checked(self, scan: KnownScan, position: int, shelf: _Shelf, rows: range) -> Band:
        """Empty if it is damaged."""
        band, shape = shelf.bands[name := scan.blob_name(position)], row_shape(scan.settings)
        band = band if rows == shelf.rows else some_rows(band, shape, rows.start - shelf.rows.start, len(rows))
        if is_sound(name, shape, rows, band):
            self._use(shelf)
            return band
        log.warning("A kept band of %s was damaged in memory.", name, extra={"event": "kept_band_damaged"})
        self._drop(shelf, name)
        return b""

    def _use(self, shelf: _Shelf) -> None:
        self._used_s[shelf] = time.monotonic()
        self._used_s.move_to_end(shelf)

    def _drop(self, shelf: _Shelf, name: str) -> None:
        self.size_bytes -= len(shelf.bands.pop(name)) + _ENTRY_BYTES
        if not shelf.bands:
            self._remove(shelf)

    def _remove(self, shelf: _Shelf) -> None:
        self.size_bytes -= sum(map(len, shelf.bands.values())) + _ENTRY_BYTES * len(shelf.bands)
        del self._used_s[shelf], self._shelves[shelf.owner_id][shelf.rows]
        if not self._shelves[shelf.owner_id]:
            del self._shelves[shelf.owner_id]
