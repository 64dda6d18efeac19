"""NXtomo, and any other HDF5 file with all frames in one dataset and perhaps a key that labels them."""

import functools
from collections.abc import Iterator, Sequence
from pathlib import PurePath

import h5py
import numpy as np
from numpy.typing import NDArray

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.metadata import ScanMetadata
from slicefarm.model.scan import FrameKind
from slicefarm.model.selection import runs, runs_of
from slicefarm.sources.files import hdf5, hdf5_ends, hdf5_lists, nexus_geometry
from slicefarm.sources.files.angle_steps import Indexes
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import AngleList, Contents, Frame, FrameIds, Frames, Move, reach
from slicefarm.sources.files.facts import camera_ids, have_gaps, without_room_for_lost
from slicefarm.sources.files.further_axes import Part
from slicefarm.sources.files.hdf5_frames import count_frames, frames_at
from slicefarm.sources.files.hdf5_metadata import NXTOMO, read_jitters, read_metadata
from slicefarm.sources.files.places import places_of

_KEYS: dict[FrameKind, int] = {"projections": 0, "flats": 1, "darks": 2}
_INVALID, _ALIGNMENT = 3, -1
_LEFT_OUT = {_INVALID: "invalid", _ALIGNMENT: "for alignment", 4: "as background"}
_DETECTOR = "instrument/detector"
_DATA = f"{_DETECTOR}/data", "data/data"
_ENTRY_DEPTH = 3
_NAME_A_KEY = "Name a key for every frame with --image-key."


def find_entries(group: h5py.Group, prefix: str = "", depth: int = _ENTRY_DEPTH) -> dict[str, h5py.Group]:
    """Each NXtomo entry by its path, once even if links give it several."""
    definition = hdf5.text(hdf5.get(group, "definition")) or hdf5.text(group.attrs.get("definition"))
    if definition.lower() == "nxtomo":
        return {prefix or "/": group}
    entries: dict[str, h5py.Group] = {}
    for name in group if depth else ():
        if isinstance(child := hdf5.get(group, name), h5py.Group):
            found = find_entries(child, f"{prefix}/{name}", depth - 1)
            entries |= {path: entry for path, entry in found.items() if entry not in entries.values()}
    if not entries and hdf5.get(group, f"{_DETECTOR}/image_key") is not None:
        return {prefix or "/": group}
    return entries


