"""The command that takes results home."""

import gc
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from slicefarm.cli.connecting import Scan, connected
from slicefarm.cli.reports import warn
from slicefarm.model.errors import invalid

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient


@connected
async def export(
    client: "AsyncClient",
    scan: Scan,
    out: Annotated[
        Path, typer.Argument(metavar="OUT", help="Ends in .h5, .zarr or .npy, or is a new or empty folder for TIFFs.")
    ],
    bits: Annotated[int, typer.Option(metavar="8|16|32", help="32 is float. The others have one grey range.")] = 32,
    grey_range: Annotated[
        tuple[float, float] | None,
        typer.Option(metavar="LOW HIGH", help="What the levels span. Default: a range that holds every value."),
    ] = None,
    crop: Annotated[str | None, typer.Option(metavar="Z,Y,X", help="Only this part, such as 10:50,:,100:400.")] = None,
    bin: Annotated[int, typer.Option(min=1, help="Average cubes of this many voxels a side.")] = 1,
    unit: Annotated[
        Literal["1/pixel", "1/cm"], typer.Option(help="Of attenuation. 1/cm needs the pixel size.")
    ] = "1/pixel",
    frames: Annotated[bool, typer.Option("--frames", help="Write the raw frames instead, as DXchange.")] = False,
) -> None:
    """Write a scan's slices to disk, with its recipe. It follows a running scan. If it is interrupted, run it again."""
    gc.disable()  # Imports leave no garbage, and looking for it takes a fifth of their time.
    from slicefarm.cli.progress import counter, progress_bars
    from slicefarm.export import export_frames_async, export_slices_async

    gc.enable()
    if frames and (bits != 32 or grey_range or crop or bin > 1 or unit != "1/pixel"):
        raise invalid(
            "Frames are written as they were saved. Leave out --bits, --grey-range, --crop, --bin and --unit."
        )
    parts = [] if crop is None else _ranges(crop)
    with progress_bars() as bars:
        if frames:
            metadata = await export_frames_async(client, scan, out, counter(bars, "Frames written"))
        else:
            show = counter(bars, "Slices written")
            metadata = await export_slices_async(
                client, scan, out, bits, grey_range, show, crop=parts, bin=bin, unit=unit
            )
    warn(metadata.warnings)
    what = "the frames" if frames else f"all {metadata.recipe.settings.slices:,} slices"
    what = f"{' x '.join(map(str, region.shape))} voxels" if (region := metadata.request.region) else what
    span = metadata.grey_range
    grey = f" Grey levels 0 to {2**bits - 1} stand for {span[0]:.6g} to {span[1]:.6g}." if span else ""
    typer.echo(f"{out} holds {what} of {metadata.request.title}.{grey}")


def _ranges(crop: str) -> list[slice]:
    parts = [re.fullmatch(r"([0-9]{1,9})?:([0-9]{1,9})?", part) for part in crop.replace(" ", "").split(",")]
    if len(parts) != 3 or None in parts:
        raise invalid(f"--crop is {crop!r}. Give FIRST:STOP for each of z, y and x, such as 10:50,:,100:400.")
    return [slice(*(end and int(end) for end in part.groups())) for part in parts if part]
