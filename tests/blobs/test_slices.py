"""A packed slice comes back to the bit, as an array and as the file that numpy writes."""

import io

import numpy as np
import pytest
import xxhash
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from slicefarm.blobs import format as blob_format
from slicefarm.blobs import strips
from slicefarm.blobs.format import DamagedError
from slicefarm.blobs.forms import STRIPS_MAGIC
from slicefarm.blobs.slices import pack_slice, unpack_slice
from slicefarm.blobs.strips import npy_image
from slicefarm.engine.rounding import rounded
from slicefarm.model.records import blob_name
from slicefarm.sources.synthetic import synthetic_settings
from tests.engine.scans import noisy_scan, outside_circle, slices_of
from tests.engine.test_rounding import IMAGES, TOLERANCES


def saved(image):
    np.save(file := io.BytesIO(), image)
    return file.getvalue()


def assert_comes_back(image, step):
    packed, file = pack_slice("slices/7", image, step), saved(image)
    assert packed.name == blob_name("slices/7", packed.digest) == f"slices.7.{xxhash.xxh3_128_hexdigest(file)}"
    assert saved(unpack_slice(packed.name, packed.blob)) == file
    read_at = blob_format.in_memory(packed.blob)
    index = blob_format.verify(packed.name, read_at)
    assert (b"".join(blob_format.unpack(packed.name, read_at, index)), index.payload_bytes) == (file, len(file))
    return packed


def noise(side):
    return np.where(outside_circle(side), 0, np.random.default_rng(side).standard_normal((side, side), np.float32))


@settings(deadline=None, max_examples=300)
@given(IMAGES, TOLERANCES)
def test_any_rounded_image_comes_back(image, tolerance):
    assert_comes_back(*rounded(image, tolerance))


