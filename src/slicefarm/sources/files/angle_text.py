"""Lists of angles as people type and save them: a column, a row, or a table with one column of angles."""

import itertools
import re
import unicodedata
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.sources.files.contents import AngleList, listed, reading

MAX_BYTES = 8 << 20

_SPELLINGS = str.maketrans(
    dict.fromkeys("\u2212\u2013\u2010\u2011", "-") | dict.fromkeys("º˚", "°") | dict.fromkeys("\ufeff\u200b\x1a")
)
_UNIT = r"°|deg(?:rees?|s)?|rad(?:ians?|s)?"
_NUMBER = re.compile(rf"([-+]?(?:(?:\d+(?:\.\d*)?|\.\d+)(?:e[-+]?\d+)?|nan|inf))\s*({_UNIT})?", re.I)
_DECIMAL_COMMA = re.compile(rf"([-+]?\d+),(\d+)(?:e[-+]?\d+)?(?:{_UNIT})?", re.I)
_UNIT_IN_HEADER = re.compile(rf"°|(?<![a-z])(?:{_UNIT}|mrad|grad|gon)(?![a-z])", re.I)
_ANGLE_WORD = re.compile(r"angle|theta|θ|omega|tilt|(?<![a-z])(?:rot|phi|ang)", re.I)
_ANGLE_HEADER = re.compile(f"{_ANGLE_WORD.pattern}|{_UNIT_IN_HEADER.pattern}", re.I)
_COUNTER_HEADER = re.compile(
    r"(?:(?:index|idx|frame|image|img|proj\w*|number|num|no|nr|id|step|[ink])[ _.]?){0,3}", re.I
)
_SPOILT_NUMBER = re.compile(r"\W*\d+(?:[.,]\d+)?\W*|n/?a|#\S+", re.I)
_SPACE_BEFORE_UNIT = re.compile(rf"(?<=[\d.]) (?=(?:{_UNIT})(?![a-z]))| (?=[(\[]\S*[)\]])", re.I)


@dataclass(frozen=True)
class _Line:
    number: int
    text: str
    is_comment: bool


def read_angles(path: Path) -> AngleList:
    with reading(path, ValueError, EOFError):
        with path.open("rb") as file:
            content = file.read(MAX_BYTES + 1)
        if len(content) > MAX_BYTES:
            raise invalid(f"{path} is over {MAX_BYTES >> 20} MiB, which is too large for a list of angles.")
        if path.suffix.lower() == ".npy":
            return AngleList(np.load(path, "r").astype(np.float64).ravel(), "", path.name)
    return parse_angles(content.decode("utf-8-sig", errors="replace"), path.name)


def parse_angles(text: str, name: str) -> AngleList:
    if "\0" in text:
        raise invalid(f"{name} is not UTF-8 text. Save it as plain text or CSV, in UTF-8.")
    above, body = _header_and_body(_lines(text))
    if not body:
        raise invalid(f"{name} has no numbers. It should have one angle on each line.")
    decimal_comma = _has_decimal_commas(above, body, name)
    separator = _separator(body, decimal_comma)
    rows = [_cells(line.text, separator) for line in body]
    if decimal_comma:
        rows = [[cell.replace(",", ".") for cell in row] for row in rows]
    header = _header(above, separator, len(rows[0]))
    _refuse_totals(rows, body, name)
    column = _named_column(header, rows, name)
    if column is None and not _is_one_list(rows):
        column = _only_candidate(rows, body, name)
    cells = [
        (line, cell)
        for line, row in zip(body, rows, strict=True)
        for cell in (row if column is None else row[column : column + 1] or [""])
    ]
    values, units = [], set[str]()
    for line, cell in cells:
        if not (match := _NUMBER.fullmatch(cell)):
            raise invalid(f"Line {line.number} of {name} has {cell[:40]!r} where an angle should be.")
        values.append(float(match[1]))
        units.add((match[2] or "").lower())
    described = header[column] if column is not None and column < len(header) else ""
    if not _UNIT_IN_HEADER.search(described) and (column is None or not described):
        described = " ".join(line.text for line in above)
    units = {
        "rad" if unit.startswith("rad") else unit for unit in units | {*_UNIT_IN_HEADER.findall(described.lower())}
    }
    units = {"deg" if unit.startswith(("deg", "°")) else unit for unit in units if unit}
    if len(units) > 1:
        raise invalid(f"{name} speaks of both {' and '.join(sorted(units))}. Keep only the angles' own unit.")
    return AngleList(np.array(values), units.pop() if units else "", name)


