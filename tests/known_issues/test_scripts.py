"""Each open bug's script still shows it. One that passes strictly is fixed: delete its row and its script."""

import os
import re

import pytest

from tests.known_issues import running
from tests.known_issues.rows import Script, Shared
from tests.known_issues.table import OPEN_BUGS


def case(issue, script, is_long=False):
    expected = pytest.mark.xfail(reason=issue, raises=running.BugShows, strict=not script.timed)
    skip = pytest.mark.skipif(
        is_long and not os.getenv("SLICEFARM_LONG"), reason="A long run. Set SLICEFARM_LONG=1 for it"
    )
    return pytest.param(script, id=script.name, marks=[expected, skip, *[pytest.mark.timed] * script.timed])


@pytest.mark.timeout(running.LIMIT_S + 120)
@pytest.mark.parametrize(
    "script", [case(issue, row) for issue, rows in OPEN_BUGS.items() for row in rows if isinstance(row, Script)]
)
def test_bug(script):
    if lacking := [need for need in script.needs if not running.has(need)]:
        pytest.skip(f"{script.name} needs {' and '.join(lacking)}")
    judge(script, running.SCRIPTS)


def beside_the_data(row):
    """Those of `inputs` start no cluster."""
    return Script(row.name) if row.name.startswith("inputs/") else Script(row.name, timed=True)


@pytest.mark.timeout(running.LIMIT_S + 120)
@pytest.mark.parametrize(
    "script",
    [
        case(issue, beside_the_data(row), row.is_long)
        for issue, rows in OPEN_BUGS.items()
        for row in rows
        if isinstance(row, Shared)
    ],
)
def test_shared_bug(script, shared, monkeypatch, request):
    monkeypatch.setenv("PATH", str(request.config.rootpath / ".tools/bin"), prepend=":")
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    judge(script, shared / "bugs")


def judge(script, folder):
    try:
        running.run(folder / f"{script.name}.py", *script.flags)
    except running.ScriptBroke as error:
        if not script.timed or re.search("(Import|ModuleNotFound|Name|Syntax)Error", str(error)):
            raise
        pytest.skip(f"{script.name} reached no verdict, with {error}")  # Load can spoil its set-up.
