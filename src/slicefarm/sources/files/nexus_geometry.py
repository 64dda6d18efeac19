"""What an NXtomo entry says about the way its detector was mounted, and about the sample's motion."""

from collections.abc import Callable, Iterator

import h5py
import numpy as np
from numpy.typing import NDArray

from slicefarm.model.errors import invalid
from slicefarm.sources.files import hdf5, hdf5_lists
from slicefarm.sources.files.contents import AS_STORED, Flips, in_micrometres

_TILT_DEG = 10
"""A smaller rotation is a misalignment, and not a way of mounting the detector."""
STILL_PIXELS = 0.99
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


def shifts_px(
    entry: h5py.Group, of_projections: Callable[[h5py.Dataset], NDArray[np.float64]], count: int, pixel_um: float | None
) -> NDArray[np.float64] | None:
    """(projection, 2), from the first of `count` on, if the entry says which axes it means and they explain all motion.

    Both systems have one axis up and one to the left, looking along the beam. Rows and columns run the other way.
    """
    if not pixel_um or (system := _system(entry)) not in _ACROSS_AND_UP:
        return None
    shifts = np.zeros((count, 2))
    for place, axis in enumerate(_ACROSS_AND_UP[system]):
        field = hdf5.get(entry, f"sample/{'xyz'[axis]}_translation")
        if hdf5.is_numbers(field) and len(places := of_projections(field)) and np.ptp(places):
            if len(places) != count or not (unit_um := in_micrometres(1, hdf5.units(field))):
                return None
            shifts[:, place] = (places[0] - places) * unit_um / pixel_um
    others = (of_projections(field) for field in _transformations(entry, "sample", "translation"))
    is_all = np.isfinite(shifts).all() and not any(len(places) and np.ptp(places) for places in others)
    return shifts.round(4) + 0 if is_all and np.ptp(shifts, axis=0).max() > STILL_PIXELS else None


def refuse_motion(
    entry: h5py.Group,
    of_projections: Callable[[h5py.Dataset], NDArray[np.float64]],
    pixel_um: float | None,
    notes: list[str],
) -> None:
    """The sample may move for the flats. Files that do not name their system disagree on the axes."""
    is_mcstas = _system(entry) == "mcstas"  # Then z is the beam.
    fields = (hdf5.get(entry, f"sample/{axis}_translation") for axis in ("xy" if is_mcstas else "xyz"))
    for field in filter(hdf5.is_numbers, (*fields, *_transformations(entry, "sample", "translation"))):
        places = of_projections(field)
        if not np.isfinite(places).any() or not (travel := float(np.ptp(places[np.isfinite(places)]))):
            continue
        unit_um = in_micrometres(1, hdf5.units(field))
        if not unit_um or not pixel_um:
            notes.append(
                f"{field.name} changes by {travel:.3g} during the projections. Without its units and a pixel size, it "
                "is not known whether this translation blurs the slices."
            )
        elif (pixels := travel * unit_um / pixel_um) > STILL_PIXELS:
            raise invalid(
                f"{field.name} moves the sample by {pixels:.3g} pixels during the projections. Give --shifts or "
                f"--helical-rows-per-turn, or set the entry's attribute {_SYSTEM}. {AS_STORED}"
            )


def _transformations(entry: h5py.Group, part: str, kind: str) -> Iterator[h5py.Dataset]:
    if isinstance(group := hdf5.get(entry, f"{part}/transformations"), h5py.Group):
        for field in filter(hdf5.is_numbers, (hdf5.get(group, name) for name in group)):
            if hdf5.text(field.attrs.get("transformation_type")).lower() == kind:
                yield field
