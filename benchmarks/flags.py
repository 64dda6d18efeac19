"""What the benchmark's commands share: flags made from dataclasses, and the way they end."""

import argparse
import dataclasses
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from slicefarm.model.errors import Problem

T = TypeVar("T")


def flag(default: Any, text: str, kind: Callable[[str], Any] | None = None) -> Any:
    """A dataclass field that is also a command-line flag. `kind` is needed where the default is None."""
    return dataclasses.field(default=default, metadata={"help": text, "kind": kind or type(default)})


def parser_for(description: str | None, *groups: type) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--json", action="store_true", help="print the figures as one line of JSON")
    for group in groups:
        arguments = parser.add_argument_group(group.__name__.lower())
        for field in dataclasses.fields(group):
            name, text = "--" + field.name.replace("_", "-"), field.metadata["help"]
            if field.default is False:
                arguments.add_argument(name, action="store_true", help=text)
            else:
                text += "" if field.default is None else " (default: %(default)s)"
                arguments.add_argument(name, type=field.metadata["kind"], default=field.default, help=text)
    return parser


def add_role_flags(parser: argparse.ArgumentParser, *, starts: bool, shares: bool) -> None:
    parser.add_argument("--cluster", type=Path, required=True, help="a cluster.json: endpoints and token are enough")
    if starts:
        parser.add_argument("--start-at", type=float, required=True, help="when the first frame is due, as Unix time")
    if shares:
        parser.add_argument("--index", type=int, default=0, help="which of them this is, from 0")
        parser.add_argument("--of", type=int, default=1, help="how many of them there are")
        parser.add_argument("--cores", type=int, help="default: all that this process may use")


def chosen(group: type[T], flags: argparse.Namespace) -> T:
    return group(**{field.name: getattr(flags, field.name) for field in dataclasses.fields(group)})  # type: ignore[arg-type]


def run(parser: argparse.ArgumentParser, measure: Callable[[argparse.Namespace], Any]) -> None:
    """Prints the figures that `measure` returns. Exits with 1 after an error, or if they list `wrong_slices`."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    flags = parser.parse_args()
    try:
        figures = measure(flags)
    except Problem as problem:
        sys.exit(f"Error: {problem}")
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
    print(msgspec.json.encode(figures).decode() if flags.json else figures)
    sys.exit(1 if getattr(figures, "wrong_slices", None) else 0)
