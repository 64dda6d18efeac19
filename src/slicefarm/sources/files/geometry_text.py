"""Files of shifts and of lenses, as people and programs save them."""

import csv
import math
import re
from collections.abc import Iterator
from pathlib import Path

import msgspec

from slicefarm.model.errors import invalid
from slicefarm.model.flips import StoredLens, StoredShifts
from slicefarm.model.lens import MOST_FACTORS
from slicefarm.sources.files.angle_text import MAX_BYTES, SPELLINGS
from slicefarm.sources.files.contents import reading
from slicefarm.sources.files.shift_titles import titles_of

_NUMBER = re.compile(r"[-+]?(?:\d+[.,]?\d*|[.,]\d+)(?:e[-+]?\d+)?|[-+]?(?:nan|inf)", re.I | re.A)
_SHIFTS = "Each line has two numbers: the shift towards higher columns, and that towards higher rows."
_TITLES = (
    "has titles that are not understood. Shifts are in pixels. Write `dx,dy` if the one towards higher columns comes "
    "first, and `dy,dx` if the one towards higher rows does."
)
_LONGEST_TITLE = 1000
_LENS = "Discorpy saves a line for each of xcenter, ycenter, factor0, factor1 and so on, such as `xcenter = 1023.5`."


class _SavedLens(msgspec.Struct):
    xcenter: float
    ycenter: float
    list_fact: tuple[float, ...]


def read_shifts(path: Path) -> StoredShifts:
    """Titles may come first, also as a comment. If they begin with the rows' shift, so do the lines."""
    shifts, orders = list[tuple[float, float]](), set[bool]()
    for number, line, comment in _lines(_text(path)):
        with reading(path, csv.Error):
            cells = _cells(line) if line else []
        if not shifts and not (line and _has_numbers(cells)):
            for text, is_comment in (line, False), (comment, True):
                titles = titles_of(text[:_LONGEST_TITLE], is_comment)
                orders |= {titles.rows_first} if titles.rows_first is not None else set()
                if not titles.is_understood or len(orders) > 1:
                    raise invalid(f"Line {number} of {path.name}, {text[:40]!r}, {_TITLES}")
        elif line and len(cells) != 2:
            raise invalid(f"Line {number} of {path.name}, {line[:40]!r}, has {len(cells)} values. {_SHIFTS}")
        elif line:
            sideways, along = (_number(cell, number, path) for cell in cells[:: -1 if any(orders) else 1])
            shifts.append((sideways, along))
    if not shifts:
        raise invalid(f"{path.name} has no numbers, from line 1 on. {_SHIFTS}")
    return StoredShifts(shifts)


def read_lens(path: Path) -> StoredLens:
    if (text := _text(path)).lstrip().startswith("{"):
        try:
            return StoredLens(*msgspec.structs.astuple(msgspec.json.decode(text, type=_SavedLens)))
        except (msgspec.DecodeError, RecursionError) as error:
            raise invalid(f"{path.name} is not a lens as Discorpy saves it in JSON: {error}.") from None
    names, found, number = ["xcenter", "ycenter", *(f"factor{power}" for power in range(MOST_FACTORS))], {}, 0
    for number, line in ((number, line) for number, line, _ in _lines(text) if line):
        name, value = re.split(r"$|\s*[=:,;\s]\s*", line, maxsplit=1)
        if (name := name.strip('"').lower()) not in names or name in found:
            what = f"has {name} again" if name in found else "is not known"
            raise invalid(f"Line {number} of {path.name}, {line[:40]!r}, {what}. {_LENS}")
        found[name] = _number(value.strip('"'), number, path)
    if lacking := [name for name in names[: max(3, len(found))] if name not in found]:
        raise invalid(f"{path.name} ends after line {number}, and has no {lacking[0]}. {_LENS}")
    xcenter, ycenter, *factors = (found[name] for name in names[: len(found)])
    return StoredLens(xcenter, ycenter, tuple(factors))


def _text(path: Path) -> str:
    with reading(path, ValueError), path.open("rb") as file:
        content = file.read(MAX_BYTES + 1)
    if len(content) > MAX_BYTES:
        raise invalid(f"{path} is over {MAX_BYTES >> 20} MiB, which is too large.")
    if "\0" in (text := content.decode("utf-8-sig", errors="replace")):
        raise invalid(f"{path.name} is not UTF-8 text. Save it as plain text or CSV, in UTF-8.")
    return text.translate(SPELLINGS)


def _lines(text: str) -> Iterator[tuple[int, str, str]]:
    """The number, the content and the comment of each that has either."""
    for number, whole in enumerate(text.splitlines(), 1):
        content, *comment = re.split(r"#(?!N/A|[A-Z/0]+[!?])|^\s*%", whole, maxsplit=1)
        if (line := content.strip().rstrip(",;\t ")) or comment:
            yield number, line, "".join(comment).strip()


def _has_numbers(cells: list[str]) -> bool:
    """Where a line of shifts has them, even if one is mistyped or has a word in front."""
    return bool(_NUMBER.fullmatch(cells[0]) or (len(cells) > 1 and all(map(_NUMBER.fullmatch, cells[1:][-2:]))))


def _cells(line: str) -> list[str]:
    """A comma is a decimal one if something else parts the cells."""
    separator = ";" if ";" in line else "," if re.search(r",\s|\s,|^\S*$", line) else " "
    return [
        cell.strip() for cell in next(csv.reader([" ".join(line.split())], delimiter=separator, skipinitialspace=True))
    ]


def _number(cell: str, line: int, path: Path) -> float:
    if not (_NUMBER.fullmatch(cell) and math.isfinite(number := float(cell.replace(",", ".")))):
        raise invalid(f"Line {line} of {path.name} has {cell[:40]!r}, which is no finite number.")
    return number
