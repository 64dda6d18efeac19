"""What the commands that talk to a running cluster share."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
import typer

from slicefarm.model.config import CLUSTER_VARIABLE

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient

T = TypeVar("T")

Scan = Annotated[str, typer.Argument(metavar="GROUP/NAME", help="The scan.")]
Cluster = Annotated[
    Path, typer.Option(metavar="FILE", envvar=CLUSTER_VARIABLE, help="A running cluster's cluster.json.")
]
Json = Annotated[bool, typer.Option("--json", help="Print JSON, for programs.")]


def with_client(cluster: Path, patience_s: float, work: Callable[["AsyncClient"], Awaitable[T]]) -> T:
    from slicefarm.client import AsyncClient
    from slicefarm.net.event_loop import run_loop

    async def run() -> T:
        async with AsyncClient.from_file(cluster, patience_s) as client:
            return await work(client)

    return run_loop(run())


def answer(as_json: bool, for_programs: object, for_people: str) -> None:
    typer.echo(msgspec.json.encode(for_programs) if as_json else for_people)
