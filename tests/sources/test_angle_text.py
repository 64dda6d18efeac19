import contextlib

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from slicefarm.model.errors import Problem
from slicefarm.sources.files.angle_text import MAX_BYTES, parse_angles, read_angles

ANGLES = [-1.5, 0, 1.5, 3]
LOG = list(enumerate(ANGLES))


@pytest.mark.parametrize(
    ("text", "units"),
    [
        ("-1.5\n0\n1.5\n3", ""),
        ("\n -1.5 \r\n\r\n+0.\r1.5e0\r\n3.000\r\n\x1a", ""),
        ("\u22121.5\n0\xa0\n1.5\n3\n", ""),
        ("-1,5\n0\n1,5\n3\n", ""),
        ('"-1,5"\n0\n"1,5"\n3\n', ""),
        ("-1.5 0 1.5 3", ""),
        ("-1.5,0,1.5,3,", ""),
        ("-1.5, 0,\n1.5, 3", ""),
        ("-1,5; 0; 1,5; 3", ""),
        ("[-1.5  0.   1.5\n  3. ]", ""),
        ("[\n  -1.5,\n  0,\n  1.5,\n  3\n]", ""),
        ("-1.5,,\n0,,\n1.5,,\n3,,\n,,\n", ""),
        ("-1.5°\n0 °\n1.5 deg\n3º\n", "deg"),
        ("# Scan 42, in radians\n-1.5  # first\n0\n# half way\n1.5\n3\n", "rad"),
        ("Scan 42\n2024-01-31\n\nAngle (deg)\n-1.5\n0\n1.5\n3\n", "deg"),
        ("theta [rad]\n-1.5\n0\n1.5\n3\n", "rad"),
        ("1 -1.5\n2 0\n3 1.5\n4 3\n", ""),
        ("0\t-1,5\n1\t0\n2\t1,5\n3\t3\n", ""),
        ("0,-1.5\n1,0\n2,1.5\n3,3\n", ""),
        (",0\n0,-1.5\n1,0\n2,1.5\n3,3\n".replace(",0\n", ",theta\n", 1), ""),
        ("p_0.tif -1.5\np_1.tif 0\np_2.tif 1.5\np_3.tif 3\n", ""),
        ("# frame angle (deg) time\n0 -1.5 7.1\n1 0 7.3\n2 1.5 7.4\n3 3 7.9\n", "deg"),
        ("Nr;Zeit;Winkel [°]\n1;0,1;-1,5\n2;0,4;0\n3;0,6;1,5\n4;0,9;3\n", "deg"),
        ('file,angle_deg,note\na,"-1,5",\nb,0,"so, so"\nc,"1,5",\nd,3,\n', "deg"),
        ("frame,angle,time\n,deg,s\n1,-1.5,7\n2,0,9\n3,1.5,12\n4,3,13\n", "deg"),
        ("\uff0d\uff11\uff0e\uff15\n0\n1.5\n3\n", ""),
        ("n,angle,note\n0,-1.5,start of the scan\n1,0,ok\n2,1.5,ok\n3,3,ok\n", ""),
        ("0 -1.5 the first of 4\n1 0\n2 1.5\n3 3\n", ""),
        ("-1.5\n0\nthe beam was refilled here\n1.5\n3\n", ""),
        (",0\n0,-1.5\n1,0\n2,1.5\n3,3\n", ""),
        ("start angle: 7\n" + "".join(f"[10:15:0{k}] image {k} theta = {a} deg I0=9{k}\n" for k, a in LOG), "deg"),
        ("".join(f"10:15,Projection,{k},angle: {a},monitor: 5{k}\n" for k, a in LOG), ""),
        ("".join(f"Nr: {k}; Rotation (rad): {a}; I: 7\n".replace(".", ",") for k, a in LOG), "rad"),
        ("".join(f'{{"frame": {k}, "angle": {a}}}\n' for k, a in LOG), ""),
        ("sep=;\nframe;rotation\n1;-1.5\n2;0\n3;1.5\n4;3\n", ""),
    ],
)
def test_lists_as_people_save_them(text, units):
    angles = parse_angles(text, "a.txt")
    assert (angles.values.tolist(), angles.units) == (ANGLES, units)


