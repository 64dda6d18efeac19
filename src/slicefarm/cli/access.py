"""Commands for tokens and certificates."""

import typer


def add_commands(app: typer.Typer) -> None:
    """None yet."""
