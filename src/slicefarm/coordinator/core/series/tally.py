"""Which of a series' projections are saved, or which of its volumes are final. Only the gaps take memory."""

import itertools
from bisect import bisect_right
from collections.abc import Iterator

import msgspec
from msgspec import UNSET, UnsetType

from slicefarm.model.clocks import Moment


class Partial(msgspec.Struct, frozen=True, array_like=True):
    """Of a segment that has begun and is not whole."""

    done: int = 0
    stop: int = 0
    """The number after the highest that is done."""
    records: int = 0


class Tally(msgspec.Struct, dict=True):
    """The fields are stored. The rest is learnt from the segments themselves."""

    size: int
    """Of a segment."""
    limit: int
    """How many there are in all, at most."""
    edges: list[int] = []
    """Where the runs of whole segments start and stop."""
    partial: dict[int, Partial] = {}

    def __post_init__(self) -> None:
        self.masks: dict[int, bytearray] = {}
        """Of the partial segments that this leader has seen, with a 1 for each that is lacking."""

    def extent(self, segment: int) -> range:
        return range(segment * self.size, min(self.limit, (segment + 1) * self.size))

    def segments_of(self, numbers: range) -> range:
        return range(numbers.start // self.size, (numbers.stop - 1) // self.size + 1)

    def is_whole(self, segment: int) -> bool:
        return bisect_right(self.edges, segment) % 2 == 1

    def has_begun(self, segment: int) -> bool:
        return segment in self.partial or self.is_whole(segment)

    def next_unbegun(self, segment: int) -> int:
        while self.has_begun(segment):
            segment = segment + 1 if segment in self.partial else self.edges[bisect_right(self.edges, segment)]
        return segment

    @property
    def begun(self) -> list[int]:
        return [*itertools.chain(*map(range, self.edges[::2], self.edges[1::2])), *self.partial]

    @property
    def unseen(self) -> list[int]:
        return sorted(self.partial.keys() - self.masks.keys()) if len(self.masks) < len(self.partial) else []

    @property
    def done(self) -> int:
        ends = [min(self.limit, edge * self.size) for edge in self.edges]
        return sum(ends[1::2]) - sum(ends[::2]) + sum(each.done for each in self.partial.values())

    def done_in(self, segment: int) -> int:
        return len(self.extent(segment)) if self.is_whole(segment) else self.partial.get(segment, Partial()).done

    @property
    def stop(self) -> int:
        """The number after the highest that is done."""
        whole = min(self.limit, self.edges[-1] * self.size) if self.edges else 0
        return max([whole, *(each.stop for each in self.partial.values())])

    def note(self, segment: int, mask: bytearray, records: int) -> None:
        """The mask is the segment's own. Call this whenever it has changed."""
        done = mask.count(0)
        self.masks[segment] = mask
        self.partial[segment] = Partial(done, segment * self.size + mask.rfind(0) + 1 if done else 0, records)

    def forget(self, segment: int) -> None:
        self.partial.pop(segment, None)
        self.masks.pop(segment, None)

    def note_whole(self, segment: int) -> None:
        self.forget(segment)
        if not self.is_whole(segment):
            self.edges = sorted({*self.edges} ^ {segment, segment + 1})

    def next_lacking(self, number: int, unseen_lack: bool = True) -> int:
        """From this one on. The limit, if there is none."""
        while number < self.limit:
            segment, place = divmod(number, self.size)
            if (mask := self.masks.get(segment)) is not None:
                if (found := mask.find(1, place)) >= 0:
                    return number + found - place
            elif self.is_whole(segment):
                segment = self.edges[bisect_right(self.edges, segment)] - 1
            elif unseen_lack or segment not in self.partial:
                return number
            number = (segment + 1) * self.size
        return self.limit

    def next_done(self, number: int) -> int:
        """From this one on, leaving out unseen segments. The limit, if there is none."""
        while number < self.limit:
            segment, place = divmod(number, self.size)
            if self.is_whole(segment):
                return number
            if (found := self.masks.get(segment, b"").find(0, place)) >= 0:
                return number + found - place
            later = (each for each in (*self.edges[::2], *self.masks) if each > segment)
            number = min(later, default=self.limit) * self.size
        return self.limit

    def gaps(self, numbers: range) -> Iterator[range]:
        """Leaving out unseen segments."""
        start = numbers.start
        while (start := self.next_lacking(start, unseen_lack=False)) < min(self.limit, numbers.stop):
            stop = min(numbers.stop, self.next_done(start), self.extent(start // self.size).stop)
            yield range(start, stop)
            start = stop


class Course(msgspec.Struct):
    """All that the ledger keeps of a series' progress."""

    projections: Tally
    volumes: Tally
    end: int | None = None
    """How many projections it has, once that is known."""
    saved_at: list[Moment] | UnsetType = UNSET
    """The `LastFrame` of its whole segments, which the next leader does not load."""
    final_at: tuple[int, Moment] | UnsetType = UNSET
    """So many volumes were final at that moment."""
    borrowed_frames: int | UnsetType = UNSET
    """How many a re-run's sources had saved when it ended."""
