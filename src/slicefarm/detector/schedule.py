"""Which frames a sender has, and when they are due."""

from dataclasses import dataclass
from typing import NamedTuple

from slicefarm.model.errors import invalid
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings

Frame = tuple[FrameKind, int]


class Exposure(NamedTuple):
    kind: FrameKind
    frame: int
    due_s: float
    """From the start of the scan."""


@dataclass(frozen=True)
class Share:
    """Part `number` of `count`, from 0."""

    number: int = 0
    count: int = 1

    def __post_init__(self) -> None:
        if not 0 <= self.number < self.count:
            raise invalid(f"There is no number {self.number} among {self.count}. Numbers start at 0.")


def frames_of(settings: ScanSettings, kinds: tuple[FrameKind, ...] = FRAME_KINDS) -> list[Frame]:
    return [(kind, index) for kind in kinds for index in range(settings.count(kind))]


def schedule(settings: ScanSettings, share: Share, flats_last: bool = False) -> list[Exposure]:
    """The scan's k-th frame is due at k / fps, and senders take frames in turn."""
    kinds: tuple[FrameKind, ...] = ("darks", "projections", "flats") if flats_last else FRAME_KINDS
    frames = frames_of(settings, kinds)
    exposures = [Exposure(kind, index, k / settings.fps) for k, (kind, index) in enumerate(frames)]
    return exposures[share.number :: share.count]


def last_due_s(settings: ScanSettings) -> float:
    """When the last frame is due, from the start of the scan. The tail counts from here."""
    return (settings.frames - 1) / settings.fps
