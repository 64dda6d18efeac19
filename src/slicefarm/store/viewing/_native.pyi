from typing import Any

def pack(pixels: Any, step: float, plane: Any, /) -> int | None:
    """Fills a plane of uint16, and returns its base. None unless that gives these very pixels back."""

def take(plane: Any, form: tuple[int, float, int], window: tuple[int, int, int, int, int], out: Any, /) -> bool:
    """`form` is the plane's side, step and base. `window` is y and x, the height and width after binning, and the bin.

    With a bin of 0 it copies to float32, and otherwise it adds sums to float64. False if some of the window was lost.
    """
