"""The flags that pick and skip frames, which `submit`, `reconstruct` and `rerun` share."""

from collections.abc import Mapping
from typing import Annotated, Any

import typer

from slicefarm.model.scan import SELECTION
from slicefarm.model.selection import numbers_in

_PANEL = "Which frames to use, counted from 0"


def _numbers(text: str) -> Any:
    return typer.Option(metavar="3,70-74", help=text, rich_help_panel=_PANEL)


SkipProjections = Annotated[str | None, _numbers("Do without these projections, or 'none'.")]
SkipFlats = Annotated[str | None, _numbers("Do without these flats, or 'none'.")]
SkipDarks = Annotated[str | None, _numbers("Do without these darks, or 'none'.")]
PickProjections = Annotated[str | None, _numbers("Use only these projections, or 'all'.")]
Turn = Annotated[int | None, typer.Option(help="Use only this turn of a time series.", rich_help_panel=_PANEL)]
KeepBadFrames = Annotated[
    bool | None,
    typer.Option("--keep-bad-frames/--leave-out-bad-frames", help="Usually they are left out.", rich_help_panel=_PANEL),
]


def asked_by(flags: Mapping[str, Any]) -> dict[str, Any]:
    """The settings that a command's arguments give."""
    asked = {field: flags[field] for field in SELECTION if flags[field] is not None}
    for field, value in asked.items():
        if isinstance(value, str):
            as_usual = value == ("all" if field == "pick_projections" else "none")
            asked[field] = () if as_usual else numbers_in(value, f"--{field.replace('_', '-')}")
    return asked
