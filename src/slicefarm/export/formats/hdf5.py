"""One HDF5 file: the slices in /exchange/data, as (z, y, x), and the metadata beside them.

The HDF5 library takes one write at a time, and a kill can leave its structure unreadable. So it only lays out a
contiguous dataset, the slices go straight to their offsets, and every run writes the header afresh.
"""

import math
import mmap
import tempfile
from pathlib import Path

import h5py
import msgspec

from slicefarm.export import grey
from slicefarm.export.formats.volume import OneFile
from slicefarm.export.metadata import Metadata
from slicefarm.export.pieces import Place
from slicefarm.model.processing import given
from slicefarm.model.recipe import pretty_json
from slicefarm.sources.dxchange import EXPORTED, FRAMES, RECORDED, THETA
from slicefarm.sources.hdf5_output import hdf5_in

_DATA = "/exchange/data"
_HEADER_BYTES = 1 << 14


class Hdf5(OneFile):
    @property
    def band_lines(self) -> int:
        """Whole pages, if a slice is."""
        lines, side = super().band_lines, self.shape[1]
        step = mmap.PAGESIZE // math.gcd(mmap.PAGESIZE, self.slice_bytes // side)
        return lines - lines % step if step <= lines < side else lines

    def describe(self, root: Path, metadata: Metadata) -> None:
        with root.open("r+b") as stream, hdf5_in(stream, "r+") as file:
            file["implements"] = "exchange:process"
            attributes = file[_DATA].attrs
            attributes.update(
                axes="t:z:y:x" if self.request.volumes else "z:y:x",
                units=self.region.unit,
                first_row=metadata.first_row,
                incomplete=metadata.incomplete,
            )
            if size_um := self.voxel_um:
                attributes["element_size_um"] = [size_um] * 3
            if self.grey:
                attributes.update(
                    grey_range=self.grey, add_offset=self.grey[0], scale_factor=grey.step(self.grey, self.dtype)
                )
            write_metadata(file, metadata)

    @staticmethod
    def read_metadata(root: Path) -> Metadata:
        with h5py.File(root, "r", locking=False) as file:
            metadata = msgspec.json.decode(file[f"{EXPORTED}/record"][()], type=Metadata)
            if not (_has_frames if metadata.request.content == "frames" else _has_slices)(file, metadata):
                raise LookupError("A dataset is missing, or has another shape.")
        return metadata

    def places(self, root: Path) -> list[Place]:
        if self.request.content == "slices":
            return super().places(root)
        size = self.settings.frame_bytes
        with h5py.File(root, "r", locking=False) as file:
            stacks = [file[name] for name in FRAMES.values() if name in file]
            # A dataset that was rewritten in chunks has no offset.
            return [Place("", (one.id.get_offset() or 0) + k * size, size) for one in stacks for k in range(len(one))]

    def offset(self, row: int) -> int:
        """It needs no header, so that `prepare` meets a disk that is too small before HDF5 does."""
        return _HEADER_BYTES + row * self.slice_bytes

    @property
    def header(self) -> bytes:
        """The whole structure of a file with only the dataset, from a sparse one."""
        creation = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
        creation.set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)
        with tempfile.NamedTemporaryFile() as sparse:
            with h5py.File(sparse.name, "w", meta_block_size=_HEADER_BYTES, locking=False) as file:
                dataset = file.create_dataset(_DATA, self.whole_shape, self.dtype, dcpl=creation, fill_time="never")
                assert dataset.id.get_offset() == _HEADER_BYTES
            assert Path(sparse.name).stat().st_size == self.offset(self.slices)  # Nothing follows.
            return sparse.read(_HEADER_BYTES)


def _has_slices(file: h5py.File, metadata: Metadata) -> bool:
    """HDF5 itself refuses a file that is cut short."""
    return _shape(file, _DATA) == Hdf5(metadata.request, metadata.recipe, metadata.grey_range).whole_shape


def _has_frames(file: h5py.File, metadata: Metadata) -> bool:
    settings, shapes = metadata.recipe.settings, [_shape(file, name) for name in FRAMES.values()]
    never_came = metadata.request.missing_frames - settings.lost_frames
    found = sum(shape[0] for shape in shapes if shape[1:] == (settings.rows, settings.columns))
    if settings.is_series:  # Its missing projections keep their places, but flats and darks do not.
        count = len(range(*metadata.request.projections or (settings.angles,)))
        has_all = (
            _shape(file, _DATA)[:1] == (count,) and 0 <= count + settings.flats + settings.darks - found <= never_came
        )
    else:
        has_all = found == settings.frames - never_came
    return has_all and _shape(file, THETA) == _shape(file, _DATA)[:1] and RECORDED in file


def _shape(file: h5py.File, name: str) -> tuple[int, ...]:
    return getattr(file.get(name), "shape", None) or ()


def write_metadata(file: h5py.File, metadata: Metadata) -> None:
    """Whole, as JSON, and once more as plain values for those who browse the file."""
    settings, group = metadata.recipe.settings, file.require_group(EXPORTED)
    file.attrs.update(title=metadata.request.title, incomplete=metadata.incomplete)
    values = {
        "record": pretty_json(metadata).decode(),
        "scan": metadata.request.scan,
        "metadata": msgspec.json.encode(metadata.scan).decode(),
        "warnings": "\n".join(metadata.warnings).replace("\0", " "),  # HDF5's strings end at a NUL.
        "angles_deg": settings.angles_deg,
        "flats": settings.flats,
        "darks": settings.darks,
        "software": metadata.recipe.software,
        **given(settings),
        "distortion": (lens.xcenter, lens.ycenter, *lens.factors) if (lens := settings.lens) else (),
        "steps": "\n".join(map(str, settings.own_steps)) or (),
    }
    group.update({name: value for name, value in values.items() if value != ()})
