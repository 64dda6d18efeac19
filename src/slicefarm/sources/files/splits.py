"""Stacks that a camera's program has split into files, of which the first has no number.

Micro-Manager writes `rock.ome.tif` and `rock_1.ome.tif`. Others go on with `rock@0001.tif` or `rock-file002.tif`.
"""

import re
from collections.abc import Sequence
from pathlib import PurePath

_ENDING = re.compile(r"(\.ome)?\.tiff?$", re.I)
_TAIL = re.compile(r"(?P<before>[-_ .@#]*\(?(?:file|part|stack|segment|x)?[-_ ]?)(?P<number>[0-9]+)\)?", re.I)
_PART = re.compile(
    r"(?:(?:MM|NDTiff)Stack(?:_.*)?_|(?<![a-z])(?:file|part)[-_ ]?|^data_|_data_(?=[0-9]{6})|@|[0-9]of)[0-9]+$", re.I
)
_SLACK = 0.1
"""Parts are cut at a size in bytes, so the numbers of their pages may differ by this share."""


def may_lead(first: PurePath, rest: Sequence[PurePath]) -> bool:
    """Whether the names of the rest only add a count to the first one's."""
    return all(_tail(first, name) for name in rest)


def follows_at_once(first: PurePath, rest: Sequence[PurePath]) -> bool:
    """`file002` counts the first file too. A bare `_2` may as well follow a `_1` that is lost."""
    tail = _tail(first, rest[0])
    return bool(tail and int(tail["number"]) <= 1 + bool(re.search(r"[a-z(]", tail["before"], re.I)))


def is_named_as_a_part(name: PurePath) -> bool:
    return bool(_PART.search(_ENDING.sub("", name.name)))


def are_parts(last: PurePath, pages: Sequence[int]) -> bool:
    """They are cut at one size, and a rest is left. Repeats of a scan would all be equally long."""
    return may_be_parts(pages) and (pages[-1] < pages[0] or is_named_as_a_part(last))


def may_be_parts(pages: Sequence[int]) -> bool:
    return min(pages[:-1]) >= (1 - _SLACK) * max(pages) > 1


def _tail(first: PurePath, name: PurePath) -> re.Match[str] | None:
    stem, longer = (_ENDING.sub("", str(one)) for one in (first, name))
    tail = _TAIL.fullmatch(longer, len(stem)) if longer.startswith(stem) else None
    return tail if tail and (tail["before"] or not stem[-1].isdigit()) else None
