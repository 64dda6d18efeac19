"""Commands that reconstruct a saved scan again."""

import asyncio
import secrets
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import msgspec
import typer

from slicefarm.cli.connecting import Cluster, Json, Scan, answer, with_client
from slicefarm.cli.processing import take_list, with_recipe_flags
from slicefarm.cli.scans import PatienceS, Rows, row_range, warn
from slicefarm.model.api import ScanStatus
from slicefarm.model.errors import Problem, invalid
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
    angles: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Use these angles, one for each projection.")
    ] = None,
    angle_range: Annotated[
        tuple[float, float] | None, typer.Option(metavar="FIRST LAST", help="Use even angles, in degrees.")
    ] = None,
    angle_units: Annotated[Literal["degrees", "radians"] | None, typer.Option(help="Those of --angles.")] = None,
    flats_from: Annotated[
        str | None, typer.Option(metavar="GROUP/NAME", help="Use that scan's flats and darks.")
    ] = None,
    incomplete: _Incomplete = False,
    as_json: Json = False,
    patience_s: PatienceS = 60,
) -> None:
    """Reconstruct a saved scan again, and wait until every slice is final. What is not given stays as it was."""
    if (angles and angle_range) or (angle_units and not angles):
        raise invalid("Give either --angles, with any --angle-units, or --angle-range.")
    listed = _listed_angles(angles, angle_units) if angles else None

    async def run(client: "AsyncClient") -> ScanStatus:
        chosen = None if rows is None else row_range(rows, 0, (await client.recipe(scan)).detector.rows)
        angles_deg = listed
        if angle_range:
            made, (first, last) = await client.recipe(scan), angle_range
            count = made.settings.angles + len(made.origin.missing_frames.get("projections", ()) if made.origin else ())
            angles_deg = tuple(first + (last - first) * index / max(1, count - 1) for index in range(count))
        asked = Rerun(**recipe, row_range=chosen, incomplete=incomplete, angles_deg=angles_deg, flats_from=flats_from)
        return await _run_again(client, scan, name, asked)

    done = with_client(cluster, patience_s, run)
    warn(done.warnings)
    lost = " It is INCOMPLETE: it does without frames that never came." * done.incomplete
    answer(as_json, done, f"All {done.rows:,} slices of {done.name} are final.{lost}")


@with_recipe_flags(lists=True)
def sweep(
    recipe: dict[str, Any],
    scan: Scan,
    cluster: Cluster,
    row: Annotated[int | None, typer.Option(help="The detector row. Default: the middle one.")] = None,
    around: Annotated[float | None, typer.Option(help="The middle of the sweep. Default: the scan's centre.")] = None,
    width: Annotated[float, typer.Option(help="How far to go to each side, in columns.")] = 10,
    step: Annotated[float, typer.Option(help="From one centre to the next.")] = 0.5,
    out: Annotated[
        Path | None,
        typer.Option(metavar="FOLDER", help="For the pictures. Default: NAME-sweep-ROW, or NAME-SETTING-ROW."),
    ] = None,
    keep_as: Annotated[
        str | None, typer.Option(metavar="NAME", help="Keep the slices in the cluster, under this name.")
    ] = None,
    incomplete: _Incomplete = False,
    patience_s: PatienceS = 60,
) -> None:
    """Reconstruct one row at many centres, and write a picture of each, so that you can pick the best.

    To vary another setting instead, give it several numbers, as in --paganin 100,300,1000.
    """
    from slicefarm.cli.progress import counter, progress_bars
    from slicefarm.export.sweep import Pictures, listed_sweep, plan_sweep

    listed = take_list(recipe)
    if around is not None and (listed or "center" in recipe):
        raise invalid("--around is the middle of a sweep of centres. Leave it out, or leave out --center and the list.")
    around = around if listed else recipe.pop("center", around)

    async def run(client: "AsyncClient") -> str:
        made, (group, _, own_name) = await client.recipe(scan), scan.partition("/")
        middle = made.settings.rows // 2
        middle = made.origin.detector_rows(range(middle, middle + 1))[0] if made.origin else middle
        chosen = middle if row is None else row
        planned = listed_sweep(chosen, *listed) if listed else plan_sweep(made.detector, chosen, around, width, step)
        folder = out or Path(f"{own_name[:50]}-{planned.setting or 'sweep'}-{planned.row}")
        pictures = Pictures(folder, f"{scan} ({made.id})", planned)
        name = keep_as or f"{group}/{own_name[:50]}-sweep-{secrets.token_hex(4)}"
        try:
            done = await _run_again(client, scan, name, Rerun(**recipe, sweep=planned, incomplete=incomplete))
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
        what, flag = f"values of {planned.setting}" if planned.setting else "centres", planned.name.replace("_", "-")
        return (
            f"{folder} holds row {planned.row} at {len(planned.numbers)} {what}, from {planned.numbers[0]:g} to "
            f"{planned.numbers[-1]:g}. Pick the best, and give its number to `slicefarm rerun --{flag}`."
        )

    typer.echo(with_client(cluster, patience_s, run))


def _listed_angles(file: Path, units: str | None) -> tuple[float, ...]:
    """As `reconstruct` reads them, but the frames are not at hand to settle a doubt."""
    import numpy as np

    from slicefarm.sources.files.angle_steps import are_usable
    from slicefarm.sources.files.angle_text import read_angles
    from slicefarm.sources.files.readings import Reading, choose, in_units

    listed = read_angles(file)
    if not (len(listed.values) and are_usable(listed.values)):
        raise invalid(f"{file} must hold one finite angle for each projection.")
    plain = Reading(listed.values, np.arange(len(listed.values)), len(listed.values), doubt=listed.doubt)
    reading = choose(in_units(plain, listed, units), lambda _: [])
    warn(reading.notes)
    return tuple(reading.degrees.tolist())


async def _run_again(client: "AsyncClient", scan: str, name: str, changes: Rerun) -> ScanStatus:
    """Like a file, a re-run has no clock: it can wait for room, and behind live scans."""
    from slicefarm.cli.progress import follow, progress_bars
    from slicefarm.detector.submission import when_there_is_room

    unhurried = msgspec.structs.replace(changes, deadline_s=MAX_DEADLINE_S)
    accepted = await when_there_is_room(lambda: client.rerun(scan, name, unhurried))
    with progress_bars() as bars:
        await follow(client, accepted.name, bars)
    return await client.status(accepted.name)
