"""Which frames and angles documents name, and which go together."""

import numpy as np
import pytest

from slicefarm.bluesky import shelf
from slicefarm.bluesky.pairing import Pairing
from slicefarm.bluesky.runs import STREAMS, InFile, Reading, Resource, Run, planned_angles
from slicefarm.model.errors import Problem

FRAME = {"shape": [2, 3]}
CAMERA, ENCODER = (Resource(f"file:///{name}.h5", "application/x-hdf5", "/data") for name in ("camera", "encoder"))


def run_with(streams=STREAMS, **keys_by_stream):
    run = Run("camera", "theta", streams)
    for name, keys in keys_by_stream.items():
        assert not list(run.take("descriptor", {"uid": name, "name": name, "data_keys": keys}))
    return run


def event(run, stream, seq_num, uid=None, **data):
    return list(run.take("event", {"descriptor": stream, "seq_num": seq_num, "data": data, "uid": uid}))


def datum(run, stream, key, resource, start, stop):
    about = {"uri": resource.uri, "mimetype": resource.mimetype, "parameters": {"dataset": resource.part}}
    list(run.take("stream_resource", {"uid": key, "data_key": key, **about}))
    ranges = {"indices": {"start": start, "stop": stop}, "seq_nums": {"start": 1}}
    return list(run.take("stream_datum", {"descriptor": stream, "stream_resource": key, **ranges}))


def in_file(kind, number, resource, place=None):
    place = number if place is None else place
    return Reading(kind, number, InFile(resource, range(place, place + 1)))


def test_a_fly_scans_frames_wait_for_the_angles_of_another_stream():
    streams, pairing = {"fly": "projections", "panda": "projections"}, Pairing(has_angles=True)
    run = run_with(streams, fly={"camera": {"shape": [1, 2, 3]}}, panda={"theta": {"units": "rad"}}, baseline={})
    for frame in datum(run, "fly", "camera", CAMERA, 7, 10):
        pairing.add(frame)
        pairing.see_frame(frame, None)
    assert event(run, "baseline", 1, theta=9) == pairing.ready(run.is_stepped) == []
    for angle in run.take("event_page", {"descriptor": "panda", "seq_num": [1, 2], "data": {"theta": [0, np.pi / 2]}}):
        pairing.add(angle)
    found = [(one.slot, one.frame.value.places, one.angle_deg) for one in pairing.ready(run.is_stepped)]
    assert found == [(0, range(7, 8), 0), (1, range(8, 9), 90)] and pairing.unpaired == 1


def test_a_reading_of_flats_may_have_several_and_a_document_that_comes_twice_counts_once():
    run, frames = run_with(flat={"camera": {"shape": [2, 2, 3]}}), np.arange(12).reshape(2, 2, 3)
    found = event(run, "flat", 2, "first", camera=frames)
    assert [(one.kind, one.number, one.value[0, 0]) for one in found] == [("flats", 2, 0), ("flats", 3, 6)]
    assert event(run, "flat", 2, "first", camera=frames) == []
    assert len(event(run, "flat", 2, "retake", camera=frames + 1)) == 2


def test_an_angle_is_the_mean_of_its_own_samples():
    angles = datum(run_with(primary={"theta": {"shape": [4]}}), "primary", "theta", ENCODER, 2, 4)
    assert [angle.value.places for angle in angles] == [range(8, 12), range(12, 16)]
    pairing = Pairing(has_angles=True)
    pairing.add(Reading("projections", 0, np.ones((2, 3))))
    pairing.add(Reading("angles", 0, np.array([359.0, 359.5, 0.0, 0.5])))
    assert pairing.ready(True)[0].angle_deg == 359.75


def test_a_filled_event_gives_its_frame():
    run = run_with(primary={"camera": {"shape": [1, 2, 3], "external": "FILESTORE:"}})
    assert event(run, "primary", 1, camera=np.ones((1, 2, 3)))[0].value.shape == (2, 3)


@pytest.mark.parametrize(
    ("keys", "value", "words"),
    [
        ({"camera": FRAME | {"external": "FILESTORE:"}}, "datum/0", "no stream document"),
        ({"camera": {"shape": [4, 2, 3]}}, np.ones((4, 2, 3)), "several frames"),
        ({"theta": {"units": "mm"}}, 0, "neither degrees"),
    ],
)
def test_what_cannot_be_a_projection_is_refused(keys, value, words):
    with pytest.raises(Problem, match=words):
        event(run_with(primary=keys), "primary", 1, **dict.fromkeys(keys, value))


