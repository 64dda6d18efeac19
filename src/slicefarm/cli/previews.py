"""The command that shows a scan before it is final."""

from pathlib import Path
from typing import Annotated

import typer

from slicefarm.cli.connecting import Cluster, Scan, with_client
from slicefarm.cli.scans import PatienceS, warn
from slicefarm.model.api import MAX_OVERVIEW_SIZE, OVERVIEW_SIZE
from slicefarm.model.errors import invalid


def preview(
    scan: Scan,
    out: Annotated[Path, typer.Argument(metavar="OUT.npy", help="Gets the slice, (y, x), or the overview, (z, y, x).")],
    cluster: Cluster,
    row: Annotated[int | None, typer.Option(help="This slice at full size, instead of the overview.")] = None,
    size: Annotated[
        int, typer.Option(min=1, max=MAX_OVERVIEW_SIZE, help="The overview's longest side.")
    ] = OVERVIEW_SIZE,
    patience_s: PatienceS = 60,
) -> None:
    """Write a small copy of the whole volume as it is so far, or one slice."""
    import numpy as np

    from slicefarm.sources.output import whole_file

    if out.suffix.lower() != ".npy":
        raise invalid(f"OUT must end in .npy, unlike {out}.")
    if row is None:
        seen = with_client(cluster, patience_s, lambda client: client.overview(scan, size))
    else:
        seen = with_client(cluster, patience_s, lambda client: client.preview(scan, row))
    with whole_file(out) as stream:
        np.save(stream, seen.image)
    warn(seen.assumed)
    state = f"PARTIAL, with {seen.projections:,} projections" if seen.partial else "final"
    typer.echo(f"Wrote {' x '.join(map(str, seen.image.shape))} values to {out}. They are {state}.")
