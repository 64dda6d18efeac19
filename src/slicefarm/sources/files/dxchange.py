"""DXchange files: HDF5 with each kind of frame in a dataset of its own, under /exchange."""

import dataclasses
import functools
from pathlib import PurePath

import h5py
import msgspec
import numpy as np

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.metadata import ScanMetadata
from slicefarm.model.scan import MAX_ANGLES, FrameKind
from slicefarm.sources.dxchange import FLAT_VALUE, FRAMES, RECORDED, THETA, Recorded
from slicefarm.sources.files import hdf5, hdf5_ends, hdf5_lists
from slicefarm.sources.files.angle_steps import Indexes
from slicefarm.sources.files.contents import AS_STORED, AngleList, Contents, Frames, Rotation, listed
from slicefarm.sources.files.facts import camera_ids, have_gaps, without_room_for_lost
from slicefarm.sources.files.hdf5_frames import frames_at, without_spare_places
from slicefarm.sources.files.hdf5_metadata import DXCHANGE, read_jitters, read_metadata

_ROTATION = "/process/acquisition/rotation"
_LEVELS = {  # Here and for the rotation, APS has shortened the names over the years.
    "flats": (FLAT_VALUE, "/process/acquisition/flat_fields/value"),
    "darks": ("/process/acquisition/dark_fields/dark_field_value", "/process/acquisition/dark_fields/value"),
}
_SCAN_TYPE, _HELIX = "/process/acquisition/scan_type", "/process/acquisition/pixels_y_per_360_deg"
_REGION = "/measurement/instrument/detector/roi"
_WHEN = "_pre", "", "_post"
"""As in `data_white_pre`, for flats from before the projections."""
_PIXEL_SIZES = (  # The detector's plain pixel_size is the camera's, before the optics.
    "/measurement/instrument/detection_system/objective/resolution",
    "/measurement/instrument/objective/resolution",
    "/measurement/instrument/detector/actual_pixel_size_x",
    "/measurement/instrument/detector/x_actual_pixel_size",
)
_ENERGIES = tuple(f"/measurement/instrument/{name}" for name in ("monochromator/energy", "source/beam_energy"))
_SOURCE = "/measurement/instrument/source/distance"
_DISTANCES = (  # Not detector_motor_stack/setup/z, since a motor's position may count from anywhere.
    "/measurement/instrument/sample/detector_distance",
    "/measurement/instrument/sample_motor_stack/detector_distance",
    "/measurement/instrument/camera_motor_stack/setup/camera_distance",
    "/measurement/instrument/camera/setup/camera_distance",
)


def is_dxchange(file: h5py.File) -> bool:
    return any(hdf5.get(file, name) is not None or hdf5.broken_link(file, name) for name in FRAMES.values())


class Dxchange(Contents):
    def __init__(self, file: h5py.File, files: hdf5.Hdf5Files) -> None:
        super().__init__(file.filename)
        self._file, self._files = file, files

    def frames(self, kind: FrameKind) -> Frames:
        if kind == "projections":
            return self._projections
        found = ((name, hdf5.find(self._file, name)) for name in (FRAMES[kind] + when for when in _WHEN))
        names = [name for name, dataset in found if dataset is not None and (dataset.size != 1 or np.any(dataset))]
        if len(names) > 1:
            self.notes.append(f"The {kind} are in {len(names)} series, and all are averaged: {listed(names)}.")
        return [frame for name in names for frame in without_spare_places(self._file, name, self._files)]

    @functools.cached_property
    def _projections(self) -> Frames:
        is_there = hdf5.find(self._file, FRAMES["projections"]) is not None
        return without_room_for_lost(frames_at(self._file, FRAMES["projections"], self._files)) if is_there else []

    def projection_names(self) -> list[PurePath]:
        return [PurePath(FRAMES["projections"])]

    def spare_places(self) -> int:
        if have_gaps(camera_ids(self._projections, (), (), [])):  # They say where the stack ends.
            return 0
        return hdf5_ends.spare_places(hdf5.require(self._file, FRAMES["projections"]))

    def missing_end(self) -> Problem | None:
        return hdf5_ends.missing_end(hdf5.require(self._file, FRAMES["projections"]))

    def angles(self) -> AngleList | None:
        if (theta := hdf5.find(self._file, THETA)) is None:
            return None
        angles = hdf5_lists.angle_list(theta)
        return dataclasses.replace(angles, fills=frozenset()) if self.recorded() else angles  # Ours are written whole.

    def rotation(self) -> Rotation | None:
        start, step = (self._number(f"{_ROTATION}/rotation_{end}", f"{_ROTATION}/{end}") for end in ("start", "step"))
        count = self._number(f"{_ROTATION}/num_angles")
        if start is None or not step:
            return None
        return Rotation(start, step, int(count) if count and 0 < count <= 10 * MAX_ANGLES else None)

    def planned(self, kind: FrameKind) -> int | None:
        group, word = f"/process/acquisition/{kind[:-1]}_fields", kind[:-1]
        mode = "".join(hdf5.text(hdf5.get(self._file, f"{group}/{name}")) for name in ("mode", f"{word}_field_mode"))
        times = {"none": 0, "start": 1, "end": 1, "both": 2}.get(mode.lower())
        number = self._number(f"{group}/number", f"{group}/num_{word}_fields")
        return None if times is None or number is None or not 0 <= number <= MAX_ANGLES else times * int(number)

    def helical_rows_per_turn(self) -> float | None:
        """tomoscan gives how far the stage rises, which moves the picture towards lower rows."""
        if hdf5.text(hdf5.get(self._file, _SCAN_TYPE)).lower() != "helical":
            return None
        if not (rise := self._number(_HELIX)):
            raise invalid(
                f"{_SCAN_TYPE} says that the scan is helical, but {_HELIX} has no number. "
                f"Give --helical-rows-per-turn. {AS_STORED}"
            )
        return -rise

    def region_corner(self) -> tuple[float, float]:
        return self._number(f"{_REGION}/min_x") or 0, self._number(f"{_REGION}/min_y") or 0

    def level(self, kind: FrameKind) -> float | None:
        return self._number(*_LEVELS[kind])

    def _number(self, *names: str) -> float | None:
        return next((value for name in names if (value := hdf5.number(self._file, name)) is not None), None)

    def pixel_size_um(self) -> float | None:
        return hdf5.pixel_size_um(
            self._file, _PIXEL_SIZES, self.notes, dict.fromkeys(_PIXEL_SIZES[:2], self.magnification())
        )

    def optics(self) -> dict[str, float]:
        return hdf5.optics(self._file, _ENERGIES, hdf5.distance_mm(self._file, *_DISTANCES) / self.magnification())

    def magnification(self) -> float:
        return hdf5.magnification(hdf5.distance_mm(self._file, _SOURCE), hdf5.distance_mm(self._file, *_DISTANCES))

    def metadata(self, chosen: Indexes | None = None) -> ScanMetadata:
        return read_metadata([self._file], DXCHANGE)

    def jitters(self) -> dict[str, float]:
        return read_jitters([self._file], DXCHANGE)

    def recorded(self) -> Recorded | None:
        json = hdf5.text(hdf5.get(self._file, RECORDED))
        return msgspec.json.decode(json, type=Recorded) if json else None
