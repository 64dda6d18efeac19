"""One `.npy` file, (z, y, x), as `reconstruct` writes it. The metadata goes beside it."""

import functools
import io
from pathlib import Path

import msgspec
import numpy as np

from slicefarm.export.formats.volume import OneFile
from slicefarm.export.metadata import Metadata
from slicefarm.model.recipe import pretty_json
from slicefarm.sources.companions import metadata_path
from slicefarm.sources.output import whole_file


class Npy(OneFile):
    @staticmethod
    def beside(root: Path) -> Path:
        return metadata_path(root)

    def describe(self, root: Path, metadata: Metadata) -> None:
        with whole_file(self.beside(root)) as file:
            file.write(pretty_json(metadata))

    @staticmethod
    def read_metadata(root: Path) -> Metadata:
        metadata = msgspec.json.decode(Npy.beside(root).read_bytes(), type=Metadata)
        volume = Npy(metadata.request, metadata.recipe, metadata.grey_range)
        if root.stat().st_size != volume.offset(volume.slices):
            raise LookupError("It is cut short, or another file.")
        return metadata

    @functools.cached_property
    def header(self) -> bytes:
        described = {"descr": self.dtype.str, "fortran_order": False, "shape": self.whole_shape}
        np.lib.format.write_array_header_1_0(file := io.BytesIO(), described)
        return file.getvalue()
