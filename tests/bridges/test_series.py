"""Stories for the sorter of Dectris series. A frame's serial number stands for its pixels."""

import itertools

import msgspec
import numpy as np
import pytest

from slicefarm.bridges.assembly import Assembly, Frame
from slicefarm.bridges.dectris.brightness import level_of
from slicefarm.bridges.dectris.messages import Axis, Image, Start, marker
from slicefarm.bridges.dectris.series import Memory, SeriesOptions, Sorter
from slicefarm.bridges.pixels import Packed, Shape

SHAPE = Shape(2, 4, "uint16")
KINDS = {"d": "darks", "f": "flats", "p": "projections", "x": "invalid"}
LEVELS = {"d": 0.01, "f": 1000, "p": 700, "s": 700, "x": 0}
"""An `s` is a still image of the sample."""
MOVING = {"chi": Axis(30, 0), "omega": Axis(100, 10)}


class Detector:
    """Its state goes through a restart after every series."""

    def __init__(self, order="", **agreed):
        self.options = SeriesOptions(order=tuple(KINDS[letter] for letter in order), **agreed)
        self.assembly, self.memory, self.ids, self.truth = Assembly("g01/scan"), Memory(), itertools.count(1), []

    def series(self, letters, marked="start", lost=(), goniometer=MOVING, shape=SHAPE, levels=None, exposure=None):
        """One letter for each image."""
        sorter, series_id = Sorter(self.assembly, self.options, self.memory), next(self.ids)
        marker = KINDS[letters[0]] if marked == "start" else None
        described = {"goniometer": goniometer, "marker": marker, "count_time": exposure}
        sorter.started(Start(series_id=series_id, number_of_images=len(letters), **described), "")
        for image_id, letter in enumerate(letters):
            if image_id not in lost:
                image = Image(
                    series_id=series_id, image_id=image_id, marker=KINDS[letter] if marked == "images" else None
                )
                level = levels[letter] if levels and sorter.needs_level(image) else None
                sorter.image(image, Frame(len(self.truth), image_id, shape), "", level)
                self.truth.append(f"{letter}{series_id}.{image_id}")
        self.was_live = bool(self.assembly.scans)
        sorter.ended()
        self.assembly, self.memory = (
            msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=type(state))
            for state in (self.assembly, self.memory)
        )

    def scans(self):
        """Each as its frames by slot: kind, series and image, or - for one that is lost."""
        sorter = Sorter(self.assembly, self.options, self.memory)
        sorter.fell_silent(connected=True)
        fates = [*self.assembly.dropped, *(held.serial for held in (*self.assembly.aside, *sorter.held()))]
        fates += [serial for scan in self.assembly.scans for *_, serial in scan.unsaved()]
        assert sorted(fates) == list(range(len(self.truth)))
        described = []
        for scan in self.assembly.scans:
            assert all(self.truth[serial][0] == kind[0] for kind, _, serial in scan.unsaved())
            serials = [scan.placed[kind][index] for kind, count in scan.counts.items() for index in range(count)]
            described.append(" ".join("-" if serial is None else self.truth[serial] for serial in serials))
        return described

    def take(self, text, **options):
        for letters in text.split():
            self.series(letters, **options)
        return self

    @property
    def angles(self):
        return self.assembly.scans[-1].geometry.angles_deg


@pytest.mark.parametrize("marked", ["start", "images"])
def test_flats_and_darks_go_to_the_next_scan_only_and_retaken_ones_replace_the_first(marked):
    detector = Detector().take("ff d f pp pp", marked=marked)
    assert detector.scans() == ["d2.0 f3.0 p4.0 p4.1", "p5.0 p5.1"]
    assert len(detector.assembly.aside) == 2 and detector.angles == (100, 110)


def test_single_flats_add_up_to_the_given_count():
    assert Detector(counts={"flats": 2}).take("f f f ppp").scans() == ["f2.0 f3.0 p4.0 p4.1 p4.2"]


@pytest.mark.parametrize("counts", [{}, {"flats": 1}])
@pytest.mark.parametrize("marked", ["start", "images"])
def test_flats_at_both_ends_stay_with_their_scan(counts, marked):
    detector = Detector("fpf", counts=counts).take("f pp f f pp f", marked=marked)
    assert detector.scans() == ["f1.0 f3.0 p2.0 p2.1", "f4.0 f6.0 p5.0 p5.1"]


