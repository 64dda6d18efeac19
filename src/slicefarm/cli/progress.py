"""Progress bars, which appear only on a terminal."""

from collections.abc import Callable
from typing import TYPE_CHECKING

from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn, TimeRemainingColumn

if TYPE_CHECKING:  # `reconstruct` needs no client, whose import takes a tenth of a second.
    from slicefarm.client import AsyncClient

_REFRESH_S = 0.25


def progress_bars() -> Progress:
    console = Console(stderr=True)
    columns = (
        TextColumn("{task.description}"),
        BarColumn(),
        MofNCompleteColumn(),
        TimeElapsedColumn(),
        TimeRemainingColumn(),
    )
    return Progress(*columns, console=console, disable=not console.is_terminal)


def counter(bars: Progress, description: str) -> Callable[[int, int], None]:
    """Adds a bar, and gives the function that tells it how much is done, and of how much."""
    bar = bars.add_task(description, total=None)
    return lambda done, total: bars.update(bar, completed=done, total=total)


async def follow(client: "AsyncClient", scan: str, bars: Progress) -> None:
    """Shows a scan's final slices until it is complete."""
    slices = bars.add_task("Slices final", total=None)
    while True:
        status = await client.wait(scan, _REFRESH_S)
        bars.update(slices, total=status.rows, completed=status.final_slices)
        if status.state == "complete":
            return
