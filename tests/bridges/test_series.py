"""Stories for the sorter of Dectris series. A frame's serial number stands for its pixels."""

import itertools

import msgspec
import pytest

from slicefarm.bridges.assembly import Assembly, Frame
from slicefarm.bridges.dectris.memory import Memory, SeriesOptions
from slicefarm.bridges.dectris.messages import Axis, Image, Start, marker
from slicefarm.bridges.dectris.series import Sorter
from slicefarm.bridges.pixels import Shape

SHAPE = Shape(2, 4, "uint16")
KINDS = {"d": "darks", "f": "flats", "p": "projections", "x": "invalid"}
MOVING = {"chi": Axis(30, 0), "omega": Axis(100, 10)}


class Detector:
    """Its state goes through a restart after every series."""

    is_away = False

    def __init__(self, order="", **agreed):
        self.options = SeriesOptions(order=tuple(KINDS[letter] for letter in order), **agreed)
        self.assembly, self.memory, self.ids, self.truth = Assembly("g01/scan"), Memory(), itertools.count(1), []

    def series(self, letters, marked="start", lost=(), goniometer=MOVING, shape=SHAPE):
        """One letter for each image."""
        sorter, series_id = Sorter(self.assembly, self.options, self.memory), next(self.ids)
        if self.is_away:
            sorter.was_away()
        marker = KINDS[letters[0]] if marked == "start" else None
        described = {"goniometer": goniometer, "marker": marker}
        sorter.started(Start(series_id=series_id, number_of_images=len(letters), **described), "")
        for image_id, letter in enumerate(letters):
            if image_id not in lost:
                image = Image(
                    series_id=series_id, image_id=image_id, marker=KINDS[letter] if marked == "images" else None
                )
                sorter.image(image, Frame(len(self.truth), image_id, shape), "")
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


@pytest.mark.parametrize(("is_away", "missed", "flats"), [(True, 0, "f1.0 "), (False, 2, "f1.0 "), (True, 2, "")])
def test_flats_do_not_outlast_series_that_were_taken_while_the_bridge_was_away(is_away, missed, flats):
    detector = Detector().take("f")
    detector.ids, detector.is_away = itertools.count(2 + missed), is_away
    assert detector.take("p").scans() == [f"{flats}p{2 + missed}.0"]


@pytest.mark.parametrize("lost", ["start", "images"])
def test_flats_do_not_outlast_a_retake_that_was_partly_lost(lost):
    detector = Detector().take("f")
    if lost == "start":
        image = Image(series_id=next(detector.ids), image_id=0)
        Sorter(detector.assembly, detector.options, detector.memory).image(image, Frame(1, 0, SHAPE), "")
        detector.truth.append("f2.0")
    else:
        detector.series("f", lost={0})
    assert detector.take("p").scans() == ["p3.0"]


def test_no_scan_may_borrow_across_a_lost_connection():
    detector = Detector().take("f pp")
    detector.is_away = True
    assert detector.take("pp").assembly.scans[-1].unseen_after == 1


@pytest.mark.parametrize("between", ["nothing", "a jump of the ids", "an unmarked series", "a series without images"])
def test_a_scan_may_borrow_only_if_nothing_can_have_been_missed_since_the_last(between):
    detector = Detector().take("f pp")
    if between == "a jump of the ids":
        next(detector.ids)
    elif between != "nothing":
        detector.series("f", None, goniometer={}, lost={0} if "without" in between else ())
    assert detector.take("pp").assembly.scans[-1].unseen_after == (between != "nothing")


def test_closing_flats_are_compared_with_no_count_that_was_not_given():
    (detector := Detector("fpf")).assembly.chosen = {"window": 4}
    texts = [remark.text for remark in detector.take("ff pppppppp ff").assembly.remarks]
    assert "only its leading flats" in str(texts) and "--flats is" not in str(texts)


@pytest.mark.parametrize(("order", "marked"), [("", "start"), ("dfp", "start"), ("dfp", None)])
def test_darks_of_which_no_image_came_count_as_lost(order, marked):
    detector = Detector(order, counts={"darks": 1, "flats": 2})
    detector.series("d", marked, lost={0}, goniometer={})
    scans = detector.take("ff ppp ff ppp").assembly.scans
    assert [scan.has_lost("darks") for scan in scans] == [True, False]


@pytest.mark.parametrize(
    ("order", "before", "after", "are_lost"),
    [
        ("dfp", "f pp", "f pp", True),
        ("", "d", "f pp", True),
        ("dfp", "f pp", "d f pp", False),
        ("", "f", "f pp", False),
        ("", "d f pp", "f pp", True),
        ("", "d f pp", "d f pp", False),
        ("", "d f pp f pp", "f pp", False),
    ],
)
def test_so_do_those_that_were_due_or_waiting_when_a_series_was_missed(order, before, after, are_lost):
    detector = Detector(order).take(before)
    next(detector.ids)
    detector.is_away = True
    assert detector.take(after).assembly.scans[-1].has_lost("darks") == are_lost


@pytest.mark.parametrize("counts", [{}, {"darks": 2, "flats": 2}])
@pytest.mark.parametrize("lost", [0, 1, 2, 3])
def test_and_those_that_led_a_whole_scan_in_one_series(counts, lost):
    detector = Detector("dfp", counts=counts)
    detector.series("ddffppp", "images", lost=range(lost))
    assert detector.assembly.scans[-1].has_lost("darks") == (lost >= 2)


@pytest.mark.parametrize("counts", [{}, {"darks": 2, "flats": 2}])
@pytest.mark.parametrize(("lost", "are_lost"), [((2, 3), True), ((1, 2), False), ((5,), False)])
def test_or_came_between_its_flats_and_its_projections(counts, lost, are_lost):
    detector = Detector("fdp", counts=counts)
    detector.series("ffddppp", "images", lost=lost)
    assert detector.assembly.scans[-1].has_lost("darks") == are_lost
    assert not detector.memory.lost_darks


@pytest.mark.parametrize("counts", [{}, {"darks": 2, "flats": 3}])
@pytest.mark.parametrize("short", ["fff", "pppp"])
def test_a_series_of_another_kind_that_lacks_its_first_image_has_lost_no_darks(counts, short):
    detector = Detector("dfp", counts=counts)
    for letters in "fff", "pppp":
        detector.series(letters, "images", lost=[0] * (letters == short))
    assert not detector.assembly.scans[-1].has_lost("darks") and not detector.memory.lost_darks
