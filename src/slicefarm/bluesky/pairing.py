"""Which slot and which angle each frame of a run gets. Pure.

Two things part a frame from the angle that has its number. After a pause, Bluesky goes back to its last checkpoint and
retakes every reading since. And in a fly scan, a camera's writer may lose frames, which only the camera's ids show.
"""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from slicefarm.bluesky.runs import InFile, Kind, Reading
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.scan import FrameKind
from slicefarm.sources.files.contents import FrameIds
from slicefarm.sources.files.facts import have_gaps
from slicefarm.sources.files.places import places_of


class Exposure(NamedTuple):
    kind: FrameKind
    slot: int
    frame: Reading
    angle_deg: float | None = None


class Pairing:
    def __init__(self, has_angles: bool) -> None:
        self._has_angles = has_angles
        self._readings: dict[tuple[Kind, int], Reading] = {}
        """Those that count, in the order in which they came."""
        self.unseen: dict[Reading, None] = {}
        """Those that have yet to be found whole in their files."""
        self._ids, self._angles_deg = dict[Reading, int | None](), dict[Reading, float]()
        self._waiting: dict[Reading, None] = {}
        self._used, self._before_rewind = set[Reading](), set[Reading]()
        self._indexes: dict[Reading, int] = {}
        """Of projections, once all their ids are known."""
        self.take = 1
        """It grows when a reading is retaken that has been given out. All frames are then given out again."""
        self.retaken = self.lost = 0

    @property
    def degrees(self) -> float | None:
        """In one unit of the angles, once any has come."""
        return next((one.degrees for one in reversed(self._readings.values()) if one.kind == "angles"), None)

    @property
    def unpaired(self) -> int:
        return sum(frame.kind == "projections" for frame in self._waiting)

    def add(self, reading: Reading) -> None:
        if earlier := self._readings.get(key := (reading.kind, reading.number)):
            self._rewind(earlier)
        self._readings[key] = reading
        if reading.kind != "angles":
            self._waiting[reading] = None
        if isinstance(reading.value, InFile):
            self.unseen[reading] = None
        elif reading.kind == "angles":
            self.see_angle(reading, np.ravel(np.asarray(reading.value)).tolist())

    def see_frame(self, frame: Reading, camera_id: int | None) -> None:
        del self.unseen[frame]
        self._ids[frame] = camera_id

    def see_angle(self, angle: Reading, samples: Sequence[float]) -> None:
        """Several samples span the exposure, and may pass from 360 to 0."""
        self.unseen.pop(angle, None)
        self._angles_deg[angle] = float(np.unwrap(np.multiply(samples, angle.degrees), period=360).mean())

    def put_back(self, frame: Reading) -> None:
        """It could not be read after all."""
        self.unseen[frame] = self._waiting[frame] = None

    def ready(self, is_stepped: bool) -> list[Exposure]:
        """Each is given out once in a take."""
        found = []
        for frame in [frame for frame in self._waiting if frame not in self.unseen]:
            assert frame.kind != "angles"
            if frame.kind != "projections":
                found.append(Exposure(frame.kind, frame.number, frame))
            elif (index := self._index_of(frame, is_stepped)) is None:
                continue
            elif not self._has_angles:
                found.append(Exposure(frame.kind, index, frame))
            elif (angle := self._angle_of(frame, index)) and angle in self._angles_deg:
                found.append(Exposure(frame.kind, index, frame, self._angles_deg[angle]))
                self._used.add(angle)
        for exposure in found:
            del self._waiting[exposure.frame]
            self._used.add(exposure.frame)
        return found

    def place_the_rest(self, planned: int, is_stepped: bool) -> Problem | None:
        """At the run's end. Only then can a lost frame be told from a camera that counts in larger steps."""
        frames = [one for _, one in sorted(self._readings.items()) if one.kind == "projections" and one in self._ids]
        if all(self._index_of(frame, is_stepped) is not None for frame in frames):
            return None
        if (shifts := self._lost_before(frames, planned)) is None:
            return invalid("The camera's ids show that frames were lost or are out of order, but not which ones.")
        self._indexes = {frame: frame.number + shift for frame, shift in zip(frames, shifts, strict=True)}
        self.lost = shifts[-1]
        return None

    def forget(self) -> None:
        """All but the counts, once the run is sent."""
        held = self._readings, self.unseen, self._ids, self._angles_deg, self._waiting, self._indexes
        for some in *held, self._used, self._before_rewind:
            some.clear()

    def _lost_before(self, frames: list[Reading], planned: int) -> list[int] | None:
        counted = list(itertools.takewhile(lambda frame: self._ids[frame] is not None, frames))
        ids = [self._ids[frame] or 0 for frame in counted]
        others = [self._ids.get(one) or 0 for one in self._readings.values() if one.kind in ("flats", "darks")]
        are_in_one_file = []
        for camera_id, (one, other) in zip(ids, itertools.pairwise(counted), strict=False):
            here, there = one.value, other.value
            assert isinstance(here, InFile) and isinstance(there, InFile)
            are_in_one_file.append(here.resource == there.resource)
            step = there.places.start - here.places.start if are_in_one_file[-1] else other.number - one.number
            others += range(camera_id + 1, camera_id + step)  # Stored in between, and so not lost.
        rising = np.split(np.array(ids, int), np.flatnonzero(np.diff(ids) < 1) + 1)
        if not any(have_gaps(FrameIds(some.tolist(), others)) for some in rising):
            return [0] * len(frames)
        if len(rising) > 1 or len(counted) < len(frames):
            return None
        if (places := places_of(FrameIds(ids, others), len(ids), planned)) is None:
            return None
        gaps = np.diff(places) > 1
        if gaps.all() or not (gaps & are_in_one_file).any():  # The camera may have run on unrecorded.
            return [0] * len(frames) if len(frames) == planned else None
        return [int(place) - stored for stored, place in enumerate(places)]

    def _index_of(self, frame: Reading, is_stepped: bool) -> int | None:
        """None while frames before it may have been lost."""
        if is_stepped or not isinstance(frame.value, InFile):
            return frame.number
        if frame in self._indexes:
            return self._indexes[frame]
        if frame not in self._ids or (first := self._readings.get(("projections", 0))) not in self._ids or not first:
            return None
        own, start = self._ids[frame], self._ids[first]
        return frame.number if own == (None if start is None else start + frame.number) else None

    def _angle_of(self, frame: Reading, index: int) -> Reading | None:
        """An encoder has a reading for each trigger. Angles in the camera's own file are lost with their frames."""
        beside = self._readings.get(("angles", frame.number))
        return beside if beside and _uri_of(beside) == _uri_of(frame) else self._readings.get(("angles", index))

    def _rewind(self, first: Reading) -> None:
        """To just before `first`. The readings that follow it will be retaken too, unless they just were."""
        dropped = set(itertools.dropwhile(lambda one: one is not first, self._readings.values()))
        dropped &= self._before_rewind if first in self._before_rewind else dropped
        self._readings = {key: one for key, one in self._readings.items() if one not in dropped}
        if first not in self._before_rewind:
            self._before_rewind = set(self._readings.values())
        self.retaken += sum(one.kind != "angles" for one in dropped)
        if dropped & self._used:
            self.take, self._used = self.take + 1, set()
        self.unseen = {one: None for one in self.unseen if one not in dropped}
        self._waiting = {one: None for one in self._readings.values() if one.kind != "angles" and one not in self._used}


def _uri_of(reading: Reading) -> str | None:
    return reading.value.resource.uri if isinstance(reading.value, InFile) else None
