"""The frames that a scan still lacks. It takes a byte for each, so that a takeover builds it in no time."""

import itertools
from collections.abc import Collection, Iterator, Mapping

from slicefarm.model.scan import FrameKind, slot


class Unsaved(Collection[str]):
    """Their slots, in order of position."""

    def __init__(self, frames: Mapping[FrameKind, range], positions: int = 0) -> None:
        """A re-run has no `frames` of its own, but so many `positions`."""
        self._frames, self._count = frames, sum(map(len, frames.values()))
        self._positions = positions or self._count
        self.lacking = bytearray([1]) * self._count
        self._starts = dict(zip(frames, itertools.accumulate(map(len, frames.values()), initial=0), strict=False))
        self._shifts: dict[str, int] = {kind: self._starts[kind] - frames[kind].start for kind in frames}

    def position(self, slot: str) -> int | None:
        """Of one of the scan's frames, saved or not. None for a slice."""
        kind, _, index = slot.partition("/")
        return self._shifts[kind] + int(index) if kind in self._shifts else None

    @property
    def first_position(self) -> int:
        """The number of frames, if none is lacking."""
        return self.first_from(0)

    def first_from(self, position: int) -> int:
        return found if self._count and (found := self.lacking.find(1, position)) >= 0 else self._positions

    @property
    def masks(self) -> dict[FrameKind, bytes]:
        """A byte for each frame, which is 1 if it is lacking. The projections' begin with `first_projection`."""
        return {kind: bytes(self.lacking[start:][: len(self._frames[kind])]) for kind, start in self._starts.items()}

    @property
    def first_projection(self) -> int:
        return self._frames.get("projections", range(0)).start

    def count_from(self, position: int) -> int:
        return self.lacking.count(1, position)

    def strike(self, *positions: int) -> None:
        for position in positions:
            self._count -= self.lacking[position]
            self.lacking[position] = 0

    def shorten(self, positions: int) -> None:
        """The others will never come."""
        self._count -= self.count_from(positions)
        del self.lacking[positions:]

    def __len__(self) -> int:
        return self._count

    def __contains__(self, slot: object) -> bool:
        return (position := self.position(str(slot))) is not None and bool(self.lacking[position])

    def __iter__(self) -> Iterator[str]:
        places = ((kind, index) for kind, indexes in self._frames.items() if self._count for index in indexes)
        return itertools.starmap(slot, itertools.compress(places, self.lacking))
