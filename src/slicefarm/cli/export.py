"""The command that takes results home."""

import typer


def add_commands(app: typer.Typer) -> None:
    """None yet."""
