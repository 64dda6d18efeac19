"""The layers that earlier releases wrote add up to the slice's very bits, whatever the estimates were."""

import itertools
import struct
import zlib
from dataclasses import replace

import numpy as np
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import DamagedError
from slicefarm.blobs.forms import STRIPS_MAGIC
from slicefarm.blobs.parts import Split, above, joint_index, renamed
from slicefarm.blobs.slices import pack_slice, unpack_slice
from slicefarm.blobs.strips import STRIP_PIXELS
from slicefarm.engine.rounding import rounded
from tests.blobs.test_slices import noise, saved


def layer(row, top, base=None, below=None):
    """As release 0.10.0 wrote them, but with weights of zero. `below` is the image of the layer `base`."""

    @np.errstate(over="ignore")
    def in_steps(image):
        return (np.ascontiguousarray(image) / np.float32(top.step) + np.float32(3 << 22)).view("<i4")

    packed = pack_slice(f"layers/{row}", *top)
    if not base:
        return packed
    steps, (height, columns), strips = in_steps(top.image) - in_steps(below), top.image.shape, []
    for some in np.split(steps, range(0, height, min(height, STRIP_PIXELS // columns))[1:]):
        planes = (some << 1 ^ some >> 31).reshape(-1, 1).view(np.uint8).T
        header = struct.pack("<3Hf16s336x", height, columns, len(some), top.step, bytes.fromhex(base.digest))
        strips.append(header + zstandard.compress(struct.pack("<2H", 0, columns) * len(some) + planes.tobytes()))
    return replace(packed, blob=blob_format.join_blocks(packed.name, STRIPS_MAGIC, 128 + top.image.nbytes, strips))


def packed_layers(tops):
    layers = [layer(7, tops[0])]
    for below, top in itertools.pairwise(tops):
        layers.append(layer(7, top, layers[-1], below.image))
    return layers


def joined(layers):
    name = renamed(layers[-1].name, "slices")
    indexes = [blob_format.verify(layer.name, blob_format.in_memory(layer.blob)) for layer in layers]
    blocks = (layer.blob[index.offsets[0] :] for layer, index in zip(layers, indexes, strict=True))
    return name, b"".join([joint_index(name, indexes), *blocks])


def assert_adds_up(tops):
    name, blob = joined(layers := packed_layers(tops))
    read_at, file = blob_format.in_memory(blob), saved(tops[-1].image)
    index = blob_format.verify(name, read_at)
    assert name == pack_slice("slices/7", *tops[-1]).name
    assert saved(unpack_slice(name, blob)) == b"".join(blob_format.unpack(name, read_at, index)) == file
    assert [Split.of(layer.name, layer.blob).base for layer in layers] == ["", *(layer.digest for layer in layers[:-1])]
    for count, base in enumerate(layers[:-1], 1):
        head, start = above(name, read_at, index, base.digest)
        if base.digest not in (each.digest for each in layers[: count - 1]):  # Equal estimates have one digest.
            earlier = [(each.name, each.blob) for each in layers[:count]]
            assert saved(unpack_slice(layers[-1].name, head + blob[start:], None, earlier)) == file
    assert above(name, read_at, index, "ab" * 16) is None


@settings(deadline=None)
@given(st.lists(st.tuples(st.integers(-25, 25), st.sampled_from([1e-5, 1e-4, 0.1])), min_size=1, max_size=4))
def test_estimates_of_any_size_and_step_give_the_right_bytes(guesses):
    assert_adds_up([rounded(noise(40).T * np.float32(10.0**power), tolerance) for power, tolerance in guesses])


def test_layers_of_several_strips_add_up():
    assert_adds_up([rounded(share * noise(1500), 1e-4) for share in (0.5, 0.9, 1)])


def test_a_layer_is_never_unpacked_without_its_base():
    first, last = packed_layers([rounded(share * noise(30), 1e-4) for share in (0.9, 1)])
    with pytest.raises(DamagedError, match="not a whole slice"):
        unpack_slice(last.name, last.blob, unpack_slice(first.name, first.blob))


def test_stored_layers_mean_the_same_for_ever():
    blob = bytes.fromhex(
        "78daedd14b4854511cc7f1ff1d33ef7475d45581a0536e4a7066522b9f282549e842305c948e3af90077822e4a2b47051fa5d608ee14"
        "b1d04ced410d830b89c436e2c2b756532a2d5c85186920daed7b0537eedb79e09e73ff7c0ebf73eff9e75dcf8b3389489f2207638cb5"
        "3140e442c7fcc7d0fcd5b09c69cd5f135c58ab8a5954635fba1c1977f7747d605fd7e7ffeaba51c792708bc86652ee6183d802661c60"
        "63ba8db560b5d80b6c1133bec08e15f0d28ad56143d81246290eac106ba3b88fbdc496b113d845cc893dc21e60c3d80a1688c56145d8"
        "63ec2136827dc64e62f15831d68ed563a3d8172c084bc04ab00ecc8dbdc2be62c60d5cc25c5827d680bdc6fc9819bb8cddc19e608dd8"
        "1bec1b760abb8295624fb126ec2df61dd3b044ac0cf360e7bdf67d6be902218a1899c6a39a851daa98c4da59f6490b51e46a6650f3b9"
        "b30ec77aff4a4f7562f490ed576cf878ce565698ddf9bbfc598d22ddf95baede991f3b878dcb48ff39581171fa836fcafb6ecddf5f99"
        "66396edc7f685c79f5c14f93a998243ea46ae3fdb622ae264bf8dae45cc09988dc24ebac2735e3dad2f340b7df76b3d89da4c6d46f3a"
        "26acd35a578caf6d53d12a3d76ef8dec94e42e8b6f2f72d7f9274afe01ae1b6f74"
    )
    down, right = np.mgrid[:8, :9]
    assert np.array_equal(
        unpack_slice("slices.7.a", zlib.decompress(blob)), (down * right**2 % 23 - 4) * 0.75 * (right > down)
    )
