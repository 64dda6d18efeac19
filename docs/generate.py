"""Writes the manual's reference from the code: python -m docs.generate

A key's text is its docstring, a flag's is its help, and a request's is its summary. Change those, and not the pages.
"""

import ast
import inspect
import itertools
import json
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import msgspec
import typer

from slicefarm.cli import app
from slicefarm.coordinator.api.openapi.operations import OPERATIONS, PARAMETERS
from slicefarm.model.config import Capacities, ClusterConfig, WorkerSettings
from slicefarm.model.nodes import LedgerNode, Node, StoreNode
from slicefarm.model.processing import SETTINGS

FOLDER = Path(__file__).parent
_NOTICE = "<!-- python -m docs.generate writes what follows from the code. -->\n"
_SHARED_FROM = 3
"""A flag that so many commands have is listed once."""


def table(heads: Iterable[str], rows: Iterable[Iterable[str]]) -> str:
    heads = list(heads)
    cells = [heads, *([cell.replace("|", "\\|").removesuffix(".") for cell in row] for row in rows)]
    first, *rest = (f"| {' | '.join(row)} |\n" for row in cells)
    return "".join([first, "|---" * len(heads) + "|\n", *rest])


def _docstrings(kind: type) -> dict[str, str]:
    """Of its own fields. A path in the manual becomes a link, and one in the journal is left out."""
    (found,) = ast.parse(inspect.getsource(kind)).body
    assert isinstance(found, ast.ClassDef)
    texts = {}
    for field, after in itertools.pairwise(found.body):
        if isinstance(field, ast.AnnAssign) and isinstance(after, ast.Expr):
            text = " ".join(ast.literal_eval(after.value).split("\n\n")[0].split())
            text = re.sub(r" See journal/\S+", "", text)
            texts[ast.unparse(field.target)] = re.sub(r"See docs/(\S+)\.(?= |$)", r"[More](\1).", text)
    return texts


def _default(field: msgspec.structs.FieldInfo) -> str:
    if field.required:
        return "Required"
    return (
        f"`{json.dumps(field.default)}`" if isinstance(field.default, int | float | str) and field.default != "" else ""
    )


def _keys(title: str, *kinds: type[msgspec.Struct]) -> str:
    fields = ((it, texts) for kind in kinds for texts in [_docstrings(kind)] for it in msgspec.structs.fields(kind))
    rows = ((f"`{it.name}`", _default(it), texts[it.name]) for it, texts in fields if it.name in texts)
    return f"## {title}\n\n{table(['Key', 'Default', 'Meaning'], rows)}"


def configuration() -> Iterator[str]:
    yield _keys("The cluster", ClusterConfig)
    yield _keys("Each node", Node, LedgerNode)
    yield _keys("Stores", StoreNode)
    yield _keys("Workers", WorkerSettings)
    yield _keys("Capacities", Capacities)


def _commands() -> dict[str, Any]:
    top: Any = typer.main.get_command(app)
    found = dict[str, Any]()
    for name, command in top.commands.items():
        inner = getattr(command, "commands", {"": command})
        found |= {f"{name} {each}".strip(): one for each, one in inner.items()}
    return found


def _flag(option: Any) -> tuple[str, str]:
    value = "" if option.is_flag else f" {option.metavar or 'VALUE'}"
    has_default = not option.is_flag and isinstance(option.default, int | float | str) and option.default != ""
    default = f" Default: `{option.default}`." * has_default
    return f"`{' / '.join([*option.opts[:1], *option.secondary_opts])}{value}`", (option.help or "") + default


def commands() -> Iterator[str]:
    flags, takers = dict[str, list[tuple[str, str]]](), defaultdict[tuple[str, str], list[str]](list)
    for name, command in (every := _commands()).items():
        options = [it for it in command.params if it.param_type_name == "option" and not it.hidden]
        flags[name] = [_flag(it) for it in options if it.name not in SETTINGS]
        for flag in flags[name]:
            takers[flag].append(name)
    for name, command in every.items():
        arguments = [it.metavar or it.name.upper() for it in command.params if it.param_type_name == "argument"]
        text = " ".join(command.help.split())
        if any(it.name in SETTINGS for it in command.params):
            text += " It takes [the settings](#settings)."
        own = [flag for flag in flags[name] if len(takers[flag]) < _SHARED_FROM]
        listed = f"\n{table(['Flag', 'Meaning'], own)}" * bool(own)
        yield f"## {name}\n\n`{' '.join([name, *arguments])}`: {text}\n{listed}"
    shared = defaultdict[tuple[str, ...], list[tuple[str, str]]](list)
    for flag, names in takers.items():
        if len(names) >= _SHARED_FROM:
            shared[tuple(names)].append(flag)
    yield "## Flags of several commands\n"
    for owners, some in shared.items():
        yield f"For {', '.join(f'`{name}`' for name in owners)}:\n\n{table(['Flag', 'Meaning'], some)}"
    yield _settings(every["submit"])


def _settings(command: Any) -> str:
    rows = []
    for option in (it for it in command.params if it.name in SETTINGS):
        kind, about = SETTINGS[option.name]
        words = re.findall(r"'(\w+)'", str(kind)) if "Literal" in str(kind) else []
        within = "{:g} to {:g}".format(*about.within) if about.within else ", ".join(f"`{word}`" for word in words)
        rows.append((f"`{option.name}`", _flag(option)[0], within, about.help))
    return f"## Settings\n\n{table(['Field', 'Flag', 'Range', 'Meaning'], rows)}"


def requests() -> Iterator[str]:
    def ticked(words: str) -> str:
        return ", ".join(f"`{word}`" for word in words.split())

    rows = (
        (
            f"`{it.request.replace('/v1/scans/{group}/{name}', 'S')}`",
            it.summary,
            ticked(f"{it.query} {it.headers}"),
            ticked(it.errors.replace("unknown_scan deleted", "")),
        )
        for it in OPERATIONS
    )
    yield f"## Requests\n\n{table(['Request', 'Meaning', 'Takes', 'Its own refusals'], rows)}"
    parameters = ((f"`{name}`", text) for name, (_, text) in PARAMETERS.items())
    yield f"## Parameters and headers\n\n{table(['Name', 'Meaning'], parameters)}"


def pages() -> dict[Path, str]:
    """Each keeps what stands before the notice."""
    made = {FOLDER / f"{page.__name__}.md": page() for page in (commands, configuration, requests)}
    return {path: "\n".join([path.read_text().split(_NOTICE)[0] + _NOTICE, *parts]) for path, parts in made.items()}


if __name__ == "__main__":
    for path, text in pages().items():
        path.write_text(text)
