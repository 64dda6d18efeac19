"""Gives a command a flag for each setting of the recipe."""

import functools
import inspect
from collections.abc import Callable, Collection
from typing import Annotated, Any

import typer

from slicefarm.model.errors import invalid
from slicefarm.model.processing import FRAMES, QUANTITIES, SETTINGS, Numbers
from slicefarm.model.selection import numbers_in

Command = Callable[..., None]

OF_ONE_SCAN = [name for name, (_, about) in SETTINGS.items() if about.panel == FRAMES]
"""They make no sense for frames that are yet to be taken."""


def with_recipe_flags(without: Collection[str] = (), lists: bool = False) -> Callable[[Command], Command]:
    """The command's argument `recipe` gets the settings that were given, by name. With `lists`, see `take_list`."""
    names = [name for name in SETTINGS if name not in without]

    def decorate(command: Command) -> Command:
        @functools.wraps(command)
        def run(**arguments: Any) -> None:
            flags = {name: arguments.pop(name) for name in names}
            command(**arguments, recipe={name: _read(name, flags[name]) for name in names if flags[name] is not None})

        own = [one for one in inspect.signature(command).parameters.values() if one.name != "recipe"]
        parameters = own + [_parameter(name, lists) for name in names]
        run.__dict__["__signature__"] = inspect.Signature(parameters)
        run.__annotations__ = {one.name: one.annotation for one in parameters}
        return run

    return decorate


def take_list(recipe: dict[str, Any]) -> tuple[str, tuple[float, ...]] | None:
    """Removes the setting that was given several numbers, and returns its name and those."""
    listed = [name for name in QUANTITIES if isinstance(recipe.get(name), tuple)]
    if len(listed) > 1:
        raise invalid(f"A sweep varies one setting, but {' and '.join(map(_flag, listed))} each have several numbers.")
    return (listed[0], recipe.pop(listed[0])) if listed else None


def _parameter(name: str, lists: bool) -> inspect.Parameter:
    kind, about = SETTINGS[name]
    flag, text, metavar = _flag(name), about.help, about.metavar
    if kind is bool:
        flag = f"{flag}/{about.off}"
    elif kind == Numbers:
        kind, text, metavar = str, f"{text.removesuffix('.')}, or {about.off!r}.", "3,70-74"
    elif lists and name in QUANTITIES:
        kind, metavar = str, f"{metavar or 'FLOAT'}[,...]"
    option = typer.Option(flag, help=text, metavar=metavar, rich_help_panel=about.panel)
    annotation: Any = Annotated[kind | None, option]
    return inspect.Parameter(name, inspect.Parameter.KEYWORD_ONLY, default=None, annotation=annotation)


def _read(name: str, value: Any) -> Any:
    kind, about = SETTINGS[name]
    if name in QUANTITIES and isinstance(value, str):
        try:
            numbers = tuple(map(float, value.split(",")))
        except ValueError:
            raise invalid(
                f"{_flag(name)} is {value[:80]!r}. Give a number, or for a sweep several, such as 100,300,1000."
            ) from None
        return numbers if len(numbers) > 1 else numbers[0]
    if kind != Numbers:
        return value
    return () if value == about.off else numbers_in(value, _flag(name))


def _flag(name: str) -> str:
    return "--" + name.replace("_", "-")
