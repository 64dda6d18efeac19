"""The open bugs whose scripts are kept beside the sample data."""

import os

import pytest

from tests.known_issues import running
from tests.known_issues.expecting import by_chance, open_bug
from tests.known_issues.rows import Shared
from tests.known_issues.table import OPEN_BUGS

LONG = pytest.mark.skipif(not os.environ.get("SLICEFARM_LONG"), reason="A long run. Set SLICEFARM_LONG=1 for it")


def case(name):
    """Those of `inputs` need no cluster."""
    return pytest.param(name, marks=[open_bug] if name.startswith("inputs/") else [by_chance, pytest.mark.timed, LONG])


@pytest.mark.timeout(running.LIMIT_S + 120)
@pytest.mark.parametrize(
    "name", [case(row.name) for rows in OPEN_BUGS.values() for row in rows if isinstance(row, Shared)]
)
def test_bug(name, shared):
    running.run(shared / f"bugs/{name}.py")
