"""How far Paganin's filter reaches, which tells which rows a slice is made from."""

import math

from slicefarm.model.errors import invalid
from slicefarm.model.processing import Processing, require_within

_KEV_TIMES_METRES = 1.239841984e-9
"""A photon's energy times its wavelength."""
_MOST_DECAY_PIXELS = 500
_MARGIN_DECAYS, _NARROW_DECAYS, _LEAST_MARGIN = 5.5, 5.0, 9
"""The kernel falls by a factor of e in each decay length. Ending it here changes no pixel by over 0.4% of the
largest. A narrow filter can end sooner for the same, since it has weaker fringes to take out."""
LEAST_REACH = 6
"""However short the decay is, the kernel rings for a few pixels."""
_USUAL_KEV, _WIDE_DECAY = (0.25, 1000), 100
_FAR_MM, _FARTHEST_MM, _WIDEST_FRINGE, _FINEST_FRINGE, _LEAST_DECAY = 2000, 50_000, 10, 0.1, 0.5
"""The last three are in pixels. Only a microscope resolves fringes so finely, and its distances are short."""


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


def optics_of(recipe: Processing) -> str:
    return (
        f"delta/beta {recipe.paganin:g}, {recipe.energy_kev:g} keV, {recipe.distance_mm:g} mm and pixels of "
        f"{recipe.pixel_size_um:g} um, for a filter {decay_pixels(recipe):.3g} pixels wide"
    )


def check_optics(recipe: Processing, columns: int) -> None:
    """Refuses what a wrong unit makes of any of the values. Scans that are stored already are not held to this."""
    if not (recipe.paganin and recipe.energy_kev and recipe.distance_mm):
        return
    decay = decay_pixels(recipe)
    fringe = decay * math.sqrt(4 * math.pi / recipe.paganin)
    if not _USUAL_KEV[0] <= recipe.energy_kev <= _USUAL_KEV[1]:
        why = "X-ray tomography has no such energy"
    elif recipe.distance_mm > (_FAR_MM if fringe > _WIDEST_FRINGE else _FARTHEST_MM):
        why = "the distance is far beyond the near field"
    elif decay > max(columns, _WIDE_DECAY):
        why = "that blurs the whole detector"
    elif fringe < _FINEST_FRINGE and decay < _LEAST_DECAY:
        why = "such pixels show no fringes at that distance"
    else:
        return
    raise invalid(
        f"Phase retrieval would use {optics_of(recipe)}, but {why}. Is a unit wrong? Give the true energy, distance or "
        "pixel size with --energy-kev, --distance-mm or --pixel-size-um."
    )


def phase_margin(decay: float) -> int:
    """The filter takes in this many rows above a slice's own, and as many below."""
    rows = min(_MARGIN_DECAYS * decay, max(_NARROW_DECAYS * decay, 6 * decay - 3))
    return max(_LEAST_MARGIN, math.ceil(rows)) if decay else 0


def phase_margin_in_10(decay: float) -> int:
    """Up to release 0.10.0, narrow filters had wider ones."""
    return math.ceil(max(_MARGIN_DECAYS * decay, 4 * decay + LEAST_REACH)) if decay else 0
