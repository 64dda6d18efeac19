"""Which frames and angles the documents of one run name. It reads no file, and sends nothing."""

import math
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.model.scan import FRAME_KINDS, FrameKind

Document = Mapping[str, Any]

STREAMS: Mapping[str, FrameKind] = {
    "primary": "projections",
    "tomo": "projections",
    "flat": "flats",
    "dark": "darks",
    **{kind: kind for kind in FRAME_KINDS},
}
_DEGREES = dict.fromkeys(("", "deg", "degree", "degrees", "°"), 1.0)
_DEGREES |= dict.fromkeys(("rad", "radian", "radians"), math.degrees(1))


class InFile(NamedTuple):
    resource: Document
    place: int


Value = np.ndarray | InFile


class Exposure(NamedTuple):
    kind: FrameKind
    number: int
    pixels: Value
    angle: Value | None = None
    degrees: float = 1.0
    """In one unit of the angle."""


def planned_angles(start: Document, angle: str | None) -> list[float] | None:
    """Those of Bluesky's own plans that move only the motor of the `angle`. They serve until the measured ones come."""
    motors, arguments = start.get("motors", ()), start.get("plan_pattern_args", {})
    if list(motors) != [angle]:
        return None
    if start.get("plan_pattern") == "inner_product":
        return list(np.linspace(arguments["args"][1], arguments["args"][2], arguments["num"]))
    return list(arguments["args"][1]) if start.get("plan_pattern") == "inner_list_product" else None


class Run:
    """Each reading has a number in its stream. After a pause Bluesky may repeat one, and then the first counts."""

    def __init__(self, detector: str, angle: str | None, streams: Mapping[str, FrameKind]) -> None:
        self._detector, self._angle, self._streams = detector, angle, streams
        self._descriptors, self._resources = dict[str, Document](), dict[str, Document]()
        self._stream_of: dict[FrameKind | None, str] = {}
        """By what it gives, where None stands for angles. Two would both number theirs from 1."""
        self._seen = set[tuple[FrameKind | None, int]]()
        self._projections, self._angles, self._degrees = dict[int, Value](), dict[int, Value](), 1.0

    def take(self, name: str, document: Document) -> list[Exposure]:
        """The frames that this document completes."""
        if name == "descriptor":
            self._descriptors[document["uid"]] = document
        elif name == "stream_resource":
            self._resources[document["uid"]] = document
        return [
            exposure
            for key, number, value in self._readings(name, document)
            for exposure in self._note(self._descriptors[document["descriptor"]], key, number, value)
        ]

    def _readings(self, name: str, document: Document) -> Iterator[tuple[str, int, Any]]:
        if name == "event":
            yield from ((key, document["seq_num"] - 1, value) for key, value in document["data"].items())
        elif name == "event_page":
            for key, values in document["data"].items():
                yield from ((key, seq - 1, value) for seq, value in zip(document["seq_num"], values, strict=True))
        elif name == "stream_datum":
            resource, first = self._resources[document["stream_resource"]], document["seq_nums"]["start"] - 1
            for number, place in enumerate(range(document["indices"]["start"], document["indices"]["stop"]), first):
                yield resource["data_key"], number, InFile(resource, place)

    def _note(self, descriptor: Document, key: str, number: int, value: Any) -> Iterator[Exposure]:
        stream = descriptor["name"]
        kind = self._streams.get(stream)
        if not kind or key not in (self._detector, self._angle) or (key == self._angle and kind != "projections"):
            return
        about, given = descriptor["data_keys"][key], kind if key == self._detector else None
        if (earlier := self._stream_of.setdefault(given, stream)) != stream:
            raise invalid(f"The streams {earlier} and {stream} both have {given or 'angles'}. Name one in `streams`.")
        if (given, number) in self._seen:
            return
        self._seen.add((given, number))
        if not isinstance(value, InFile):
            if about.get("external"):
                raise invalid(f"{key} is in files that no stream document names. Use `slicefarm watch` for those.")
            value = np.array(value)  # A copy, since the device may fill its array again.
        if not given:
            self._angles[number], self._degrees = value, _degrees_in(key, about.get("units"))
        elif given == "projections" and math.prod(about["shape"][:-2]) > 1:
            raise invalid(f"{key} has several frames for each reading, and a projection must be one.")
        elif given == "projections" and self._angle:
            self._projections[number] = value
        else:
            yield from _frames(given, number, value, math.prod(about["shape"][:-2]))
        if number in self._projections and number in self._angles:
            yield Exposure(
                "projections", number, self._projections.pop(number), self._angles.pop(number), self._degrees
            )

    def require_angles(self) -> None:
        """Once it has stopped."""
        if self._projections:
            raise invalid(f"{len(self._projections):,} projections came with no reading of {self._angle}.")


def _frames(kind: FrameKind, number: int, value: Value, count: int) -> Iterator[Exposure]:
    """A reading may have several."""
    for offset in range(count):
        if isinstance(value, InFile):
            yield Exposure(kind, number * count + offset, value._replace(place=value.place * count + offset))
        else:
            yield Exposure(kind, number * count + offset, value.reshape(count, *value.shape[-2:])[offset])


def _degrees_in(key: str, units: str | None) -> float:
    if (degrees := _DEGREES.get((units or "").lower())) is None:
        raise invalid(f"{key} is in {units!r}, which is neither degrees nor radians.")
    return degrees
