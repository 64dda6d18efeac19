"""A stored slice means the same for ever. The files in golden/ are named by their digests, and must never change."""

from pathlib import Path

import numpy as np
import pytest

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.forms import FORMS, OLD_STRIPS_MAGIC
from slicefarm.blobs.parts import Assembly
from slicefarm.blobs.slices import unpack_slice
from slicefarm.engine.rounding import rounded
from slicefarm.model.records import digest_of
from tests.blobs.test_layers import packed_layers
from tests.blobs.test_slices import noise, saved

GOLDEN = sorted(Path(__file__).with_name("golden").glob("*/slices.*"))


@pytest.mark.parametrize("path", GOLDEN, ids=lambda path: path.parent.name)
def test_a_golden_file_unpacks_to_the_digest_in_its_name(path):
    read_at = blob_format.in_memory(blob := path.read_bytes())
    file = b"".join(blob_format.unpack(path.name, read_at, index := blob_format.verify(path.name, read_at)))
    assert path.name.endswith(f".{digest_of(file)}") and len(file) == index.payload_bytes
    assert saved(unpack_slice(path.name, blob)) == file


def test_every_form_that_is_written_has_a_golden_file():
    assert {path.read_bytes()[:4] for path in GOLDEN} == FORMS.keys() - {OLD_STRIPS_MAGIC}


def test_a_reader_gets_the_slice_from_the_early_parts_that_it_has_and_the_last():
    tops = [rounded(share * noise(40), 1e-4) for share in (0.5, 0.9, 1)]
    (*early, last), parts, image = packed_layers(tops), Assembly(), np.empty_like(tops[0].image)
    for part in early:
        parts.add(part.name, part.blob)
    assert saved(unpack_slice(last.name, last.blob, image, parts.completed(last.name))) == saved(tops[-1].image)
