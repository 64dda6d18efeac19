"""Commands that list and manage a cluster's scans."""

import typer


def add_commands(app: typer.Typer) -> None:
    """None yet."""