@pytest.mark.parametrize(
    ("text", "angles"),
    [
        ("0,0\n1,0\n2,0\n", [0, 1, 2]),
        ("0,000\n1,005\n2,010\n", [0, 1.005, 2.01]),
        ("number,angle\n0,0\n1,2\n2,4\n", [0, 2, 4]),
        ("1 0\n2 1\n3 2\n", [0, 1, 2]),
        ("0 a.tif\n3 b.tif\n6 c.tif\n", [0, 3, 6]),
        ("Number of angles: 3\na.tif 1 7 0.5\nb.tif 2 7 2.5\nc.tif 3 7 4.5\n", [0.5, 2.5, 4.5]),
        ("- 0.0\n- 1.5\n- 3.0\n", [0, 1.5, 3]),
        ("- -1.5\n- 1.5\n- 4.5\n", [-1.5, 1.5, 4.5]),
        ("a.tif 0\nb.tif 1\nc.tif 2\n", [0, 1, 2]),
    ],
)
def test_whole_numbers_beside_commas_and_counters(text, angles):
    assert parse_angles(text, "a.txt").values.tolist() == angles


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("", "no numbers"),
        ("angles\n", "no numbers"),
        ("0\n1\n2O\n3\n", "Line 3 of a.txt has '2O'"),
        ("0\n1\n2\n3\n4\n5\nTotal\n", "Line 7"),
        ("[0. 1. ... 179.]", "'...'"),
        ("n,angle\n0,0.5\n1,\n2,1.5\n3,2\n", "Line 3"),
        ("0,0.5\n1,x\n2,1.5\n3,2.5\n", "Line 2 of a.txt has 'x'"),
        ("0,a.tif\n1,b.tif\n2,c.tif\n", "a counter and no angles"),
        ("frame,file,angle,note\n0,a_0.tif,,rock\n1,a_1.tif,2,rock\n2,a_2.tif,4,rock\n", "Line 2"),
        ("0\t(3)\t7\n1\t(1)\t9\n2\t1\t8\n3\t3\t7\n4\t5\t9\n", "Line 1"),
        ("-90,1\n-92,2\n-94,3\n-96,4\n", "decimal comma"),
        ("0\n1\nnot taken\n2x\n3\n", "Line 4"),
        ("time,angle\n7.1,\n7.3,\n7.9,\n", "Line 2"),
        ("n=0 angle=0\nn=1 angle=\nn=2 angle=4\nn=3 angle=6\n", "Line 2"),
        ("0\n1\n#N/A\n3\n", "Line 3"),
        ("0,0\n1,2\n2,4\n", "either one angle with a decimal comma or a number and an angle"),
        ("angle\nn/a\n1\n2\n3\n", "Line 2"),
        ("(1.5)\n0\n1.5\n3\n", "Line 1"),
        ("n,file,angle\n0,a,about 0\n1,b,2\n2,c,4\n3,d,6\n", "Line 2"),
        ("index\ttheta\n0\t\n1\t\n2\t\n", "Line 2"),
        ("n;angle\n1;0\n2;5\n3;10\nTotal;15\n", "Line 5"),
        ("- 3.0\n- 1.5\n0.0\n1.5\n3.0\n", "Line 1 of a.txt has '- 3.0'"),
        ("- 3.0\n- 1.5\n+ 0.0\n+ 1.5\n+ 3.0\n", "minus sign"),
        ("- 1.5\n- 3.0\n- 4.5\n", "minus sign"),
        ("file,angle\na.tif,0\nb.tif,5\nc.tif,10\nTotal,15\n", "Line 5"),
        ('n,angle\n1,980\n2,990\n3,"1,000"\n4,"1,010"\n', "Line 4 .* thousands"),
        ("980\n990\n1.000\n1.010\n", "Line 3 .* thousands"),
        ("file;angle\na.tif;1.000,5\nb.tif;1.001,5\n", "'1.000,5'. Save it without thousands"),
        ("0 deg\n1 rad\n", "both deg and rad"),
        ("0\x00\n\x001\x00", "UTF-8"),
    ],
)
def test_an_ambiguous_or_broken_list_is_refused_with_the_place(text, words):
    with pytest.raises(Problem, match=words):
        parse_angles(text, "a.txt")


