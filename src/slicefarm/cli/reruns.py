"""Commands that reconstruct a saved scan again."""

import asyncio
import secrets
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from slicefarm.cli.connecting import Cluster, Json, Scan, answer, with_client
from slicefarm.cli.processing import with_recipe_flags
from slicefarm.cli.scans import PatienceS, Rows, row_range, warn
from slicefarm.model.api import ScanStatus
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Rerun
from slicefarm.model.scan import MAX_DEADLINE_S

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient

_TIDYING_S = 10.0

_Incomplete = Annotated[bool, typer.Option("--incomplete", help="Do without frames that never came or are lost.")]


@with_recipe_flags()
def rerun(
    recipe: dict[str, Any],
    scan: Scan,
    name: Annotated[str, typer.Argument(metavar="NAME", help="The name for the result, in the same group.")],
    cluster: Cluster,
    rows: Rows = None,
    incomplete: _Incomplete = False,
    as_json: Json = False,
    patience_s: PatienceS = 60,
) -> None:
    """Reconstruct a saved scan again, and wait until every slice is final. What is not given stays as it was."""

    async def run(client: "AsyncClient") -> ScanStatus:
        chosen = None if rows is None else row_range(rows, 0, (await client.recipe(scan)).detector.rows)
        return await _run_again(client, scan, name, Rerun(**recipe, row_range=chosen, incomplete=incomplete))

    done = with_client(cluster, patience_s, run)
    warn(done.warnings)
    lost = " It is INCOMPLETE: it does without frames that never came." * done.incomplete
    answer(as_json, done, f"All {done.rows:,} slices of {done.name} are final.{lost}")


def sweep(
    scan: Scan,
    cluster: Cluster,
    row: Annotated[int | None, typer.Option(help="The detector row. Default: the middle one.")] = None,
    around: Annotated[float | None, typer.Option(help="The middle of the sweep. Default: the scan's centre.")] = None,
    width: Annotated[float, typer.Option(help="How far to go to each side, in columns.")] = 10,
    step: Annotated[float, typer.Option(help="From one centre to the next.")] = 0.5,
    out: Annotated[
        Path | None, typer.Option(metavar="FOLDER", help="For the pictures. Default: NAME-sweep-ROW.")
    ] = None,
    keep_as: Annotated[
        str | None, typer.Option(metavar="NAME", help="Keep the slices in the cluster, under this name.")
    ] = None,
    incomplete: _Incomplete = False,
    patience_s: PatienceS = 60,
) -> None:
    """Reconstruct one row at many centres, and write a picture of each, so that you can pick the sharpest."""
    from slicefarm.cli.progress import counter, progress_bars
    from slicefarm.export.sweep import Pictures, plan_sweep

    async def run(client: "AsyncClient") -> str:
        recipe, (group, _, own_name) = await client.recipe(scan), scan.partition("/")
        middle = recipe.settings.rows // 2
        middle = recipe.origin.detector_rows(range(middle, middle + 1))[0] if recipe.origin else middle
        planned = plan_sweep(recipe.detector, middle if row is None else row, around, width, step)
        folder = out or Path(f"{own_name[:50]}-sweep-{planned.row}")
        pictures = Pictures(folder, f"{scan} ({recipe.id})", planned)
        name = keep_as or f"{group}/{own_name[:50]}-sweep-{secrets.token_hex(4)}"
        try:
            done = await _run_again(client, scan, name, Rerun(sweep=planned, incomplete=incomplete))
            with progress_bars() as bars:
                await pictures.save_scan(client, done.name, counter(bars, "Pictures"))
        finally:
            if not keep_as:
                try:
                    async with asyncio.timeout(_TIDYING_S):
                        await client.delete(name)
                except (Problem, TimeoutError) as error:
                    if not isinstance(error, Problem) or error.status >= 500:  # Or else it was never accepted.
                        warn([f"{name} may be left on the cluster. Remove it with `slicefarm delete`."])
        warn(done.warnings)
        return (
            f"{folder} holds row {planned.row} at {len(planned.centers)} centres, from {planned.centers[0]:g} to "
            f"{planned.centers[-1]:g}. Pick the sharpest, and give its centre to `slicefarm rerun --center`."
        )

    typer.echo(with_client(cluster, patience_s, run))


async def _run_again(client: "AsyncClient", scan: str, name: str, changes: Rerun) -> ScanStatus:
    """Like a file, a re-run has no clock: it can wait for room, and behind live scans."""
    from slicefarm.cli.progress import follow, progress_bars
    from slicefarm.detector.submission import when_there_is_room

    unhurried = msgspec.structs.replace(changes, deadline_s=MAX_DEADLINE_S)
    accepted = await when_there_is_room(lambda: client.rerun(scan, name, unhurried))
    with progress_bars() as bars:
        await follow(client, accepted.name, bars)
    return await client.status(accepted.name)