@pytest.mark.parametrize("shape", [(2, 2), (1, 16384), (16384, 3), (513, 512), (70, 16384)])
@pytest.mark.parametrize("most_steps", [0, 5, 1000, (1 << 21) - 1])
@pytest.mark.parametrize("step", [0, 0.375])
def test_every_shape_and_range_of_steps_comes_back(shape, most_steps, step):
    steps = np.random.default_rng(0).integers(-most_steps, most_steps + 1, shape)
    steps[1::5], steps[2::5, : shape[1] // 2] = 0, 0
    assert_comes_back(steps.astype(np.float32) * np.float32(0.375), step)


@pytest.mark.parametrize("tolerance", [3e-6, 1e-5, 1e-4, 1e-3, 1e-2, 0.1, 1])
def test_pure_noise_packs_to_just_under_the_size_that_is_planned_for(tolerance):
    planned = replace(synthetic_settings(1, 1024, 1), tolerance=tolerance).packed_slice_bytes
    assert planned / 2 < len(assert_comes_back(*rounded(noise(1024), tolerance)).blob) <= planned


def test_the_colour_of_a_slices_noise_is_put_to_use():
    image = slices_of(*noisy_scan(1, 600, 900, tolerance=0))[0]
    shuffled = np.zeros_like(image)
    shuffled[image != 0] = np.random.default_rng(0).permutation(image[image != 0])
    own, white = (len(pack_slice("slices/0", *rounded(some, 1e-4)).blob) for some in (image, shuffled))
    assert own < 0.93 * white


@pytest.mark.parametrize("pixel", [0.3, -0.0, np.nan, np.inf, 2.0**23 + 1])
def test_a_pixel_that_is_no_multiple_of_the_step_is_refused_and_never_changed(pixel):
    image = np.ones((20, 20), np.float32)
    image[11, 19] = pixel
    with pytest.raises(ValueError, match="not multiples"):
        pack_slice("slices/0", image, 1.0)


@pytest.mark.parametrize("side", [6, 700])
def test_a_slice_that_an_earlier_release_packed_opens(side):
    blob = blob_format.pack_blocks("slices.0.a", saved(image := noise(side)), 1 << 20, 4)
    assert saved(unpack_slice("slices.0.a", blob)) == saved(image)


def test_a_stored_strip_means_the_same_for_ever():
    blob = bytes.fromhex(
        "534653310100000034010000000000009f000000cd2eb395119804e12ed02554db8fa2f20500090005000000803ebaffc1ffc8ffcfff"
        "d6ffddffe4ffebfff2fff9ff000007000e0015001c0023002a00310038003f0046004d0054005b0028b52ffd204ea000000100090003"
        "000900030009000400090005000900e800000799450f0f0f0f0f00b4919ae586d8a14d171f7837eba4bbb5766a320fe9000004020100"
        "000000000a0f0208030e08040e0e05040b0802050705040905"
    )
    down, right = np.mgrid[:5, :9]
    assert np.array_equal(unpack_slice("slices.0.a", blob), (down * right**2 % 23 - 4) * 32.25 * (right > down))
    of_0_6_0 = (
        "53465332010000003401000000000000cf0100003bb990abbd0b886537fe6ede665588df0500090005000000803e"
        f"{'00' * 349}"
        "10000028b52ffd204ea000000100090003000900030009000400090005000900e8000007000000000000000a0e1b16131e1c11090106"
        "0e0308140d0108030c11e90000040000000000000005070e0b0a0f0e090501030702040a070104020609"
    )
    of_0_7_0 = (
        "53465332010000003401000000000000e701000055c18cac1676bb97f7c18cc1b131c8340500090005000000803e"
        f"{'00' * 349}"
        "10000028b52ffd2014a10000010009000300090003000900040009000500090028b52ffd200e710000c710901060e030804ade1b8633"
        "ce28b52ffd200f79000010100000000000001000010101011128b52ffd200e710000e490501030702040a5771e4b2a6f28b52ffd200f"
        "4d00001800000901001cc002"
    )
    for text in (of_0_6_0, of_0_7_0):
        later = unpack_slice("slices.0.77d5dcdcfb05fc20f696932d564b9dd7", bytes.fromhex(text))
        assert np.array_equal(later, unpack_slice("slices.0.a", blob))


@pytest.mark.parametrize("tolerance", [0, 1e-4])
def test_it_is_unpacked_into_a_volume_but_never_into_the_wrong_room(tolerance):
    image, step = rounded(noise(30), tolerance)
    packed, volume = pack_slice("slices/0", image, step), np.ones((3, 30, 30), np.float32)
    unpack_slice(packed.name, packed.blob, volume[1])
    assert np.array_equal(volume, [np.ones((30, 30)), image, np.ones((30, 30))])
    for wrong in (volume[1].T, volume[1, 1:], np.empty((30, 30))):
        with pytest.raises(ValueError, match="C-contiguous float32"):
            unpack_slice(packed.name, packed.blob, wrong)


@pytest.mark.parametrize("tolerance", [0, 1e-4])
def test_every_flipped_or_missing_byte_shows(tolerance):
    packed = pack_slice("slices/0", *rounded(noise(8), tolerance))
    for place in range(len(packed.blob)):
        flipped = bytearray(packed.blob)
        flipped[place] ^= 4
        for damaged in (flipped, packed.blob[:place]):
            with pytest.raises(DamagedError):
                unpack_slice(packed.name, damaged)


@settings(deadline=None, max_examples=500)
@given(st.dictionaries(st.integers(0, 480), st.integers(0, 255), max_size=3), st.integers(0, 720))
def test_a_wrong_strip_under_a_right_checksum_is_damage_or_else_a_slice(changes, size):
    (strip,) = map(bytearray, strips.pack_strips(*rounded(noise(10), 1e-4)))
    for place, byte in changes.items():
        strip[place] = byte
    blob = blob_format.join_blocks("s", STRIPS_MAGIC, 528, [bytes(strip[: None if size > 480 else size])])
    try:
        assert unpack_slice("s", blob).ndim == 2
    except DamagedError:
        assert changes or size <= 480


def test_a_slice_is_read_without_pythons_parser_which_can_fail_in_threads(monkeypatch):
    def failing(*_):
        raise SystemError("AST constructor recursion depth mismatch")

    np.save(file := io.BytesIO(), image := np.arange(35, dtype="<f4").reshape(5, 7))
    packed = pack_slice("slices/0", image)
    with monkeypatch.context() as patched:
        patched.setattr("ast.literal_eval", failing)
        read = unpack_slice(packed.name, packed.blob), npy_image(file.getvalue())
    assert all(np.array_equal(each, image) and each.flags.writeable for each in read)