def test_a_header_may_put_the_counter_after_whole_angles():
    assert parse_angles("angle,index\n0,1\n10,2\n20,3\n30,4\n", "a.txt").values.tolist() == [0, 10, 20, 30]


@pytest.mark.parametrize("text", ["0.0 7.1\n1.5 7.3\n3.0 7.9\n", "angle_set,angle_read\n0,7.1\n1.5,7.3\n3,7.9\n"])
def test_columns_that_are_equally_likely_are_all_given_with_a_doubt(text):
    angles = parse_angles(text, "a.txt")
    assert [one.values.tolist() for one in (angles, *angles.rivals)] == [[0, 1.5, 3], [7.1, 7.3, 7.9]]
    assert "which column" in angles.doubt


def test_a_byte_order_mark_is_no_part_of_the_first_angle_and_a_huge_file_is_refused(tmp_path):
    (path := tmp_path / "a.txt").write_text("-1.5\n0\n1.5\n3", "utf-8-sig")
    assert read_angles(path).values.tolist() == ANGLES
    path.write_bytes(b"0\n" * MAX_BYTES)
    with pytest.raises(Problem, match="too large"):
        read_angles(path)


@settings(derandomize=True, deadline=None)
@given(st.text() | st.text('0123.,;-e \t\n"#[]°a') | st.lists(st.sampled_from([*"01,;\n .", "nan", "angle", "1e999"])))
@example(", nan")
@example("angle infdeg")
def test_any_text_is_read_or_refused(text):
    with contextlib.suppress(Problem):
        assert parse_angles("".join(text), "a.txt").values.ndim == 1


@settings(derandomize=True, deadline=None)
@given(
    start=st.floats(-180, 180),
    step=st.floats(0.05, 30) | st.floats(-30, -0.05) | st.sampled_from([0.5, 1, 2]),
    count=st.integers(4, 30),
    style=st.sampled_from(["{:.3f}", "{:g}", "{:.18e}", "{:8.2f}", "{:+.2f}"]),
    point=st.sampled_from(".,"),
    layout=st.sampled_from(["{1}\n", "{1}\r\n\r\n", "{1} ", "{1};", "{0};{1}\n", "{0}\t{1}\n", "p{0}.tif {1}\n"]),
    title=st.sampled_from(
        [
            "",
            "# angles\n",
            "Scan 12 of 2024-01-31\n\n",
            "Sample A, second try\n",
            "Angle list\nOf 2024-01-31\n",
            "Pin, angles\n",
        ]
    ),
)
@example(start=1, step=1, count=4, style="{:.3f}", point=".", layout="{0};{1}\n", title="")
def test_a_saved_list_is_never_misread(start, step, count, style, point, layout, title):
    texts = [style.format(start + step * index) for index in range(count)]
    text = title + "".join(layout.format(index, text.replace(".", point)) for index, text in enumerate(texts))
    try:
        found, listed = parse_angles(text, "a.txt"), [float(text) for text in texts]
        if layout.startswith("{0}") and listed == list(range(1, count + 1)):  # Either column may be the counter.
            assert found.doubt
            (found,) = found.rivals
        assert np.array_equal(found.values, listed)
    except Problem as problem:
        assert point == "," and "decimal comma" in str(problem)


@pytest.mark.parametrize("cell", ["n/a", "", "#DIV/0!", "about 0", "(15)", "15-"])
def test_a_bad_first_angle_after_a_files_name_is_no_title(tmp_path, cell):
    lines = [f"p_{k}.tif\t{15 * k if k else cell}\n" for k in range(12)]
    (path := tmp_path / "log.tsv").write_text("".join(["file\ttheta\n", *lines]))
    with pytest.raises(Problem, match="Line 2 of"):
        read_angles(path)
