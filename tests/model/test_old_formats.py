import msgspec
import pytest

from slicefarm.model.old_formats import decode_header

STORED = {"id": "5c", "phase": "complete", "order": 1, "engine": "fourier-7:0", "format": 4, "tail_s": 2.5}


@pytest.mark.parametrize(
    ("flags", "recipe_format"),
    [({}, 1), ({"predates_rounding": False}, 2), ({"predates_rounding": False, "skips_keep_width": False}, 3)],
)
def test_a_header_keeps_its_recipe_format_however_often_it_is_saved(flags, recipe_format):
    header = decode_header(msgspec.msgpack.encode(STORED | flags))
    assert (header.recipe_format, header.tail_s) == (recipe_format, 2.5)
    assert decode_header(msgspec.msgpack.encode(header)) == header


def test_a_tail_that_its_leader_never_finished_is_unknown():
    assert decode_header(msgspec.msgpack.encode(STORED | {"tail_is_open": True})).tail_s is None
