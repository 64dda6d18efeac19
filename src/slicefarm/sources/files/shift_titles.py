"""What the lines above a table of shifts say of its two columns. Whatever may be a title is understood or refused."""

import re
from typing import NamedTuple

_MOVE = r"(?:shift|offset|delta|drift|move|motion|disp(?:lacement)?|trans(?:lation)?)s?"
_LETTER = re.compile(rf"(?:d|δ|{_MOVE})?([xuyvz])(?:{_MOVE})?")
_WORD = re.compile(rf"(?:d|δ|{_MOVE})?(col(?:umn)?s?|hor\w*|across|sideways|rows?|vert\w*|down)(?:{_MOVE})?")
_PLAIN = re.compile(rf"{_MOVE}|px|pix|pixels?|in|and|then|of|the|d|δ|axis|direction|units?")
_LENGTH = re.compile(r"[nuμcm]m|(?:nano|micro|milli|centi)?met(?:er|re)s?|microns?")


class Titles(NamedTuple):
    rows_first: bool | None = None
    """None if the line does not say."""
    is_understood: bool = True


def titles_of(cells: list[str], is_comment: bool) -> Titles:
    """Other lines may be remarks. A comment is taken for one unless it may speak against the usual order or unit."""
    counted = re.sub(r"\d[\d.,]*\s*[^\W\d_]+", " ", " ".join(cells).casefold())  # As in `240 rows`, or `2 um`.
    words = re.findall(r"[^\W\d_]+", counted)
    sides = [match[1] in "yvz" for match in map(_LETTER.fullmatch, words) if match]
    sides = sides or [match[1][0] in "rvd" for match in map(_WORD.fullmatch, words) if match]
    has_both = len(set(sides)) == 2
    has_length = any(map(_LENGTH.fullmatch, words)) or (has_both and "m" in words)
    if all(any(kind.fullmatch(word) for kind in (_LETTER, _WORD, _PLAIN)) for word in words) and words:
        if has_both and sides in (sides[:2] * (len(sides) // 2), sorted(sides), sorted(sides, reverse=True)):
            return Titles(sides[0])
        if not sides:
            return Titles()
    if has_length or (has_both and (sides[0] or not is_comment)) or _are_twins(words):
        return Titles(is_understood=False)
    is_a_pair = len(cells) == 2 and not all(" " in cell for cell in cells)
    return Titles(is_understood=is_comment or not is_a_pair)


def _are_twins(words: list[str]) -> bool:
    """Such as TomoPy's `sx sy`, of which the first is the rows' shift."""
    unknown = [word for word in words if not _LETTER.fullmatch(word)]
    return any("y".join(word.rsplit("x", 1)) in unknown for word in unknown if "x" in word)
