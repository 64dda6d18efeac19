"""Gives a command a flag for each setting of the recipe."""

import functools
import inspect
from collections.abc import Callable, Collection
from typing import Annotated, Any

import typer

from slicefarm.model.processing import FRAMES, SETTINGS, Numbers
from slicefarm.model.selection import numbers_in

Command = Callable[..., None]

OF_ONE_SCAN = [name for name, (_, about) in SETTINGS.items() if about.panel == FRAMES]
"""They make no sense for frames that are yet to be taken."""


def with_recipe_flags(without: Collection[str] = ()) -> Callable[[Command], Command]:
    """The command's argument `recipe` gets the settings that were given, by name."""
    names = [name for name in SETTINGS if name not in without]

    def decorate(command: Command) -> Command:
        @functools.wraps(command)
        def run(**arguments: Any) -> None:
            flags = {name: arguments.pop(name) for name in names}
            command(**arguments, recipe={name: _read(name, flags[name]) for name in names if flags[name] is not None})

        own = [one for one in inspect.signature(command).parameters.values() if one.name != "recipe"]
        parameters = own + [_parameter(name) for name in names]
        run.__dict__["__signature__"] = inspect.Signature(parameters)
        run.__annotations__ = {one.name: one.annotation for one in parameters}
        return run

    return decorate


def _parameter(name: str) -> inspect.Parameter:
    kind, about = SETTINGS[name]
    flag, text, metavar = _flag(name), about.help, about.metavar
    if kind is bool:
        flag = f"{flag}/{about.off}"
    elif kind == Numbers:
        kind, text, metavar = str, f"{text.removesuffix('.')}, or {about.off!r}.", "3,70-74"
    option = typer.Option(flag, help=text, metavar=metavar, rich_help_panel=about.panel)
    annotation: Any = Annotated[kind | None, option]
    return inspect.Parameter(name, inspect.Parameter.KEYWORD_ONLY, default=None, annotation=annotation)


def _read(name: str, value: Any) -> Any:
    kind, about = SETTINGS[name]
    if kind != Numbers:
        return value
    return () if value == about.off else numbers_in(value, _flag(name))


def _flag(name: str) -> str:
    return "--" + name.replace("_", "-")
