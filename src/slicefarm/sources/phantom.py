"""The synthetic sample: a seed pod, with grains and pores that spiral out from a point off the rotation axis.

Lengths are in half-widths of the detector across, and in half-heights up. x runs right and y up, as in a slice.
Projections are exact line integrals, and use only operations that IEEE 754 defines to the last bit.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]

_GRAINS = 13
_GOLDEN_ANGLE_DEG = 137.5


@dataclass(frozen=True)
class Spheroid:
    """Round in every slice. Where spheroids overlap, their attenuations add."""

    x: float
    y: float
    z: float
    radius: float
    half_height: float
    attenuation: float


def seed_pod(moved: complex = 0) -> list[Spheroid]:
    x, y = 0.07 + moved.real, -0.05 + moved.imag
    parts = [Spheroid(x, y, 0.1, 0.8, 2.2, 1.3), Spheroid(x + 0.01, y, 0.1, 0.73, 2.0, -0.9)]
    for grain in range(_GRAINS):
        cos, sin = direction(grain * _GOLDEN_ANGLE_DEG)
        distance = 0.145 * math.sqrt(grain + 0.4)
        parts.append(
            Spheroid(
                x=x + distance * cos,
                y=y + distance * sin,
                z=0.9 * (grain * 5 % _GRAINS / (_GRAINS - 1) * 2 - 1),
                radius=0.065 + 0.004 * grain,
                half_height=1.1,
                attenuation=(1.2, 0.5, -0.4, 0.8)[grain % 4],
            )
        )
    return parts


def direction(angle_deg: float) -> tuple[float, float]:
    """Cosine and sine, rounded so that the last bits, in which maths libraries differ, are gone."""
    angle = math.radians(angle_deg)
    return round(math.cos(angle), 6), round(math.sin(angle), 6)


def line_integrals(parts: list[Spheroid], angle_deg: float, heights: Floats, offsets: Floats) -> Floats:
    """One projection, (row, column). Rows are at rising `heights`, and columns at rising `offsets` from the axis."""
    cos, sin = direction(angle_deg)
    total = np.zeros((len(heights), len(offsets)), np.float32)
    for part in parts:
        if heights[-1] < part.z - part.half_height or heights[0] > part.z + part.half_height:
            continue
        middle = part.x * cos + part.y * sin
        shadow = slice(*offsets.searchsorted([middle - part.radius, middle + part.radius]))
        radii_squared = (1 - np.square((heights - part.z) / part.half_height)) * (part.radius * part.radius)
        chords = radii_squared[:, None] - np.square(offsets[shadow] - middle)
        np.sqrt(np.maximum(chords, 0, out=chords), out=chords)
        chords *= 2 * part.attenuation
        total[:, shadow] += chords
    return total
