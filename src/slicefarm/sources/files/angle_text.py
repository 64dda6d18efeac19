"""Lists of angles as people type and save them: a column, a row, a table, or a log with `angle: 0.75` on each line."""

import contextlib
import csv
import functools
import itertools
import re
import unicodedata
from collections import Counter
from collections.abc import Collection, Iterable
from dataclasses import replace
from pathlib import Path, PurePath

import numpy as np

from slicefarm.model.errors import Problem, invalid
from slicefarm.sources.files import names
from slicefarm.sources.files.contents import AngleList, reading

MAX_BYTES = 8 << 20

SPELLINGS = str.maketrans("\u2212\u2013\u2010\u2011º˚", "----°°", "\ufeff\u200b\x1a")
_UNIT = re.compile(r"°|(?<![a-z])(?:deg(?=s?\b|_|ree)|m?rad(?=s?\b|_|ian)|grad\b|gon\b)", re.I)
_ANGLE = re.compile(r"angle|theta|θ|omega|tilt|(?<![a-z])(?:rot|phi|ang)", re.I)
_NUMBER = re.compile(r"([-+]?(?:(?:\d+(?:[.,]\d*)?|\.\d+)(?:e[-+]?\d+)?|nan|inf))\s*(?:°|deg\w*|rad\w*)?", re.I)
_LABELLED = re.compile(r'\b(\w+(?:[(\[][\w°]+[)\]])?)"?\s*[:=] *"?((?:[^\s,;|"}]|(?<=\d),(?=\d+(?![\w.,:])))*)')
_COUNTER = re.compile(
    r"(?:(?:index|idx|frame|image|img|proj(?:ections?)?|counter|number|num|no|nr|id|[ink])[ _.]?){1,3}", re.I
)
_COUNTING = re.compile(r"(?:index|idx|count|counter|number|_num|_no|_nr|_id)$", re.I)
_SLIP = re.compile(r"\W*\d+(?:[.,]\d+)?\W*|n/?a|#\S+", re.I)
_SUMMARY = re.compile(r"(?:grand |sub)?total|sum|mean|average", re.I)
_THOUSANDS = re.compile(r"[-+]?[1-9]\d{0,2}[.,]\d{3}")
_GROUPED = re.compile(r'(?<=[";\t])-?\d{1,3}(?:,\d{3}\.|\.\d{3},)\d+|(?<![\d.])\d{1,3}[\xa0\u202f]\d{3}[.,]\d+')
_TIFF = (".tif", ".tiff")

_Lines = dict[int, str]
_Column = tuple[str, str, list[tuple[int, str]]]
"""Its title, the words that may give its unit, and each cell with the number of its line."""


def read_angles(path: Path) -> AngleList:
    with reading(path, ValueError, EOFError):
        with path.open("rb") as file:
            content = file.read(MAX_BYTES + 1)
        if len(content) > MAX_BYTES:
            raise invalid(f"{path} is over {MAX_BYTES >> 20} MiB, which is too large for a list of angles.")
        if path.suffix.lower() == ".npy":
            return AngleList(np.load(path, "r").astype(np.float64).ravel(), "", path.name)
    return parse_angles(content.decode("utf-8-sig", errors="replace"), path.name)


@functools.lru_cache(1)  # A growing folder's list is read at every look.
def parse_angles(text: str, name: str) -> AngleList:
    """Each column that may be the angles and is not constant is a candidate. One is clear alone or after a counter."""
    if "\0" in text:
        raise invalid(f"{name} is not UTF-8 text. Save it as plain text or CSV, in UTF-8.")
    lines, comments = _lines(text)
    try:
        with reading(name, csv.Error):
            found = [_parsed(column, name) for column in _columns(lines, comments, name)]
    except Problem as problem:
        if grouped := _GROUPED.search(text):
            raise invalid(f"{name} has {grouped[0][:40]!r}. Save it without thousands separators.") from problem
        raise
    first, *others = [angles for angles in found if len(set(angles.values)) > 1] or found[:1]
    doubt = f"Cannot tell which column of {name} has the angles. Add a header line that calls just one 'angle'."
    if others and all(_counts(one.values) and one.values[0] in (0, 1) for one in (first, others[0])):
        first, others[0] = sorted((first, others[0]), key=lambda one: one.values[0])  # Either may be the counter.
    elif others and _may_count(first) and (first.values[0] in (0, 1) or not _counts(others[0].values)):
        return replace(others[0], rivals=(*others[1:], first), doubt=doubt if others[1:] else "")
    return replace(first, rivals=tuple(others), doubt=doubt if others else "")


