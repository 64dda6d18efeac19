import random

import pytest

from slicefarm.blobs.bands import pack_frame
from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.format import DamagedError, pack_blocks

BLOBS = {f"slices.{n}.abc": pack_blocks(f"slices.{n}.abc", random.Random(n).randbytes(40 * n + 4)) for n in range(3)}
BLOBS |= {name: pack_frame(name, random.Random(name).randbytes(60), (10, 2)) for name in ("flats.0.a", "flats.1.a")}
NAMES, BATCH = list(BLOBS), BlobBatch.of(BLOBS)


def test_a_batch_arrives_as_its_blobs():
    assert BlobBatch.checked(BATCH.label, b"".join(BATCH.body)).blobs == BATCH.blobs


def test_a_body_that_is_cut_padded_or_changed_anywhere_is_refused():
    body = b"".join(BATCH.body)
    flipped = (body[:at] + bytes([body[at] ^ 1]) + body[at + 1 :] for at in range(len(body)))
    for wrong in [*flipped, *(body[:length] for length in range(len(body))), body + b"\0"]:
        with pytest.raises(DamagedError):
            BlobBatch.checked(BATCH.label, wrong)


@pytest.mark.parametrize("names", [NAMES[::-1], NAMES[:2], [*NAMES[:3], *NAMES[:2:-1]], [*NAMES, "slices.3.abc"]])
def test_a_label_for_other_blobs_is_refused(names):
    with pytest.raises(DamagedError):
        BlobBatch.checked(",".join(names), b"".join(BATCH.body))
