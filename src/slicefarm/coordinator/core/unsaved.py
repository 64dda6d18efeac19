"""The frames that a scan still lacks. It takes a byte for each, so that a takeover builds it in no time."""

import itertools
from collections.abc import Collection, Iterator

from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings


class Unsaved(Collection[str]):
    """Their slots, in order of position."""

    def __init__(self, settings: ScanSettings, has_frames: bool) -> None:
        self._settings, self._count = settings, settings.frames * has_frames
        self._lacking = bytearray([1]) * self._count
        self._starts: dict[str, int] = {kind: settings.position(kind, 0) for kind in FRAME_KINDS if has_frames}

    def position(self, slot: str) -> int | None:
        """Of one of the scan's frames, saved or not. None for a slice."""
        kind, _, index = slot.partition("/")
        return self._starts[kind] + int(index) if kind in self._starts else None

    @property
    def first_position(self) -> int:
        """The number of frames, if none is lacking."""
        return self.first_from(0)

    def first_from(self, position: int) -> int:
        return found if self._count and (found := self._lacking.find(1, position)) >= 0 else self._settings.frames

    @property
    def masks(self) -> dict[FrameKind, bytes]:
        """A byte for each frame, which is 1 if it is lacking."""
        return {kind: bytes(self._lacking[self._starts[kind] :][: self._settings.count(kind)]) for kind in FRAME_KINDS}

    def count_from(self, position: int) -> int:
        return self._lacking.count(1, position)

    def strike(self, position: int) -> None:
        self._count -= self._lacking[position]
        self._lacking[position] = 0

    def __len__(self) -> int:
        return self._count

    def __contains__(self, slot: object) -> bool:
        return (position := self.position(str(slot))) is not None and bool(self._lacking[position])

    def __iter__(self) -> Iterator[str]:
        return itertools.compress(self._settings.frame_slots() if self._count else (), self._lacking)
