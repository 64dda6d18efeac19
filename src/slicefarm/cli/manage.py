"""Commands that list and manage a cluster's scans."""

import sys
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from slicefarm.cli import previews, reruns, upkeep
from slicefarm.cli.connecting import Cluster, Json, Scan, answer, with_client
from slicefarm.cli.reports import check_report, refusal_line, scan_report, scan_table
from slicefarm.cli.scans import PatienceS
from slicefarm.model.api import MAX_LISTED_SCANS, ScanStatus
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Recipe

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient


def scans(
    cluster: Cluster,
    group: Annotated[str | None, typer.Argument(metavar="[GROUP]", help="Default: all that the token reaches.")] = None,
    match: Annotated[str, typer.Option(metavar="TEXT", help="Only scans whose names contain this.")] = "",
    limit: Annotated[int, typer.Option(min=1, max=MAX_LISTED_SCANS, help="List at most this many.")] = 50,
    skip: Annotated[int, typer.Option(min=0, help="Leave out this many of the newest.")] = 0,
    as_json: Json = False,
    patience_s: PatienceS = 60,
) -> None:
    """List scans, the newest first, and those that were refused lately."""
    if group and "/" in group:  # A scan's name, or the start of one.
        group, _, name = group.partition("/")
        match = match or name
    listed = with_client(cluster, patience_s, lambda client: client.scans(group, match, limit, skip))
    answer(as_json, listed, scan_table(listed))


def status(scan: Scan, cluster: Cluster, as_json: Json = False, patience_s: PatienceS = 60) -> None:
    """Show how far a scan is, what it lacks, and its centre and warnings."""

    async def ask(client: "AsyncClient") -> tuple[ScanStatus, Recipe]:
        try:
            return await client.status(scan), await client.recipe(scan)
        except Problem as problem:
            if problem.code == "unknown_scan":
                for refusal in (await client.scans(scan.partition("/")[0], limit=1)).refusals:
                    if refusal.name == scan:
                        raise Problem(404, "refused", refusal_line(refusal)) from problem
            raise

    found, recipe = with_client(cluster, patience_s, ask)
    whole = msgspec.structs.asdict(found) | {"recipe": recipe}
    answer(as_json, whole, scan_report(scan, found, recipe))


def report(scan: Scan, cluster: Cluster, as_json: Json = False, patience_s: PatienceS = 60) -> None:
    """Show what a scan's frames themselves say: where the axis is, and what looks wrong."""
    found = with_client(cluster, patience_s, lambda client: client.report(scan))
    answer(as_json, found, check_report(found))


def cancel(scan: Scan, cluster: Cluster, as_json: Json = False, patience_s: PatienceS = 60) -> None:
    """Stop the work on a scan, and keep its data."""

    async def ask(client: "AsyncClient") -> ScanStatus:
        await client.cancel(scan)
        return await client.status(scan)

    after = with_client(cluster, patience_s, ask)
    kept = f"Its {after.saved_frames:,} saved frames and {after.final_slices:,} final slices are kept."
    text = f"{scan} is cancelled. {kept}" if after.state == "cancelled" else f"{scan} was {after.state} already."
    answer(as_json, after, text)


def delete(
    names: Annotated[list[str], typer.Argument(metavar="GROUP/NAME...", help="The scans.")],
    cluster: Cluster,
    yes: Annotated[bool, typer.Option("--yes", "-y", help="Do not ask first. Only a terminal is asked.")] = False,
    as_json: Json = False,
    patience_s: PatienceS = 60,
) -> None:
    """Remove scans' frames and slices for good. Their names cannot be used again."""

    async def look(client: "AsyncClient") -> list[ScanStatus]:
        """A mistyped name stops it before anything is deleted. Re-runs go first: they may hold their originals."""
        found = []
        for name in dict.fromkeys(names):
            try:
                found.append(await client.status(name))
            except Problem as problem:
                if problem.status != 410:
                    raise
                answer(as_json, {"name": name, "state": "deleted"}, f"{name} was deleted already.")
        return sorted(found, key=lambda status: not status.rerun_of)

    async def ask(client: "AsyncClient") -> list[str]:
        return [await _question(client, name, names) for name in doomed]

    async def remove(client: "AsyncClient") -> None:
        for name in doomed:
            await client.delete(name)
            answer(as_json, {"name": name, "state": "deleted"}, f"{name} is deleted.")

    doomed = [status.name for status in with_client(cluster, patience_s, look)] if names[1:] else names
    if doomed and not yes and sys.stdin.isatty():
        typer.confirm("\n".join(with_client(cluster, patience_s, ask)), abort=True, err=True)
    with_client(cluster, patience_s, remove)


async def _question(client: "AsyncClient", scan: str, doomed: list[str]) -> str:
    found, newer = await client.status(scan), list[ScanStatus]()
    if found.rerun_of:
        return f"Delete {scan}, with its {found.final_slices:,} slices, for good?"
    while all(each.name != scan for each in newer):  # Its re-runs are in its group, and come before it in the list.
        page = await client.scans(scan.partition("/")[0], "", MAX_LISTED_SCANS, len(newer))
        newer += page.scans
        if not page.more:
            break
    reruns = ", ".join(
        dict.fromkeys(
            each.name for each in newer if scan in (each.rerun_of, each.flats_from) and each.name not in doomed
        )
    )
    warning = f"These re-runs have no other frames, and will keep only their slices: {reruns}.\n" if reruns else ""
    return (
        f"{warning}Delete {scan}, with its {found.final_slices:,} slices and {found.saved_frames:,} frames, for good?"
    )


def add_commands(app: typer.Typer) -> None:
    for command in (
        scans,
        status,
        report,
        previews.preview,
        cancel,
        delete,
        reruns.rerun,
        reruns.sweep,
        upkeep.archive,
        upkeep.health,
        upkeep.nodes,
        upkeep.drain,
        upkeep.retire,
    ):
        app.command()(command)
