"""Commands that bridge live detectors."""

import typer


def add_commands(app: typer.Typer) -> None:
    """None yet."""
