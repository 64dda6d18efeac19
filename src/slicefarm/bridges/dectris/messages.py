"""Decoding one Stream V2 message. Descriptive fields are optional, and one that makes no sense counts as absent."""

import contextlib
from collections.abc import Mapping
from typing import Annotated, Any, Literal

import cbor2
import msgspec

from slicefarm.bridges.dectris import cbor
from slicefarm.bridges.pixels import Packed, Shape, UnusableError
from slicefarm.model.scan import PIXEL_BYTES, FrameKind, PixelType

_MATRIX_TAG, _COMPRESSED_TAG = 40, 56500
_PIXEL_TAGS: dict[int, PixelType] = {64: "uint8", 69: "uint16", 70: "uint32", 85: "float32"}

_MARKER_KEYS = ("frame_type", "frametype", "image_type", "kind", "type", "hdf5framelocation")
_IMAGE_KEYS: dict[int, FrameKind] = {0: "projections", 1: "flats", 2: "darks"}
_WORDS: dict[FrameKind, tuple[str, ...]] = {
    "darks": ("dark", "darks", "darkfield", "exchangedatadark"),
    "flats": ("flat", "flats", "flatfield", "white", "exchangedatawhite"),
    "projections": ("projection", "projections", "exchangedata"),
}

Marker = FrameKind | Literal["invalid"]
_Natural = Annotated[int, msgspec.Meta(ge=0)]


class Message(msgspec.Struct, frozen=True, kw_only=True):
    series_id: _Natural
    series_unique_id: Annotated[str, msgspec.Meta(max_length=200)] = ""

    @property
    def series(self) -> tuple[int, str]:
        return self.series_id, self.series_unique_id


class Axis(msgspec.Struct, frozen=True):
    start: float = 0.0
    increment: float = 0.0


class Start(Message, frozen=True, kw_only=True):
    number_of_images: _Natural
    goniometer: dict[str, Axis] = {}
    frame_time: float | None = None
    pixel_size_x: float | None = None
    saturation_value: float | None = None
    marker: Marker | None = None


class Image(Message, frozen=True, kw_only=True):
    image_id: _Natural
    marker: Marker | None = None


class End(Message, frozen=True):
    pass


def decode(message: bytes | memoryview, channel: str | None) -> tuple[Message, Packed | None]:
    """An image comes with the pixels of `channel`, or else of its first channel."""
    try:
        fields = cbor.loads(memoryview(message))
        match fields:
            case {"type": "start"}:
                described = {
                    "goniometer": _optional(fields.get("goniometer"), dict[str, Axis]) or {},
                    "frame_time": _positive(fields.get("frame_time")),
                    "pixel_size_x": _positive(fields.get("pixel_size_x")),
                    "saturation_value": _positive(fields.get("saturation_value")),
                    "marker": marker(fields.get("user_data")),
                }
                return msgspec.convert({**fields, **described}, Start), None
            case {"type": "image", "data": Mapping() as channels}:
                image = msgspec.convert({**fields, "marker": marker(fields.get("user_data"))}, Image)
                pixels = _pixels(channels, channel)
                if len(pixels.data) < 0.9 * len(message):  # A view would keep the other channels in memory too.
                    pixels = msgspec.structs.replace(pixels, data=memoryview(bytes(pixels.data)))
                return image, pixels
            case {"type": "end"}:
                return msgspec.convert(fields, End), None
    except (cbor2.CBORError, msgspec.ValidationError) as error:
        raise UnusableError(f"A message is not Stream V2: {error}. Is the detector's format set to cbor?") from error
    raise UnusableError("A message is not a start, image or end of Stream V2. Is the detector's format set to cbor?")


def marker(user_data: object) -> Marker | None:
    """The kind that `user_data` names: as a word, or as a field of a map, which may be JSON text."""
    if isinstance(user_data, str):
        with contextlib.suppress(msgspec.DecodeError, RecursionError):
            user_data = msgspec.json.decode(user_data)
    if not isinstance(user_data, Mapping):
        return _named(user_data)
    fields = {key.lower(): value for key, value in user_data.items() if isinstance(key, str)}
    if type(key := fields.get("image_key")) is int:
        return _IMAGE_KEYS.get(key, "invalid")  # NXtomo has 3 for that, and -1 for alignment.
    return next(filter(None, (_named(fields.get(key)) for key in _MARKER_KEYS)), None)


def _named(text: object) -> FrameKind | None:
    word = "".join(filter(str.isalpha, text[:100])).lower() if isinstance(text, str) else ""
    return next((kind for kind, words in _WORDS.items() if word in words), None)


def _pixels(channels: Mapping[Any, Any], channel: str | None) -> Packed:
    if channel is not None and channel not in channels:
        names = ", ".join(name[:40] for name in list(channels)[:8] if isinstance(name, str))
        raise UnusableError(f"The images have no channel {channel!r}, only {names}.")
    match next(iter(channels.values()), None) if channel is None else channels[channel]:
        case cbor2.CBORTag(tag=tag, value=[[int(rows), int(columns)], cbor2.CBORTag() as typed]) if (
            tag == _MATRIX_TAG and typed.tag in _PIXEL_TAGS
        ):
            shape = Shape(int(rows), int(columns), _PIXEL_TAGS[typed.tag])
        case _:
            raise UnusableError("An image is not a matrix of little-endian uint8, uint16, uint32 or float32.")
    match typed.value:
        case bytes() | memoryview() as data:
            return Packed(shape, "", memoryview(data))
        case cbor2.CBORTag(tag=tag, value=[str(codec), element_bytes, bytes() | memoryview() as data]) if (
            tag == _COMPRESSED_TAG
        ):
            if codec == "bslz4" and element_bytes != PIXEL_BYTES[shape.dtype]:
                raise UnusableError(f"An image of {shape.dtype} was shuffled as elements of another size.")
            if codec not in ("bslz4", "lz4"):
                raise UnusableError(f"The codec {codec[:40]!r} is not supported. Choose bslz4 or lz4.")
            return Packed(shape, f"{codec}hdf5", memoryview(data))
    raise UnusableError("An image has no pixels.")


def _optional(value: object, kind: Any) -> Any:
    with contextlib.suppress(msgspec.ValidationError):
        return msgspec.convert(value, kind)


def _positive(value: object) -> float | None:
    number = _optional(value, float)
    return number if number and 1e-30 < number < 1e30 else None
