"""The command that takes results home."""

import gc
import re
from pathlib import Path
from typing import Annotated, Literal

import typer

from slicefarm.cli.connecting import Cluster, Scan, with_client
from slicefarm.cli.scans import PatienceS, warn
from slicefarm.model.errors import invalid


def export(
    scan: Scan,
    out: Annotated[
        Path, typer.Argument(metavar="OUT", help="Ends in .h5, .zarr or .npy, or is a new or empty folder for TIFFs.")
    ],
    cluster: Cluster,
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
    patience_s: PatienceS = 60,
) -> None:
    """Write a scan's slices to disk, with its recipe. It follows a running scan. If it is interrupted, run it again."""
    gc.disable()  # Imports leave no garbage, and looking for it takes a fifth of their time.
    from slicefarm.cli.progress import counter, progress_bars
    from slicefarm.client import AsyncClient
    from slicefarm.export import Record, export_frames_async, export_slices_async

    gc.enable()
    if frames and (bits != 32 or grey_range or crop or bin > 1 or unit != "1/pixel"):
        raise invalid(
            "Frames are written as they were saved. Leave out --bits, --grey-range, --crop, --bin and --unit."
        )
    if crop is not None and not re.fullmatch(
        r"[0-9]{0,9}:[0-9]{0,9}(,[0-9]{0,9}:[0-9]{0,9}){2}", crop.replace(" ", "")
    ):
        raise invalid(f"--crop is {crop!r}. Give FIRST:STOP for each of z, y and x, such as 10:50,:,100:400.")
    parts = (
        [slice(*(int(end) if end.strip() else None for end in part.split(":"))) for part in crop.split(",")]
        if crop
        else []
    )

    async def run(client: AsyncClient) -> Record:
        with progress_bars() as bars:
            show = counter(bars, "Frames written" if frames else "Slices written")
            if frames:
                return await export_frames_async(client, scan, out, show)
            return await export_slices_async(client, scan, out, bits, grey_range, show, crop=parts, bin=bin, unit=unit)

    record = with_client(cluster, patience_s, run)
    warn(record.warnings)
    what = "the frames" if frames else f"all {record.recipe.settings.rows:,} slices"
    what = f"{' x '.join(map(str, region.shape))} voxels" if (region := record.request.region) else what
    span = record.grey_range
    grey = f" Grey levels 0 to {2**bits - 1} stand for {span[0]:.6g} to {span[1]:.6g}." if span else ""
    typer.echo(f"{out} holds {what} of {record.request.title}.{grey}")


def add_commands(app: typer.Typer) -> None:
    app.command()(export)
