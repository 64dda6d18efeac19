"""What an NXtomo entry says about the way its detector was mounted, and about the sample's motion."""

from collections.abc import Iterator

import h5py
import numpy as np
from numpy.typing import NDArray

from slicefarm.model.errors import invalid
from slicefarm.sources.files import hdf5
from slicefarm.sources.files.contents import AS_STORED, Flips, in_micrometres

_TILT_DEG = 10
"""A smaller rotation is a misalignment, and not a way of mounting the detector."""


def flips(entry: h5py.Group, notes: list[str]) -> Flips:
    """Half a turn about one axis reverses the two others. The axes are x across, y up and z along the beam."""
    signs = np.ones(3)
    for rotation in _transformations(entry, "instrument/detector", "rotation"):
        degrees = hdf5.number(entry, rotation.name) or 0.0
        degrees = float(np.degrees(degrees)) if hdf5.units(rotation).lower().startswith("rad") else degrees
        halves, axis = round(degrees / 180), np.ravel(rotation.attrs.get("vector", ())) != 0
        tilt = degrees - 180 * halves
        if abs(tilt) > _TILT_DEG or (halves % 2 and (len(axis), axis.sum()) != (3, 1)):
            raise invalid(f"{rotation.name} turns the detector by {degrees:g} degrees, and not by a flip. {AS_STORED}")
        if abs(tilt) > 1e-3:
            notes.append(f"{rotation.name} tilts the detector by {tilt:.3g} degrees, which is not corrected.")
        if halves % 2:
            signs *= np.where(axis, 1, -1)
    across, down = (_is_set(entry, f"instrument/detector/{axis}_flipped") for axis in "xy")
    return Flips(rows=down or bool(signs[1] < 0), columns=across or bool(signs[0] < 0))


def refuse_motion(entry: h5py.Group, projections: NDArray[np.bool_], pixel_um: float | None, notes: list[str]) -> None:
    """The sample may move for the flats. Shifts are not undone, since files do not agree on their axes and signs."""
    is_mcstas = hdf5.text(entry.attrs.get("NeXus_Coordinate_System")).lower() == "mcstas"  # Then z is the beam.
    fields = (hdf5.get(entry, f"sample/{axis}_translation") for axis in ("xy" if is_mcstas else "xyz"))
    for field in (*fields, *_transformations(entry, "sample", "translation")):
        if not hdf5.is_numbers(field) or field.size not in (len(projections), projections.sum()):
            continue
        places = hdf5.values(field).astype(np.float64)
        places = places[projections] if len(places) == len(projections) else places
        if not np.isfinite(places).any() or not (travel := float(np.ptp(places[np.isfinite(places)]))):
            continue
        unit_um = in_micrometres(1, hdf5.units(field))
        if not unit_um or not pixel_um:
            notes.append(
                f"{field.name} changes by {travel:.3g} during the projections. Without its units and a pixel size, it "
                "is not known whether this translation blurs the slices."
            )
        elif (pixels := travel * unit_um / pixel_um) > 0.99:
            raise invalid(
                f"{field.name} moves the sample by {pixels:.3g} pixels during the projections. Helical scans and "
                f"other translations cannot be reconstructed. {AS_STORED}"
            )


def _transformations(entry: h5py.Group, part: str, kind: str) -> Iterator[h5py.Dataset]:
    if isinstance(group := hdf5.get(entry, f"{part}/transformations"), h5py.Group):
        for field in filter(hdf5.is_numbers, (hdf5.get(group, name) for name in group)):
            if hdf5.text(field.attrs.get("transformation_type")).lower() == kind:
                yield field


def _is_set(entry: h5py.Group, name: str) -> bool:
    return bool(hdf5.number(entry, name)) or hdf5.text(hdf5.get(entry, name)).lower() == "true"
