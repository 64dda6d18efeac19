"""A Dectris series without a marker is flats or darks only by the place and length that the options give."""

import itertools

import msgspec
import pytest

from slicefarm.bridges.assembly import Frame
from slicefarm.bridges.dectris.memory import Memory
from slicefarm.bridges.dectris.messages import Image
from slicefarm.bridges.dectris.series import Sorter
from tests.bridges.test_series import MOVING, SHAPE, Detector


def unmarked(order, text, still=None, retakes=False, **counts):
    """An `s` is a still of the sample, or a test exposure."""
    detector = Detector(order, counts=counts, has_retakes=retakes)
    for letters in text.split():
        detector.series(letters, None, goniometer=MOVING if letters[0] == "p" else still or {})
    return detector


def kinds(detector):
    return ["".join(frame[0] for frame in scan.split()) for scan in detector.scans()]


@pytest.mark.parametrize("still", [{}, MOVING], ids=["no axis moves", "the goniometer is left as it was"])
@pytest.mark.parametrize("darks", [1, 2])
@pytest.mark.parametrize("order", ["fp", "pf", "dfp", "fdp", "dpf", "pfd", "dfpf", "dfpfd", "fdpdf"])
def test_series_that_are_taken_as_the_options_say_make_whole_scans(order, darks, still):
    text = " ".join(letter * {"d": darks, "f": 2, "p": 3}[letter] for letter in order)
    detector = unmarked(order, f"{text} {text}", still, darks=darks, flats=2)
    assert kinds(detector) == ["".join(sorted(text)).strip()] * 2
    assert not detector.assembly.remarks and all(len(scan.notes) == 1 for scan in detector.assembly.scans)


@pytest.mark.parametrize(
    ("order", "lead"), [("", "fff"), ("fp", "fff"), ("fp", "fff s"), ("fp", "sss fffff"), ("dfp", "dd fff s")]
)
def test_without_a_length_none_is_used_and_the_flags_are_named(order, lead):
    detector = unmarked(order, f"{lead} pppp")
    assert kinds(detector) == ["pppp"] and len(detector.assembly.aside) == len(lead.replace(" ", ""))
    assert any(each.is_loss and "--order, --flats and --darks" in each.text for each in detector.assembly.remarks)


@pytest.mark.parametrize("flats", ["fffff", "f"])
@pytest.mark.parametrize("tests", ["sss", "sss " * 40])
def test_test_exposures_before_the_flats_leave_the_scan_its_flats(tests, flats):
    assert kinds(unmarked("fp", f"{tests} {flats} pppp", flats=len(flats))) == [f"{flats}pppp"]


@pytest.mark.parametrize(("order", "lead"), [("fp", "fff s"), ("fp", "fff sssss"), ("dfp", "dd fff s")])
def test_a_series_between_the_flats_and_the_projections_replaces_nothing(order, lead):
    """It may be newer flats, so the earlier ones are not used either."""
    detector = unmarked(order, f"{lead} pppp", darks=2, flats=3)
    assert kinds(detector) == ["pppp"] and "No flats came before" in detector.assembly.remarks[-1].text


@pytest.mark.parametrize(
    ("order", "lead"),
    [("fp", "ff ss"), ("fp", "ff sss ss"), ("dfp", "d ff ss"), ("dfp", "d s ff"), ("dfp", "d ff s ss")],
)
def test_a_still_with_the_place_and_length_of_flats_or_darks_that_came_too_is_not_used(order, lead):
    detector = unmarked(order, f"{lead} pppp", darks=1, flats=2)
    assert kinds(detector) == ["pppp"] and any("--retakes" in each.text for each in detector.assembly.remarks)


def test_flats_are_not_used_without_darks_that_came_out_of_place():
    assert kinds(unmarked("dfp", "d sss ff pppp", darks=1, flats=2)) == ["pppp"]


def test_a_still_that_is_taken_in_place_of_the_flats_gives_the_very_messages_of_a_sound_scan():
    sound, mistaken = (unmarked("dfp", f"d {second} pppp", darks=1, flats=2) for second in ("ff", "ss"))
    assert (sound.assembly, sound.memory) == (mistaken.assembly, mistaken.memory)


@pytest.mark.parametrize(("order", "lead"), [("pf", ""), ("dfpf", "d ff")])
def test_a_scan_is_named_if_a_rival_follows_its_closing_flats(order, lead):
    remarks = unmarked(order, f"{lead} pppp ss ff", darks=1, flats=2).assembly.remarks
    assert remarks[0].is_loss and "g01/scan-" in remarks[0].text and "--skip-flats" in remarks[0].text


