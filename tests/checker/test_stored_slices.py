from checker.lab.slices import is_its_slice
from slicefarm.blobs import format as blob_format
from slicefarm.blobs.parts import joint_index
from slicefarm.blobs.slices import pack_slice
from slicefarm.engine.rounding import rounded
from tests.blobs.test_layers import joined, packed_layers
from tests.blobs.test_slices import noise


def test_a_copy_is_its_slice_whole_or_in_layers_but_not_with_any_byte_changed_or_a_layer_missing():
    tops = [rounded(share * noise(8), 1e-4) for share in (0.9, 1)]
    (name, blob), whole = joined(layers := packed_layers(tops)), pack_slice("slices/7", *tops[1])
    assert is_its_slice(name, blob) and is_its_slice(name, whole.blob)
    flipped = (blob[:at] + bytes([blob[at] ^ 1]) + blob[at + 1 :] for at in range(len(blob)))
    assert not any(is_its_slice(name, wrong) for wrong in (*flipped, blob[:-1], blob + b"0"))
    assert not is_its_slice(*joined(layers[1:]))
    estimate = blob_format.verify(layers[0].name, blob_format.in_memory(layers[0].blob))
    assert not is_its_slice(name, joint_index(name, [estimate]) + layers[0].blob[estimate.offsets[0] :])
