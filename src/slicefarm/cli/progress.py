"""Progress bars, which appear only on a terminal."""

from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn

from slicefarm.client import AsyncClient

_REFRESH_S = 0.25


def progress_bars() -> Progress:
    console = Console(stderr=True)
    columns = TextColumn("{task.description}"), BarColumn(), MofNCompleteColumn(), TimeElapsedColumn()
    return Progress(*columns, console=console, disable=not console.is_terminal)


async def follow(client: AsyncClient, scan: str, bars: Progress) -> None:
    """Shows a scan's final slices until it is complete."""
    slices = bars.add_task("Slices final", total=None)
    while True:
        status = await client.wait(scan, _REFRESH_S)
        bars.update(slices, total=status.rows, completed=status.final_slices)
        if status.state == "complete":
            return