def test_an_aborted_series_does_not_take_the_next_scans_flats():
    detector = Detector("fpf", counts={"flats": 1}).take("f")
    detector.series("ppp", lost={1, 2})
    assert detector.take("f pp f").scans() == ["f1.0 - p2.0 - -", "f3.0 f5.0 p4.0 p4.1"]


def test_a_trailing_series_that_was_lost_whole_is_not_replaced_by_the_next_scans():
    detector = Detector("fpf", counts={"flats": 1}).take("f pp")
    next(detector.ids)
    assert detector.take("f pp f").scans() == ["f1.0 - p2.0 p2.1", "f4.0 f6.0 p5.0 p5.1"]


def test_unmarked_series_get_their_kind_from_their_distance_to_the_projections():
    detector = Detector("dfp", counts={"darks": 1, "flats": 1}).take("d d f pp d", marked=None)
    next(detector.ids)
    assert detector.take("pp", marked=None).scans() == ["d2.0 f3.0 p4.0 p4.1", "d5.0 p7.0 p7.1"]
    assert "No flats came before" in detector.assembly.remarks[-1].text


def test_a_still_series_without_a_marker_or_an_order_is_set_aside():
    detector = Detector().take("ff", marked=None, goniometer={})
    assert detector.scans() == [] and "neither a marker nor a moving axis" in detector.assembly.remarks[-1].text


@pytest.mark.parametrize("agreed", [{}, {"order": "dfpf", "counts": {"darks": 1, "flats": 2}}])
def test_markers_that_change_within_a_series(agreed):
    detector = Detector(**agreed)
    detector.series("dffpppff", "images", lost={4})
    assert detector.was_live == bool(agreed) and detector.angles == (130, 140, 150)
    assert detector.scans() == ["d1.0 f1.1 f1.2 f1.6 f1.7 p1.3 - p1.5"]


def test_a_given_first_angle_needs_a_known_first_projection():
    detector = Detector(start_deg=0, step_deg=90).take("ffpp", marked="images")
    assert detector.angles == (0, 90)
    detector.series("ffppp", "images", lost={2})
    assert len(detector.scans()) == 1 and "angles are not certain" in detector.assembly.remarks[-1].text


def test_two_moving_axes_need_a_choice():
    both = MOVING | {"chi": Axis(0, 1)}
    assert Detector().take("f pp", goniometer=both).scans() == []
    assert Detector(axis="chi").take("f pp", goniometer=both).angles == (0, 1)


def test_flats_of_another_size_are_not_used():
    detector = Detector().take("f", shape=Shape(2, 4, "uint32")).take("pp")
    assert detector.scans() == ["p2.0 p2.1"] and len(detector.assembly.aside) == 1


@pytest.mark.parametrize("counts", [{"darks": 1, "flats": 2}, {"darks": 1}, {"flats": 2}])
def test_unmarked_flats_that_are_taken_again_are_known_by_their_number(counts):
    detector = Detector("dfp", counts=counts).take("d ff ff", marked=None, goniometer={}).take("ppp", marked=None)
    assert detector.scans() == ["d1.0 f3.0 f3.1 p4.0 p4.1 p4.2"]


def test_an_image_that_is_lost_where_projections_pause_shifts_no_angle():
    detector = Detector(start_deg=0, step_deg=45)
    detector.series("fppffpp", "images", lost={3})
    assert detector.scans() == [] and len(detector.assembly.aside) == 6


def test_closing_flats_beyond_the_given_count_are_set_aside():
    detector = Detector("fpf", counts={"flats": 1}).take("f ppp ff")
    assert detector.scans() == ["f1.0 f3.0 p2.0 p2.1 p2.2"]
    assert not detector.assembly.dropped and len(detector.assembly.aside) == 1


def test_earlier_flats_do_not_hide_the_markers_within_a_series():
    detector = Detector(start_deg=0, step_deg=45).take("f")
    detector.series("ppffpp", "images")
    assert detector.scans()[0].endswith("p2.0 p2.1 p2.4 p2.5") and detector.angles == (0, 45, 90, 135)


@pytest.mark.parametrize("letters", ["ffpppp", "dfpppp", "dfffpppp"])
def test_markers_outweigh_the_given_counts(letters):
    detector = Detector("dfp", counts={"darks": 1, "flats": 2}, start_deg=0, step_deg=45)
    detector.series(letters, "images")
    assert detector.scans() == [" ".join(f"{letter}1.{image_id}" for image_id, letter in enumerate(letters))]
    assert detector.angles == (0, 45, 90, 135)


