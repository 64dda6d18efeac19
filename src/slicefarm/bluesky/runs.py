"""Which frames and angles the documents of one run name. It reads no file, and sends nothing."""

import math
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple

import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.model.scan import FRAME_KINDS, FrameKind

Document = Mapping[str, Any]
Kind = FrameKind | Literal["angles"]

STREAMS: Mapping[str, FrameKind] = {
    "primary": "projections",
    "tomo": "projections",
    "flat": "flats",
    "dark": "darks",
    **{kind: kind for kind in FRAME_KINDS},
}
_DEGREES = dict.fromkeys(("", "deg", "degree", "degrees", "°"), 1.0)
_DEGREES |= dict.fromkeys(("rad", "radian", "radians"), math.degrees(1))


class Resource(NamedTuple):
    uri: str
    mimetype: str
    part: str
    """The name of an HDF5 dataset, or the template of the TIFF files' names."""


class InFile(NamedTuple):
    resource: Resource
    places: range
    """One for a frame. An angle may have several samples."""


@dataclass(eq=False)
class Reading:
    """One frame or one angle, with its number in its stream."""

    kind: Kind
    number: int
    value: np.ndarray | InFile | Callable[[], np.ndarray]
    degrees: float = 1.0
    """In one unit of an angle."""


def planned_angles(start: Document, angle: str | None) -> list[float] | None:
    """Those of Bluesky's own plans that move only the motor of the `angle`. They serve until the measured ones come."""
    match start:
        case {"motors": [motor], "plan_pattern": pattern, "plan_pattern_args": arguments} if motor == angle:
            match pattern, arguments:
                case "inner_product", {"args": [_, first, last], "num": count}:
                    return list(np.linspace(first, last, count))
                case "inner_list_product", {"args": [_, angles]}:
                    return list(angles)
    return None


class Run:
    def __init__(self, detector: str, angle: str | None, streams: Mapping[str, FrameKind]) -> None:
        self._detector, self._angle, self._streams = detector, angle, streams
        self._descriptors, self._resources = dict[str, Document](), dict[str, Document]()
        self._stream_of: dict[Kind, str] = {}
        """Two streams of one kind would both number their readings from 1."""
        self._heard = set[tuple[str, str]]()
        """A document that is delivered twice is no retake."""
        self._with_events = set[str]()

    @property
    def is_stepped(self) -> bool:
        """Whether the plan asked for each projection by itself. Then none can be lost unnoticed."""
        return self._stream_of.get("projections") in self._with_events

    def take(self, name: str, document: Document) -> Iterator[Reading]:
        if name == "descriptor":
            self._descriptors[document["uid"]] = document
        elif name == "stream_resource":
            self._resources[document["uid"]] = document
        elif name in ("event", "event_page", "stream_datum"):
            descriptor = self._descriptors[document["descriptor"]]
            self._with_events.update([descriptor["name"]] * (name != "stream_datum"))
            for uid, key, number, value in self._values(name, document):
                if (kind := self._kind_of(descriptor["name"], key)) and (f"{uid}/{number}", key) not in self._heard:
                    self._heard.update([(f"{uid}/{number}", key)] if uid else [])
                    yield from _readings(kind, number, value, key, descriptor["data_keys"][key])

    def _values(self, name: str, document: Document) -> Iterator[tuple[str | None, str, int, Any]]:
        if name == "event":
            yield from ((document.get("uid"), key, document["seq_num"] - 1, it) for key, it in document["data"].items())
        elif name == "event_page":
            for row, seq in enumerate(document["seq_num"]):
                uid = document["uid"][row] if "uid" in document else None
                yield from ((uid, key, seq - 1, values[row]) for key, values in document["data"].items())
        else:
            about, first = self._resources[document["stream_resource"]], document["seq_nums"]["start"] - 1
            part = about["parameters"].get("dataset") or about["parameters"].get("template", "")
            resource = Resource(about["uri"], about["mimetype"], part)
            for number, index in enumerate(range(document["indices"]["start"], document["indices"]["stop"]), first):
                yield document.get("uid"), about["data_key"], number, InFile(resource, range(index, index + 1))

    def _kind_of(self, stream: str, key: str) -> Kind | None:
        kind: Kind | None = self._streams.get(stream)
        if key != self._detector:
            kind = "angles" if key == self._angle and kind == "projections" else None
        if kind and (earlier := self._stream_of.setdefault(kind, stream)) != stream:
            raise invalid(f"The streams {earlier} and {stream} both have {kind}. Name one in `streams`.")
        return kind


def _readings(kind: Kind, number: int, value: Any, key: str, about: Document) -> Iterator[Reading]:
    """One value may hold several frames, or several samples of an angle."""
    if isinstance(value, str) and about.get("external"):
        raise invalid(f"{key} is in files that no stream document names. Fill its events, or use `slicefarm watch`.")
    parts: list[np.ndarray | InFile]
    if isinstance(value, InFile):
        count = math.prod(about.get("shape", ()) if kind == "angles" else about["shape"][:-2])
        places = range(value.places.start * count, value.places.stop * count)
        some = [places] if kind == "angles" else [range(place, place + 1) for place in places]
        parts = [InFile(value.resource, own) for own in some]
    elif kind == "angles":
        parts = [np.array(value, float)]
    elif (pixels := np.array(value)).ndim < 2:  # A copy, since the device may fill its array again.
        raise invalid(f"{key} has the shape {pixels.shape}, but a frame has rows and columns.")
    else:
        parts = list(pixels.reshape(-1, *pixels.shape[-2:]))
    if kind == "projections" and len(parts) > 1:
        raise invalid(f"{key} has several frames for each reading, and a projection must be one.")
    degrees = _degrees_in(key, about.get("units")) if kind == "angles" else 1
    return (Reading(kind, index, part, degrees) for index, part in enumerate(parts, number * len(parts)))


def _degrees_in(key: str, units: str | None) -> float:
    if (degrees := _DEGREES.get((units or "").lower())) is None:
        raise invalid(f"{key} is in {units!r}, which is neither degrees nor radians.")
    return degrees