def _may_count(column: AngleList) -> bool:
    return _counts(column.values) and not _is_tilt(column.column.removesuffix(column.name))


def _is_tilt(title: str) -> bool:
    """Some call the rotation so, and others another motor. So it does not rule the other columns out."""
    return "tilt" in title.lower()


def _lines(text: str) -> tuple[_Lines, _Lines]:
    """Those with content, and the comments. A unit is joined to what it follows, and an array loses its brackets."""
    lines, comments = _Lines(), _Lines()
    for number, whole in enumerate(unicodedata.normalize("NFKC", text.translate(SPELLINGS)).splitlines(), 1):
        joined = re.sub(rf"(?i)(?<=[\d.]) (?={_UNIT.pattern})|(?<=[^\W\d]) (?=[(\[][\w°]+[)\]])", "", whole)
        content, *comment = re.split(r"#(?!N/A|[A-Z/0]+[!?])|//|^\s*%", joined, maxsplit=1)
        if content.strip(' \t,;"[]`'):
            lines[number] = re.sub(r"^ *\[+|(?<=[\d.]) *\]+,? *$", "", content).strip(" ")
        elif re.search(r"[\w°]", "".join(comment)):
            comments[number] = comment[0].strip()
    return lines, comments


def _columns(lines: _Lines, comments: _Lines, name: str) -> list[_Column]:
    """Those that are labelled as angles. Or else the table's, and any other labelled numbers."""
    labelled = [column for column in _labelled(lines) if not _COUNTING.search(column[0])]
    angles, table = [column for column in labelled if _ANGLE.search(column[0])], []
    if not all(_is_tilt(title) for title, _, _ in angles):
        return angles
    with contextlib.suppress(*[Problem] * bool(angles)):
        table = _table(lines, comments, name)
    if any(_ANGLE.search(title) for title, _, _ in table):
        return table
    others = [one for one in labelled if one[0][0].isalpha() and all(_NUMBER.fullmatch(cell) for _, cell in one[2])]
    known = [cells for _, _, cells in angles + table]
    return angles + table + [one for one in others if one[2] not in known]


def _labelled(lines: _Lines) -> list[_Column]:
    """A label counts if over a quarter of the lines have it, unlike a title's `first angle: 0`."""
    found: dict[str, list[tuple[int, str]]] = {}
    for number, line in lines.items():
        for label, cell in _LABELLED.findall(line):
            found.setdefault(label, []).append((number, cell))
    return [(label, label, cells) for label, cells in found.items() if len(cells) > max(2, len(lines) / 4)]


