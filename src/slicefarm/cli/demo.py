"""The `demo` command."""

from pathlib import Path
from typing import Annotated

import typer


def demo(
    picture: Annotated[Path, typer.Option(help="Where to save the picture.")] = Path("slicefarm-demo.png"),
) -> None:
    """Start a cluster, stream a scan through it, check every slice, save a picture and stop."""
    from slicefarm.cli.demo_run import run_demo

    run_demo(picture)


def add_commands(app: typer.Typer) -> None:
    app.command()(demo)
