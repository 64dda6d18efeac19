"""What an HDF5 file records about the frames of a dataset, in the places where NeXus, DXchange and areaDetector do."""

import contextlib
import itertools
import re
from collections.abc import Iterable, Iterator, Sequence
from pathlib import PurePosixPath
from typing import Any

import h5py
import numpy as np

from slicefarm.model.errors import Problem
from slicefarm.model.flips import FLIPPED_BACK
from slicefarm.sources.dxchange import RECORDED
from slicefarm.sources.files import hdf5, hdf5_lists, nexus_geometry
from slicefarm.sources.files.contents import Flips, Frame, Frames, Scaling
from slicefarm.sources.files.further_axes import Part

_DETECTOR = "instrument/detector"
_ATTRIBUTES = "instrument/NDAttributes", f"{_DETECTOR}/NDAttributes", "NDAttributes", "defaults"
"""areaDetector's groups of lists, which have a value for each frame that it wrote to the file."""
_DESTINATIONS = "HDF5FrameLocation", "SaveDest"
_EXPOSURES = "count_time", "acq_parameters/acq_expo_time", "AcquireTime", "ExposureTime"
_OF_DXCHANGE = "/measurement/instrument/detector/exposure_time"
_OF_FLATS = "/process/acquisition/flat_fields"
"""Where tomoscan says whether they had an exposure of their own."""
_MASK = re.compile(r"pixel_mask(_[0-9]+)?|data_mask")
_BAD_BITS = 0xFFFF
"""A mask's higher bits only describe a pixel."""


def with_facts(
    frames: Frames, places: Sequence[int], count: int, file: h5py.File, path: str, files: hdf5.Hdf5Files
) -> Frames:
    """The frames are at these `places` among the `count` at `path`. What `file` records replaces what they have."""
    if not (first := next(filter(None, frames), None)):
        return frames
    if (key := (file, path, count)) not in files.remembered:
        around = _Surroundings(file, PurePosixPath("/", path), count, files)
        ids, shared = around.ids()
        shared |= around.scaling() | around.of_the_detector(first.stack.frame_shape)
        lists: dict[str, Sequence[Any]] = {"id": ids, "exposure_s": around.exposures_s()}
        files.remembered[key] = shared | ({"unused": tuple(around.unused)} if around.unused else {}), lists
    shared, lists = files.remembered[key]

    def told(frame: Frame, place: int) -> Frame:
        own: dict[str, Any] = {name: some[place] for name, some in lists.items() if place < len(some)}
        return frame._replace(facts=frame.facts._replace(**shared, **own)) if shared or own else frame

    return [frame and told(frame, place) for frame, place in zip(frames, places, strict=True)]


