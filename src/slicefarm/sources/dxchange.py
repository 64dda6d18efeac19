"""The DXchange layout, and writing a scan in it. `files.dxchange` reads it."""

import contextlib
from pathlib import Path

import h5py
import msgspec
from msgspec import UNSET, UnsetType

from slicefarm.model.metadata import ScanMetadata
from slicefarm.model.processing import Numbers, Processing
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings
from slicefarm.model.series import SERIES_FIELDS
from slicefarm.sources.hdf5_output import hdf5_in
from slicefarm.sources.output import whole_file
from slicefarm.sources.source import Source, read_frame

FRAMES: dict[FrameKind, str] = {
    "projections": "/exchange/data",
    "flats": "/exchange/data_white",
    "darks": "/exchange/data_dark",
}
MAX_STORED_FRAMES = 200_000
"""A file with more is neither read nor written."""
THETA = "/exchange/theta"
FLAT_VALUE = "/process/acquisition/flat_fields/flat_field_value"
RECORDED = "/process/slicefarm/settings"
EXPORTED = "/process/export"


class Recorded(Processing, frozen=True, kw_only=True):
    """The settings for which DXchange has no place. With them, a file that we wrote needs no flags."""

    saturation_value: float | None = None
    notes: tuple[str, ...] = ()
    metadata: ScanMetadata | UnsetType = UNSET
    lost_frames: int = 0
    blank_projections: Numbers | UnsetType = UNSET
    """Only the files of 0.7.0 and earlier lack it."""
    keep_blanks: bool | UnsetType = UNSET
    series: dict[str, int | float | Numbers] | UnsetType = UNSET
    """The settings that make it one."""


def is_simulated(path: Path) -> bool:
    """The other files with our settings are exports, which hold real frames."""
    with contextlib.suppress(OSError), h5py.File(path, "r", locking=False) as file:
        return RECORDED in file and EXPORTED not in file
    return False


def write_dxchange(source: Source, path: Path) -> None:
    """Writes frame by frame."""
    with whole_file(path) as stream, hdf5_in(stream, "w") as file:
        for kind, frames in lay_out_dxchange(file, source.settings).items():
            for index in range(len(frames)):
                frames[index] = read_frame(source, kind, index)


def lay_out_dxchange(file: h5py.File, settings: ScanSettings) -> dict[FrameKind, h5py.Dataset]:
    """Writes all but the pixels. Each dataset is contiguous, and has its place in the file already."""
    file[THETA] = list(map(settings.angle_deg, range(settings.angles)))
    file[THETA].attrs["units"] = "degrees"
    record_settings(file, settings)
    if settings.flat_value is not None:
        file[FLAT_VALUE] = [float(settings.flat_value)]
    creation, datasets = h5py.h5p.create(h5py.h5p.DATASET_CREATE), {}
    creation.set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)
    for kind in filter(settings.count, FRAME_KINDS):
        shape = (settings.count(kind), settings.rows, settings.columns)
        datasets[kind] = file.create_dataset(FRAMES[kind], shape, settings.dtype, dcpl=creation, fill_time="never")
        datasets[kind].attrs["axes"] = "theta:y:x"
    return datasets


def record_settings(file: h5py.File, settings: ScanSettings) -> None:
    """In place of any earlier ones."""
    recorded = {name: getattr(settings, name) for name in Recorded.__struct_fields__ if name != "series"}
    if settings.is_series:
        recorded["series"] = {name: value for name in SERIES_FIELDS if (value := getattr(settings, name)) is not UNSET}
    recorded["blank_projections"] = settings.blank_projections or ()
    file.pop(RECORDED, None)
    file[RECORDED] = msgspec.json.encode(Recorded(**recorded))
