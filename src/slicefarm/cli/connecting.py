"""What the commands that talk to a running cluster share."""

import functools
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from slicefarm.cli.flags import Command, takes
from slicefarm.model.config import CLUSTER_VARIABLE
from slicefarm.net.event_loop import run_loop

Scan = Annotated[str, typer.Argument(metavar="GROUP/NAME", help="The scan.")]
Cluster = Annotated[
    Path, typer.Option(metavar="FILE", envvar=CLUSTER_VARIABLE, help="A running cluster's cluster.json.")
]
PatienceS = Annotated[float, typer.Option(min=0, help="Give up when the cluster is unavailable for this long.")]
Json = Annotated[bool, typer.Option("--json", help="Print JSON, for programs.")]


def connected(command: Command, timeout_s: float = 60) -> Command:
    """Makes a command of a coroutine. Its argument `client` is for the cluster that --cluster names."""

    def flags(cluster: Cluster, patience_s: PatienceS = timeout_s) -> tuple[Path, float]:
        return cluster, patience_s

    @takes(client=flags)
    @functools.wraps(command)
    def run(client: tuple[Path, float], **given: Any) -> None:
        from slicefarm.client import AsyncClient

        async def connect() -> None:
            async with AsyncClient.from_file(*client) as opened:
                await command(client=opened, **given)

        run_loop(connect())

    return run


def answer(as_json: bool, for_programs: object, for_people: str) -> None:
    """JSON escapes only some of a terminal's codes."""
    escapes = {code: f"\\u{code:04x}" for code in range(0x7F, 0xA0)}
    typer.echo(msgspec.json.encode(for_programs).decode().translate(escapes).encode() if as_json else for_people)
