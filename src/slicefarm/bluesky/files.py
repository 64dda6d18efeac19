"""Reading from the files that stream documents name, while they are being written."""

import time
from pathlib import Path
from urllib.parse import unquote, urlsplit

import h5py
import hdf5plugin  # noqa: F401  (It registers the detectors' filters.)
import numpy as np
import tifffile

from slicefarm.bluesky.runs import InFile, Value
from slicefarm.model.errors import invalid

_PATIENCE_S, _POLL_S = 30.0, 0.05
"""A file system that is shared may show a frame some time after its document has come."""


def read(value: Value) -> np.ndarray:
    if not isinstance(value, InFile):
        return value
    until_s = time.monotonic() + _PATIENCE_S
    while True:
        try:
            return _read(value)
        except (OSError, IndexError, KeyError, ValueError) as error:
            if time.monotonic() > until_s:
                raise invalid(f"Cannot read number {value.place} of {value.resource['uri']}: {error}") from None
        time.sleep(_POLL_S)


def _read(value: InFile) -> np.ndarray:
    uri, kind, parameters = (value.resource[name] for name in ("uri", "mimetype", "parameters"))
    path = Path(unquote((parts := urlsplit(uri)).path))
    if parts.scheme == "file" and kind == "application/x-hdf5":
        with h5py.File(path, "r", swmr=True) as file:
            (dataset := file[parameters["dataset"]]).refresh()  # Another thread may have had it open.
            return np.asarray(dataset[value.place])
    if parts.scheme == "file" and kind == "multipart/related;type=image/tiff":
        return np.asarray(tifffile.imread(path / parameters["template"].format(value.place)))
    raise invalid(f"{uri} is {kind}, but only HDF5 and TIFF files on this machine can be read.")
