"""Flags that several commands share, among them one for each setting of the recipe."""

import functools
import inspect
import json
import re
import shlex
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from slicefarm.cli.settings import in_file, in_turn, of_scan, replaced_by
from slicefarm.model.errors import invalid
from slicefarm.model.metadata import ScanMetadata
from slicefarm.model.processing import (
    FRAMES,
    QUANTITIES,
    RECIPE,
    SETTINGS,
    Numbers,
    Processing,
    can_be_swept,
    with_number,
)
from slicefarm.model.selection import numbers_in
from slicefarm.model.steps import Step

Command = Callable[..., Any]
_NUMBER = "NUMBER"

Rows = Annotated[
    str | None, typer.Option(metavar="FIRST:STOP", help="Only these detector rows, from FIRST to before STOP.")
]

OF_ONE_SCAN = [name for name, (_, about) in SETTINGS.items() if about.panel == FRAMES]
"""They make no sense for frames that are yet to be taken."""


def option(panel: str, text: str, *names: str, **more: Any) -> Any:
    return typer.Option(*names, help=text, rich_help_panel=panel, **more)


def takes(**sources: Command) -> Callable[[Command], Command]:
    """Adds the flags of each source to a command. Its argument of that name gets what the source makes of them."""

    def decorate(command: Command) -> Command:
        flags = {name: inspect.signature(source).parameters for name, source in sources.items()}

        @functools.wraps(command)
        def run(**given: Any) -> Any:
            made = {name: sources[name](**{flag: given.pop(flag) for flag in flags[name]}) for name in sources}
            return command(**given, **made)

        own = [one for one in inspect.signature(command).parameters.values() if one.name not in sources]
        return _signed(run, own + [one for some in flags.values() for one in some.values()])

    return decorate


def recipe_flags(without: Collection[str] = (), lists: bool = False, renamed: Mapping[str, str] = {}) -> Command:
    """A source for `takes`, which gives the settings that were given, by name. With `lists`, see `take_list`.

    `renamed` has other flags for the settings whose usual ones the command needs for itself.
    """

    def read(
        context: typer.Context,
        settings: Annotated[
            Path | None, option(RECIPE, "Begin with these: TOML, or a recipe's .json.", metavar="FILE")
        ] = None,
        like: Annotated[str | None, option(RECIPE, "Begin with that scan's settings.", metavar="GROUP/NAME")] = None,
        vary: Annotated[
            str | None,
            option(RECIPE, "Sweep beam_hardening.2, which is C2, or steps.NAME.KEY.", metavar="WHAT=FLOAT,..."),
        ] = None,
        **flags: Any,
    ) -> dict[str, Any]:
        return in_turn(
            of_scan(like, context.params.get("cluster"), without) if like else {},
            in_file(settings, without) if settings else {},
            replaced_by(context.params),
            {name: _read(name, value) for name, value in flags.items() if value is not None},
            _varied(vary) if vary else {},
        )

    *own, _ = inspect.signature(read).parameters.values()
    own = [one for one in own if lists or one.name != "vary"]
    return _signed(read, own + [_parameter(name, lists, renamed.get(name)) for name in SETTINGS if name not in without])


def metadata_flag(
    metadata: Annotated[
        list[str] | None,
        typer.Option(
            metavar="KEY=VALUE", help="Record this text with the scan, or JSON as KEY:=21.5. Repeat for more."
        ),
    ] = None,
) -> ScanMetadata:
    """A source for `takes`."""
    found = {}
    for pair in metadata or ():
        if not (match := re.fullmatch(r"\s*([^=]*[^=:\s])\s*(:?)=(.*)", pair, re.S)):
            raise invalid(f"--metadata is {pair[:80]!r}. Give KEY=VALUE, such as sample=rock.")
        try:
            found[match[1]] = msgspec.json.decode(match[3]) if match[2] else match[3]
        except (ValueError, RecursionError, msgspec.DecodeError):
            raise invalid(f"--metadata {pair[:80]!r} has no JSON after :=. For text, write {match[1]}=VALUE.") from None
    return found


def row_range(text: str, rows: int) -> tuple[int, int]:
    """Reads --rows for a scan with this many. An end that is left out is the scan's own."""
    if not (ends := re.fullmatch(r"\s*([0-9]{0,9})\s*:\s*([0-9]{0,9})\s*", text)):
        raise invalid(f"--rows is {text!r}. Give FIRST:STOP, such as 60:80 for rows 60 to 79.")
    first, stop = int(ends[1] or 0), int(ends[2] or rows)
    if not first < stop <= rows:
        raise invalid(f"--rows is {text}, but must hold at least one row, and be within 0:{rows}.")
    return first, stop


