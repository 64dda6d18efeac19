"""Files of shifts and of lenses, as people and programs save them."""

import csv
import math
import re
from collections.abc import Iterator
from pathlib import Path

from slicefarm.model.errors import invalid
from slicefarm.model.lens import MOST_FACTORS, Lens
from slicefarm.sources.files.angle_text import MAX_BYTES, SPELLINGS
from slicefarm.sources.files.contents import reading

_NUMBER = re.compile(r"[-+]?(?:\d+[.,]?\d*|[.,]\d+)(?:e[-+]?\d+)?|[-+]?(?:nan|inf)", re.I | re.A)
_DOWN, _ACROSS = (
    re.compile(rf"\W*(?:d|shift[ _]?)?(?:{names})(?![a-z])", re.I)
    for names in (r"y|v|z|rows?|vert\w*", r"x|u|col\w*|hor\w*")
)
_SHIFTS = "Each line has two numbers: the shift towards higher columns, and that towards higher rows."
_LENS = "Discorpy saves a line for each of xcenter, ycenter, factor0, factor1 and so on, such as `xcenter = 1023.5`."


def read_shifts(path: Path) -> tuple[tuple[float, float], ...]:
    """Titles may come first. If they begin with the rows' shift, so do the lines."""
    shifts, order = list[tuple[float, float]](), 1
    for number, line in _lines(path):
        with reading(path, csv.Error):
            cells = _cells(line)
        if not shifts and not _NUMBER.fullmatch(cells[0]) and not (len(cells) == 2 and _NUMBER.fullmatch(cells[1])):
            order = -1 if len(cells) == 2 and _DOWN.match(cells[0]) and _ACROSS.match(cells[1]) else order
        elif len(cells) != 2:
            raise invalid(f"Line {number} of {path.name}, {line[:40]!r}, has {len(cells)} values. {_SHIFTS}")
        else:
            sideways, along = (_number(cell, number, path) for cell in cells[::order])
            shifts.append((sideways, along))
    if not shifts:
        raise invalid(f"{path.name} has no numbers, from line 1 on. {_SHIFTS}")
    return tuple(shifts)


def read_lens(path: Path) -> Lens:
    names, found, number = ["xcenter", "ycenter", *(f"factor{power}" for power in range(MOST_FACTORS))], {}, 0
    for number, line in _lines(path):
        name, value = re.split(r"$|\s*[=:,;\s]\s*", line, maxsplit=1)
        if (name := name.strip('"').lower()) not in names or name in found:
            what = f"has {name} again" if name in found else "is not known"
            raise invalid(f"Line {number} of {path.name}, {line[:40]!r}, {what}. {_LENS}")
        found[name] = _number(value.strip('"'), number, path)
    if lacking := [name for name in names[: max(3, len(found))] if name not in found]:
        raise invalid(f"{path.name} ends after line {number}, and has no {lacking[0]}. {_LENS}")
    xcenter, ycenter, *factors = (found[name] for name in names[: len(found)])
    return Lens(xcenter, ycenter, tuple(factors))


def _lines(path: Path) -> Iterator[tuple[int, str]]:
    """Those with content, and their numbers."""
    with reading(path, ValueError), path.open("rb") as file:
        content = file.read(MAX_BYTES + 1)
    if len(content) > MAX_BYTES:
        raise invalid(f"{path} is over {MAX_BYTES >> 20} MiB, which is too large.")
    if "\0" in (text := content.decode("utf-8-sig", errors="replace")):
        raise invalid(f"{path.name} is not UTF-8 text. Save it as plain text or CSV, in UTF-8.")
    for number, whole in enumerate(text.translate(SPELLINGS).splitlines(), 1):
        if line := re.split(r"#(?!N/A|[A-Z/0]+[!?])|^\s*%", whole)[0].strip().rstrip(",;\t "):
            yield number, line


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
