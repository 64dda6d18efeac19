"""Judging a stored slice by itself. Two right copies need not have equal bytes, since either may be in sectors."""

import functools
import io

import numpy as np

from checker.workload.scans import digest
from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.format import DamagedError
from slicefarm.blobs.slices import unpack_slice


@functools.lru_cache(maxsize=1 << 14)
def is_its_slice(name: str, content: bytes) -> bool:
    if not name.startswith("slices."):
        return False
    try:
        np.save(file := io.BytesIO(), unpack_slice(name, BlobBatch.checked(name, content).blobs[name]))
    except DamagedError:
        return False
    return name.endswith(f".{digest(file.getvalue())}")
