"""Adding up the flaws of a scan's slices.

A flickering beam leaves thousands of runs of frames out of every slice, and mostly the same ones. Only their union is
ever told. So a slice's record keeps only the runs that no earlier one has, and all records together name each frame
once for each reason, however many slices there are.
"""

import re
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from slicefarm.model.recipe import Flaws, LeftOut, Reason
from slicefarm.model.scan import MAX_ANGLES, FrameKind
from slicefarm.model.selection import Run

_SEEN, _UNSEEN = re.compile(b"\1+"), re.compile(b"\0+")
_NONE = Flaws()


class _Union:
    """Of the frames of one kind that were left out for one reason."""

    def __init__(self) -> None:
        self._seen, self.rows = bytearray(MAX_ANGLES), 0
        self._latest: tuple[Run, ...] = ()

    def add(self, some: LeftOut) -> tuple[Run, ...]:
        """Returns the runs that are new."""
        new = () if some.runs == self._latest else tuple(self._mark(some.runs))
        self._latest, self.rows = some.runs, self.rows + some.rows
        return new

    def _mark(self, runs: tuple[Run, ...]) -> Iterator[Run]:
        for first, last in runs:
            if self._seen.find(0, first, last + 1) >= 0:
                for start, stop in [gap.span() for gap in _UNSEEN.finditer(self._seen, first, last + 1)]:
                    self._seen[start:stop] = b"\1" * (stop - start)
                    yield start, stop - 1

    @property
    def runs(self) -> tuple[Run, ...]:
        return tuple((run.start(), run.end() - 1) for run in _SEEN.finditer(self._seen))


class FlawTally:
    def __init__(self) -> None:
        self._counts = Flaws()
        self._unions: dict[tuple[FrameKind, Reason], _Union] = {}
        self._total: Flaws | None = None

    def add(self, flaws: Flaws) -> Flaws:
        """Returns them without the frames that were named before. Adding those instead gives the same total."""
        if flaws == _NONE:
            return flaws
        counts, self._total = self._counts, None
        self._counts = Flaws(
            counts.bad_pixels + flaws.bad_pixels,
            counts.mended_samples + flaws.mended_samples,
            counts.saturated_pixels + flaws.saturated_pixels,
            continued_lines=counts.continued_lines + flaws.continued_lines,
        )
        return replace(flaws, left_out=tuple(map(self._news_in, flaws.left_out))) if flaws.left_out else flaws

    def _news_in(self, some: LeftOut) -> LeftOut:
        if (key := (some.kind, some.reason)) not in self._unions:
            self._unions[key] = _Union()
        return replace(some, runs=self._unions[key].add(some))

    @property
    def total(self) -> Flaws:
        if self._total is None:
            unions = ((key, self._unions[key]) for key in sorted(self._unions))
            self._total = replace(self._counts, left_out=tuple(LeftOut(*key, u.runs, u.rows) for key, u in unions))
        return self._total


def total_flaws(rows: Iterable[Flaws]) -> Flaws:
    tally = FlawTally()
    for flaws in rows:
        tally.add(flaws)
    return tally.total
