"""Progress bars, which appear only on a terminal."""

from collections.abc import Callable
from typing import TYPE_CHECKING

from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TimeElapsedColumn, TimeRemainingColumn

from slicefarm.model.api import ScanStatus

if TYPE_CHECKING:  # `reconstruct` needs no client, whose import takes a tenth of a second.
    from slicefarm.client import AsyncClient

_REFRESH_S = 0.25


def progress_bars() -> Progress:
    console = Console(stderr=True)
    times = TimeElapsedColumn(), TimeRemainingColumn()
    columns = "{task.description}", BarColumn(), MofNCompleteColumn(), *times
    return Progress(*columns, console=console, disable=not console.is_terminal)


def counter(bars: Progress, description: str) -> Callable[[int, int], None]:
    """Adds a bar, and gives the function that tells it how much is done, and of how much."""
    bar = bars.add_task(description, total=None)
    return lambda done, total: bars.update(bar, completed=done, total=total)


async def follow(client: "AsyncClient", scan: str, bars: Progress) -> ScanStatus:
    """Shows a scan's final slices until it is complete."""
    show = counter(bars, "Slices final")
    while True:
        status = await client.wait(scan, _REFRESH_S)
        show(status.final_slices, status.rows * (status.volumes or 1))
        if status.state == "complete":
            return status
