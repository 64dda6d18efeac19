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
from slicefarm.sources.files.contents import AS_STORED, AngleList, Contents, FrameIds, Frames, Rotation
from slicefarm.sources.files.further_axes import WHOLE
from slicefarm.sources.files.hdf5_frames import count_frames, frames_of, without_spare_places
from slicefarm.sources.files.hdf5_metadata import DXCHANGE, read_jitters, read_metadata
from slicefarm.sources.files.places import places_of

_ROTATION = "/process/acquisition/rotation"
_LEVELS = {  # Here and for the rotation, APS has shortened the names over the years.
    "flats": (FLAT_VALUE, "/process/acquisition/flat_fields/value"),
    "darks": ("/process/acquisition/dark_fields/dark_field_value", "/process/acquisition/dark_fields/value"),
}
_SCAN_TYPE = "/process/acquisition/scan_type"
_IDS = "/defaults/NDArrayUniqueId"
_DESTINATIONS = ("/defaults/HDF5FrameLocation", "/defaults/SaveDest")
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
        dataset = hdf5.find(self._file, FRAMES[kind])
        if dataset is None or (kind != "projections" and dataset.size == 1 and not np.any(dataset)):
            return []
        if kind != "projections":
            return without_spare_places(dataset, self._files)
        frames = frames_of(dataset, self._files)
        if (ids := self._ids) and _have_gaps(ids):
            came, spare = frames[: len(ids.projections)], frames[len(ids.projections) :]
            if all(frame is None or frame.is_blank() for frame in spare):  # The stack was sized for the plan.
                return came
        return frames

    def projection_names(self) -> list[PurePath]:
        return [PurePath(FRAMES["projections"])]

    def spare_places(self) -> int:
        if (ids := self._ids) and _have_gaps(ids):  # They say where the stack ends.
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

    def frame_ids(self) -> FrameIds | None:
        if (ids := self._ids) is None:
            return None
        frames = self.frames("projections")
        if len(ids.projections) == len(frames) and (np.diff(ids.projections) > 0).all():
            return ids
        if _have_gaps(ids) and all(frames[: len(ids.projections) + 1]) and len(ids.projections) < len(frames):
            return FrameIds((), (), doubt=f"{_IDS} shows lost frames, but ends before the projections do.")
        self.notes.append(f"{_IDS} does not match the projections, so lost frames cannot be told from it.")
        return None

    @functools.cached_property
    def _ids(self) -> FrameIds | None:
        """Of the chosen part of the stack."""
        if (data := hdf5.find(self._file, FRAMES["projections"])) is None or (ids := self._all_ids(data)) is None:
            return None
        part = self._files.selection.part(count_frames(data, self._files)) if data.ndim > 3 else WHOLE
        if not part.numbers or len(ids.projections) != part.total:
            return ids
        own = part.of(np.array(ids.projections)).tolist()
        return FrameIds(own, [*ids.others, *sorted({*ids.projections} - {*own})], True)

    def _all_ids(self, data: h5py.Dataset) -> FrameIds | None:
        if not isinstance(dataset := hdf5.get(self._file, _IDS), h5py.Dataset) or dataset.dtype.kind not in "uif":
            return None
        with np.errstate(invalid="ignore"):
            ids = hdf5_lists.values(dataset, data).astype(np.int64)
        for name in _DESTINATIONS:
            if isinstance(destinations := hdf5.get(self._file, name), h5py.Dataset) and destinations.size == len(ids):
                is_projection = np.array(
                    [hdf5.text(to) == FRAMES["projections"] for to in hdf5_lists.values(destinations, data)], bool
                )
                return FrameIds(ids[is_projection].tolist(), ids[~is_projection].tolist(), True)
        if len(came := np.trim_zeros(ids, "b")) > 1 and _have_gaps(own := FrameIds(came.tolist(), [], True)):
            return own
        return None if (np.diff(ids) == 1).all() else FrameIds(ids.tolist(), [], True)

    def refuse_motion(self, pixel_um: float | None, chosen: Indexes | None = None) -> None:
        if hdf5.text(hdf5.get(self._file, _SCAN_TYPE)).lower() == "helical":
            raise invalid(f"{_SCAN_TYPE} says that the scan is helical, which cannot be reconstructed. {AS_STORED}")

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


def _have_gaps(ids: FrameIds) -> bool:
    """Whether they rise, and frames were lost between the projections."""
    if len(ids.projections) < 2 or np.diff(ids.projections).min() < 1:
        return False
    places = places_of(ids, len(ids.projections), None)
    return places is None or bool(places[-1] >= len(places))