def _table(lines: _Lines, comments: _Lines, name: str) -> list[_Column]:
    """The later half of the numbers shows what a usual line looks like. Titles end at the first line that looks so."""
    numbers = [k for k, line in lines.items() for word in re.split(r"[\s,;|\"']", line) if _NUMBER.fullmatch(word)]
    if not (later := list(dict.fromkeys(numbers[len(numbers) // 2 :]))):
        raise invalid(f"{name} has no numbers. It should have one angle on each line.")
    every = dict(sorted((lines | comments).items()))
    separator = _separator(every, later, name)
    rows = {k: _cells(line, separator) for k, line in every.items()}
    usual = Counter(_look(rows[k]) for k in later).most_common(1)[0][0]
    _refuse_loose_signs({k: rows[k] for k in lines}, usual, name)
    start = next(k for k in lines if _is_like(_look(rows[k]), usual))
    above = [k for k in rows if k < start]
    labels = {re.sub(r"\d+", "0", rows[k][0]) for k in lines if k >= start and not usual[0] and _look(rows[k]) == usual}
    while above and above[-1] in lines and _is_slip(rows[above[-1]], usual, separator, labels - {""}):
        start = above.pop()
    remarks = {k for k, line in lines.items() if " " in line and not re.search(r"\d", line) and not any(_look(rows[k]))}
    body = {k: rows[k] for k in lines if k == start or (k > start and k not in remarks)}
    header = _header([rows[k] for k in above], len(usual), separator)
    about, cells = " ".join(every[k] for k in above), [(k, cell) for k, row in body.items() for cell in row]
    if len(body) == 1 or (len(usual) > 1 and _reads_on(list(body.values()))) or len(header) == 1:
        if len(usual) == 1 and _COUNTER.fullmatch(header[0]):
            raise invalid(f"{name} has numbers only under {header[0]!r}, and no angles.")
        return [("", about, cells)]
    for k, row in body.items():
        if row and ((usual[0] and row[0] and not _look(row)[0]) or _SUMMARY.fullmatch(row[0])):
            raise invalid(f"Line {k} of {name}, {lines[k][:40]!r}, is not a projection's. Remove it.")
    numeric = [c for c, is_number in enumerate(usual) if is_number and not _COUNTER.fullmatch(header[c])]
    named = [c for c, title in enumerate(header) if _ANGLE.search(title)]
    named = named or [c for c, title in enumerate(header) if _UNIT.search(title)]
    chosen = [c for c in named if c in numeric] or named or numeric
    if named and all(_is_tilt(header[c]) for c in chosen):
        chosen += [c for c in numeric if c not in chosen]
    leading = [row[0] for row in body.values() if row and row[0].isdecimal()]
    if not chosen or (chosen == [0] and not named and len(leading) == len(body) and _counts(leading)):
        raise invalid(f"{name} seems to have a counter and no angles. Add a header line that calls them 'angle'.")
    body = _by_frame(body, header, usual)
    return [
        (header[c] or f"column {c + 1}", header[c] or about, [(k, "".join(row[c : c + 1])) for k, row in body.items()])
        for c in chosen
    ]


def _refuse_loose_signs(rows: dict[int, list[str]], usual: tuple[bool, ...], name: str) -> None:
    """In `- 90`, the dash may be a sign, or a bullet as in YAML. Bullets are on every line, also before 0 or -90."""
    data = {k: row for k, row in rows.items() if len(row) <= len(usual) + 1 and sum(_look(row)) == sum(usual)}
    loose = {
        k: (sign, cell)
        for k, row in data.items()
        for sign, cell in itertools.pairwise(row)
        if sign in ("-", "+") and _NUMBER.fullmatch(cell)
    }
    dashed = [k for k, (sign, _) in loose.items() if sign == "-"]
    are_bullets = dashed and len(dashed) == sum(k >= dashed[0] or _look(row) == usual for k, row in data.items())
    if dashed and not (are_bullets and any(re.fullmatch(r"-.+|[0.,]+", cell) for _, cell in loose.values())):
        raise invalid(
            f"Line {dashed[0]} of {name} has {' '.join(loose[dashed[0]])[:40]!r}. If the dash is a minus sign, take "
            "out the space after it. If not, take out the dash."
        )


def _by_frame(body: dict[int, list[str]], header: list[str], usual: tuple[bool, ...]) -> dict[int, list[str]]:
    """In the order of the frames, if a column numbers them or names their files. Such a table may have been sorted."""
    for c, is_number in enumerate(usual):
        cells = {PurePath("".join(row[c : c + 1]).replace("\\", "/")): k for k, row in body.items()}
        is_key = _numbers_frames(header[c], cells) if is_number else all(one.suffix.lower() in _TIFF for one in cells)
        if is_key and len(cells) == len(body) and len(names.by_series(list(cells))) == 1:
            ordered = names.in_natural_order(list(cells))
            if not any(map(names.wrap_of, names.counters(ordered))):
                return {cells[cell]: body[cells[cell]] for cell in ordered}
    return body


def _numbers_frames(title: str, cells: Collection[PurePath]) -> bool:
    """A lone letter, such as `I`, may also stand for something that was measured."""
    if not (_COUNTER.fullmatch(title) and all(re.fullmatch(r"\d+(\.0*)?", str(cell)) for cell in cells)):
        return False
    return len(title) > 1 or names.counts_through([float(str(cell)) for cell in cells])


def _separator(lines: _Lines, later: list[int], name: str) -> str:
    """A comma separates cells, unless another mark does or it only ever stands as a decimal comma would."""
    unquoted = " ".join(re.sub(r'"[^"]*"', '""', lines[k]) for k in later)
    if mark := next((mark for mark in ";\t|" if mark in unquoted), None):
        return mark
    words = unquoted.split()
    pairs = [word.split(",") for word in words if "," in word]
    if not all(
        re.fullmatch(r"[-+]?\d+", pair[0]) and "." not in pair[1] and _look(pair) == (True, True) for pair in pairs
    ):
        return ","
    if not len(pairs) == len(words) == len(later) > 1 or any(re.match(r"0\d", second) for _, second in pairs):
        return " "
    titles = [line.split(",") for k, line in lines.items() if k < later[0] and re.search("[A-Za-z]{2}", line)]
    header = titles[-1] if titles and sorted(bool(_ANGLE.search(one)) for one in titles[-1]) == [False, True] else None
    if header and any(_COUNTER.fullmatch(title.strip('" ')) for title in header):
        return ","
    wholes, fractions = zip(*pairs, strict=True)
    if len(set(fractions)) > 1 and (header or _counts(wholes) or (_counts(fractions) and len(set(wholes)) > 1)):
        raise invalid(
            f"Line {later[0]} of {name}, {lines[later[0]][:40]!r}, is either one angle with a decimal comma or a "
            "number and an angle. Use decimal points, or add a header line such as: number,angle"
        )
    return " "


def _cells(line: str, separator: str) -> list[str]:
    cells = [cell.strip().strip("'") for cell in next(csv.reader([line], delimiter=separator, skipinitialspace=True))]
    return list(itertools.dropwhile(lambda cell: not cell, reversed(cells)))[::-1]


def _counts(values: Iterable[float | str]) -> bool:
    return all(float(after) == float(before) + 1 for before, after in itertools.pairwise(values))


def _look(cells: list[str]) -> tuple[bool, ...]:
    return tuple(bool(_NUMBER.fullmatch(cell)) for cell in cells)


def _is_like(look: tuple[bool, ...], usual: tuple[bool, ...]) -> bool:
    """A table's row may end in a remark."""
    return look == usual or (any(look) and all(look)) or (usual[:2] == (True, True) and look[:2] == usual[:2])


def _is_slip(row: list[str], usual: tuple[bool, ...], separator: str, labels: Collection[str]) -> bool:
    """A first angle with a slip in it must not pass for a title, since every other angle would move up by one.

    `labels` are the words that begin the table's later lines, if those do not begin with a number.
    """
    if row and re.sub(r"\d+", "0", row[0]) in labels and not any(map(_ANGLE.search, row[1:])):
        return True
    if labels and len(row) == len(usual) and all(map(_SLIP.fullmatch, itertools.compress(row, usual))):
        return True
    if len(usual) == 1 and len(row) == 1:
        return bool(_SLIP.fullmatch(row[0]))
    return any(look := _look(row)) and look[0] == usual[0] and (separator != " " or (usual[0] and len(usual) > 1))


def _header(above: list[list[str]], width: int, separator: str) -> list[str]:
    """A title for each column, with its unit if those have a line of their own. Titles may be empty."""
    header = above[-1] if above else []
    if (
        len(above) > 1
        and len(above[-2]) >= width
        and _UNIT.search(text := " ".join(header))
        and not _ANGLE.search(text)
    ):
        header = [" ".join(pair) for pair in itertools.zip_longest(above[-2], header, fillvalue="")]
    names_later_column = separator != " " and len(header) > width and any(map(_ANGLE.search, header))
    return header if (len(header) == width or names_later_column) and not any(_look(header)) else [""] * width


def _reads_on(rows: list[list[str]]) -> bool:
    """Whether the numbers go on from line to line in like steps, up or down, as those of one long list do."""
    matches = [_NUMBER.fullmatch(cell) for row in rows for cell in row]
    values = np.array([float(match[1].replace(",", ".")) if match else np.nan for match in matches])
    with np.errstate(all="ignore"):
        steps = np.diff(values) * np.sign(values[-1] - values[0])
        is_counted = len(rows) > 2 and len(rows[0]) == 2 and _counts(values[::2])
        return bool(len(steps) > 1 and not is_counted and 0 < steps.max() < 10 * steps.min())


def _refuse_thousands(cells: list[tuple[int, str]], values: np.ndarray, name: str) -> None:
    """After 990, `1,000` is hardly one degree."""
    marked = np.array([bool(_THOUSANDS.fullmatch(cell.rstrip("°"))) for _, cell in cells])
    if not marked.any() or not np.isfinite(values).all() or (values[~marked] % 1).any():
        return
    if abs(np.diff(np.where(marked, 1000, 1) * values)).max(initial=0) < abs(np.diff(values)).max(initial=0):
        number, cell = cells[int(marked.argmax())]
        raise invalid(f"Line {number} of {name} has {cell!r}, which may have a thousands separator. Take those out.")


def _parsed(column: _Column, name: str) -> AngleList:
    title, about, cells = column
    values = []
    for number, cell in cells:
        if not (match := _NUMBER.fullmatch(cell)):
            raise invalid(f"Line {number} of {name} has {cell[:40]!r} where an angle should be.")
        values.append(float(match[1].replace(",", ".")))
    _refuse_thousands(cells, np.array(values), name)
    words = " ".join([about, *(cell for _, cell in cells)])
    if len(units := sorted({unit.lower().replace("°", "deg") for unit in _UNIT.findall(words)})) > 1:
        raise invalid(f"{name} speaks of both {' and '.join(units)}. Keep only the angles' own unit.")
    return AngleList(np.array(values), "".join(units), name, title and f"{title} of {name}")