def test_two_streams_of_one_kind_are_refused():
    event(run := run_with(flat={"camera": FRAME}, flats={"camera": FRAME}), "flat", 1, camera=np.ones((2, 3)))
    with pytest.raises(Problem, match="both have flats"):
        event(run, "flats", 1, camera=np.ones((2, 3)))


@pytest.mark.parametrize("start", [{"motors": None}, {"motors": ["theta"], "plan_pattern": "inner_product"}])
def test_metadata_that_is_no_plan_gives_no_angles(start):
    assert planned_angles(start, "theta") is None


def flown(ids, planned, angles_in=ENCODER, is_stepped=False, second_file_from=99):
    """The slot and the angle of each stored frame: those given out during the run, and those at its end."""
    pairing = Pairing(has_angles=True)
    for number, camera_id in enumerate(ids):
        resource = CAMERA if number < second_file_from else CAMERA._replace(uri="file:///second.h5")
        pairing.add(frame := in_file("projections", number, resource))
        pairing.see_frame(frame, camera_id)
        pairing.add(angle := in_file("angles", number, angles_in))
        pairing.see_angle(angle, [10 * number])
    early, doubt = pairing.ready(is_stepped), pairing.place_the_rest(planned, is_stepped)
    early, late = ([(one.slot, one.angle_deg) for one in some] for some in (early, pairing.ready(is_stepped)))
    return early, "in doubt" if doubt else late


BY_NUMBER = [(number, 10 * number) for number in range(5)]


@pytest.mark.parametrize(
    ("ids", "more", "early", "late"),
    [
        ([7, 8, 9, 10, 11], {}, 5, []),
        ([None] * 5, {}, 5, []),
        ([7, 8, 10, 11, 12], {}, 2, [(3, 30), (4, 40)]),
        ([7, 9, 10, 11, 12], {}, 1, [(2, 20), (3, 30), (4, 40)]),
        ([7, 8, 10, 11, 12], {"angles_in": CAMERA._replace(part="/theta")}, 2, [(3, 20), (4, 30), (5, 40)]),
        ([7, 8, 10, 11, 12], {"is_stepped": True}, 5, []),
        ([7, 8, 20, 21, 22], {"second_file_from": 2}, 2, BY_NUMBER[2:]),
        ([2, 4, 6, 8, 10], {}, 1, BY_NUMBER[1:]),
        ([7, 8, 9, 1, 2], {}, 3, BY_NUMBER[3:]),
        ([7, 8, 9, None, None], {}, 3, BY_NUMBER[3:]),
        ([7, 8, 10, None, None], {}, 2, "in doubt"),
        ([7, 8, 10, 9, 12], {}, 2, "in doubt"),
    ],
    ids=str,
)
def test_a_frame_gets_the_slot_and_the_angle_of_its_trigger(ids, more, early, late):
    assert flown(ids, 5, **more) == (BY_NUMBER[:early], late)


def step(pairing, number, attempt, order=1):
    readings = Reading("projections", number, np.array([[attempt]])), Reading("angles", number, np.array(attempt))
    for reading in readings[::order]:
        pairing.add(reading)


def given(pairing):
    return [(one.slot, one.frame.value.item(), one.angle_deg) for one in pairing.ready(True)]


@pytest.mark.parametrize("order", [1, -1])
def test_a_retake_of_what_was_given_out_begins_another_take_without_all_that_followed(order):
    pairing = Pairing(has_angles=True)
    for number in range(4):
        step(pairing, number, 1)
    assert len(given(pairing)) == 4
    for attempt in 2, 3:
        step(pairing, 2, attempt, order)
        assert given(pairing) == [(0, 1, 1), (1, 1, 1), (2, attempt, attempt)] and pairing.take == attempt
    step(pairing, 3, 3)
    assert given(pairing) == [(3, 3, 3)] and pairing.take == 3


def test_a_retake_of_what_is_still_waiting_just_replaces_it():
    pairing = Pairing(has_angles=True)
    for attempt in 1, 2:
        step(pairing, 0, attempt)
    assert given(pairing) == [(0, 2, 2)] and (pairing.take, pairing.retaken) == (1, 1)


def test_frames_beyond_the_memory_wait_in_a_file(monkeypatch):
    monkeypatch.setattr(shelf, "MEMORY_BYTES", 24)
    waiting, frames = shelf.Shelf(), list(np.arange(30, dtype="u2").reshape(5, 2, 3))
    fetches = list(map(waiting.put, frames))
    assert [fetch() is frame for fetch, frame in zip(fetches, frames, strict=True)] == [True] * 2 + [False] * 3
    np.testing.assert_array_equal([fetch() for fetch in fetches], frames)
