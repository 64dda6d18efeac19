"""One HDF5 file: the slices in /exchange/data, as (z, y, x), and the record beside them.

The HDF5 library takes one write at a time, and a kill can leave its metadata unreadable. So it only lays out a
contiguous dataset, the slices go straight to their offsets, and every run writes the metadata afresh.
Writes to one file through the cache also take turns, so slices that are whole pages bypass it.
"""

import math
import mmap
import tempfile
from collections.abc import Iterator
from pathlib import Path

import h5py
import msgspec

from slicefarm.export import grey
from slicefarm.export.bands import Bands, raw
from slicefarm.export.formats.volume import Volume
from slicefarm.export.pieces import Piece
from slicefarm.export.record import Record
from slicefarm.model.processing import given
from slicefarm.model.recipe import pretty_json
from slicefarm.sources.dxchange import EXPORTED, FRAMES, RECORDED, THETA

_DATA = "/exchange/data"
_HEADER_BYTES = 1 << 14


class Hdf5(Volume):
    is_folder = False

    @property
    def band_lines(self) -> int:
        """Whole pages, if a slice is."""
        lines, side = super().band_lines, self.shape[1]
        step = mmap.PAGESIZE // math.gcd(mmap.PAGESIZE, self.slice_bytes // side)
        return lines - lines % step if step <= lines < side else lines

    def prepare(self, root: Path) -> None:
        root.touch()
        with root.open("r+b") as file:
            file.truncate(self._offset(self.shape[0]))
            file.write(self._header())

    def pieces(self, slab: range, bands: Bands) -> Iterator[Piece]:
        direct = not (self.grey or self.slice_bytes % mmap.PAGESIZE or _HEADER_BYTES % mmap.PAGESIZE)
        yield Piece("", (raw(lines) for band in bands for lines in band), self._offset(slab.start), direct)

    def describe(self, root: Path, record: Record) -> None:
        with h5py.File(root, "r+", locking=False) as file:
            file["implements"] = "exchange:process"
            attributes = file[_DATA].attrs
            attributes.update(
                axes="z:y:x", units=self.region.unit, first_row=record.first_row, incomplete=record.incomplete
            )
            if size_um := self.voxel_um:
                attributes["element_size_um"] = [size_um] * 3
            if self.grey:
                attributes.update(
                    grey_range=self.grey, add_offset=self.grey[0], scale_factor=grey.step(self.grey, self.dtype)
                )
            write_record(file, record)

    @staticmethod
    def read_record(root: Path) -> Record:
        with h5py.File(root, "r", locking=False) as file:
            record = msgspec.json.decode(file[f"{EXPORTED}/record"][()], type=Record)
            if not (_has_frames if record.request.content == "frames" else _has_slices)(file, record):
                raise LookupError("A dataset is missing, or has another shape.")
        return record

    def _offset(self, row: int) -> int:
        return _HEADER_BYTES + row * self.slice_bytes

    def _header(self) -> bytes:
        """All the metadata of a file with only the dataset, from a sparse one."""
        creation = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
        creation.set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)
        with tempfile.NamedTemporaryFile() as sparse:
            with h5py.File(sparse.name, "w", meta_block_size=_HEADER_BYTES, locking=False) as file:
                dataset = file.create_dataset(_DATA, self.shape, self.dtype, dcpl=creation, fill_time="never")
                assert dataset.id.get_offset() == _HEADER_BYTES
            assert Path(sparse.name).stat().st_size == self._offset(self.shape[0]), "no metadata may follow"
            return sparse.read(_HEADER_BYTES)


def _has_slices(file: h5py.File, record: Record) -> bool:
    """HDF5 itself refuses a file that is cut short."""
    return _shape(file, _DATA) == Hdf5(record.request, record.recipe, record.grey_range).shape


def _has_frames(file: h5py.File, record: Record) -> bool:
    settings, shapes = record.recipe.settings, [_shape(file, name) for name in FRAMES.values()]
    never_came = record.request.missing_frames - settings.lost_frames
    found = sum(shape[0] for shape in shapes if shape[1:] == (settings.rows, settings.columns))
    return found == settings.frames - never_came and _shape(file, THETA) == _shape(file, _DATA)[:1] and RECORDED in file


def _shape(file: h5py.File, name: str) -> tuple[int, ...]:
    return getattr(file.get(name), "shape", None) or ()


def write_record(file: h5py.File, record: Record) -> None:
    """Whole, as JSON, and once more as plain values for those who browse the file."""
    settings, group = record.recipe.settings, file.require_group(EXPORTED)
    file.attrs.update(title=record.request.title, incomplete=record.incomplete)
    values = {
        "record": pretty_json(record).decode(),
        "scan": record.scan,
        "warnings": "\n".join(record.warnings).replace("\0", " "),  # HDF5's strings end at a NUL.
        "angles_deg": settings.angles_deg,
        "flats": settings.flats,
        "darks": settings.darks,
        "software": record.recipe.software,
        **given(settings),
    }
    group.update({name: value for name, value in values.items() if value != ()})