def test_a_marker_that_contradicts_the_counts_among_the_projections_stops_the_scan():
    detector = Detector("fp", counts={"flats": 1}, start_deg=0, step_deg=45)
    detector.series("fppfpp", "images")
    assert detector.scans() == ["f1.0 p1.1 p1.2 - - -"] and len(detector.assembly.aside) == 3


def test_flats_of_another_shape_lead_the_next_scan_although_closing_ones_are_due():
    detector = Detector("fpf", counts={"flats": 1}).take("f pp").take("f pp f", shape=Shape(4, 4, "uint16"))
    assert detector.scans() == ["f1.0 - p2.0 p2.1", "f3.0 f5.0 p4.0 p4.1"]


def test_flats_do_not_go_to_the_next_group():
    detector = Detector().take("f")
    detector.assembly.stem = "g02/scan"
    assert detector.take("pp").scans() == ["p2.0 p2.1"] and len(detector.assembly.aside) == 1


def test_a_series_that_is_held_over_a_restart_keeps_its_group_and_its_angles():
    assembly, memory = Assembly("g01/scan", {"recipe": {"center": 3}}), Memory()
    sorter = Sorter(assembly, SeriesOptions(start_deg=0, step_deg=90), memory)
    sorter.started(Start(series_id=1, number_of_images=3), "")
    for image_id, kind in enumerate(["flats", "projections", "projections"]):
        sorter.image(Image(series_id=1, image_id=image_id, marker=kind), Frame(image_id, image_id, SHAPE), "")
    memory = msgspec.msgpack.decode(msgspec.msgpack.encode(memory), type=Memory)
    assembly.stem, assembly.chosen = "g02/scan", {"recipe": {}}
    Sorter(assembly, SeriesOptions(start_deg=180, step_deg=-1), memory).ended()
    (scan,) = assembly.scans
    assert (scan.group, scan.chosen, scan.geometry.angles_deg) == ("g01", {"recipe": {"center": 3}}, (0, 90))
    assert len(scan.unsaved()) == 3


@pytest.mark.parametrize("given", ["darks", "flats"])
@pytest.mark.parametrize("order", ["dfp", "fdp", "dfpf", "dpf"])
def test_one_given_count_does_not_tell_unmarked_darks_from_as_many_flats(order, given):
    detector = Detector(order, counts={given: 2})
    for letter in order:
        detector.series(letter * (3 if letter == "p" else 2), None, goniometer=MOVING if letter == "p" else {})
    (scan,) = detector.scans()
    assert len(scan.split()) == 2 * len(order) + 1 and "-" not in scan


def test_unmarked_flats_of_the_given_count_stay_if_darks_of_another_are_taken_again():
    detector = Detector("fdp", counts={"flats": 2}).take("ff d d", marked=None, goniometer={}).take("ppp", marked=None)
    assert detector.scans() == ["d3.0 f1.0 f1.1 p4.0 p4.1 p4.2"]


def unmarked(order, text, levels=LEVELS, exposures=None, **counts):
    detector = Detector(order, counts=counts)
    for letters in text.split():
        goniometer, exposure = MOVING if letters[0] == "p" else {}, exposures and exposures.get(letters[0], 1)
        detector.series(letters, None, goniometer=goniometer, levels=levels, exposure=exposure)
    return detector


@pytest.mark.parametrize("counts", [{}, {"flats": 2}, {"darks": 2}, {"darks": 2, "flats": 2}])
@pytest.mark.parametrize("order", ["dfp", "fdp"])
def test_unmarked_darks_and_flats_are_told_by_their_brightness_however_often_they_are_taken(order, counts):
    for taken in (each for length in range(1, 5) for each in itertools.product("df", repeat=length)):
        latest = {letter: series_id for series_id, letter in enumerate(taken, 1)}
        references = [f"{letter}{latest[letter]}.{i}" for letter in "df" if letter in latest for i in range(2)]
        (scan,) = unmarked(order, " ".join(2 * letter for letter in taken) + " ppp", **counts).scans()
        assert scan.split()[:-3] == references or ("d" not in taken and "d" not in scan), taken


@pytest.mark.parametrize("counts", [{"flats": 5}, {"darks": 5}, {"flats": 1}, {"darks": 2}])
@pytest.mark.parametrize(("order", "text"), [("dfp", "d ff ppp"), ("fdp", "ff d ppp")])
def test_a_wrong_count_does_not_swap_unmarked_darks_and_flats(order, text, counts):
    (scan,) = unmarked(order, text, **counts).scans()
    assert [frame[0] for frame in scan.split()] == list("dffppp")


