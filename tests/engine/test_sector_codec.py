"""The sectors' native code takes any numbers, and refuses any bytes that do not fit."""

import contextlib
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.forms import BASE_BYTES
from slicefarm.blobs.strips import npy_header
from slicefarm.engine import instruction_sets
from slicefarm.engine.sectors import codec
from slicefarm.model.records import digest_of

[GOLDEN] = (Path(__file__).parents[1] / "blobs/golden/unrounded-sectors").iterdir()
STREAKS_DIGEST = "5ba70bb9b5d17508baa0dcb27828df56"
EACH_SET = pytest.mark.parametrize("instruction_set", instruction_sets())


def golden():
    read_at = blob_format.in_memory(GOLDEN.read_bytes())
    blocks = blob_format.blocks_of(GOLDEN.name, read_at, blob_format.read_index(GOLDEN.name, read_at))
    *sectors, closing = (bytes(blocks.at(place)[BASE_BYTES:]) for place in range(blocks.length))
    return sectors, codec.closing_of(closing)


def decoded(sectors, closing, instruction_set=""):
    codec.decode(sectors, closing, image := np.empty((closing.columns,) * 2, np.float32), instruction_set)
    return image


@EACH_SET
def test_every_bit_of_the_golden_slice_is_the_same_on_every_cpu(instruction_set):
    image = decoded(*golden(), instruction_set)
    assert GOLDEN.name.endswith(digest_of(npy_header(image.shape), image.data))


def with_streaks(closing):
    gains = np.frombuffer(closing.rings.gains, "<f4")
    bands = [(gains * (np.arange(len(gains)) > first)).tobytes() for first in (len(gains) // 2, len(gains) * 3 // 4)]
    return replace(closing, rings=replace(closing.rings, streaks=codec.Streaks(301.5, 5000, bands)))


@EACH_SET
def test_so_is_every_bit_of_its_streaks(instruction_set):
    sectors, closing = golden()
    image = decoded(sectors, with_streaks(closing), instruction_set)
    assert not np.array_equal(image, decoded(sectors, closing)) and digest_of(image.data) == STREAKS_DIGEST


@EACH_SET
@pytest.mark.parametrize("fewer", [0, 3, 22])
def test_block_sums_are_those_of_the_rounded_pixels(instruction_set, fewer):
    sectors, closing = golden()
    columns, step = closing.columns - fewer, float(decoded(sectors, closing).std() / 1000)
    closing = replace(closing, columns=columns, step=step, unblur=closing.unblur[: 4 * (columns // 2 + 2)])
    whole = decoded(sectors, closing)[: columns // 8 * 8, : columns // 8 * 8]
    wanted = whole.reshape(columns // 8, 8, -1, 8).sum((1, 3), float)
    assert wanted.any() and np.array_equal(codec.block_sums(sectors, closing, instruction_set), wanted)


@EACH_SET
@pytest.mark.parametrize("bits", [0, 2, 4, 5, 11, 20, 28])
def test_cells_of_any_width_decode_to_their_fourier_transform(instruction_set, bits):
    rng = np.random.default_rng(bits)
    cells = (rng.normal(size=(12, 128)) * 2 ** rng.uniform(bits - 3, bits, (12, 1))).astype(np.float32)
    sector, squares = codec.encoded(cells, np.array([3, -1, 3], "<i2").tobytes(), 1, 0, instruction_set)
    whole = np.trunc(cells + np.copysign(np.float32(0.5), cells)).astype(float)
    assert squares == pytest.approx(np.square(whole - cells).sum(), rel=1e-3)
    grid, lines = np.zeros((128, 128), complex), whole.reshape(48, 2, 16)
    grid[16:32, np.arange(-16, 32)] = (lines[:, 0] + 1j * lines[:, 1]).T
    wanted = 2 * np.fft.fft2(grid).real[np.ix_(np.arange(-19, 21), np.arange(-20, 20))]
    closing = codec.Closing(100, 128, np.ones(52, "<f4").tobytes(), 1, 0, None)
    assert np.abs(decoded([sector], closing, instruction_set)[30:70, 30:70] - wanted).max() < 1e-5 * wanted.std()


def test_cells_that_are_too_large_for_their_step_show_in_the_change():
    _, squares = codec.encoded(np.full(512, 1e12, np.float32), bytes(4) + b"\1\0", 1, 0, "portable")
    assert squares > 500e24


@EACH_SET
@pytest.mark.parametrize("has_streaks", [False, True])
def test_altered_fields_give_a_picture_or_an_error(instruction_set, has_streaks):
    (sectors, closing), rng, pictures = golden(), np.random.default_rng(0), 0
    closing = with_streaks(closing) if has_streaks else closing

    def altered(record):
        value = getattr(record, name := str(rng.choice(record.__struct_fields__)))
        if isinstance(value, bytes | memoryview):
            value = value or bytes(64)
            value = bytearray(value)[: rng.choice([len(value), len(value), max(1, len(value) - 4), 2])]
            value[rng.integers(len(value))] = rng.integers(256)
        elif isinstance(value, codec.Rings | codec.Streaks):
            value = altered(value)
        elif name in ("streaks", "gains"):
            value = value and [value[0][:-4], *value]
        else:
            value = type(value)(rng.choice([0, -1, 7, 128, 1e9 if isinstance(value, int) else np.nan]))
        return replace(record, **{name: value})

    for turn in range(400):
        chunks = [*sectors, codec.packed(closing)]
        place = -1 if turn % 2 else rng.integers(len(sectors))
        chunks[place] = codec.packed(altered(msgspec.msgpack.decode(chunks[place], type=codec.Sector | codec.Closing)))
        with contextlib.suppress(ValueError):
            pictures += decoded(chunks[:-1], codec.closing_of(chunks[-1]), instruction_set).size > 0
    assert 50 < pictures < 350
