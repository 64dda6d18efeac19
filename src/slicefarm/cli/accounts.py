"""Commands on what groups use, and on how long scans stay."""

from datetime import datetime
from typing import TYPE_CHECKING, Annotated

import typer

from slicefarm.cli.connecting import Json, answer, connected
from slicefarm.cli.durations import seconds_in
from slicefarm.cli.reports import aligned

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient


@connected
async def keep(
    client: "AsyncClient",
    scans: Annotated[list[str], typer.Argument(metavar="GROUP/NAME...", help="The scans.")],
    undo: Annotated[bool, typer.Option("--undo", help="Let them expire again.")] = False,
    as_json: Json = False,
) -> None:
    """Exempt scans from expiry. They can still be deleted."""
    for scan in scans if scans[1:] else ():  # A mistyped name stops it before anything has changed.
        await client.status(scan)
    found = []
    try:
        for scan in scans:
            found.append(await client.keep(scan, not undo))
    finally:
        if found:
            answer(as_json, found, "\n".join(f"{each.name} is {'no longer ' * undo}kept." for each in found))


@connected
async def expiring(
    client: "AsyncClient",
    after: Annotated[
        str | None, typer.Option(metavar="TIME", help="Such as 90d. Default: the cluster's delete_after_s.")
    ] = None,
    as_json: Json = False,
) -> None:
    """List the scans that expiry would delete now. This deletes nothing."""
    found = await client.expiring(None if after is None else seconds_in(after, "--after"))
    more = [f"and {found.count - len(found.scans):,} more"] * (found.count > len(found.scans))
    total = f"It would delete {found.count:,} of the scans, with {found.stored_bytes / 1e9:,.1f} GB on the stores."
    answer(as_json, found, "\n".join([*found.scans, *more, total]))


@connected
async def usage(
    client: "AsyncClient",
    since: Annotated[
        datetime | None, typer.Option(formats=["%Y-%m-%d"], metavar="DATE", help="The first day to count, in UTC.")
    ] = None,
    as_json: Json = False,
) -> None:
    """Show each group's scans, bytes and computing time."""
    found = await client.usage(since and since.date())
    rows = [["GROUP", "SCANS", "RE-RUNS", "WRITTEN GB", "STORED GB", "WORKER HOURS"]]
    for group, used in found.groups.items():
        sizes = (f"{size / 1e9:,.1f}" for size in (used.written_bytes, used.stored_bytes))
        rows.append([group, f"{used.scans:,}", f"{used.reruns:,}", *sizes, f"{used.compute_s / 3600:,.3f}"])
    answer(as_json, found, "\n".join(aligned(rows)))
