"""Whatever a detector sends, decoding gives pixels or a refusal, in bounded memory."""

import contextlib
import hashlib
import tracemalloc

import cbor2
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from p4p.nt import NTScalar

from benchmarks.live_detectors import area_detector_bytes, hdf5_chunk, nt_array, stream2_array, stream2_message
from slicefarm.bridges.assembly import Assembly, Frame
from slicefarm.bridges.dectris import cbor
from slicefarm.bridges.dectris.messages import Image, Start, decode, marker
from slicefarm.bridges.dectris.series import Memory, SeriesOptions, Sorter
from slicefarm.bridges.pixels import Packed, Shape, UnusableError
from slicefarm.bridges.pva import updates
from slicefarm.bridges.pva.marks import Marking
from tests.bridges.test_dectris_bridge import RECORDED_SHA256

PIXELS = np.random.default_rng(0).poisson(30, (9, 21)).astype(np.uint16)
SHAPE = Shape(9, 21, "uint16")
CODECS = ["zlib", "blosc", "lz4", "lz4hdf5", "bslz4"]
PACKED = {codec: area_detector_bytes(PIXELS, codec) for codec in CODECS} | {"bslz4hdf5": hdf5_chunk(PIXELS, "bslz4")}
MESSAGES = [
    stream2_message("start", 1, number_of_images=2, goniometer={"omega": {"start": 0.0, "increment": 1.0}}),
    *(stream2_message("image", 1, image_id=0, data={"a": stream2_array(PIXELS, c)}) for c in ("", "lz4", "bslz4")),
]
fuzz = settings(max_examples=400, deadline=None, derandomize=True)
edits = st.lists(st.tuples(st.integers(0, 150) | st.integers(0, 600), st.binary(max_size=8), st.booleans()), max_size=3)
scalars = st.none() | st.booleans() | st.integers() | st.integers(0, 3) | st.floats() | st.text() | st.binary()
keys = st.sampled_from(["start", "increment", "kind", "image_key", "omega"]) | st.integers(0, 2)
tags = st.sampled_from([*range(6), 25, 28, 29, 30, 35, 36, 37, 40, 52, 64, 69, 100, 258, 260, 1004, 43000, 56500])
items = st.recursive(
    scalars,
    lambda item: (
        st.lists(item, max_size=3) | st.dictionaries(keys, item, max_size=3) | st.builds(cbor2.CBORTag, tags, item)
    ),
    max_leaves=8,
)


def edited(data, changes):
    for place, new, overwrite in changes:
        data = data[:place] + new + (data[place + len(new) :] if overwrite or new else b"")
    return data


@contextlib.contextmanager
def refusing_within(most_bytes):
    tracemalloc.start()
    try:
        with contextlib.suppress(UnusableError):
            yield
        assert tracemalloc.get_traced_memory()[1] < most_bytes
    finally:
        tracemalloc.stop()


def test_the_recorded_messages(shared):
    start, image, end = (
        decode((shared / f"data/stream2/{n}.cbor").read_bytes(), None) for n in ("start", "image", "end")
    )
    assert start[0].series == image[0].series == end[0].series == (15614, "01HBV3JPF9T4ZDPADX6EMK6XMZ")
    assert start[0].goniometer["omega"].increment == 0.1
    assert hashlib.sha256(image[1].unpack()).hexdigest() == RECORDED_SHA256


@pytest.mark.parametrize("codec", CODECS)
@pytest.mark.parametrize("dtype", ["uint8", "uint16", "uint32", "float32"])
def test_a_frame_of_many_blocks_and_an_odd_size_unpacks_exactly(codec, dtype):
    pixels = np.random.default_rng(1).poisson(30, (201, 333)).astype(dtype)
    unpacked = updates.read(nt_array(pixels, codec, FrameType=2), Marking()).pixels.unpack()
    assert unpacked.dtype == pixels.dtype and np.array_equal(unpacked, pixels)


@pytest.mark.parametrize("codec", [*PACKED, ""])
@pytest.mark.parametrize("rows", [8, 10])
def test_data_of_another_size_than_the_shape_is_refused(codec, rows):
    with pytest.raises(UnusableError):
        Packed(Shape(rows, 21, "uint16"), codec, memoryview(PACKED.get(codec, PIXELS.tobytes()))).unpack()


@pytest.mark.parametrize("codec", CODECS)
def test_data_that_would_unpack_to_far_more_than_a_frame_is_refused(codec):
    bomb = area_detector_bytes(np.zeros((2048, 2048), np.uint16), codec)
    with refusing_within(1 << 20):
        Packed(SHAPE, codec, memoryview(bomb)).unpack()
        pytest.fail("It was accepted.")


@fuzz
@given(st.sampled_from(list(PACKED)), edits)
def test_damaged_pixels(codec, changes):
    with refusing_within(1 << 20):
        assert Packed(SHAPE, codec, memoryview(edited(PACKED[codec], changes))).unpack().shape == PIXELS.shape


