"""The DXchange layout, and writing a scan in it. `files.dxchange` reads it."""

import contextlib
from pathlib import Path

import h5py
import msgspec

from slicefarm.model.scan import FRAME_KINDS, FilterName, FrameKind
from slicefarm.sources.output import whole_file
from slicefarm.sources.source import Source, read_frame

FRAMES: dict[FrameKind, str] = {
    "projections": "/exchange/data",
    "flats": "/exchange/data_white",
    "darks": "/exchange/data_dark",
}
THETA = "/exchange/theta"
FLAT_VALUE = "/process/acquisition/flat_fields/flat_field_value"
RECORDED = "/process/slicefarm/settings"
EXPORTED = "/process/export"


class Recorded(msgspec.Struct, frozen=True, kw_only=True):
    """The settings for which DXchange has no place. With them, a file that we wrote needs no flags."""

    center: float | None = None
    filter: FilterName = "shepp"
    remove_rings: bool = False
    pixel_size_um: float | None = None
    notes: tuple[str, ...] = ()
    lost_frames: int = 0


def is_simulated(path: Path) -> bool:
    """The other files with our settings are exports, which hold real frames."""
    with contextlib.suppress(OSError), h5py.File(path, "r") as file:
        return RECORDED in file and EXPORTED not in file
    return False


def write_dxchange(source: Source, path: Path) -> None:
    """Writes frame by frame."""
    settings = source.settings
    with whole_file(path) as stream, h5py.File(stream, "w") as file:
        file[THETA] = settings.angles_deg
        file[THETA].attrs["units"] = "degrees"
        file[RECORDED] = msgspec.json.encode({name: getattr(settings, name) for name in Recorded.__struct_fields__})
        if settings.flat_value is not None:
            file[FLAT_VALUE] = [float(settings.flat_value)]
        for kind in filter(settings.count, FRAME_KINDS):
            shape = (settings.count(kind), settings.rows, settings.columns)
            frames = file.create_dataset(FRAMES[kind], shape, settings.dtype)
            frames.attrs["axes"] = "theta:y:x"
            for index in range(len(frames)):
                frames[index] = read_frame(source, kind, index)