def _lines(text: str) -> list[_Line]:
    """Without empty lines, comments at the end of a line, and the brackets of a printed array."""
    lines = []
    for number, whole in enumerate(unicodedata.normalize("NFKC", text.translate(_SPELLINGS)).splitlines(), 1):
        content, *comment = re.split(r"#(?!N/A|[A-Z/0]+[!?])|//|^\s*%", whole, maxsplit=1)
        is_comment = not content.strip(' \t,;"')
        kept = _SPACE_BEFORE_UNIT.sub("", "".join(comment) if is_comment else content)
        kept = re.sub(r"^ *\[+|(?<=[\d.]) *\]+,? *$", "", kept).strip(" ")
        if kept.strip(' \t,;"[]'):
            lines.append(_Line(number, kept, is_comment))
    return lines


def _header_and_body(lines: list[_Line]) -> tuple[list[_Line], list[_Line]]:
    """Titles and headers are the first lines that have words, unless they look like a typical line.

    A first angle with a slip in it must not pass for a title, since every other angle would move up by one.
    """
    content = [line for line in lines if not line.is_comment]
    typical = content[len(content) * 2 // 3].text if content else ""
    for index, line in enumerate(content):
        if _starts_body(line.text, content[index - 1].text if index else "", typical):
            return [above for above in lines if above.number < line.number], content[index:]
    return lines, []


def _starts_body(text: str, before: str, typical: str) -> bool:
    look, usual = _look(text), _look(typical)
    if any(look) and (all(look) or look == usual or _look(_with_points(text)) == _look(_with_points(typical))):
        return True
    under_header = _ANGLE_HEADER.search(before) and _look(before) == [False] * len(usual)
    has_number = re.search(r"(?<![\w:/.-])-?\d(?!\d*[-/:]\d)", text)  # But not a date or a time.
    return bool((under_header and has_number and len(look) <= len(usual) + 1) or _SPOILT_NUMBER.fullmatch(text))


def _header(above: list[_Line], separator: str, width: int) -> list[str]:
    """The columns' names, with their units if those have a line of their own."""
    rows = [_cells(line.text, separator) for line in above if re.search(r"[\w°]", line.text)]
    header = rows[-1] if rows else []
    is_units = any(map(_UNIT_IN_HEADER.search, header)) and not any(map(_ANGLE_WORD.search, header))
    if is_units and len(rows) > 1 and len(header) <= len(rows[-2]) == width:
        header = [" ".join(pair).strip() for pair in itertools.zip_longest(rows[-2], header, fillvalue="")]
    return [] if separator == " " and len(header) != width else header  # Otherwise the words are a title's.


def _refuse_totals(rows: list[list[str]], body: list[_Line], name: str) -> None:
    if len(rows) > 2 and _numbers(rows[0][:1] + rows[1][:1]) and any(rows[-1][:1]) and not _numbers(rows[-1][:1]):
        raise invalid(f"Line {body[-1].number} of {name}, {body[-1].text[:40]!r}, is not a projection's. Remove it.")


def _with_points(text: str) -> str:
    return re.sub(r"(?<=\d),(?=\d)", ".", text)


def _look(text: str) -> list[bool]:
    return [bool(_NUMBER.fullmatch(word)) for word in re.findall(r"[^\s,;|\"']+", text)]


def _has_decimal_commas(above: list[_Line], body: list[_Line], name: str) -> bool:
    if any(re.search(r'"[-+]?\d+,\d[^",]*"', line.text) for line in body):
        return True
    words = [word for line in body for word in re.findall(r"[^\s;|]+", line.text)]
    pairs = [_DECIMAL_COMMA.fullmatch(word) for word in words if "," in word]
    if not pairs or not all(pairs):
        return False
    if len(words) > len(body):
        return True
    wholes, fractions = zip(*(pair.group(1, 2) for pair in pairs if pair), strict=True)
    if len(pairs) < len(body) or len(set(fractions)) < 2 or any(re.match("0.", part) for part in fractions):
        return True
    counts_up, has_header = _is_counter(list(map(float, wholes))), bool(above) and _is_pair_header(above[-1].text)
    if counts_up and has_header and _COUNTER_HEADER.fullmatch(_cells(above[-1].text, ",")[0]):
        return False
    if has_header or counts_up:
        raise invalid(
            f"Line {body[1].number} of {name}, {body[1].text[:40]!r}, is either one angle with a decimal comma or a "
            "number and an angle. Use decimal points, or add a header line such as: number,angle"
        )
    return True


def _is_pair_header(text: str) -> bool:
    """As in `frame,angle`, but not `Angle, degrees`."""
    titles = _cells(text, ",")
    return len(titles) == 2 and sum(bool(_ANGLE_HEADER.search(title)) for title in titles) == 1


def _separator(body: list[_Line], decimal_comma: bool) -> str:
    unquoted = "".join(re.sub(r'"[^"]*"', "", line.text) for line in body)
    quoted_commas = decimal_comma and any('"' in line.text for line in body) and not re.search(r"\d,\d+$", unquoted)
    candidates = ";\t|" if decimal_comma and not quoted_commas else ";\t|,"
    return next((mark for mark in candidates if mark in unquoted), " ")


def _cells(text: str, separator: str) -> list[str]:
    pieces, cells = text.split('"'), [""]
    for index, piece in enumerate(pieces):  # Odd pieces are inside quotes.
        first, *others = [piece] if index % 2 else piece.split(separator)
        cells[-1] += first
        cells += others
    cells = [cell.strip().strip("'") for cell in cells]
    if separator == " ":
        return [cell for cell in cells if cell]
    while cells and not cells[-1]:
        cells.pop()
    return cells


def _named_column(header: list[str], rows: list[list[str]], name: str) -> int | None:
    width = max(map(len, rows))
    if width > len(header) or (width > 1 and _is_ascending_list(rows)):  # What looked like a header is a title.
        return None
    named = [column for column, title in enumerate(header) if _ANGLE_WORD.search(title)]
    named = named or [column for column, title in enumerate(header) if _UNIT_IN_HEADER.search(title)]
    if width == 1:
        if header[0] and _COUNTER_HEADER.fullmatch(header[0]):
            raise invalid(f"{name} has numbers only under {header[0]!r}, and no angles.")
        return None
    filled = [column for column in named if any(_numbers(row[column : column + 1]) for row in rows)]
    if len(filled) > 1:
        raise invalid(f"{name} has several columns of angles: {listed(header[k] for k in filled)}. Keep only one.")
    return next(iter(filled or named), None)


def _is_one_list(rows: list[list[str]]) -> bool:
    return len(rows) == 1 or all(len(row) <= 1 for row in rows) or _is_ascending_list(rows)


def _is_ascending_list(rows: list[list[str]]) -> bool:
    """Several numbers on each line, which read on from line to line in like steps, up or down."""
    if (values := _numbers([cell for row in rows for cell in row])) is None or len(values) < 3:
        return False
    if all(len(row) == 2 for row in rows) and len(rows) > 2 and _is_counter(values[::2]):
        return False
    with np.errstate(all="ignore"):
        steps = np.diff(values) * np.sign(values[-1] - values[0])
        return bool(steps.min() > 0 and steps.max() < 10 * steps.min())


def _only_candidate(rows: list[list[str]], body: list[_Line], name: str) -> int:
    """The one column of numbers that is neither constant nor the lines' own numbering."""
    for line, row in zip(body, rows, strict=True):
        if len(row) != len(rows[0]):
            raise invalid(
                f"Line {line.number} of {name}, {line.text[:40]!r}, has other columns than the first angle's."
            )
    columns = {k: values for k, cells in enumerate(zip(*rows, strict=True)) if (values := _numbers(list(cells)))}
    varying = [column for column, values in columns.items() if len(set(values)) > 1]
    if len(varying) > 1 and _is_counter(columns[varying[0]]):
        del varying[0]
    elif len(varying) == 1 and len(columns) < len(rows[0]) and _is_counter(columns[varying[0]]) and varying == [0]:
        varying.clear()  # The angles are more likely in a column that has a slip in it.
    if len(varying) != 1:
        raise invalid(f"Cannot tell which column of {name} has the angles. Add a header line that calls it 'angle'.")
    return varying[0]


def _numbers(cells: list[str]) -> list[float] | None:
    matches = [_NUMBER.fullmatch(cell) for cell in cells]
    return [float(match[1]) for match in matches if match] if all(matches) else None


def _is_counter(values: list[float]) -> bool:
    return values[0].is_integer() and all(value == values[0] + index for index, value in enumerate(values))