def take_list(recipe: dict[str, Any]) -> tuple[str, tuple[float, ...]] | None:
    """Removes the setting that was given several numbers, and returns its name and those."""
    listed = [name for name, value in recipe.items() if can_be_swept(name) and isinstance(value, tuple)]
    if len(listed) > 1:
        raise invalid(
            f"A sweep varies one setting, but {' and '.join(map(flag_of, listed))} each have several numbers."
        )
    return (listed[0], recipe.pop(listed[0])) if listed else None


def _signed(function: Command, parameters: list[inspect.Parameter]) -> Command:
    """Typer finds a command's flags in its signature."""
    function.__dict__["__signature__"] = inspect.Signature([one.replace(kind=one.KEYWORD_ONLY) for one in parameters])
    function.__annotations__ = {one.name: one.annotation for one in parameters}
    return function


def _parameter(name: str, lists: bool, own_flag: str | None) -> inspect.Parameter:
    kind, about = SETTINGS[name]
    flag, text, metavar = own_flag or flag_of(name), about.help, about.metavar
    if kind is bool:
        flag = f"{flag}/{about.off}"
    elif kind == Numbers:
        kind, text, metavar = str, f"{text.removesuffix('.')}, or {about.off!r}.", "3,70-74"
    elif name in _READERS:
        kind, text = list[str] if name == "steps" else str, f"{text} Or give {about.off!r}."
    elif lists and name in QUANTITIES:
        kind, metavar = str, f"{metavar or 'FLOAT'}[,...]"
    annotation: Any = Annotated[kind | None, option(about.panel, text, flag, metavar=metavar)]
    return inspect.Parameter(name, inspect.Parameter.KEYWORD_ONLY, default=None, annotation=annotation)


def _read(name: str, value: Any) -> Any:
    kind, about = SETTINGS[name]
    if name in QUANTITIES and isinstance(value, str):
        try:
            numbers = tuple(map(float, value.split(",")))
        except ValueError:
            raise invalid(
                f"{flag_of(name)} is {value[:80]!r}. Give a number, or for a sweep several, such as 100,300,1000."
            ) from None
        return numbers if len(numbers) > 1 else numbers[0]
    if name in _READERS:
        return () if value in (about.off, [about.off]) else _READERS[name](value)
    if kind != Numbers:
        return value
    return () if value == about.off else numbers_in(value, flag_of(name))


def flag_of(name: str) -> str:
    """Of a setting, or of one of its numbers, such as `beam_hardening.2`."""
    setting = name.partition(".")[0]
    return "--" + {"steps": "step", "shifts_px": "shifts"}.get(setting, setting).replace("_", "-")


def flags_for(settings: Processing, name: str) -> str:
    """What to type for one picture of a sweep of `name`. A flag gives a whole setting, and so all its other numbers."""
    setting, _, place = name.partition(".")
    words = [flag_of(name), _NUMBER]
    if setting == "beam_hardening":
        factors = with_number(settings, name, 1)[setting]
        words[1] = ",".join(_NUMBER if power == int(place) else repr(it) for power, it in enumerate(factors, 1))
    elif setting == "steps":
        words = []
        for step in settings.own_steps:
            own = {key: _NUMBER if f"{step.name}.{key}" == place else _toml(it) for key, it in step.values.items()}
            words += [flag_of(name), f"{step.name}:{_toml_pairs(own)}".removesuffix(":")]
    return shlex.join(words)


def _toml(value: object) -> str:
    if isinstance(value, dict):
        return f"{{{_toml_pairs({key: _toml(it) for key, it in value.items()})}}}"
    return (
        f"[{','.join(map(_toml, value))}]" if isinstance(value, list | tuple) else json.dumps(value, ensure_ascii=False)
    )


def _toml_pairs(texts: Mapping[str, str]) -> str:
    return ",".join(
        f"{key if re.fullmatch('[A-Za-z0-9_-]+', key) else _toml(key)}={text}" for key, text in texts.items()
    )


def _varied(text: str) -> dict[str, tuple[float, ...]]:
    name, _, numbers = text.partition("=")
    if not can_be_swept(name):
        raise invalid(f"--vary is {text[:80]!r}. Give such as beam_hardening.2=0,0.1 or steps.smooth.width=1,2,4.")
    return {name: _numbers("--vary", numbers)}


def _numbers(flag: str, text: str) -> tuple[float, ...]:
    try:
        return tuple(map(float, text.split(",")))
    except ValueError:
        raise invalid(f"{flag} has {text[:80]!r}. Give numbers with commas between, such as 1,0.05.") from None


def _geometry(name: str, path: str) -> Any:
    from slicefarm.sources.files import geometry_text  # With numpy, which most commands do without.

    return (geometry_text.read_shifts if name == "shifts_px" else geometry_text.read_lens)(Path(path))


_READERS: dict[str, Callable[[Any], Any]] = {
    **{name: functools.partial(_geometry, name) for name in ("shifts_px", "distortion")},
    "beam_hardening": functools.partial(_numbers, "--beam-hardening"),
    "steps": lambda texts: tuple(map(Step.of, texts)),
}
