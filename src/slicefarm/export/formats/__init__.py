"""The formats that slices are exported in."""

from pathlib import Path

from slicefarm.export.formats.hdf5 import Hdf5
from slicefarm.export.formats.npy import Npy
from slicefarm.export.formats.ome_zarr import OmeZarr
from slicefarm.export.formats.tiff import TiffStack
from slicefarm.export.formats.volume import Volume
from slicefarm.model.errors import invalid
from slicefarm.model.paths import is_dir
from slicefarm.sources.output import refusing_unwritable

_BY_SUFFIX: dict[str, type[Volume]] = {".h5": Hdf5, ".hdf5": Hdf5, ".hdf": Hdf5, ".zarr": OmeZarr, ".npy": Npy}
_OTHER_FILES = {".tif", ".tiff", ".npz", ".nx", ".nxs", ".n5", ".nii", ".mrc", ".raw", ".png", ".zip"}


def format_of(out: Path) -> type[Volume]:
    with refusing_unwritable(out):
        if out.suffix.lower() in _OTHER_FILES and not is_dir(out):
            raise invalid(
                f"Cannot export as {out.suffix}. End OUT in .h5, .zarr or .npy, or name a folder for a TIFF stack."
            )
    return _BY_SUFFIX.get(out.suffix.lower(), TiffStack)
