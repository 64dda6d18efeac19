"""Commands that reconstruct a saved scan again."""

import asyncio
import secrets
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import msgspec
import typer
from msgspec.structs import replace

from slicefarm.cli.batches import NAME, Batch, matching, own_name, say
from slicefarm.cli.connecting import Json, Scan, connected
from slicefarm.cli.flags import Rows, flags_for, metadata_flag, recipe_flags, row_range, take_list, takes
from slicefarm.cli.reports import warn
from slicefarm.model.api import ScanStatus
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.flips import upright_for
from slicefarm.model.metadata import ScanMetadata
from slicefarm.model.places import even_angles
from slicefarm.model.recipe import Rerun
from slicefarm.model.scan import MAX_DEADLINE_S, series_name

if TYPE_CHECKING:
    from rich.progress import Progress

    from slicefarm.client import AsyncClient

_TIDYING_S = 10.0

_Incomplete = Annotated[bool, typer.Option("--incomplete", help="Do without frames that never came or are lost.")]


@takes(metadata=metadata_flag, recipe=recipe_flags())
@connected
async def rerun(
    client: "AsyncClient",
    metadata: ScanMetadata,
    recipe: dict[str, Any],
    scan: Scan,
    name: Annotated[str, typer.Argument(metavar="NAME", help="The name for the result, in the same group.")],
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
    at_once: Annotated[bool, typer.Option("--at-once", help="With --incomplete: do not wait for it to stall.")] = False,
    window: Annotated[int | None, typer.Option(help="Of a series: projections in each volume.")] = None,
    stride: Annotated[int | None, typer.Option(help="Of a series: from one volume to the next.")] = None,
    first_projection: Annotated[int | None, typer.Option(help="Of a series: where volume 0 begins.")] = None,
    volumes: Annotated[int | None, typer.Option(help="Of a series: make no more than so many.")] = None,
    as_json: Json = False,
) -> None:
    """Reconstruct a saved scan again, and wait until every slice is final. What is not given stays as it was.

    With {name} in NAME, it takes every scan that matches a pattern, as in: rerun 'g01/rock*' '{name}-v2'
    """
    from slicefarm.cli.progress import progress_bars

    if (angles and angle_range) or (angle_units and not angles):
        raise invalid("Give either --angles, with any --angle-units, or --angle-range.")
    angles_deg = _listed_angles(angles, angle_units) if angles else None
    asked = Rerun(
        **recipe,
        incomplete=incomplete,
        at_once=at_once,
        window=window,
        stride=stride,
        first_projection=first_projection,
        volumes=volumes,
        angles_deg=angles_deg,
        flats_from=flats_from,
        metadata=metadata,
    )
    names = await _result_names(client, scan, name)

    async def run(one: str) -> None:
        own = replace(asked, angles_deg=await _even_angles(client, one, angle_range)) if angle_range else asked
        if recipe.keys() & {"shifts_px", "distortion"}:
            own = replace(own, **upright_for(recipe, (await client.recipe(one)).detector))
        if rows is not None:
            own = replace(own, row_range=row_range(rows, (await client.recipe(one)).detector.volume_rows))
        done = await _run_again(client, one, names[one], own, bars)
        warn(f"{done.name}: " * (NAME in name) + text for text in done.warnings)
        lost = " It is INCOMPLETE: it does without frames that never came." * done.incomplete
        told = f"All {done.final_slices:,} slices of {done.name} are final.{lost}"
        say(msgspec.json.encode(done).decode() if as_json else told)

    with progress_bars() as bars:
        batch = Batch(client, list(names), bars if NAME in name else None)
        await batch.each("Scans final", run)
    batch.end()


async def _result_names(client: "AsyncClient", scan: str, name: str) -> dict[str, str]:
    """A command that is run again finds its own results among the matches, and leaves them out."""
    if NAME not in name:
        return {scan: name}
    names = {one: name.replace(NAME, own_name(one)) for one in await matching(client, scan)}
    results = {result.rpartition("/")[2] for one, result in names.items() if result.rpartition("/")[2] != own_name(one)}
    return {one: result for one, result in names.items() if own_name(one) not in results}


async def _even_angles(client: "AsyncClient", scan: str, ends: tuple[float, float]) -> tuple[float, ...]:
    from slicefarm.client.origins import name_now

    made = await client.recipe(scan)
    source = await name_now(client, made.origin.scan, made.origin.scan_id) if made.origin else None
    original = (await client.recipe(source) if source else made).settings
    return even_angles(original.angles_deg, original.lost_frames, *ends)


@takes(recipe=recipe_flags(lists=True, renamed={"steps": "--with-step"}))
@connected
async def sweep(
    client: "AsyncClient",
    recipe: dict[str, Any],
    scan: Scan,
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
    made, whole, first = await client.recipe(scan := await client.pinned(scan)), series_name(scan), None
    group, _, own_name = scan.partition("/")
    if whole != scan:
        first = (await client.recipe(whole)).settings.windowing.projections_of(int(scan.rpartition("/")[2])).start
        own_name = own_name.replace("/", "-")
    if row is None:
        is_sweep = made.origin and made.origin.asked.sweep
        row = made.first_slice * made.settings.bin + (0 if is_sweep else made.settings.volume_rows // 2)
    planned = listed_sweep(row, *listed) if listed else plan_sweep(made.detector, row, around, width, step)
    folder = out or Path(f"{own_name[:50]}-{planned.setting or 'sweep'}-{row}")
    pictures = Pictures(folder, f"{scan} ({made.id})", planned, recipe | {"incomplete": incomplete})
    name = keep_as or f"{group}/{own_name[:50]}-sweep-{secrets.token_hex(4)}"
    try:
        asked = Rerun(
            **upright_for(recipe, made.detector), sweep=planned, incomplete=incomplete, first_projection=first
        )
        with progress_bars() as bars:
            done = await _run_again(client, whole, name, asked, bars)
            warn(done.warnings)
            await pictures.save_scan(client, done.name, counter(bars, "Pictures"))
        flags = flags_for((await client.recipe(done.name)).settings, planned.name)
    finally:
        if not keep_as:
            await _remove(client, name)
    others = ", with the other settings that you gave here" * bool(recipe or incomplete)
    what = f"values of {planned.setting}" if planned.setting else "centres"
    typer.echo(
        f"{folder} holds row {row} at {len(planned.numbers)} {what}, from {planned.numbers[0]:g} to "
        f"{planned.numbers[-1]:g}. Pick the best, and put its number in `slicefarm rerun {flags}`{others}."
    )


async def _remove(client: "AsyncClient", scan: str) -> None:
    try:
        async with asyncio.timeout(_TIDYING_S):
            await client.delete(scan)
    except (Problem, TimeoutError) as error:
        if not isinstance(error, Problem) or error.status >= 500:  # Or else it was never accepted.
            warn([f"{scan} may be left on the cluster. Remove it with `slicefarm delete`."])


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


async def _run_again(client: "AsyncClient", scan: str, name: str, changes: Rerun, bars: "Progress") -> ScanStatus:
    """Like a file, a re-run has no clock: it can wait for room, and behind live scans."""
    from slicefarm.cli.progress import follow, telling_of_stalls
    from slicefarm.detector.submission import when_there_is_room

    unhurried = replace(changes, deadline_s=MAX_DEADLINE_S)
    accepted = await when_there_is_room(lambda: client.rerun(scan, name, unhurried))
    async with telling_of_stalls(client, accepted.name):
        await follow(client, accepted.name, bars)
    return await client.status(accepted.name)