@pytest.mark.parametrize(("order", "text", "given"), [("pfd", "ppp ff d", "flats"), ("pdf", "ppp d ff", "darks")])
def test_a_wrong_count_does_not_swap_closing_darks_and_flats(order, text, given):
    assert unmarked(order, text, **{given: 5}).scans() == ["- - - - - p1.0 p1.1 p1.2"]


@pytest.mark.parametrize(
    ("order", "text", "second"),
    [("dfpf", "d f pp d f pp f", "d4.0 f5.0 f7.0 p6.0 p6.1"), ("fdpd", "f d pp f d pp d", "d5.0 d7.0 f4.0 p6.0 p6.1")],
)
def test_the_next_scans_series_of_the_other_kind_does_not_stand_in_for_a_closing_one(order, text, second):
    first, later = unmarked(order, text).scans()
    assert len(first.split()) == 4 and later == second


@pytest.mark.parametrize("is_delivered", [False, True])
@pytest.mark.parametrize("counts", [{}, {"flats": 4}])
@pytest.mark.parametrize("restart_at", [1, 2, 3])
def test_closing_flats_that_await_the_beam_survive_a_restart(restart_at, counts, is_delivered):
    detector = unmarked("fpf", "ffff ppp", **counts)
    sorter = Sorter(detector.assembly, detector.options, detector.memory)
    sorter.started(Start(series_id=3, number_of_images=4), "")
    for image_id, letter in enumerate("xxxf"):
        if image_id == restart_at:
            assert len(sorter.memory.series.unrouted) == len(sorter.held()) == restart_at
            memory = msgspec.msgpack.decode(msgspec.msgpack.encode(sorter.memory), type=Memory)
            if is_delivered:
                detector.assembly.stop_awaiting()
            sorter = Sorter(detector.assembly, detector.options, memory)
        sorter.image(Image(series_id=3, image_id=image_id), Frame(7 + image_id, image_id, SHAPE), "", LEVELS[letter])
    sorter.ended()
    (scan,) = detector.assembly.scans
    is_without = is_delivered and not counts
    assert list(scan.placed["flats"].values())[4:] == ([] if is_without else [7, 8, 9, 10]) and scan.ended
    assert [frame.serial for frame in sorter.held()] == ([7, 8, 9, 10] if is_without else [])


def test_a_blank_first_projection_does_not_forbid_the_closing_darks():
    detector = Detector("pdf")
    detector.series("xpp", None, levels=LEVELS)
    detector.take("d f", marked=None, goniometer={}, levels=LEVELS).assembly.end()
    assert detector.assembly.scans[0].counts == {"darks": 1, "flats": 1, "projections": 3}


def test_a_still_image_of_the_sample_does_not_replace_flats_of_the_given_count():
    assert unmarked("dfp", "d ff s ppp", flats=2).scans() == ["d1.0 f2.0 f2.1 p4.0 p4.1 p4.2"]


def taken_as(detector, kind):
    return "".join(detector.truth[serial][0] for serial in detector.assembly.scans[0].placed[kind].values())


def doubts_its_flats(detector):
    return any("could be the flats" in note for note in detector.assembly.scans[0].notes)


def test_the_flats_of_a_weak_sample_replace_a_brighter_test_image():
    detector = unmarked("dfp", "t ddddd ffffffffff pppp", {"t": 58000, "d": 100, "f": 41000, "p": 39000})
    assert (taken_as(detector, "darks"), taken_as(detector, "flats")) == ("d" * 5, "f" * 10)


@pytest.mark.parametrize("stills", ["s", "s s", "sss", "s " * 20])
@pytest.mark.parametrize(("order", "lead"), [("dfp", "dd fff"), ("fdp", "fff dd"), ("fp", "fff")])
@pytest.mark.parametrize("level", [700, 900], ids=["in place", "partly in view"])
def test_a_scan_has_a_warning_if_several_unmarked_series_could_be_its_flats(level, order, lead, stills):
    assert doubts_its_flats(unmarked(order, f"{lead} {stills} pppp", LEVELS | {"s": level}))


