"""The flags that say what an export holds, which `export` and `watch` share."""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

from msgspec.structs import replace

from slicefarm.cli.flags import Command, option
from slicefarm.model.errors import invalid

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient
    from slicefarm.export import Stack
    from slicefarm.export.metadata import Metadata, OnProgress, Request
    from slicefarm.export.ranges import Values
    from slicefarm.model.recipe import Recipe

NEEDS_LEVELS = "--grey-percentiles and --same-range need --bits 8 or 16, and take the place of --grey-range."
AS_SAVED = "Frames are written as they were saved. Leave out --bits, --crop and the other flags for slices."
_PANEL = "What an export holds"
_Pair = tuple[float, float] | None
_Unit = Literal["1/pixel", "1/cm"]
_Ngff = Literal["0.4", "0.5"] | None
_CROP, _VOLUMES = "FIRST:STOP for each of z, y and x, such as 10:50,:,100:400", "FIRST:STOP, such as 10:20"


@dataclass(frozen=True)
class Form:
    bits: int
    grey_range: _Pair
    percentiles: _Pair
    crop: list[slice]
    bin: int
    unit: _Unit
    frames: bool
    volumes: slice | None
    ngff: _Ngff

    async def plan(self, client: "AsyncClient", what: "str | Stack", out: Path) -> "tuple[Request, Recipe]":
        from slicefarm.export.slices import plan_export

        shape = self.crop, self.bin, self.unit, self.volumes, self.ngff
        return await plan_export(client, what, out, self.bits, self.grey_range, *shape)

    async def written(self, client: "AsyncClient", scan: str, out: Path) -> "Metadata | None":
        """If `out` is this very export already. Its pixels are not read."""
        from slicefarm.export.draft import finished_export

        return None if self.frames else finished_export(out, (await self.plan(client, scan, out))[0], self.percentiles)

    async def write(
        self, client: "AsyncClient", what: "str | Stack", out: Path, show: "OnProgress", values: "Values | None" = None
    ) -> "Metadata":
        """The grey range is that of `values`, if those are given."""
        from slicefarm.export import export_frames_async
        from slicefarm.export.slices import write_export

        if self.frames:
            assert isinstance(what, str)
            return await export_frames_async(client, what, out, show, volumes=self.volumes)
        request, recipe = await self.plan(client, what, out)
        if values is None:
            return await write_export(client, request, recipe, out, show, self.percentiles)
        return await write_export(client, replace(request, grey_range=values.grey_range()), recipe, out, show)


def export_flags(prefix: str = "--") -> Command:
    """A source for `takes`. The prefix is for the two flags that a recipe has too."""

    def read(
        bits: Annotated[int, option(_PANEL, "32 is float. The others have one grey range.", metavar="8|16|32")] = 32,
        grey_range: Annotated[
            _Pair, option(_PANEL, "What the levels span. Default: a range that holds every value.", metavar="LOW HIGH")
        ] = None,
        grey_percentiles: Annotated[
            _Pair, option(_PANEL, "Or let them span these percentiles, such as 0.1 99.9.", metavar="LOW HIGH")
        ] = None,
        crop: Annotated[str | None, option(_PANEL, "Only this part, such as 10:50,:,100:400.", metavar="Z,Y,X")] = None,
        export_bin: Annotated[
            int, option(_PANEL, "Average cubes of this many voxels a side.", f"{prefix}bin", min=1)
        ] = 1,
        unit: Annotated[_Unit, option(_PANEL, "Of attenuation. 1/cm needs the pixel size.")] = "1/pixel",
        frames: Annotated[bool, option(_PANEL, "Write the raw frames instead, as DXchange.", "--frames")] = False,
        export_volumes: Annotated[
            str | None, option(_PANEL, "Only these volumes of a series.", f"{prefix}volumes", metavar="FIRST:STOP")
        ] = None,
        ngff: Annotated[_Ngff, option(_PANEL, "The version of OME-Zarr. Default: 0.4.")] = None,
    ) -> Form:
        if bits not in (8, 16, 32):
            raise invalid(f"An export has 8, 16 or 32 bits, not {bits}.")
        if grey_percentiles and (bits == 32 or grey_range):
            raise invalid(NEEDS_LEVELS)
        if frames and (bits != 32 or grey_range or crop or export_bin > 1 or unit != "1/pixel" or ngff):
            raise invalid(AS_SAVED)
        parts = [] if crop is None else _ranges("--crop", crop, _CROP)
        times = None if export_volumes is None else _ranges(f"{prefix}volumes", export_volumes, _VOLUMES, 1)[0]
        return Form(bits, grey_range, grey_percentiles, parts, export_bin, unit, frames, times, ngff)

    return read


def _ranges(flag: str, text: str, wanted: str, count: int = 3) -> list[slice]:
    parts = [re.fullmatch(r"([0-9]{1,9})?:([0-9]{1,9})?", part) for part in text.replace(" ", "").split(",")]
    if len(parts) != count or None in parts:
        raise invalid(f"{flag} is {text!r}. Give {wanted}.")
    return [slice(*(end and int(end) for end in part.groups())) for part in parts if part]
