"""The part of a volume that an export holds, how it is binned, and the unit of its values."""

import math
import operator
from collections.abc import Sequence
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.strips import Image
from slicefarm.model.errors import invalid
from slicefarm.model.looking import MAX_BIN, Box, Grey, Tally
from slicefarm.model.recipe import Recipe

Unit = Literal["1/pixel", "1/cm"]
_UM_A_CM = 1e4
_LINES = 32


class Region(msgspec.Struct, frozen=True, kw_only=True):
    start: tuple[int, ...]
    """Its first voxel in the whole volume, (z, y, x)."""
    shape: tuple[int, ...]
    """After binning."""
    bin: int = 1
    unit: Unit = "1/pixel"
    scale: float = 1.0
    """What the slices' values are multiplied by."""

    @classmethod
    def whole(cls, recipe: Recipe) -> "Region":
        return cls(start=(0, 0, 0), shape=(recipe.settings.slices, *[recipe.settings.slice_columns] * 2))

    def slices_of(self, planes: range) -> range:
        """Those that these planes of the export are made from."""
        return range(self.start[0] + planes.start * self.bin, self.start[0] + planes.stop * self.bin)

    def add(self, slices: Image, sums: NDArray[np.floating]) -> None:
        """Adds some of a plane's whole slices to its sums. Without `bin`, the sums may be the plane itself."""
        (_, top, left), (_, height, width), n = self.start, self.shape, self.bin
        part = slices[:, top : top + height * n, left : left + width * n]
        if n == 1:
            sums[:] = part[0]
            return
        for first in range(0, height, _LINES):
            band = part[:, first * n : (first + _LINES) * n].reshape(len(part), -1, n, width * n)
            sums[first : first + _LINES] += band.sum((0, 2), np.float64).reshape(-1, width, n).sum(axis=2)

    def finish(self, sums: NDArray[np.floating], plane: Image) -> None:
        if self.bin > 1:
            np.divide(sums, self.bin**3, out=plane)
        if self.scale != 1:
            np.multiply(plane, np.float64(self.scale), out=plane)

    def in_its_unit(self, means: Image) -> Image:
        return means if self.scale == 1 else np.asarray(means * np.float64(self.scale), np.float32)

    def grey(self, bits: int, span: tuple[float, float]) -> Grey:
        """For the stores, which know no unit."""
        return Grey(bits, span[0] / self.scale, span[1] / self.scale, tallied=True)

    def tally(self, theirs: Tally, span: tuple[float, float]) -> Tally:
        low, high = self.in_its_unit(np.array(theirs[:2], np.float32)).tolist()
        return Tally(low, high, 0 if span[0] <= low <= high <= span[1] else theirs.clipped)

    def box(self, planes: range) -> Box:
        (_, top, left), (_, height, width) = self.start, self.shape
        return Box((self.slices_of(planes).start, top, left), (len(planes), height, width), (self.bin, self.bin))

    def travels_sooner_cut(self, side: int, bits: int) -> bool:
        """Its voxels are fewer bytes than its whole slices, which are packed to about a byte a pixel."""
        return bits // 8 * math.prod(self.shape[1:]) < self.bin * side**2 and self.bin <= MAX_BIN


def region_of(
    recipe: Recipe, crop: Sequence[slice] = (), bin: int = 1, unit: Unit = "1/pixel", depth: int = 0
) -> Region | None:
    """None for the volume as it is. Voxels at the far ends that fill no bin are left out. A stack has a `depth`."""
    whole, size_um, bin = Region.whole(recipe), recipe.settings.pixel_size_um, operator.index(bin)
    shape = depth or whole.shape[0], *whole.shape[1:]
    if len(crop) not in (0, 3) or not all(isinstance(part, slice) and part.step is None for part in crop):
        raise invalid("A crop is one range for each of z, y and x, such as 10:50,:,100:400.")
    ends = [
        (int(part.start or 0), size if part.stop is None else int(part.stop))
        for part, size in zip(crop or [slice(None)] * 3, shape, strict=True)
    ]
    for axis, (first, stop), size in zip("zyx", ends, shape, strict=True):
        if not 0 <= first < stop <= size:
            raise invalid(f"The crop's {axis} is {first}:{stop}, but must hold some of 0:{size}, and nothing else.")
        if not 1 <= bin <= stop - first:
            raise invalid(f"bin is {bin}, but must be from 1 to the {stop - first} voxels along {axis}.")
    if bin > 1 and recipe.origin and recipe.origin.asked.sweep:
        raise invalid("Binning would blend the slices of a sweep. Leave it out.")
    if unit not in ("1/pixel", "1/cm"):
        raise invalid(f"The unit is 1/pixel or 1/cm, not {unit!r}.")
    if unit == "1/cm" and not size_um:
        raise invalid("1/cm needs the pixel size, which this scan lacks. Give it in a re-run, with --pixel-size-um.")
    region = Region(
        start=tuple(first for first, _ in ends),
        shape=tuple(math.floor((stop - first) / bin) for first, stop in ends),
        bin=bin,
        unit=unit,
        scale=_UM_A_CM / size_um if size_um and unit == "1/cm" else 1.0,
    )
    return None if region == whole else region