LARGE = np.random.default_rng(2).poisson(30, (200, 200)).astype(np.uint16)
plain = st.recursive(
    st.none() | st.integers(-(2**63), 2**63) | st.floats(allow_nan=False) | st.text() | st.just(LARGE.tobytes()),
    lambda item: st.lists(item, max_size=3) | st.dictionaries(st.text(), item, max_size=3),
    max_leaves=8,
)


@fuzz
@given(plain, st.booleans())
def test_cutting_out_large_byte_strings_changes_no_document(document, indefinite):
    assert cbor.loads(memoryview(cbor2.dumps(document, indefinite_containers=indefinite))) == document


def test_a_large_image_is_not_copied_and_keeps_no_other_channel_in_memory():
    message = stream2_message("image", 1, image_id=0, data={"a": stream2_array(LARGE)})
    assert decode(message, None)[1].data.obj is message
    message = stream2_message("image", 1, image_id=0, data={"a": stream2_array(LARGE + 1), "b": stream2_array(LARGE)})
    assert decode(message, "b")[1].data.obj == LARGE.tobytes()


@fuzz
@given(edits)
def test_damaged_large_messages(changes):
    message = edited(stream2_message("image", 1, image_id=0, data={"a": stream2_array(LARGE)}), changes)
    with refusing_within(1 << 20):
        decode(message, None)[1].unpack()


@fuzz
@given(st.binary() | st.builds(edited, st.sampled_from(MESSAGES), edits))
def test_damaged_messages(message):
    with refusing_within(1 << 20):
        if (pixels := decode(message, None)[1]) and pixels.shape == SHAPE:
            pixels.unpack()


@fuzz
@given(st.lists(st.tuples(st.sampled_from(MESSAGES[:2]), st.data()), max_size=3), st.sampled_from([None, "a", "b"]))
def test_fields_of_any_type_reach_the_sorter_or_are_refused(messages, channel):
    sorter = Sorter(Assembly(), SeriesOptions(), Memory())
    for serial, (message, data) in enumerate(messages):
        fields = dict(cbor2.loads(message))
        fields[data.draw(st.sampled_from([*fields, "user_data", "frame_time", "pixel_size_x"]))] = data.draw(items)
        with refusing_within(4 << 20):
            match decode(cbor2.dumps(fields), channel):
                case Start() as start, _:
                    sorter.started(start, "now")
                case Image() as image, pixels:
                    sorter.image(image, Frame(serial, image.image_id, pixels.shape), "now")
    sorter.ended()


@pytest.mark.parametrize("head", [b"\x5b", b"\x7b", b"\x9b", b"\xbb"], ids=["bytes", "text", "array", "map"])
def test_a_length_that_lies_allocates_nothing(head):
    with refusing_within(1 << 20):
        decode(head + (1 << 40).to_bytes(8), None)
        pytest.fail("It was accepted.")


@pytest.mark.timeout(20)
def test_tags_that_are_costly_to_evaluate_are_not():
    costly = [cbor2.CBORTag(5, [10**12, 3]), cbor2.CBORTag(35, "(" * 9999), cbor2.CBORTag(29, 0)]
    assert decode(stream2_message("start", 1, number_of_images=1, user_data=costly), None)[0].marker is None


@fuzz
@given(
    st.lists(st.integers(-(2**31), 2**31 - 1) | st.integers(0, 30), max_size=4),
    st.sampled_from(["", "jpeg", "zstd", *CODECS]),
    st.none() | st.integers(-2, 20) | st.text() | st.floats(),
    st.none() | st.integers(0, 3) | st.floats() | st.just(np.arange(3)),
)
def test_an_update_whose_fields_lie(sizes, codec, parameters, label):
    value = nt_array(PIXELS, "lz4", HDF5FrameLocation=label, ImageMode=label, NumImagesCounter=label)
    value["dimension"], value["codec"] = [{"size": size} for size in sizes], {"name": codec, "parameters": parameters}
    with refusing_within(8192 * 8192 * 4 + (1 << 20)):
        updates.read(value, Marking()).pixels.unpack()


def test_time_is_the_iocs_since_a_driver_may_leave_its_own_stamp_at_the_epics_epoch():
    value = nt_array(PIXELS, FrameType=2)
    value["dataTimeStamp.secondsPastEpoch"], value["timeStamp.secondsPastEpoch"] = 631_152_000, 1_800_000_000
    assert updates.read(value, Marking()).time_s == 1_800_000_000


def test_a_channel_of_another_type_is_refused():
    with pytest.raises(UnusableError, match="not an NTNDArray"):
        updates.read(NTScalar("d").wrap(1.0), Marking())


@pytest.mark.parametrize(
    ("user_data", "kind"),
    [
        ("Flat", "flats"),
        ("dark field", "darks"),
        ('{"frame_type": "dark"}', "darks"),
        ({"image_key": 1}, "flats"),
        ({"Type": "projection", "sample": "dark"}, "projections"),
        ({"sample": "flat"}, None),
        ("a dark stone", None),
        (1, None),
    ],
)
def test_markers(user_data, kind):
    assert marker(user_data) == kind
