"""The kinds of row in the table of open bugs."""

from collections.abc import Sequence
from dataclasses import dataclass


@dataclass(frozen=True)
class Script:
    """`scripts/NAME.py` prints a line that starts with BUG and exits 1 while its bug shows, and else exits 0."""

    name: str
    timed: bool = False  # It depends on timing or load, so it runs with few neighbours and never fails the run.
    needs: Sequence[str] = ()  # See `running.has`.
    flags: Sequence[str] = ()


@dataclass(frozen=True)
class Plain:
    """A test in this folder with an xfail mark of its own, named as "test_answers.py::test_name"."""

    name: str


@dataclass(frozen=True)
class Shared:
    """A script like those above, in `bugs/` beside the sample data."""

    name: str
    is_long: bool = False  # It needs root or free cores, so it runs only with SLICEFARM_LONG=1.


def long_shared(names):
    return [Shared(name, is_long=True) for name in names.split()]
