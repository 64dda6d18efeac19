"""How well frames and slices were seen to pack, as a share of the most that they can take."""

from dataclasses import dataclass

_ENOUGH_BLOBS = 4
_WEIGHT = 0.3
"""Of one scan, in the cluster's usual packing."""


@dataclass
class Packing:
    """Of one scan's frames, or of its slices."""

    blobs: int = 0
    share: float = 0

    @property
    def seen(self) -> float | None:
        return self.share if self.blobs >= _ENOUGH_BLOBS else None

    def add(self, blobs: int, share: float) -> None:
        self.blobs += blobs
        self.share += (share - self.share) * blobs / self.blobs

    def blended_into(self, usual: float) -> float:
        """Tiny blobs take more than their pixels, which says nothing about others."""
        return usual + _WEIGHT * (min(1, self.seen or usual) - usual)
