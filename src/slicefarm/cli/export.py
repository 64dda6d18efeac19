"""The command that takes results home."""

import gc
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer
from msgspec.structs import replace

from slicefarm.cli.batches import NAME, Batch, filled, matching, own_name, say
from slicefarm.cli.connecting import connected
from slicefarm.cli.flags import option
from slicefarm.cli.reports import warn
from slicefarm.model.errors import invalid

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient
    from slicefarm.export.metadata import Metadata, OnProgress, Request
    from slicefarm.model.recipe import Recipe

_STACK = "Scans of one sample at several heights"


@connected
async def export(
    client: "AsyncClient",
    scans: Annotated[
        list[str], typer.Argument(metavar="GROUP/NAME", help="The scan, a pattern, or with --stack several.")
    ],
    out: Annotated[
        Path, typer.Argument(metavar="OUT", help="Ends in .h5, .zarr or .npy, or is a new or empty folder for TIFFs.")
    ],
    bits: Annotated[int, typer.Option(metavar="8|16|32", help="32 is float. The others have one grey range.")] = 32,
    grey_range: Annotated[
        tuple[float, float] | None,
        typer.Option(metavar="LOW HIGH", help="What the levels span. Default: a range that holds every value."),
    ] = None,
    grey_percentiles: Annotated[
        tuple[float, float] | None,
        typer.Option(metavar="LOW HIGH", help="Or let them span these percentiles, such as 0.1 99.9."),
    ] = None,
    same_range: Annotated[bool, typer.Option("--same-range", help="One grey range for all that match.")] = False,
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
    """Write a scan's slices to disk, with its recipe. It follows a running scan. If it is interrupted, run it again.

    With {name} in OUT, it writes every scan that matches a pattern, as in: export 'g01/rock*' 'out/{name}.h5'
    """
    gc.disable()  # Imports leave no garbage, and looking for it takes a fifth of their time.
    from slicefarm.blobs.heap import keep_freed_memory
    from slicefarm.cli.progress import passing_counter, progress_bars, telling_of_stalls
    from slicefarm.export import Stack, export_frames_async
    from slicefarm.export.ranges import EVERY_VALUE, Values
    from slicefarm.export.slices import plan_export, write_export

    gc.enable()
    keep_freed_memory()
    if (grey_percentiles or same_range) and (bits == 32 or grey_range):
        raise invalid("--grey-percentiles and --same-range need --bits 8 or 16, and take the place of --grey-range.")
    if stack and NAME in str(out):
        raise invalid(f"--stack makes one volume, so leave {NAME} out of OUT.")
    if frames and (bits != 32 or grey_range or crop or bin > 1 or unit != "1/pixel" or ngff or stack):
        raise invalid("Frames are written as they were saved. Leave out --bits, --crop and the other flags for slices.")
    if not stack and ((len(scans) > 1 and NAME not in str(out)) or heights_mm or offsets or as_given):
        raise invalid("To join several scans, give --stack.")
    parts = (
        [] if crop is None else _ranges("--crop", crop, "FIRST:STOP for each of z, y and x, such as 10:50,:,100:400")
    )
    times = None if volumes is None else _ranges("--volumes", volumes, "FIRST:STOP, such as 10:20", count=1)[0]
    joined = Stack(scans, _numbers("--heights-mm", heights_mm), _numbers("--offsets", offsets), as_given)
    percentiles = grey_percentiles or EVERY_VALUE
    shared, outs = Values(percentiles), await _outs(client, scans, out)

    async def planned(scan: str) -> "tuple[Request, Recipe]":
        what = joined if stack else scan
        return await plan_export(client, what, outs[scan], bits, grey_range, parts, bin, unit, times, ngff)

    async def measure(scan: str) -> None:
        await shared.add(client, *await planned(scan))

    async def slices_written(scan: str, show: "OnProgress") -> "Metadata":
        request, recipe = await planned(scan)
        if grey_percentiles or same_range:
            if not same_range:
                await (own := Values(percentiles)).add(client, request, recipe)
            request = replace(request, grey_range=(shared if same_range else own).grey_range())
        return await write_export(client, request, recipe, outs[scan], show)

    async def write(scan: str) -> None:
        async with telling_of_stalls(client, scan):
            with passing_counter(bars, f"{'Frames' if frames else 'Slices'} of {scan} written") as show:
                if frames:
                    metadata = await export_frames_async(client, scan, outs[scan], show, volumes=times)
                else:
                    metadata = await slices_written(scan, show)
        _tell(metadata, outs[scan])

    with progress_bars() as bars:
        batch = Batch(client, list(outs), bars if NAME in str(out) else None)
        if same_range:
            await batch.each("Scans measured", measure)
        await batch.each("Scans written", write)
    batch.end()


async def _outs(client: "AsyncClient", scans: list[str], out: Path) -> dict[str, Path]:
    if NAME not in str(out):
        return {scans[0]: out}
    outs, owners = dict[str, Path](), dict[Path, str]()
    for scan in [scan for pattern in scans for scan in await matching(client, pattern)]:
        outs[scan] = Path(filled(str(out), own_name(scan)))
        if (owner := owners.setdefault(outs[scan], scan)) != scan:
            raise invalid(f"Both {owner} and {scan} would be written to {outs[scan]}.")
    return outs


def _tell(metadata: "Metadata", out: Path) -> None:
    bits, stack, frames = metadata.request.bits or 0, bool(metadata.request.stack), metadata.request.content == "frames"
    warn(metadata.warnings)
    what = "the frames" if frames else f"all {metadata.recipe.settings.slices:,} slices"
    what = f"{' x '.join(map(str, region.shape))} voxels" if (region := metadata.request.region) else what
    what = f"{len(range(*some)):,} volumes with {what}" if (some := metadata.request.volumes) else what
    for layer in metadata.request.stack:
        say("{} begins at z {:g}, y {:g}, x {:g}.".format(layer.scan, *layer.offset))
    span = metadata.grey_range
    grey = f" Grey levels 0 to {2**bits - 1} stand for {span[0]:.6g} to {span[1]:.6g}." if span else ""
    say(f"{out} holds {what} of {metadata.request.title}{' and the scans below it' * stack}.{grey}")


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
