"""How far Paganin's filter reaches, which tells which rows a slice is made from."""

import math

from slicefarm.model.errors import invalid
from slicefarm.model.processing import Processing, require_within

_KEV_TIMES_METRES = 1.239841984e-9
"""A photon's energy times its wavelength."""
_MOST_DECAY_PIXELS = 500
_MARGIN_DECAYS = 5.5
"""The kernel falls by a factor of e in each decay length. Ending it here changes no frequency by a percent."""
LEAST_REACH = 6
"""However short the decay is, the kernel rings for a few pixels."""


def decay_pixels(recipe: Processing) -> float:
    """L, if the filter is written 1 / (1 + (L k)^2) with k in radians a pixel. It is 0 without phase retrieval."""
    if not recipe.paganin:
        return 0
    if not (recipe.energy_kev and recipe.distance_mm and recipe.pixel_size_um):
        missing = [name for name in ("energy_kev", "distance_mm", "pixel_size_um") if not getattr(recipe, name)]
        flags = ", ".join("--" + name.replace("_", "-") for name in missing)
        raise invalid(f"Phase retrieval (paganin) also needs {' and '.join(missing)}. On the command line: {flags}.")
    area_m2 = _KEV_TIMES_METRES / recipe.energy_kev * recipe.distance_mm / 1000 * recipe.paganin / (4 * math.pi)
    pixels = math.sqrt(area_m2) * 1e6 / recipe.pixel_size_um
    what = "The phase filter's width in pixels, which follows from paganin, energy_kev, distance_mm and pixel_size_um,"
    require_within(what, round(pixels, 1), 0, _MOST_DECAY_PIXELS)
    return pixels


def margin_rows(recipe: Processing) -> int:
    """A slice is made from its own row, and from this many above it and below it."""
    decay = decay_pixels(recipe)
    return math.ceil(max(_MARGIN_DECAYS * decay, 4 * decay + LEAST_REACH)) if decay else 0
