"""What an NXtomo entry says about the way its detector was mounted, and about the sample's motion."""

from collections.abc import Callable, Iterator
from typing import Literal

import h5py
import numpy as np
from numpy.typing import NDArray

from slicefarm.model.errors import invalid
from slicefarm.sources.files import hdf5, hdf5_lists
from slicefarm.sources.files.contents import AS_STORED, Flips, Move, in_micrometres

_TILT_DEG = 10
"""A smaller rotation is a misalignment, and not a way of mounting the detector."""
_SYSTEM = "NeXus_Coordinate_System"
_ACROSS_AND_UP = {"mcstas": [0, 1], "esrf": [1, 2]}


def flips(entry: h5py.Group, notes: list[str]) -> Flips | None:
    """Half a turn about one axis reverses the two others. None if the entry does not say."""
    _require_links(entry)
    signs, fields = np.ones(2), [f"instrument/detector/{axis}_flipped" for axis in "xy"]
    rotations = list(_transformations(entry, "instrument/detector", "rotation"))
    if not rotations and all(hdf5.get(entry, name) is None for name in fields):
        return None
    for rotation in rotations:
        readings = hdf5_lists.floats(rotation)  # There may be one for each frame.
        degrees = float(np.median(readings[np.isfinite(readings)])) if np.isfinite(readings).any() else 0.0
        degrees = float(np.degrees(degrees)) if hdf5.units(rotation).lower().startswith("rad") else degrees
        halves, axis = round(degrees / 180), np.ravel(rotation.attrs.get("vector", ())) != 0
        tilt = degrees - 180 * halves
        if abs(tilt) > _TILT_DEG or (halves % 2 and (len(axis), axis.sum()) != (3, 1)):
            raise invalid(f"{rotation.name} turns the detector by {degrees:g} degrees, and not by a flip. {AS_STORED}")
        if abs(tilt) > 1e-3:
            notes.append(f"{rotation.name} tilts the detector by {tilt:.3g} degrees, which is not corrected.")
        if halves % 2:
            signs *= np.where(axis[_across_and_up(entry, rotation.parent)], 1, -1)
    across, down = (hdf5.is_set(entry, name) for name in fields)
    return Flips(rows=down or bool(signs[1] < 0), columns=across or bool(signs[0] < 0))


def _require_links(entry: h5py.Group) -> None:
    group = hdf5.get(entry, "instrument/detector/transformations")
    inside = [f"transformations/{name}" for name in group] if isinstance(group, h5py.Group) else []
    for name in "x_flipped", "y_flipped", "transformations", *inside:
        if link := hdf5.broken_link(entry, f"instrument/detector/{name}"):
            raise invalid(
                f"The detector's {name} is in {link.filename}, which cannot be opened, so it is not known whether the "
                f"frames are flipped. Put that file back. {AS_STORED}"
            )


def _across_and_up(entry: h5py.Group, transformations: h5py.Group) -> list[int]:
    """NeXus has z along the beam and y up. ESRF's library had x along the beam and z up, until its version 3.

    Its older files do not say so. They have gravity along z, and no `rx`, which only the newer ones flip about.
    """
    system = _system(entry)
    if not system:
        gravity = getattr(hdf5.get(transformations, "gravity"), "attrs", {}).get("vector", ())
        z_is_up = np.flatnonzero(np.ravel(gravity)).tolist() == [2]
        system = "mcstas" if not z_is_up else "esrf" if "rx" not in transformations else ""
    if system not in _ACROSS_AND_UP:
        raise invalid(
            f"{transformations.name} flips the detector, but it is not known which of its axes is up. Set the entry's "
            f"attribute {_SYSTEM} to McStas (y is up) or ESRF (z is up). {AS_STORED}"
        )
    return _ACROSS_AND_UP[system]


def _system(entry: h5py.Group) -> str:
    return hdf5.text(entry.attrs.get(_SYSTEM)).lower()


def moves(entry: h5py.Group, of_projections: Callable[[h5py.Dataset], NDArray[np.float64]]) -> list[Move]:
    """Both systems have one axis up and one to the left, looking along the beam. Rows and columns run the other way.

    Files that do not name their system disagree on the axes.
    """
    ways: dict[int, Literal["across", "along", "beam"]] = {}
    if axes := _ACROSS_AND_UP.get(_system(entry)):
        ways = {axes[0]: "across", axes[1]: "along", 3 - sum(axes): "beam"}
    remedy = "" if axes else f", or set the entry's attribute {_SYSTEM} to McStas (y is up) or ESRF (z is up)"
    fields = [(hdf5.get(entry, f"sample/{'xyz'[axis]}_translation"), ways.get(axis), remedy) for axis in range(3)]
    fields += [(field, None, "") for field in _transformations(entry, "sample", "translation")]
    found = (
        Move(field.name, of_projections(field), in_micrometres(1, hdf5.units(field)), way, how)
        for field, way, how in fields
        if hdf5.is_numbers(field)
    )
    return [move for move in found if move.travel]


def _transformations(entry: h5py.Group, part: str, kind: str) -> Iterator[h5py.Dataset]:
    if isinstance(group := hdf5.get(entry, f"{part}/transformations"), h5py.Group):
        for field in filter(hdf5.is_numbers, (hdf5.get(group, name) for name in group)):
            if hdf5.text(field.attrs.get("transformation_type")).lower() == kind:
                yield field