@pytest.mark.parametrize(("retakes", "used"), [(False, "pppp"), (True, "dddffffffffpppp")])
def test_flats_that_are_taken_twice_never_become_the_darks(retakes, used):
    assert kinds(unmarked("dfp", "ddd ffffffff ffffffff pppp", retakes=retakes, darks=3, flats=8)) == [used]


def test_with_retakes_darks_and_flats_that_are_taken_again_replace_the_first_with_a_warning():
    detector = unmarked("dfp", "d d ff ff ppp", retakes=True, darks=1, flats=2)
    assert detector.scans() == ["d2.0 f4.0 f4.1 p5.0 p5.1 p5.2"]
    assert "could be the flats, and series 4 is used" in " ".join(detector.assembly.scans[0].notes)


@pytest.mark.parametrize("darks", [1, 2])
@pytest.mark.parametrize("order", ["dfp", "fdp"])
@pytest.mark.parametrize("retakes", [False, True])
def test_no_series_that_is_repeated_left_out_or_added_gives_another_the_wrong_kind(order, darks, retakes):
    for taken in ("".join(each) for length in range(6) for each in itertools.product("dfs", repeat=length)):
        if darks == 2 and taken.lstrip("s") in ("dd", "ff", order[1::-1]):
            continue  # This is the very stream that the options describe.
        text = " ".join(letter * {"d": darks, "f": 2, "s": 3}[letter] for letter in taken)
        detector = unmarked(order, f"{text} pppp", retakes=retakes, darks=darks, flats=2)
        (scan,) = kinds(detector)  # It checks each frame's kind.
        assert taken.lstrip("s") != order[:2] or scan == "d" * darks + "ffpppp"


def test_a_series_that_was_lost_whole_moves_no_other_into_its_place():
    detector = unmarked("dfp", "d", darks=1, flats=2)
    next(detector.ids)
    assert detector.take("ppp", marked=None).scans() == ["d1.0 p3.0 p3.1 p3.2"]


def test_a_marked_series_outweighs_one_that_is_in_its_place():
    detector = Detector("fp", counts={"flats": 2}).take("ff").take("ss ppp", marked=None)
    assert kinds(detector) == ["ffppp"]


@pytest.mark.parametrize(("counts", "scan"), [({}, "ppp"), ({"flats": 2}, "--ppp")])
def test_a_series_of_another_length_does_not_close_a_scan(counts, scan):
    assert kinds(unmarked("pf", "ppp s ff", **counts)) == [scan]


def test_the_next_scans_darks_do_not_stand_in_for_closing_flats_that_were_left_out():
    assert kinds(unmarked("dfpf", "d ff ppp d ff ppp ff", darks=1, flats=2)) == ["dff--ppp", "dffffppp"]


def test_the_next_scans_darks_do_not_close_an_aborted_scan():
    detector = unmarked("dpf", "dd", darks=2, flats=2)
    detector.series("ppp", None, lost={2})
    assert kinds(detector.take("dd ppp ff", marked=None)) == ["dd--pp-", "ddffppp"]


def test_the_kind_that_0_8_0_guessed_for_a_waiting_series_is_not_believed():
    detector = Detector("fp")
    part = {
        "kind": "flats",
        "series_id": 0,
        "label": "",
        "ids": [0],
        "frames": {0: Frame(0, 0, SHAPE)},
        "levels": [9.0],
    }
    detector.memory = msgspec.msgpack.decode(msgspec.msgpack.encode({"waiting": [part]}), type=Memory)
    detector.truth.append("s0.0")
    assert kinds(detector.take("pp")) == ["pp"]


def test_closing_flats_that_0_8_0_held_back_get_their_slots():
    detector = unmarked("pf", "ppp", flats=2)
    series = {
        "key": (2, ""),
        "label": "",
        "start": {"series_id": 2, "number_of_images": 2, "count_time": 0.1},
        "parts": [{"kind": "flats", "series_id": 2, "label": "", "ids": [0, 1]}],
        "last_id": 0,
        "levels": [0.0],
        "unrouted": [(None, Frame(3, 0, SHAPE))],
    }
    old = {"series": series, "to_follow": detector.memory.to_follow, "projection_level": 700.0}
    memory = msgspec.msgpack.decode(msgspec.msgpack.encode(old), type=Memory)
    Sorter(detector.assembly, detector.options, memory).image(Image(series_id=2, image_id=1), Frame(4, 1, SHAPE), "")
    assert detector.assembly.scans[0].placed["flats"] == {0: 3, 1: 4}
