"""Reading one NTNDArray update."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from slicefarm.bridges.pixels import Packed, Shape, UnusableError
from slicefarm.bridges.pva.marks import Marking, Marks
from slicefarm.model.scan import PIXEL_BYTES, PixelType

_SCALAR_TYPES = ("bool", "int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64", "float32", "float64")


@dataclass(frozen=True)
class Update:
    unique_id: int
    time_s: float | None
    """By the IOC's clock, or else by the driver's, which may be a camera's that restarts or stands still."""
    marks: Marks
    pixels: Packed


def read(value: Any, marking: Marking) -> Update | None:
    """None for the empty value of a channel that has had no frame yet. `value` is a `p4p.Value`."""
    try:
        if (array := value["value"]) is None or not np.size(array):
            return None
        attributes = {entry["name"]: entry["value"] for entry in value["attribute"] or ()}
        pixels = _pixels(array, [entry["size"] for entry in value["dimension"] or ()], value["codec"])
        return Update(int(value["uniqueId"]), stamp_s(value), marking.read(attributes), pixels)
    except (LookupError, TypeError, ValueError, AttributeError) as error:
        raise UnusableError(f"An update is not an NTNDArray: {error}") from error


def _pixels(array: Any, sizes: list[int], codec: Any) -> Packed:
    if len(sizes) < 2 or any(size != 1 for size in sizes[2:]):
        raise UnusableError(f"A frame has the dimensions {sizes[:4]}. It must be one monochrome image.")
    dtype = dict(enumerate(_SCALAR_TYPES)).get(codec["parameters"]) if codec["name"] else array.dtype.name
    known: PixelType | None = next((name for name in PIXEL_BYTES if name == dtype), None)
    if known is None and codec["name"] != "jpeg":
        raise UnusableError(f"Pixels are {dtype or 'of no stated type'}, but must be one of {', '.join(PIXEL_BYTES)}.")
    return Packed(Shape(sizes[1], sizes[0], known or "uint8"), codec["name"], array.view(np.uint8).data)


def stamp_s(value: Any) -> float | None:
    for stamp in (value.get("timeStamp"), value.get("dataTimeStamp")):
        if stamp is not None and (time_s := float(stamp["secondsPastEpoch"] + stamp["nanoseconds"] / 1e9)):
            return time_s
    return None
