"""What a frame's attributes say that it is. Pure.

Live view keeps the label of the last scan's frames, and can keep their ids and their pace too. Only the camera's
`ImageMode` tells them apart. Its trigger mode does not: tomoscan takes flats and darks untriggered.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal

from slicefarm.model.scan import FrameKind

_LABEL_ATTRIBUTES = ("HDF5FrameLocation", "SaveDest", "FrameType")
_KINDS: dict[str, FrameKind] = {
    "/exchange/data_dark": "darks",
    "/exchange/data_white": "flats",
    "/exchange/data": "projections",
    "DarkField": "darks",
    "FlatField": "flats",
    "Projection": "projections",
    "0": "darks",  # tomoscan's FrameType, which is not NXtomo's image_key.
    "1": "flats",
    "2": "projections",
}
_PAUSE = "/exchange/Pause"
_IMAGE_MODES = {"0": "Single", "1": "Multiple", "2": "Continuous"}

Role = Literal["scan", "vouched", "live view", "other", "unknown"]
"""A `vouched` frame is a scan's only by the user's word. `other` ones are marked as no scan's, but are not dropped."""


@dataclass(frozen=True, kw_only=True)
class Marks:
    kind: FrameKind | None
    role: Role
    fault: str | None = None
    """Why it can have no slot."""
    count: int | None = None
    """How many frames its acquisition had taken. Some drivers include the frame itself, and some do not."""
    length: int | None = None
    """How many it was to take."""


@dataclass(frozen=True, kw_only=True)
class Marking:
    """What the user says about the attributes."""

    label: str | None = None
    live_view: tuple[str, str] | None = None
    """An attribute, and the value that it has in live view alone."""
    has_live_view: bool = True

    def read(self, attributes: Mapping[str, object]) -> Marks:
        kind, unlabelled = self._kind(attributes)
        role, unmarked = self._role(attributes)
        count, length = (_natural(attributes, name) for name in ("NumImagesCounter", "NumImages"))
        fault = unmarked if role == "other" else unlabelled or unmarked
        return Marks(kind=kind, role=role, fault=fault, count=count, length=length)

    def _kind(self, attributes: Mapping[str, object]) -> tuple[FrameKind | None, str | None]:
        names = (self.label,) if self.label else _LABEL_ATTRIBUTES
        labels = {name: _text(attributes, name) for name in names if name in attributes}
        if not labels:
            advice = "Add it to the camera's attributes file, or give --attribute."
            return None, f"the frames have no attribute {' or '.join(names)} to say what they are. {advice}"
        kinds = [_KINDS[label] for label in labels.values() if label in _KINDS]
        if kinds and _PAUSE not in labels.values():
            return kinds[0], None
        name, label = next(iter(labels.items()))
        return None, f"their {name} is {label!r}, which is not the label of darks, flats or projections."

    def _role(self, attributes: Mapping[str, object]) -> tuple[Role, str | None]:
        name, live = self.live_view or ("ImageMode", "")
        if not (value := _text(attributes, name)):
            if not self.has_live_view:
                return "vouched", None
            return "unknown", (
                f"the frames have no attribute {name} to tell a scan from live view. Add it to the camera's attributes "
                "file, name another with --live-view, or give --no-live-view if the camera publishes nothing but scans."
            )
        if name == "ImageMode":
            value, live = (_IMAGE_MODES.get(each, each) for each in (value, live))
        if value.lower() == live.lower():
            return "live view", None
        if name == "ImageMode" and value != "Multiple":
            return "other", f"their ImageMode is {value}, and a scan's is Multiple. See --live-view."
        if value.isdecimal() != live.isdecimal():
            return "unknown", f"their {name} is {value!r}, which cannot be compared with {live!r} of --live-view."
        return "scan", None


def _text(attributes: Mapping[str, object], name: str) -> str:
    """Empty if there is none. The attributes file decides whether a number comes as an integer, a float or text."""
    value = attributes.get(name)
    return "" if value is None else str(value).strip().removesuffix(".0")[:80]


def _natural(attributes: Mapping[str, object], name: str) -> int | None:
    return int(text) if (text := _text(attributes, name)).isdecimal() else None
