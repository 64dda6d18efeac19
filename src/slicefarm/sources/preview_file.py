"""The `.npy` file of a preview. It may replace an earlier preview, and no other array.

NumPy's format allows no field to tell them apart by, but any padding. So a preview's header has a length of its own.
"""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from slicefarm.sources.companions import remove_metadata, remove_recipe
from slicefarm.sources.output import refusing_unwritable, require_replaceable, whole_file

_HEADER_BYTES = 438
"""The values then begin at a multiple of 64. NumPy itself takes 118."""
_START = np.lib.format.magic(1, 0) + _HEADER_BYTES.to_bytes(2, "little")


def write_preview(image: NDArray[np.float32], path: Path) -> None:
    require_replaceable(path, _START, "an earlier preview")
    with refusing_unwritable(path):
        remove_metadata(path)
        remove_recipe(path)
    header = repr({"descr": image.dtype.str, "fortran_order": False, "shape": image.shape})
    with whole_file(path) as stream:
        stream.write(_START + f"{header:{_HEADER_BYTES - 1}}\n".encode() + image.tobytes())