@pytest.mark.parametrize("dark", [0.01, 400])
@pytest.mark.parametrize(("text", "counts"), [("dd fff", {}), ("dd dd fff", {}), ("s dd fff", {"flats": 3})])
def test_flats_without_a_rival_get_no_warning(text, counts, dark):
    detector = unmarked("dfp", f"{text} pppp", LEVELS | {"d": dark}, **counts)
    assert taken_as(detector, "flats") == "fff" and not doubts_its_flats(detector)


@pytest.mark.parametrize("counts", [{}, {"flats": 3}, {"darks": 3, "flats": 3}])
def test_many_still_images_push_out_neither_the_darks_nor_flats_of_the_given_count(counts):
    detector = unmarked("dfp", f"xxx ddd fff {'s ' * 40}", **counts)
    assert len(detector.memory.waiting) < 24
    detector.take("pppp", marked=None, levels=LEVELS)
    assert taken_as(detector, "darks") == "ddd" and (not counts or taken_as(detector, "flats") == "fff")


@pytest.mark.parametrize(("again", "level"), [("g", 990), ("g", 800), ("g", 2000), ("g", 705), ("ggg", 705)])
def test_flats_that_are_taken_again_in_another_beam_replace_the_first(again, level):
    detector = unmarked("dfp", f"dd fff {again} pppp", LEVELS | {"g": level})
    assert taken_as(detector, "flats") == again and doubts_its_flats(detector)


def test_darks_are_no_still_image_although_the_projections_are_nearly_as_dark():
    (scan,) = unmarked("fdp", "fff dd pp", {"d": 100, "f": 5000, "p": 104}).scans()
    assert [frame[0] for frame in scan.split()] == list("ddfffpp")


def test_with_a_high_dark_level_the_order_decides_and_brightness_only_forbids():
    levels = {"d": 100, "f": 180, "p": 150}
    assert unmarked("dfp", "d f pp", levels).scans() == ["d1.0 f2.0 p3.0 p3.1"]
    assert unmarked("dfp", "d f f pp", levels).scans() == ["f3.0 p4.0 p4.1"]


@pytest.mark.parametrize("is_counted", [False, True])
@pytest.mark.parametrize(
    "flats", ["xf", "fx", "xff", "fxf", "xxfxf", "fffffxffff", "xfffffffff", "ffffxxxxxx", "xxxxxxxfff"]
)
def test_flats_of_which_some_have_no_beam_still_lead_and_close_their_scan(flats, is_counted):
    counts = {"darks": 1, "flats": len(flats)} if is_counted else {}
    detector = unmarked("dfpf", f"d {flats} {'p' * 11} {flats}", **counts)
    (scan,) = detector.assembly.scans
    assert scan.ended and not scan.lost and not detector.assembly.aside
    assert [detector.truth[serial][0] for *_, serial in scan.unsaved()] == [*"d", *flats, *flats, *"p" * 11]


@pytest.mark.parametrize(("dtype", "masked"), [("uint16", 2**16 - 1), ("uint32", 2**32 - 2), ("float32", np.nan)])
def test_gaps_and_bad_pixels_do_not_brighten_a_dark(dtype, masked):
    pixels = np.array([[masked, 1, 3, masked]], dtype)
    assert level_of(Packed(Shape(1, 4, dtype), "", memoryview(pixels.tobytes()))) == 2


@pytest.mark.parametrize("key", [3, -1])
def test_an_image_key_that_names_no_kind_marks_an_invalid_image(key):
    assert marker({"image_key": key}) == "invalid"


@pytest.mark.parametrize("agreed", [{}, {"order": "fp", "counts": {"flats": 1}}])
@pytest.mark.parametrize(("letters", "angles"), [("xfxppp", (130, 140, 150)), ("fxppx", (120, 130))])
def test_invalid_images_are_set_aside_and_shift_no_angle(letters, angles, agreed):
    detector = Detector(**agreed)
    detector.series(letters, "images")
    assert detector.scans() == [" ".join(f"{kind}1.{i}" for i, kind in enumerate(letters) if kind != "x")]
    assert detector.angles == angles and len(detector.assembly.aside) == letters.count("x")


def test_a_series_that_is_marked_invalid_is_no_scan():
    detector = Detector().take("f xx pp")
    assert detector.scans() == ["f1.0 p3.0 p3.1"] and len(detector.assembly.aside) == 2


def test_an_invalid_image_leaves_its_slot_empty_in_a_scan_that_has_begun():
    detector = Detector("fp").take("f")
    detector.series("ppxp", "images")
    assert detector.scans() == ["f1.0 p2.0 p2.1 - p2.3"]


