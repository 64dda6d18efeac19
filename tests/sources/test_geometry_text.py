"""Files of shifts and of lenses."""

import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.flips import StoredLens
from slicefarm.sources.files.geometry_text import read_lens, read_shifts


@pytest.fixture
def saved(tmp_path):
    def save(text):
        (path := tmp_path / "a.txt").write_bytes(text if isinstance(text, bytes) else text.encode())
        return path

    return save


@pytest.mark.parametrize(
    "text",
    [
        "1.5 -2\n0 0.25\n",
        "1.500000000000000000e+00 -2.000000000000000000e+00\n0.000000000000000000e+00 2.500000000000000000e-01",
        "\ufeffdx,dy\r\n1.5,-2\r\n0,0.25\r\n,\r\n",
        "# Shifts\n#X Y\n\n  1.5\t\u22122  # first\n+0\t.25\t\n\n",
        "columns;rows\n1,5;-2\n0;0,25",
        "Drift of rock, scan 7\n\ndy;dx\npx;px\n-2;1.5\n0.25;0",
        "1,5\t-2\n0\t0,25",
        '"x","y"\n"1,5","-2"\n"0","0,25"',
        'x,y\n"1,5",-2\n0,"0,25"',
        "1.5, -2,\r0, 0.25,\r",
    ],
)
def test_ordinary_ways_of_saving_shifts_work(saved, text):
    assert read_shifts(saved(text)) == ((1.5, -2), (0, 0.25))


@pytest.mark.parametrize("mark", ["", "# ", "% "])
@pytest.mark.parametrize(
    "titles",
    ["dy dx", "dY (px),dX (px)", "Y shift,X shift", "yshift,xshift", "offset_y,offset_x", "Δy;Δx", "rows\tcolumns",
     "columns: dy dx", "Vertical [pixels], Horizontal [pixels]", "deltaY deltaX",
     "Columns: row shift, column shift", "X-ray drift (dy, dx)", "column 2: dx\n# column 1: dy",
     "col 1 = y, col 2 = x", "Axial shift,Lateral shift", "columns: vertical, horizontal"],
)  # fmt: skip
def test_titles_may_put_the_rows_first(saved, mark, titles):
    assert read_shifts(saved(f"{mark}{titles}\n-2 1.5\n")) == ((1.5, -2),)


@pytest.mark.parametrize(
    "titles",
    ["dx (mm),dy (mm)", "dx,dy\num,um", "sx,sy", "# sx sy", "angle,dx", "y,z", "a,b", "# in mm", "# dx dy\ndy,dx",
     "# first the rows' shift, last the columns'", "dx (deg), dy (deg)", "# scan 12, dy, dx",
     "# vertical first", "# dx second, dy first", "# dy\n# dx", "# column 0: dy",
     "dx,dy # mm", "axis0,axis1", "# axis0 axis1", "Inner shift,Outer shift"],
)  # fmt: skip
def test_titles_that_are_not_understood_are_refused(saved, titles):
    with pytest.raises(Problem, match=r"Line \d of a.txt, .* titles that are not understood"):
        read_shifts(saved(f"{titles}\n-2 1.5\n"))


@pytest.mark.parametrize(
    "remark",
    [
        "# my drift",
        "# 240 rows, 2 columns",
        "# pixels of 2 um, by Y. M. Lee",
        "#",
        "# one row for each projection",
        "# x and y from nabu v2025",
        "# X-ray drift",
        "# column 1: dx\n# column 2: dy",
    ],
)
def test_remarks_change_nothing(saved, remark):
    assert read_shifts(saved(f"{remark}\n1.5 -2\n# dy dx\n")) == ((1.5, -2),)


@pytest.mark.parametrize(
    ("text", "why"),
    [
        ("1 2\n\n3\n", "Line 3 of a.txt, '3', has 1 values"),
        ("0,1.5,2\n", "Line 1 .* has 3 values"),
        ("1 2\n3 O\n", "Line 2 of a.txt has 'O'"),
        ("1 2\nnan 4\n", "Line 2 of a.txt has 'nan'"),
        ("1,2\n#N/A,4\n", "Line 2 of a.txt has '#N/A'"),
        ("1,2\n,4\n", "Line 2 of a.txt has ''"),
        ("l.5 2\n1 2\n", "Line 1 of a.txt has 'l.5'"),
        ("first 1 2\n3 4\n", "Line 1 .* has 3 values"),
        ("x y\n", "has no numbers"),
        ("1 2".encode("utf-16"), "not UTF-8"),
    ],
)
def test_other_shifts_are_refused_by_their_line(saved, text, why):
    with pytest.raises(Problem, match=why):
        read_shifts(saved(text))


@pytest.mark.parametrize("between", [" = ", " : ", "=", "\t", ","])
def test_a_lens_is_read_as_discorpy_saves_it(saved, between):
    values = {"xcenter": 1252.18, "ycenter": 1008.9, "factor0": 1.0002, "factor1": -4.2e-07, "factor2": 0}
    text = "".join(f"{name}{between}{value}\r\n" for name, value in values.items())
    assert read_lens(saved(text)) == StoredLens(1252.18, 1008.9, (1.0002, -4.2e-07, 0))


def test_a_lens_is_read_from_discorpys_json(saved):
    text = '{\n "xcenter": 48.3,\n "ycenter": 20,\n "list_fact": [1.0, -2e-4]\n}'
    assert read_lens(saved(text)) == StoredLens(48.3, 20, (1, -2e-4))


@pytest.mark.parametrize(
    ("text", "why"),
    [
        ("xcenter = 1\nycenter = 2\n", "ends after line 2, and has no factor0"),
        ("xcenter = 1\nycenter = 2\nfactor0 = 1\nfactor2 = 0", "has no factor1"),
        ("xcenter = 1\nxcenter = 2\n", "Line 2 .* has xcenter again"),
        ("xcenter = 1 2\n", "Line 1 of a.txt has '1 2'"),
        ("xcenter\n", "Line 1 of a.txt has ''"),
        ("1\n2\n3\n", "Line 1 .* is not known"),
        ("", "has no xcenter"),
        ('{"xcenter": 1, "ycenter": 2}', "JSON.*list_fact"),
        ('{"a":' + "[" * 100_000, "JSON"),
    ],
)
def test_other_lenses_are_refused_by_their_line(saved, text, why):
    with pytest.raises(Problem, match=why):
        read_lens(saved(text))
