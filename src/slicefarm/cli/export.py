"""The command that takes results home."""

import gc
from pathlib import Path
from typing import Annotated

import typer

from slicefarm.cli.connecting import Cluster, Scan, with_client
from slicefarm.cli.scans import PatienceS, warn
from slicefarm.model.errors import invalid


def export(
    scan: Scan,
    out: Annotated[
        Path, typer.Argument(metavar="OUT", help="Ends in .h5 or .zarr, or is a new or empty folder for a TIFF stack.")
    ],
    cluster: Cluster,
    bits: Annotated[int, typer.Option(metavar="16|32", help="32 is float. 16 has one grey range throughout.")] = 32,
    grey_range: Annotated[
        tuple[float, float] | None,
        typer.Option(metavar="LOW HIGH", help="What 16 bits span. Default: a range that holds every value."),
    ] = None,
    frames: Annotated[bool, typer.Option("--frames", help="Write the raw frames instead, as DXchange.")] = False,
    patience_s: PatienceS = 60,
) -> None:
    """Write a scan's slices to disk, with its recipe. It follows a running scan. If it is interrupted, run it again."""
    gc.disable()  # Imports leave no garbage, and looking for it takes a fifth of their time.
    from slicefarm.cli.progress import counter, progress_bars
    from slicefarm.client import AsyncClient
    from slicefarm.export import Record, export_frames_async, export_slices_async

    gc.enable()
    if frames and (bits != 32 or grey_range):
        raise invalid("Frames are written as they were saved. Leave out --bits and --grey-range.")

    async def run(client: AsyncClient) -> Record:
        with progress_bars() as bars:
            show = counter(bars, "Frames written" if frames else "Slices written")
            if frames:
                return await export_frames_async(client, scan, out, show)
            return await export_slices_async(client, scan, out, bits, grey_range, show)

    record = with_client(cluster, patience_s, run)
    warn(record.warnings)
    what = "the frames" if frames else f"all {record.recipe.settings.rows:,} slices"
    grey = " Grey levels 0 to 65535 stand for {:.6g} to {:.6g}.".format(*record.grey_range) if record.grey_range else ""
    typer.echo(f"{out} holds {what} of {record.request.title}.{grey}")


def add_commands(app: typer.Typer) -> None:
    app.command()(export)
