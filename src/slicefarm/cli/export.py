"""The command that takes results home."""

import gc
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from slicefarm.cli.connecting import connected
from slicefarm.cli.flags import option
from slicefarm.cli.reports import warn
from slicefarm.model.errors import invalid

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient

_STACK = "Scans of one sample at several heights"


@connected
async def export(
    client: "AsyncClient",
    scans: Annotated[list[str], typer.Argument(metavar="GROUP/NAME", help="The scan, or with --stack several.")],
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
    volumes: Annotated[str | None, typer.Option(metavar="FIRST:STOP", help="Only these volumes of a series.")] = None,
    ngff: Annotated[Literal["0.4", "0.5"] | None, typer.Option(help="The version of OME-Zarr. Default: 0.4.")] = None,
    stack: Annotated[bool, option(_STACK, "Join these scans into one volume.", "--stack")] = False,
    heights_mm: Annotated[
        str | None, option(_STACK, "The stage's, if the metadata lacks them.", metavar="0,1.5,3")
    ] = None,
    offsets: Annotated[
        str | None, option(_STACK, "Or each scan's first slice in the whole.", metavar="0,900,1800")
    ] = None,
    as_given: Annotated[bool, option(_STACK, "Neither refine nor check the offsets.", "--as-given")] = False,
) -> None:
    """Write a scan's slices to disk, with its recipe. It follows a running scan. If it is interrupted, run it again."""
    gc.disable()  # Imports leave no garbage, and looking for it takes a fifth of their time.
    from slicefarm.blobs.heap import keep_freed_memory
    from slicefarm.cli.progress import counter, progress_bars, telling_of_stalls
    from slicefarm.export import Stack, export_frames_async, export_slices_async

    gc.enable()
    keep_freed_memory()
    if frames and (bits != 32 or grey_range or crop or bin > 1 or unit != "1/pixel" or ngff or stack):
        raise invalid("Frames are written as they were saved. Leave out --bits, --crop and the other flags for slices.")
    if not stack and (len(scans) > 1 or heights_mm or offsets or as_given):
        raise invalid("To join several scans, give --stack.")
    parts = (
        [] if crop is None else _ranges("--crop", crop, "FIRST:STOP for each of z, y and x, such as 10:50,:,100:400")
    )
    times = None if volumes is None else _ranges("--volumes", volumes, "FIRST:STOP, such as 10:20", count=1)[0]
    joined = Stack(scans, _numbers("--heights-mm", heights_mm), _numbers("--offsets", offsets), as_given)
    async with telling_of_stalls(client, scans[0]):
        with progress_bars() as bars:
            if frames:
                metadata = await export_frames_async(
                    client, scans[0], out, counter(bars, "Frames written"), volumes=times
                )
            else:
                scan, show = joined if stack else scans[0], counter(bars, "Slices written")
                metadata = await export_slices_async(
                    client, scan, out, bits, grey_range, show, crop=parts, bin=bin, unit=unit, volumes=times, ngff=ngff
                )
    warn(metadata.warnings)
    what = "the frames" if frames else f"all {metadata.recipe.settings.slices:,} slices"
    what = f"{' x '.join(map(str, region.shape))} voxels" if (region := metadata.request.region) else what
    what = f"{len(range(*some)):,} volumes with {what}" if (some := metadata.request.volumes) else what
    for layer in metadata.request.stack:
        typer.echo("{} begins at z {:g}, y {:g}, x {:g}.".format(layer.scan, *layer.offset))
    span = metadata.grey_range
    grey = f" Grey levels 0 to {2**bits - 1} stand for {span[0]:.6g} to {span[1]:.6g}." if span else ""
    typer.echo(f"{out} holds {what} of {metadata.request.title}{' and the scans below it' * stack}.{grey}")


def _ranges(flag: str, text: str, wanted: str, count: int = 3) -> list[slice]:
    parts = [re.fullmatch(r"([0-9]{1,9})?:([0-9]{1,9})?", part) for part in text.replace(" ", "").split(",")]
    if len(parts) != count or None in parts:
        raise invalid(f"{flag} is {text!r}. Give {wanted}.")
    return [slice(*(end and int(end) for end in part.groups())) for part in parts if part]


def _numbers(flag: str, text: str | None) -> list[float]:
    try:
        return [] if text is None else list(map(float, text.split(",")))
    except ValueError:
        raise invalid(f"{flag} is {text!r}. Give a number for each scan, with commas between them.") from None
