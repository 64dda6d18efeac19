"""What the lines above a table of shifts say of its two columns. Whatever may be a title is understood or refused."""

import re
from typing import NamedTuple

_MOVE = r"(?:shift|offset|delta|drift|move|motion|disp(?:lacement)?|trans(?:lation)?)s?"
_LETTER = re.compile(rf"(?:d|δ|{_MOVE})?([xuyvz])(?:{_MOVE})?")
_WORD = re.compile(
    rf"(?:d|δ|{_MOVE})?(col(?:umn)?s?|hor\w*|across|sideways|lateral|rows?|vert\w*|down|axial)(?:{_MOVE})?"
)
_PLAIN = re.compile(rf"{_MOVE}|px|pix|pixels?|in|and|then|of|the|d|δ|axis|direction|units?")
_LENGTH = re.compile(r"[nuμcm]m|(?:nano|micro|milli|centi)?met(?:er|re)s?|microns?")
_ORDER = re.compile(r"first|second|last|before|after|left|right|st|nd|swapped|reversed?|inverted|negated")
_HARMLESS = re.compile(
    r"\bx[- ]?rays?\b|^\W*col(?:umn)?s\s*:|\b(?:each|every|one|per|a) (?:row|line)\b|\b[^\W\d]\.(?= )|\bv\d"
    r"|\b\d[\d.]* ?(?:rows|columns|[nuμcm]m)\b"
)
"""Words of a remark that look like a side or a unit, as in `240 rows`, `2 um` or `Y. Lee`."""
_NUMBERED = re.compile(r"\bcol(?:umn)?\.? ?(\d)\b")


class Titles(NamedTuple):
    rows_first: bool | None = None
    """None if the line does not say."""
    is_understood: bool = True


def titles_of(line: str, is_comment: bool) -> Titles:
    """Other lines may be remarks. A comment is taken for one only if it cannot speak against the order or the unit."""
    text = _HARMLESS.sub(" ", line.casefold())
    numbers, words = _NUMBERED.findall(text), re.findall(r"[^\W\d_]+", _NUMBERED.sub(" ", text))
    letters = [match[1] in "yvz" for match in map(_LETTER.fullmatch, words) if match]
    named = [match[1].startswith(("r", "v", "d", "ax")) for match in map(_WORD.fullmatch, words) if match]
    sides = letters if len(set(letters)) == 2 or not named else named
    has_both, is_in_order = len(set(sides)) == 2, sides == sorted(sides)
    if words and all(any(kind.fullmatch(word) for kind in (_LETTER, _WORD, _PLAIN)) for word in words):
        if numbers and len(numbers) == len(sides) and {*numbers} <= {"1", "2"}:
            orders = {(number == "1") == side for number, side in zip(numbers, sides, strict=True)}
            return Titles(min(orders), len(orders) == 1)
        if has_both and not numbers and (is_in_order or sides == sorted(sides, reverse=True)):
            return Titles(sides[0])
        if not sides:  # Programs count the axes either way round.
            return Titles(is_understood="axis" not in words)
    may_differ = bool(numbers) or any(map(_ORDER.fullmatch, words)) or not (is_comment and has_both and is_in_order)
    has_length = any(map(_LENGTH.fullmatch, words)) or (has_both and "m" in words)
    if has_length or _are_twins(words) or (may_differ and any(letters + named)) or (numbers and sides):
        return Titles(is_understood=False)
    cells = re.split(r"[,;\t]+" if re.search(r"[,;\t]", line) else " +", line.casefold())
    phrases = [set(cell.split()) for cell in cells]
    is_a_pair = len(cells) == 2 and (min(map(len, phrases)) < 2 or bool(phrases[0] & phrases[1]))
    return Titles(is_understood=is_comment or not is_a_pair)


def _are_twins(words: list[str]) -> bool:
    """Such as TomoPy's `sx sy`, of which the first is the rows' shift."""
    unknown = [word for word in words if not _LETTER.fullmatch(word)]
    return any("y".join(word.rsplit("x", 1)) in unknown for word in unknown if "x" in word)
