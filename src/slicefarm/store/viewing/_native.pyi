from typing import Any

def pack(pixels: Any, step: float, plane: Any, /) -> int | None:
    """Fills a plane of uint16, and returns its base. None unless that gives these very pixels back."""

def take(
    planes: list[tuple[tuple[Any, int, float, int], int]], window: tuple[int, int, int, int, int], out: Any, /
) -> list[bool]:
    """Each plane comes as its values, side, step and base, with its place in `out`.

    `window` is y and x, the height and width after binning, and the bin. With a bin of 0 it copies to float32, and
    otherwise it adds sums to float64. It tells for each plane whether none of that window was lost.
    """
