"""One `.npy` file, (z, y, x), as `reconstruct` writes it. The record goes beside it."""

import functools
import io
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from slicefarm.export.bands import Bands, raw
from slicefarm.export.formats.volume import Volume
from slicefarm.export.pieces import Piece
from slicefarm.export.record import Record
from slicefarm.model.recipe import pretty_json
from slicefarm.sources.output import whole_file


class Npy(Volume):
    is_folder = False

    @staticmethod
    def beside(root: Path) -> Path:
        return root.with_name(f"{root.name}.json")

    def prepare(self, root: Path) -> None:
        root.touch()
        with root.open("r+b") as file:
            file.truncate(self._offset(self.shape[0]))
            file.write(self._header)

    def pieces(self, slab: range, bands: Bands) -> Iterator[Piece]:
        yield Piece("", (raw(lines) for band in bands for lines in band), self._offset(slab.start))

    def describe(self, root: Path, record: Record) -> None:
        with whole_file(self.beside(root)) as file:
            file.write(pretty_json(record))

    @staticmethod
    def read_record(root: Path) -> Record:
        record = msgspec.json.decode(Npy.beside(root).read_bytes(), type=Record)
        volume = Npy(record.request, record.recipe, record.grey_range)
        if root.stat().st_size != volume._offset(volume.shape[0]):
            raise LookupError("It is cut short, or another file.")
        return record

    def _offset(self, row: int) -> int:
        return len(self._header) + row * self.slice_bytes

    @functools.cached_property
    def _header(self) -> bytes:
        described = {"descr": self.dtype.str, "fortran_order": False, "shape": self.shape}
        np.lib.format.write_array_header_1_0(file := io.BytesIO(), described)
        return file.getvalue()
