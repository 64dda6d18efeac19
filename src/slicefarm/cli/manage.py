"""Commands that list, show and manage a cluster's scans."""

import signal
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from slicefarm.cli.connecting import Json, Scan, answer, connected
from slicefarm.cli.reports import bare_report, check_report, refusal_line, scan_report, scan_table, warn
from slicefarm.model.api import MAX_LISTED_SCANS, MAX_OVERVIEW_SIZE, OVERVIEW_SIZE, ScanStatus
from slicefarm.model.errors import Problem, invalid

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient
    from slicefarm.model.recipe import Recipe

_RECIPE_WAIT_S = 5


@connected
async def scans(
    client: "AsyncClient",
    group: Annotated[str | None, typer.Argument(metavar="[GROUP]", help="Default: all that the token reaches.")] = None,
    match: Annotated[str, typer.Option(metavar="TEXT", help="Only scans whose names contain this.")] = "",
    limit: Annotated[int, typer.Option(min=1, max=MAX_LISTED_SCANS, help="List at most this many.")] = 50,
    skip: Annotated[int, typer.Option(min=0, help="Leave out this many of the newest.")] = 0,
    as_json: Json = False,
) -> None:
    """List scans, the newest first, and those that were refused lately."""
    if group and "/" in group:  # A scan's name, or the start of one.
        group, _, name = group.partition("/")
        match = match or name
    listed = await client.scans(group, match, limit, skip)
    answer(as_json, listed, scan_table(listed))


@connected
async def status(client: "AsyncClient", scan: Scan, as_json: Json = False) -> None:
    """Show how far a scan is, what it lacks, and its centre and warnings."""
    try:
        found = await client.status(scan)
    except Problem as problem:
        if problem.code == "unknown_scan":
            group, _, name = scan.partition("/")
            for refusal in (await client.scans(group, match=name, limit=1)).refusals:
                if refusal.name == scan:
                    raise Problem(404, "refused", refusal_line(refusal)) from problem
        raise
    recipe = await _recipe_if_any(client, scan, found)
    text = scan_report(scan, found, recipe) if recipe else bare_report(scan, found)
    answer(as_json, msgspec.structs.asdict(found) | {"recipe": recipe}, text)


async def _recipe_if_any(client: "AsyncClient", scan: str, found: ScanStatus) -> "Recipe | None":
    """It may be among what is lost or out of reach. The status that says so must not wait for it."""
    import asyncio

    is_whole = not (found.lost or found.unreachable)
    try:
        async with asyncio.timeout(None if is_whole else _RECIPE_WAIT_S):
            return await client.recipe(scan)
    except (Problem, TimeoutError):
        if is_whole:
            raise
        return None


@connected
async def report(client: "AsyncClient", scan: Scan, as_json: Json = False) -> None:
    """Show what a scan's frames themselves say: where the axis is, and what looks wrong."""
    found = await client.report(scan)
    answer(as_json, found, check_report(found))


@connected
async def preview(
    client: "AsyncClient",
    scan: Scan,
    out: Annotated[Path, typer.Argument(metavar="OUT.npy", help="Gets the slice, (y, x), or the overview, (z, y, x).")],
    row: Annotated[int | None, typer.Option(help="This slice at full size, instead of the overview.")] = None,
    size: Annotated[
        int, typer.Option(min=1, max=MAX_OVERVIEW_SIZE, help="The overview's longest side.")
    ] = OVERVIEW_SIZE,
) -> None:
    """Write a small copy of the whole volume as it is so far, or one slice."""
    from slicefarm.sources.preview_file import write_preview

    if out.suffix.lower() != ".npy":
        raise invalid(f"OUT must end in .npy, unlike {out}.")
    seen = await (client.overview(scan, size) if row is None else client.preview(scan, row))
    write_preview(seen.image, out)
    warn(seen.assumed)
    state = f"PARTIAL, with {seen.projections:,} projections" if seen.partial else "final"
    typer.echo(f"Wrote {' x '.join(map(str, seen.image.shape))} values to {out}. They are {state}.")


@connected
async def cancel(client: "AsyncClient", scan: Scan, as_json: Json = False) -> None:
    """Stop the work on a scan, and keep its data."""
    await client.cancel(scan)
    after = await client.status(scan)
    kept = f"Its {after.saved_frames:,} saved frames and {after.final_slices:,} final slices are kept."
    text = f"{scan} is cancelled. {kept}" if after.state == "cancelled" else f"{scan} was {after.state} already."
    answer(as_json, after, text)


@connected
async def delete(
    client: "AsyncClient",
    names: Annotated[list[str], typer.Argument(metavar="GROUP/NAME...", help="The scans.")],
    yes: Annotated[bool, typer.Option("--yes", "-y", help="Do not ask first. Only a terminal is asked.")] = False,
    as_json: Json = False,
) -> None:
    """Remove scans' frames and slices for good. Their names cannot be used again."""
    doomed = await _existing(client, names, as_json) if names[1:] else names
    if doomed and not yes and sys.stdin.isatty():
        questions = [await _question(client, name, names) for name in doomed]
        of_the_loop = signal.signal(signal.SIGINT, signal.default_int_handler)  # Or Ctrl-C would wait for an answer.
        typer.confirm("\n".join(questions), abort=True, err=True)
        signal.signal(signal.SIGINT, of_the_loop)
    for name in doomed:
        await client.delete(name)
        answer(as_json, {"name": name, "state": "deleted"}, f"{name} is deleted.")


async def _existing(client: "AsyncClient", names: list[str], as_json: bool) -> list[str]:
    """A mistyped name stops `delete` before anything is gone. Re-runs go first, since they may hold their originals."""
    found = []
    for name in dict.fromkeys(names):
        try:
            found.append(await client.status(name))
        except Problem as problem:
            if problem.status != 410:
                raise
            answer(as_json, {"name": name, "state": "deleted"}, f"{name} was deleted already.")
    return [status.name for status in sorted(found, key=lambda status: not status.rerun_of)]


async def _question(client: "AsyncClient", scan: str, doomed: list[str]) -> str:
    found, newer = await client.status(scan), list[ScanStatus]()
    if found.rerun_of:
        return f"Delete {scan}, with its {found.final_slices:,} slices, for good?"
    while all(each.name != scan for each in newer):  # Its re-runs are in its group, and come before it in the list.
        page = await client.scans(scan.partition("/")[0], "", MAX_LISTED_SCANS, len(newer))
        newer += page.scans
        if not page.more:
            break
    borrowers = (each.name for each in newer if scan in (each.rerun_of, each.flats_from) and each.name not in doomed)
    reruns = ", ".join(dict.fromkeys(borrowers))
    warning = f"These re-runs have no other frames, and will keep only their slices: {reruns}.\n" if reruns else ""
    return (
        f"{warning}Delete {scan}, with its {found.final_slices:,} slices and {found.saved_frames:,} frames, for good?"
    )
