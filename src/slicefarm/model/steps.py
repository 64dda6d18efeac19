"""A beamline's own steps: how a scan asks for them, and what is recorded of the code that was found installed."""

import functools
import json
import re
import tomllib
from collections.abc import Iterable, Sequence
from typing import Any, Literal, NamedTuple

import msgspec
import xxhash
from msgspec.structs import replace

from slicefarm.model.errors import Problem, invalid

Stage = Literal["projection", "sinogram", "slice"]

MOST_STEPS, MOST_VALUES_BYTES, MOST_DEPTH = 16, 10_000, 32
BLOCK_ROWS = 8
"""A step on projections gets the volume's rows in such blocks, so that no task's shape can show in a slice."""
FAILED = "step_failed"
"""The code of a problem that any worker would meet with this scan."""
REPLACED = "step_replaced"
"""That of a machine which no longer has the code that was tried."""


class Sizes(NamedTuple):
    """Of a scan, as far as they shape what a step is given."""

    projections: int
    columns: int
    slice_columns: int


class Installed(msgspec.Struct, frozen=True, kw_only=True):
    """What a step says of itself, and how it did on a fixed sample of these sizes."""

    version: str
    stage: Stage
    margin_rows: int
    sizes: Sizes
    values: dict[str, Any] = {}
    """Those that it was tried with. A sweep calls it with others."""
    code: str = ""
    """A digest of its files, which may be replaced without a new version. Before cluster version 9 it is empty."""
    digest: str = ""
    """Empty if it gave no result, or not always the same one."""
    fault: str = ""
    """Why no scan can use it. An error is no such reason, since real frames may suit it better than the sample."""
    seconds: float = 0
    samples: float = 0
    """The time of one call, and what the engine adds up in that time."""


class Step(msgspec.Struct, frozen=True, eq=False, dict=True, omit_defaults=True, forbid_unknown_fields=True):
    """Two are equal if they ask for the same, whatever was found installed."""

    name: str
    values: dict[str, Any] = {}
    installed: Installed | None = None
    """Filled in when the scan is accepted. What a request gives here is ignored."""

    def __post_init__(self) -> None:
        if not re.fullmatch(r"[\w.-]{1,100}", self.name):
            raise invalid(f"{self.name[:100]!r} is no step's name. Give NAME, or NAME:KEY=VALUE,KEY=VALUE.")
        try:
            is_small = len(self._values_json) <= MOST_VALUES_BYTES and msgspec.msgpack.encode(self.values)
        except (TypeError, ValueError, OverflowError, RecursionError) as error:
            raise invalid(f"Step {self.name!r} takes only finite numbers, text, lists and tables: {error}.") from None
        if not is_small:
            raise _too_long(self.name)

    @classmethod
    def of(cls, given: "Step | str | dict[str, Any]") -> "Step":
        """Text is NAME[:KEY=VALUE,...]."""
        if not isinstance(given, str):
            return given if isinstance(given, Step) else msgspec.convert(given, Step)
        name, _, values = given.partition(":")
        if len(values) > MOST_VALUES_BYTES:  # A dotted key takes time by the square of its length.
            raise _too_long(name)
        try:
            (table,) = tomllib.loads(f"values = {{{values}}}").values()
            return cls(name.strip(), table).as_asked()
        except (ValueError, RecursionError):
            example = """'smooth:width=2.5,edge="wrap"'"""
            raise invalid(f"Cannot read the step {given[:100]!r}. Its values are TOML, as in {example}.") from None

    def as_asked(self) -> "Step":
        """What is kept of a request's step. Stored ones may be nested deeper."""
        level: list[Any] = [self.values]
        for _ in range(MOST_DEPTH):
            lists = (it.values() if isinstance(it, dict) else it for it in level)
            level = [inner for it in lists for inner in it if isinstance(inner, dict | list | tuple)]
        if level:
            raise invalid(f"The values of step {self.name!r} may be nested {MOST_DEPTH} deep.")
        if not all(str(key).isprintable() for key in self.values):
            raise invalid(f"The keys of step {self.name!r} may have only printable characters.")
        return Step(self.name, self.values) if self.installed else self

    @property
    def found(self) -> Installed:
        assert self.installed, f"Step {self.name!r} has not been tried."
        return self.installed

    @functools.cached_property
    def _values_json(self) -> str:
        return json.dumps(self.values, sort_keys=True, allow_nan=False)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Step) and (self.name, self._values_json) == (other.name, other._values_json)

    def __hash__(self) -> int:
        return hash((self.name, self._values_json))

    def __repr__(self) -> str:
        values = ",".join(f"{key}={json.dumps(value, ensure_ascii=False)}" for key, value in self.values.items())
        return self.name + f":{values}" * bool(values)


class Trial(msgspec.Struct, frozen=True):
    """The leader's order to try a scan's steps."""

    id: str
    steps: tuple[Step, ...]
    """Left out for a worker that has said that it holds them."""
    sizes: Sizes
    group: str = ""
    """Whose usage it is."""
    is_brief: bool = False
    """The answer leaves out the values. A leader of 0.11.0 needs them."""
    ahead_of: frozenset[str] = frozenset()
    """That of an accepted scan has its place in the queue, before these of the worker's scans."""


def with_found(steps: Iterable[Step], **changes: Any) -> tuple[Step, ...]:
    return tuple(replace(step, installed=replace(step.found, **changes)) for step in steps)


def _too_long(name: str) -> Problem:
    return invalid(f"The values of step {name[:100]!r} may take {MOST_VALUES_BYTES:,} characters.")


def failed(step: Step, what: str) -> Problem:
    return Problem(422, FAILED, f"Step {step.name!r} {what}")


def engine_with(engine: str, steps: Sequence[Step]) -> str:
    """Steps are part of a scan's engine. So only workers with their code, and the same bytes, get its rows."""
    found = [
        (step._values_json, step.name, it.version, it.digest, it.margin_rows, *filter(None, [it.code]))
        for step in steps
        for it in [step.found]
    ]
    return f"{engine}+{xxhash.xxh3_64_hexdigest(json.dumps(found).encode())}" if steps else engine


def without_steps(engine: str) -> str:
    return engine.partition("+")[0]


def at_stage(steps: Iterable[Step], stage: Stage) -> list[Step]:
    return [step for step in steps if step.installed and step.installed.stage == stage]


def rows_for(steps: Sequence[Step], rows: range, slices: int) -> range:
    """Those that these steps need, to make `rows` of a volume with so many slices."""
    for step in reversed(at_stage(steps, "projection")):
        first, stop = rows.start - rows.start % BLOCK_ROWS, rows.stop + -rows.stop % BLOCK_ROWS
        rows = widened(range(first, stop), step.found.margin_rows, slices)
    return rows


def most_margin(steps: Sequence[Step]) -> int:
    """By which `rows_for` widens any rows, on each side."""
    margin = 0
    for step in reversed(at_stage(steps, "projection")):
        margin = (margin + -(margin + 1) % BLOCK_ROWS) + step.found.margin_rows
    return margin


def widened(rows: range, margin: int, slices: int) -> range:
    return range(max(0, rows.start - margin), min(slices, rows.stop + margin))
