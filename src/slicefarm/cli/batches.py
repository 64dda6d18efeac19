"""One command for every scan that matches a pattern."""

import contextlib
import fnmatch
import itertools
import re
import sys
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import typer

from slicefarm.cli.reports import printable
from slicefarm.model.api import MAX_LISTED_SCANS
from slicefarm.model.errors import Problem, invalid
from slicefarm.net.tasks import all_of

if TYPE_CHECKING:
    from rich.progress import Progress

    from slicefarm.client import AsyncClient

NAME = "{name}"
"""Where a command's result has this, its scan is a pattern."""
_AT_ONCE = 4
_WILDCARD = re.compile(r"[*?\[]")


async def matching(client: "AsyncClient", pattern: str) -> list[str]:
    """The scans' whole names, in order. Sweeps are left out, and the group is not a pattern."""
    group, _, names = pattern.partition("/")
    if not names:
        raise invalid(f"{pattern!r} lacks its group. Give a pattern such as 'g01/rock*'.")
    found, start = set[str](), _WILDCARD.split(names)[0]
    for skip in itertools.count(0, MAX_LISTED_SCANS // 2):  # Pages overlap, so that deletions hide no scan.
        page = await client.scans(group, start, MAX_LISTED_SCANS, skip)
        found.update(scan.name for scan in page.scans if not scan.is_sweep)
        if not page.more:
            break
    if not (scans := [scan for scan in found if scan == pattern or fnmatch.fnmatchcase(own_name(scan), names)]):
        raise invalid(f"No scan matches {pattern!r}.")
    return sorted(scans)


def own_name(scan: str) -> str:
    return scan.partition("/")[2]


def filled(template: str, name: str) -> str:
    """An export's path. The template alone chooses the format, so a name such as `pin.nxs` must not end it."""
    from slicefarm.export.formats import format_of

    with contextlib.suppress(Problem):
        if format_of(Path(out := template.replace(NAME, name))) is format_of(Path(template)):
            return out
    has_suffix = Path(out).suffix != Path(template).suffix
    return template.replace(NAME, "_".join(name.rsplit(".", 1))) if has_suffix else out


def say(text: str, err: bool = False) -> None:
    """Above the progress bars, which take over a terminal's streams while they show."""
    typer.echo(text, sys.stderr if err else sys.stdout)


class Batch:
    """It goes on past scans that fail, and `end` lists them. Without `bars` it is of one scan that was named."""

    def __init__(self, client: "AsyncClient", scans: Sequence[str], bars: "Progress | None") -> None:
        self._client, self._scans, self._bars = client, scans, bars
        self._failures = set[str]()

    async def each(self, description: str, work: Callable[[str], Awaitable[object]]) -> None:
        """Leaves out those that have failed."""
        if not (bars := self._bars):
            await self._alone(self._scans[0], work)
            return
        left = [scan for scan in self._scans if scan not in self._failures]
        waiting, bar = iter(left), bars.add_task(description, total=len(left))

        async def one_by_one() -> None:
            for scan in waiting:
                try:
                    await work(scan)
                except (Problem, OSError) as problem:
                    await self._client.scans(scan.partition("/")[0], limit=1)  # If this fails, so would all the rest.
                    self._failures.add(scan)
                    say(printable(f"Error: {scan}: {problem}"), err=True)
                bars.advance(bar)

        await all_of(one_by_one() for _ in range(_AT_ONCE))

    async def _alone(self, scan: str, work: Callable[[str], Awaitable[object]]) -> None:
        try:
            await work(scan)
        except Problem as problem:
            if problem.code == "unknown_scan" and _WILDCARD.search(scan):
                raise invalid(f"{problem} To take every scan that matches, put {NAME} in the result's name.") from None
            raise

    def end(self) -> None:
        if self._failures:
            names = printable(", ".join(sorted(self._failures)))
            raise invalid(f"{len(self._failures)} of the {len(self._scans)} scans failed: {names}.")
