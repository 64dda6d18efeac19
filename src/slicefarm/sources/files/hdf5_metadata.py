"""What DXchange and NXtomo say about a scan that does not decide its slices. No fault in it gets a file refused."""

import contextlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import SupportsFloat

import h5py
import numpy as np
from numpy.typing import NDArray

from slicefarm.model.metadata import ScanMetadata
from slicefarm.sources.files import hdf5
from slicefarm.sources.files.contents import in_micrometres

Fields = Mapping[str, Sequence[str]]
"""For each key, the datasets that may have its value. The first that has one counts."""

_Places = NDArray[np.intp] | None
_Measure = Callable[[NDArray[np.float64]], SupportsFloat]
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


def read_jitters(groups: Sequence[h5py.Group], fields: Fields, projections: _Places = None) -> dict[str, float]:
    """How far each of the stage's places may be off, since its readings go to and fro."""
    found = (next(_values(groups, key, fields[key], projections, _jitter), None) for key in _STAGE)
    return {key: value for key, value in filter(None, found) if isinstance(value, float)}


def _jitter(places: NDArray[np.float64]) -> float:
    """A drift goes one way only. The two largest steps each way may be real moves."""
    steps = np.sort(np.diff(places))[2:-2]
    return 3 * max(0, min(-steps[0], steps[-1])) if steps.size else 0


def _values(
    groups: Sequence[h5py.Group], key: str, names: Sequence[str], projections: _Places, measure: _Measure = np.median
) -> Iterator[tuple[str, object]]:
    for dataset in (hdf5.get(group, name) for group in groups for name in names):
        with contextlib.suppress(OSError, *hdf5.FAILURES):
            if key not in _STAGE:
                if text := hdf5.text(dataset).partition("\0")[0][:_MOST_LETTERS]:
                    yield key, "".join(letter if letter.isprintable() else " " for letter in text)
            elif hdf5.is_numbers(dataset) and dataset.size <= hdf5.MAX_LIST:
                yield from _position(key, dataset, projections, measure)


def _position(key: str, dataset: h5py.Dataset, projections: _Places, measure: _Measure) -> Iterator[tuple[str, float]]:
    """A place is the median, since the sample moves out for the flats. The key names the unit, if that is known."""
    places, unit_um = np.ravel(dataset[()]).astype(np.float64), in_micrometres(1, hdf5.units(dataset))
    if projections is not None and (own := projections[projections < len(places)]).size:
        places = places[own]
    if (known := places[np.abs(places) < 1e30]).size:
        place = float(measure(known)) * (unit_um / 1000 if unit_um else 1)
        yield key + "_mm" * bool(unit_um), float(f"{place:.7g}")
