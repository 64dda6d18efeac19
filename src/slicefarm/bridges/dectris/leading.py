"""Choosing a scan's flats and darks among the series that came before it. Pure.

A marked series is what it says. An unmarked one is what the user's options say, if it has just the place and the
length that they give, and no other could be meant.
Pixels decide nothing: a test exposure or a still of the sample can be as bright as any flat.
"""

from slicefarm.bridges.dectris.memory import Part, SeriesOptions
from slicefarm.model.scan import FRAME_KINDS, FrameKind

_MOST_UNMARKED = 16


def superseded(waiting: list[Part], given: SeriesOptions) -> list[Part]:
    """The latest marked series of each kind stays, and earlier ones only as far as they fit in the given count."""
    room: dict[FrameKind | None, int] = {None: _MOST_UNMARKED}
    room.update({kind: given.counts.get(kind, 1) for kind in FRAME_KINDS})
    spare, seen = list[Part](), set[FrameKind | None]()
    for part in reversed(waiting):
        room[part.kind] -= len(part.ids) if part.kind else 1
        spare += [part] if part.kind in seen and room[part.kind] < 0 else []
        seen.add(part.kind)
    return spare[::-1]


def in_place(waiting: list[Part], series_id: int, given: SeriesOptions) -> dict[FrameKind, Part]:
    """The unmarked series that lead the projections with this series id."""
    by_id = {part.series_id + part.invalid_after: part for part in waiting}
    lengths = [given.counts.get(kind) for kind in given.before]
    are_alike = len(set(lengths)) < len(lengths)

    def fitting(kind: FrameKind) -> Part | None:
        part = by_id.get(series_id)
        return part if part and (part.kind == kind if part.kind else len(part.ids) == given.counts.get(kind)) else None

    found = dict[FrameKind, Part]()
    for kind in reversed(given.before):
        series_id -= 1
        if part := fitting(kind):
            found[kind] = part
        if part and not are_alike:  # Those that it was taken in place of.
            while fitting(kind):
                series_id -= 1
            series_id += 1
    marked = {part.kind for part in waiting}
    unmarked_lengths = {given.counts.get(kind) for kind in given.before if kind not in marked}
    spare = [part for part in waiting if not part.kind and part not in found.values()]
    # A spare one may be the true flats, and the one in their place a still of the sample.
    has_rival = not given.has_retakes and any(len(part.ids) in unmarked_lengths for part in spare)
    # If darks and flats are equally many, one series more or less would make each pass for the other.
    is_shifted = are_alike and (spare or len(found) < len(lengths))
    return {} if has_rival or is_shifted else {kind: part for kind, part in found.items() if kind not in marked}