def test_with_a_given_first_angle_an_invalid_image_among_the_projections_leaves_the_rest_in_doubt():
    detector = Detector(start_deg=0, step_deg=45)
    detector.series("fppxp", "images")
    assert detector.scans() == [] and len(detector.assembly.aside) == 5


@pytest.mark.parametrize(
    ("stills", "counts"), [("s", {}), ("sss", {}), ("s s", {}), ("sss", {"flats": 3}), ("s " * 20, {})]
)
@pytest.mark.parametrize("level", [700, 701, 600])
def test_unmarked_still_images_of_the_sample_do_not_replace_the_flats(stills, counts, level):
    detector = unmarked("dfp", f"dd fff {stills} pppp", LEVELS | {"s": level}, **counts)
    assert "".join(frame[0] for frame in detector.scans()[0].split()) == "ddpppp"
    assert detector.assembly.scans[0].has_lost_flats and any(remark.is_loss for remark in detector.assembly.remarks)


@pytest.mark.parametrize("text", ["dd fff", "dd fff fff"])
def test_the_flats_of_a_sample_that_takes_no_counts_serve_it_unless_others_were_brighter(text):
    assert taken_as(unmarked("dfp", f"{text} pppp", LEVELS | {"f": 700}), "flats") == "fff"


@pytest.mark.parametrize("counts", [{}, {"flats": 3}])
@pytest.mark.parametrize("sample", [2200, 2480])
@pytest.mark.parametrize(("order", "darks", "test"), [("fp", "", 45_000), ("dfp", "dd", 250_000)])
def test_a_long_test_exposure_does_not_make_the_flats_look_dark(order, darks, test, sample, counts):
    detector = unmarked(order, f"t {darks} fff pppp", {"t": test, "d": 0.01, "f": 2500, "p": sample}, **counts)
    assert (taken_as(detector, "darks"), taken_as(detector, "flats")) == (darks, "fff")


@pytest.mark.parametrize("stills", ["s", "s s"])
@pytest.mark.parametrize(("still", "sample"), [(1414, 1400), (1400, 1400), (0.02, 0.01)])
def test_a_lone_still_of_a_dense_sample_leaves_the_scan_its_flats(stills, still, sample):
    detector = unmarked("fp", f"fff {stills} pppp", {"f": 20_000, "s": still, "p": sample})
    assert taken_as(detector, "flats") == "fff" and doubts_its_flats(detector)


@pytest.mark.parametrize(("order", "darks"), [("fp", ""), ("dfp", "dd")])
@pytest.mark.parametrize(("text", "still"), [("fff s", 1600), ("fff ss", 1414), ("fff ssss", 1414), ("f s", 1414)])
def test_no_flats_are_used_if_the_last_series_may_be_stills_of_a_dense_sample(order, darks, text, still):
    detector = unmarked(order, f"{darks} {text} pppp", {"d": 0.01, "f": 20_000, "s": still, "p": 1400})
    assert taken_as(detector, "flats") == "" and detector.assembly.scans[0].has_lost_flats


@pytest.mark.parametrize(("order", "darks"), [("fp", ""), ("dfp", "dd")])
@pytest.mark.parametrize(("tests", "flats"), [("ttt", "fffff"), ("ttt", "f"), ("t", "f"), ("ttttt", "ff")])
@pytest.mark.parametrize("sample", [2200, 2470])
def test_an_unmarked_series_of_long_test_exposures_leaves_the_scan_its_flats(order, darks, tests, flats, sample):
    levels = {"t": 50_000, "d": 0.01, "f": 2500, "p": sample}
    detector = unmarked(order, f"{tests} {darks} {flats} pppp", levels, exposures={"t": 20})
    assert taken_as(detector, "flats") == flats and doubts_its_flats(detector)


@pytest.mark.parametrize(
    ("flats", "still", "exposures"),
    [(20_000, 1600, {"f": 1}), (40_000, 1600, {"f": 2}), (40_000, 3200, {"f": 2, "s": 2}), (20_000, 1600, {"s": 0.08})],
)
def test_an_exposure_that_does_not_explain_the_contrast_lets_no_still_pass_for_flats(flats, still, exposures):
    detector = unmarked("fp", "fff ss pppp", {"f": flats, "s": still, "p": 1400}, exposures)
    assert taken_as(detector, "flats") == "" and detector.assembly.scans[0].has_lost_flats