class _Surroundings:
    """Each method gives some fields of `Facts`, or adds a note to `unused`."""

    def __init__(self, file: h5py.File, path: PurePosixPath, count: int, files: hdf5.Hdf5Files) -> None:
        self._file, self._path, self._count, self._files = file, path, count, files
        self._data = hdf5.require(file, str(path))
        self._part = files.selection.part(count) if self._data.ndim > 3 else Part()
        self._entry = next(self._groups(above for above in path.parents if self._has(above / "instrument")), file)
        link = file.get(str(path), getlink=True)
        paths = [path, path.parent / link.path] if isinstance(link, h5py.SoftLink) else [path]
        beside = [one.parent.parent if one.name == "value" else one.parent for one in paths]  # An NXlog is one field.
        self._detectors = list(self._groups([*beside, PurePosixPath(self._entry.name, _DETECTOR)]))
        self._attributes = list(self._groups(above / name for above in path.parents for name in _ATTRIBUTES))
        self.unused = list[str]()

    def of_the_detector(self, shape: tuple[int, int]) -> dict[str, Any]:
        """A file may have thousands of datasets from one detector."""
        if (key := (self._entry, *self._detectors, shape)) not in (known := self._files.remembered):
            noted = len(self.unused)
            known[key] = self._orientation() | self._mask(shape), self.unused[noted:]
        self.unused += known[key][1]
        return dict(known[key][0])

    def _orientation(self) -> dict[str, Any]:
        if FLIPPED_BACK in hdf5.text(hdf5.get(self._file, RECORDED)):  # We wrote it, and upright.
            return {"flips": Flips()}
        try:
            flips = nexus_geometry.flips(self._entry, self.unused)
        except Problem as problem:
            return {"refusal": str(problem)}
        return {"flips": flips} if flips else {}

    def scaling(self) -> dict[str, Any]:
        """NXdata's values are (stored + offset) x factor. Older files leave the dataset's name out of those fields'."""
        for group in self._groups([self._path.parent, PurePosixPath(self._entry.name, "data")]):
            is_nxdata = hdf5.text(group.attrs.get("NX_class")) == "NXdata"
            for signal in {self._path.name, hdf5.text(group.attrs.get("signal")) or "data"}:
                for prefix in [f"{signal}_", ""][: 1 + is_nxdata] if hdf5.get(group, signal) == self._data else ():
                    names = offset, factor = f"{prefix}offset", f"{prefix}scaling_factor"
                    values = {name: hdf5.number(group, name) for name in names if name in group}
                    if None in values.values() or values.get(factor) == 0:
                        self.unused.append(f"{' or '.join(values)} is not one usable number, so it is not used.")
                    elif values:
                        by = values.get(offset) or 0
                        return {"scaling": Scaling(by, values.get(factor) or 1, f"{offset} of {by:g}")}
        return {}

    def _mask(self, shape: tuple[int, int]) -> dict[str, Any]:
        if any(hdf5.is_set(detector, "pixel_mask_applied") for detector in self._detectors):
            return {}
        masks = set[h5py.Dataset]()
        inside = self._groups(PurePosixPath(one.name, "detectorSpecific") for one in self._detectors)
        for group in *self._detectors, *inside:
            for name in filter(_MASK.fullmatch, group):
                if hdf5.is_numbers(mask := hdf5.get(group, name)) and mask.shape in (shape, (1, *shape)):
                    masks.add(mask)
                else:
                    self.unused.append(f"The detector's {name} is not one image of the frames' size, and is not used.")
        bits = [np.nan_to_num(mask[()], nan=1).astype(np.int64).reshape(shape) & _BAD_BITS for mask in masks]
        if (bad := np.logical_or.reduce(bits)).mean() > 0.5:
            self.unused.append("The detector's pixel_mask marks most pixels, perhaps as good ones, and is not used.")
            return {}
        return {"mask": bad} if bad.any() else {}

    def ids(self) -> tuple[list[int], dict[str, Any]]:
        """Those of its frames, as far as they are listed. The list may have been laid out ahead, with zeros."""
        for group in self._attributes:
            if (field := self._numbers(group, "NDArrayUniqueId")) is None:
                continue
            with np.errstate(invalid="ignore"):
                every = np.trim_zeros(self._listed(field).astype(np.int64), "b")
            if (own := self._own(group, every)) is not None:
                return own.tolist(), {"all_ids": tuple(every.tolist()), "ids_name": field.name}
            if self._path.name == "data" and (np.diff(every) != 1).any():
                self.unused.append(f"{field.name} does not match the frames, so lost ones cannot be told from it.")
        return [], {}

    def exposures_s(self) -> list[float | None]:
        places = [*itertools.product((*self._detectors, *self._attributes), _EXPOSURES), (self._file, _OF_DXCHANGE)]
        is_other = f"{_OF_FLATS}/different_flat_exposure"
        if self._path.name == "data_white" and self._has(PurePosixPath(is_other)):
            is_different = hdf5.text(hdf5.get(self._file, is_other)) == "Different"
            places[:0] = [(self._file, f"{_OF_FLATS}/flat_exposure_time")] * is_different
        for group, name in places:
            if (field := self._numbers(group, name)) is None or not field.size:
                continue
            values = self._listed(field) * hdf5.in_seconds(field)
            own = np.full(self._count, values[0]) if len(np.unique(values)) == 1 else self._own(group, values)
            if own is not None and not np.isnan(own).all():
                return [float(f"{time_s:.6g}") if 0 < time_s < np.inf else None for time_s in own]
            self.unused.append(f"{field.name} has no known unit or does not match the frames, so it is not used.")
        return []

    def _numbers(self, group: h5py.Group, name: str) -> h5py.Dataset | None:
        if name not in group or hdf5.is_numbers(hdf5.get(group, name)):
            return hdf5.get(group, name)
        self.unused.append(f"{name} cannot be read as numbers, so it is not used.")
        return None

    def _listed(self, field: h5py.Dataset) -> np.ndarray:
        with contextlib.suppress(Problem):  # It is then named as unused.
            return hdf5_lists.values(field, self._data)
        return np.full(self._count + 1, np.nan)

    def _own(self, group: h5py.Group, values: np.ndarray) -> np.ndarray | None:
        """Of a list for the whole file. That may run ahead of the frames or lag behind them while it is written."""
        for field in (hdf5.get(group, name) for name in _DESTINATIONS):
            if isinstance(field, h5py.Dataset):
                goes_here = [hdf5.text(to) == str(self._path) for to in hdf5_lists.values(field, self._data)]
                return self._part.of(values[np.flatnonzero(goes_here[: len(values)])])
        values = self._part.of(values)
        is_for_these = group in self._detectors or self._path.match("data/data") or self._path.match("detector/data")
        lags = len(values) < self._count and self._path.name == "data"
        return values if is_for_these or lags or len(values) == self._count else None

    def _has(self, path: PurePosixPath) -> bool:
        return hdf5.get(self._file, str(path)) is not None

    def _groups(self, paths: Iterable[PurePosixPath]) -> Iterator[h5py.Group]:
        found = (hdf5.get(self._file, str(path)) for path in dict.fromkeys(paths))
        return (group for group in found if isinstance(group, h5py.Group))
