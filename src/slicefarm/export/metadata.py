"""What an export says about itself."""

from collections.abc import Callable, Iterable, Sequence
from typing import Literal

import msgspec

from slicefarm.export.pieces import Receipt, checksum_of
from slicefarm.export.region import Region
from slicefarm.model.metadata import FIRST_ROW, ScanMetadata
from slicefarm.model.recipe import INCOMPLETE as INCOMPLETE
from slicefarm.model.recipe import SOFTWARE, Recipe, incomplete_first

GreyRange = tuple[float, float]
"""The attenuations that 8-bit or 16-bit output shows as its lowest and its highest level."""

Ngff = Literal["0.4", "0.5"]

OnProgress = Callable[[int, int], object]
"""Is told how many slices or frames are written, and of how many."""


def unwatched(done: int, total: int) -> None:
    """For an export whose progress nobody follows."""


class Layer(msgspec.Struct, frozen=True):
    """One scan of a stack."""

    scan: str
    scan_id: str
    slices: int
    offset: tuple[float, float, float]
    """Of its first voxel in the joined volume, (z, y, x)."""


class Request(msgspec.Struct, frozen=True, kw_only=True):
    """Everything that decides an export's content. Only an equal request may carry it on."""

    scan: str
    scan_id: str
    content: Literal["slices", "frames"]
    missing_frames: int
    bits: int | None = None
    grey_range: GreyRange | None = None
    region: Region | None = None
    volumes: tuple[int, int] | None = None
    """Of a series: the first, and the one after the last."""
    projections: tuple[int, int] | None = None
    """The same, for a series' frames."""
    stack: tuple[Layer, ...] = ()
    """`scan` is then the top one."""
    ngff: Ngff = "0.4"

    @property
    def title(self) -> str:
        return f"{INCOMPLETE} {self.scan}" if self.missing_frames else self.scan

    def unlike(self, other: "Request") -> str:
        """How this export differs from the one that is asked for."""
        if self.scan_id != other.scan_id:
            return f"of another scan, {self.scan}" + " of another cluster" * (self.scan == other.scan)
        if self.content != other.content:
            return f"of this scan's {self.content}"
        if self.missing_frames != other.missing_frames:
            return f"from when this scan lacked {self.missing_frames} frames"
        if any(getattr(self, name) != getattr(other, name) for name in ("volumes", "projections", "stack", "ngff")):
            return "of other volumes, of another stack, or in another version of OME-Zarr"
        if self.region != other.region:
            return "of this scan with another crop, binning or unit"
        grey = " and the grey range {:g} to {:g}".format(*self.grey_range) if self.grey_range else ""
        return f"of this scan with {self.bits} bits{grey}"


class Metadata(msgspec.Struct, frozen=True, kw_only=True):
    scan: ScanMetadata | str
    """The scan's own metadata. Exports of 0.8.0 and earlier have its name here, which `request` has too."""
    incomplete: bool
    """Frames were lost, and this does without them."""
    warnings: list[str]
    first_row: int
    """The detector row of slice 0."""
    grey_range: GreyRange | None
    value_range: tuple[float, float] | None
    """The least and the greatest attenuation in the slices."""
    request: Request
    recipe: Recipe
    checksum: str | None = None
    """Of the stored pixels. The exports of 0.7.0 and earlier have none."""
    percentiles: tuple[float, float] | None = None
    """If the grey range was asked for as these of its own voxels."""
    exported_by: str | None = None
    """The release that wrote it, from 0.11.0 on. The recipe names the one that made the slices."""

    @property
    def is_outdated(self) -> bool:
        """Earlier releases could join a stack wrongly, or leave windows and skips out of a series' frames."""
        is_of_windows = self.request.content == "frames" and self.recipe.settings.is_series
        return not self.exported_by and (is_of_windows or bool(self.request.stack))


def first_row_of(recipe: Recipe) -> int:
    """On the detector whose height the stage gives, also if the scan is from a file of some of its rows."""
    cut = (recipe.settings.metadata or {}).get(FIRST_ROW)
    return recipe.first_slice * recipe.settings.bin + (cut if isinstance(cut, int) else 0)


def metadata_of(
    request: Request,
    recipe: Recipe,
    receipts: Iterable[Receipt],
    grey_range: GreyRange | None = None,
    value_range: tuple[float, float] | None = None,
    warnings: Sequence[str] = (),
) -> Metadata:
    is_one_row = bool(recipe.origin and recipe.origin.asked.sweep)
    first = request.region.start[0] if request.region and not is_one_row else 0
    return Metadata(
        scan=recipe.settings.metadata or {},
        incomplete=request.missing_frames > 0,
        warnings=incomplete_first(recipe.settings, [*warnings, *recipe.warnings]),
        first_row=(recipe.first_slice + first) * recipe.settings.bin,
        grey_range=grey_range,
        value_range=value_range,
        request=request,
        recipe=recipe,
        checksum=checksum_of(receipts),
        exported_by=SOFTWARE,
    )
