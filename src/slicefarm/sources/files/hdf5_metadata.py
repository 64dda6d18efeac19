"""What DXchange and NXtomo say about a scan that does not decide its slices. No fault in it gets a file refused."""

import contextlib
from collections.abc import Iterator, Mapping, Sequence

import h5py
import numpy as np
from numpy.typing import NDArray

from slicefarm.model.metadata import ScanMetadata
from slicefarm.sources.files import hdf5
from slicefarm.sources.files.contents import in_micrometres

Fields = Mapping[str, Sequence[str]]
"""For each key, the datasets that may have its value. The first that has one counts."""

_Places = NDArray[np.intp] | None
_MOST_LETTERS = 200
_STAGE = {f"stage_{axis}": axis for axis in "xyz"}
DXCHANGE: Fields = {
    "sample": ["measurement/sample/name", "measurement/sample/sample_name"],
    "proposal": ["measurement/sample/experiment/proposal"],
    "title": ["measurement/sample/experiment/title"],
    "beamline": ["measurement/instrument/source/beamline"],
    "start_time": ["process/acquisition/start_date"],
} | {
    key: [
        f"measurement/instrument/{name}{axis}"
        for name in ("sample_motor_stack/setup/", "sample_motor_stack/setup/sample_", "sample/setup/sample_")
    ]
    for key, axis in _STAGE.items()
}
NXTOMO: Fields = {
    "sample": ["sample/name"],
    "proposal": ["experiment_identifier"],
    "title": ["title"],
    "beamline": ["instrument/name"],
    "start_time": ["start_time"],
} | {key: [f"sample/{axis}_translation"] for key, axis in _STAGE.items()}


def read_metadata(groups: Sequence[h5py.Group], fields: Fields, projections: _Places = None) -> ScanMetadata:
    """`projections` are their places in a list that has a value for each frame."""
    found = (next(_values(groups, key, names, projections), None) for key, names in fields.items())
    return dict(filter(None, found))


def _values(
    groups: Sequence[h5py.Group], key: str, names: Sequence[str], projections: _Places
) -> Iterator[tuple[str, object]]:
    for dataset in (hdf5.get(group, name) for group in groups for name in names):
        with contextlib.suppress(OSError, *hdf5.FAILURES):
            if key not in _STAGE:
                if text := hdf5.text(dataset).partition("\0")[0][:_MOST_LETTERS]:
                    yield key, "".join(letter if letter.isprintable() else " " for letter in text)
            elif hdf5.is_numbers(dataset) and dataset.size <= hdf5.MAX_LIST:
                yield from _position(key, dataset, projections)


def _position(key: str, dataset: h5py.Dataset, projections: _Places) -> Iterator[tuple[str, float]]:
    """The median, since the sample moves out for the flats. The key names the unit, if that is known."""
    places, unit_um = np.ravel(dataset[()]).astype(np.float64), in_micrometres(1, hdf5.units(dataset))
    if projections is not None and (own := projections[projections < len(places)]).size:
        places = places[own]
    if (known := places[np.abs(places) < 1e30]).size:
        place = float(np.median(known)) * (unit_um / 1000 if unit_um else 1)
        yield key + "_mm" * bool(unit_um), float(f"{place:.7g}")
