"""Progress bars, which appear only on a terminal, and what a command says while it makes none."""

import asyncio
import contextlib
import sys
from collections.abc import AsyncIterator, Callable, Iterator
from typing import TYPE_CHECKING

from rich.console import Console
from rich.markup import escape
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TimeElapsedColumn, TimeRemainingColumn

from slicefarm.cli.reports import warn
from slicefarm.model.api import WAITS_FOR_FRAMES, ScanStatus
from slicefarm.model.errors import Problem
from slicefarm.model.scan import series_name
from slicefarm.net.tasks import together

if TYPE_CHECKING:  # `reconstruct` needs no client, whose import takes a tenth of a second.
    from slicefarm.client import AsyncClient

_REFRESH_S, _STALL_REFRESH_S = 0.25, 2.0


def progress_bars() -> Progress:
    console = Console(stderr=True)
    times = TimeElapsedColumn(), TimeRemainingColumn()
    columns = "{task.description}", BarColumn(), MofNCompleteColumn(), *times
    return Progress(*columns, console=console, redirect_stdout=sys.stdout.isatty(), disable=not console.is_terminal)


def counter(bars: Progress, description: str) -> Callable[[int, int], None]:
    """Adds a bar, and gives the function that tells it how much is done, and of how much."""
    bar = bars.add_task(description, total=None)
    return lambda done, total: bars.update(bar, completed=done, total=total)


@contextlib.contextmanager
def passing_counter(bars: Progress, description: str) -> Iterator[Callable[[int, int], None]]:
    """The same, but the bar goes after the block. So those of many scans do not fill the screen."""
    bar = bars.add_task(escape(description), total=None)
    try:
        yield lambda done, total: bars.update(bar, completed=done, total=total)
    finally:
        bars.remove_task(bar)


async def follow(client: "AsyncClient", scan: str, bars: Progress) -> ScanStatus:
    """Shows a scan's final slices until it is complete."""
    with passing_counter(bars, f"Slices of {scan} final") as show:
        while (status := await client.wait(scan, _REFRESH_S)).state != "complete":
            show(status.final_slices, status.rows * (status.volumes or 1))
    return status


@contextlib.asynccontextmanager
async def telling_of_stalls(client: "AsyncClient", scan: str) -> AsyncIterator[None]:
    """A re-run waits for as long as the series that it follows is stalled. Each time, this says so."""

    async def look() -> None:
        told = list[str]()
        while True:
            await asyncio.sleep(_STALL_REFRESH_S)
            with contextlib.suppress(Problem):  # The command meets that itself, if it lasts.
                if not (status := await client.status(series_name(scan))).rerun_of or status.volumes is None:
                    return
                waits = [text for text in status.warnings if text.startswith(WAITS_FOR_FRAMES)]
                warn(waits if waits != told else ())
                told = waits

    async with together() as group:
        looking = group.create_task(look())
        yield
        looking.cancel()