class KeyedFrames(Contents):
    """`choices` may name the datasets of the frames and of the key. Those not named are where NXtomo has them."""

    def __init__(self, entry: h5py.Group, files: hdf5.Hdf5Files, choices: Choices) -> None:
        super().__init__(entry.file.filename)
        self._entry, self._files, self._choices = entry, files, choices
        data = self._dataset(choices.projections, *_DATA)
        if data is None:
            raise invalid(f"{entry.name} in {self.name} has no {_DETECTOR}/data. Name the frames with --projections.")
        self._data = data
        self._data_name = choices.projections or next(name for name in _DATA if hdf5.get(entry, name) is not None)

    def frames(self, kind: FrameKind) -> Frames:
        indexes = np.flatnonzero(self._keys == _KEYS[kind])
        if kind != "projections" and (series := len(runs_of(indexes))) > 1:
            self.notes.append(f"The {kind} were taken in {series} series, and all are averaged: {runs(indexes)}.")
        return self._projections if kind == "projections" else self._planned_at(indexes.tolist())

    @functools.cached_property
    def _projections(self) -> Frames:
        frames = self._planned_at(np.flatnonzero(self._keys == _KEYS["projections"]).tolist())
        return without_room_for_lost(frames) if self._key is None else frames

    def _planned_at(self, indexes: Sequence[int]) -> Frames:
        return list(map(self._placed.get, indexes)) if self._placed else self._at(indexes)

    def _at(self, indexes: Sequence[int]) -> Frames:
        return frames_at(self._entry, self._data_name, self._files, indexes)

    @functools.cached_property
    def _placed(self) -> dict[int, Frame | None]:
        """The frames by their places in the plan, if the key has every planned one and the ids show which were lost."""
        if self._key is None or self._key.size <= self._stored or hdf5.is_log(self._key.parent) or self._part.numbers:
            return {}
        ids = camera_ids(frames := self._at(range(self._stored)), (), (), [])
        if not have_gaps(ids):
            return {}
        places = places_of(ids, len(frames), None)
        if places is None or places[-1] >= self._key.size:
            raise invalid(f"The camera's ids show lost frames, and do not fit {self._key.name}. {_NAME_A_KEY}")
        return dict(zip(places.tolist(), frames, strict=True))

    def references(self) -> Frames:
        return self._planned_at(np.flatnonzero(self._keys).tolist())

    def projection_names(self) -> list[PurePath]:
        return [PurePath(self._entry.name, self._data_name)]

    def spare_places(self) -> int:
        is_open = self._key is None and not have_gaps(camera_ids(self.frames("projections"), (), (), []))
        return hdf5_ends.spare_places(self._data) if is_open else 0

    def missing_end(self) -> Problem | None:
        return hdf5_ends.missing_end(self._data) if self._key is None else None  # Keys are compared with the stack.

    def angles(self) -> AngleList | None:
        dataset = self._dataset(None, "sample/rotation_angle", "data/rotation_angle")
        return None if dataset is None else hdf5_lists.angle_list(dataset, self._data)

    def labels(self) -> NDArray[np.bool_] | None:
        return np.asarray(self._keys == _KEYS["projections"])

    def invalid_before(self, projections: NDArray[np.intp]) -> NDArray[np.intp]:
        counts = np.cumsum(self._keys == _INVALID)[self._keys == _KEYS["projections"]]
        return np.asarray(counts.take(projections, mode="clip"))

    def invalid_ends(self) -> tuple[int, int]:
        own, marked = np.flatnonzero(self._keys == _KEYS["projections"]), {*np.flatnonzero(self._keys == _INVALID)}
        if len(own) < 2 or marked.isdisjoint([own[0] - 1, own[-1] + 1]):
            return 0, 0
        if not (angles := self.angles()) or len(values := angles.values) != len(self._keys):
            return 0, 0
        step = np.median(np.diff(values[own]))

        def beyond(at: int, way: int) -> int:
            count = 0
            while at + way in marked and abs(values[at + way] - values[at] - way * step) < abs(step) / 2:
                at, count = at + way, count + 1
            return count

        return beyond(own[0], -1), beyond(own[-1], 1)

    def lists_every_frame(self, angles: AngleList) -> bool:
        count = len(angles.values)
        return bool(self._keys.any()) and count in (len(self._keys), self._stored) and count != (self._keys == 0).sum()

    def ids_for_a_range(self, camera: FrameIds | None) -> FrameIds | None:
        """A frame that is marked invalid may have used up its angle, or have been taken again."""
        own = np.flatnonzero(self._keys == _KEYS["projections"])
        if own.size and (among := own[0] + np.flatnonzero(self._keys[own[0] : own[-1]] == _INVALID)).size:
            doubt = f"Frames {runs(among)} are marked invalid, and it is not known whether they were taken again."
            return FrameIds((), (), doubt=doubt)
        counter = hdf5.get(self._entry, f"{_DETECTOR}/sequence_number")
        if camera or not hdf5.is_numbers(counter) or counter.dtype.kind == "f" or not counter.size:
            return camera
        if counter.size not in (len(self._keys), self._part.total):
            return None
        numbers = self._part.of(hdf5_lists.values(counter, self._data)).astype(np.int64)
        return FrameIds(numbers[own].tolist(), np.delete(numbers, own).tolist())

    def pixel_size_um(self) -> float | None:
        return self._pixel_um[0]

    def pixel_aspect(self) -> float:
        across, down = self._pixel_um
        return down / across if across and down else 1

    @functools.cached_property
    def _pixel_um(self) -> tuple[float | None, float | None]:
        across, down = (
            hdf5.pixel_size_um(
                self._entry, (f"sample/{name}", own := f"{_DETECTOR}/{name}"), self.notes, {own: self.magnification()}
            )
            for name in ("x_pixel_size", "y_pixel_size")
        )
        if across and down and across != down:
            self.notes.append(f"Pixels are {across:g} um wide and {down:g} um high. Only the width is recorded.")
        return across, down

    def optics(self) -> dict[str, float]:
        energies = "instrument/beam/incident_energy", "beam/incident_energy", "instrument/monochromator/energy"
        behind_mm = hdf5.distance_mm(self._entry, f"{_DETECTOR}/distance") / self.magnification()
        return hdf5.optics(
            self._entry, energies, hdf5.distance_mm(self._entry, "sample/propagation_distance") or behind_mm
        )

    def magnification(self) -> float:
        parts = "instrument/source", _DETECTOR
        return hdf5.magnification(*(hdf5.distance_mm(self._entry, f"{part}/distance") for part in parts))

    def moves(self, chosen: Indexes | None) -> list[Move]:
        return nexus_geometry.moves(self._entry, functools.partial(self._of, chosen))

    def metadata(self, chosen: Indexes | None = None) -> ScanMetadata:
        """A subentry leaves some to its entry."""
        return read_metadata([self._entry, self._entry.parent], NXTOMO, self._listed_at(chosen))

    def jitters(self) -> dict[str, float]:
        return read_jitters([self._entry, self._entry.parent], NXTOMO, self._listed_at(None))

    def _listed_at(self, chosen: Indexes | None) -> NDArray[np.intp]:
        own = np.flatnonzero(self._keys == _KEYS["projections"])
        if self._files.writer == "alive":  # Its lists may be laid out ahead, and lag a frame behind.
            own = own[: max(1, reach(self.frames("projections")) - 1)]
        if chosen is not None and (come := chosen[chosen < len(own)]).size:
            own = own[come]
        return np.array(self._part.numbers)[own[own < self._stored]] if self._part.numbers else own

    def _of(self, chosen: Indexes | None, field: h5py.Dataset) -> NDArray[np.float64]:
        """Its values for the chosen projections, or for all. There are none unless it lists frames or projections."""
        is_projection = self._keys == _KEYS["projections"]
        is_a_list = field.size in field.shape or field.shape == self._data.shape[:-2]
        if not (field.size and is_a_list) or field.size not in (
            len(is_projection),
            is_projection.sum(),
            self._part.total,
        ):
            return np.empty(0)
        values = self._part.of(hdf5_lists.angle_list(field, self._data).values)
        values = values[is_projection] if len(values) == len(is_projection) else values
        return values if chosen is None else values[chosen[chosen < len(values)]]

    def foreign_center(self) -> float | None:
        return hdf5.number(self._entry, f"{_DETECTOR}/x_rotation_axis_pixel_position")

    @functools.cached_property
    def _stored(self) -> int:
        return count_frames(self._data, self._files)

    @property
    def _part(self) -> Part:
        return self._files.selection.part(self._stored)

    @functools.cached_property
    def _key(self) -> h5py.Dataset | None:
        field = PurePath(self._data_name.removesuffix("/value"))
        beside = [str(field.with_name("image_key"))] * (field.name == "data" and not self._choices.picks_references)
        return self._dataset(self._choices.image_key, f"{_DETECTOR}/image_key", "data/image_key", *beside)

    @functools.cached_property
    def _keys(self) -> NDArray[np.float64]:
        """One for each frame that was planned."""
        if (key := self._key) is None:
            self.notes.append("There is no image key, so every frame is taken as a projection.")
            return np.zeros(self._stored)
        keys = self._part.of(hdf5_lists.values(key, self._data, before_a_log=_INVALID)).astype(np.float64)
        if not (known := np.isin(keys, [*_KEYS.values(), *_LEFT_OUT])).all():
            raise invalid(
                f"{key.name}[{known.argmin()}] is {keys[known.argmin()]:g}, but keys are 0 (projection), 1 (flat), "
                "2 (dark), 3 (invalid) and 4 (background). Name another dataset with --image-key."
            )
        self._check_length(key.name, len(keys))
        control = self._dataset(None, f"{_DETECTOR}/image_key_control", "data/image_key_control")
        if control is not None:
            if len(marks := self._part.of(hdf5_lists.values(control, self._data))) != len(keys):
                raise invalid(f"{control.name} has {control.size} keys, but {key.name} has {len(keys)}.")
            keys[marks == _ALIGNMENT] = _ALIGNMENT
        for value, what in _LEFT_OUT.items():
            if skipped := runs(np.flatnonzero(keys == value)):
                self.notes.append(f"Frames that are marked {what} are left out: {skipped}.")
        return keys

    def _check_length(self, name: str, count: int) -> None:
        mismatch = f"{name} labels {count} frames, but {self._data.name} has {self._stored}."
        if count > max(self._placed, default=self._stored - 1) + 1 and not self._choices.stopped_early:
            raise hdf5_ends.missing_end(self._data) or invalid(
                f"{mismatch} If the missing frames are the last ones, give --stopped-early."
            )
        unlabelled = self._at(range(count, self._stored)) if count < self._stored else ()
        if any(frame and not frame.is_blank() for frame in unlabelled):
            raise invalid(f"{mismatch} {_NAME_A_KEY}")

    def _dataset(self, chosen: str | None, *usual: str) -> h5py.Dataset | None:
        if chosen is not None:
            return hdf5.require(self._entry, chosen)
        opening_first = sorted(usual, key=lambda name: hdf5.get(self._entry, name) is None)
        found: Iterator[h5py.Dataset | None] = (hdf5.find(self._entry, name) for name in opening_first)
        return next((dataset for dataset in found if dataset is not None), None)
