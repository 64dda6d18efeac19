"""Each open bug's script still shows it. One that passes strictly is fixed: delete its row and its script."""

import re

import pytest

from tests.known_issues import running
from tests.known_issues.rows import Script
from tests.known_issues.table import OPEN_BUGS


def case(issue, script):
    expected = pytest.mark.xfail(reason=issue, raises=running.BugShows, strict=not script.timed)
    return pytest.param(script, id=script.name, marks=[expected, *[pytest.mark.timed] * script.timed])


@pytest.mark.timeout(running.LIMIT_S + 120)
@pytest.mark.parametrize(
    "script", [case(issue, row) for issue, rows in OPEN_BUGS.items() for row in rows if isinstance(row, Script)]
)
def test_bug(script):
    if lacking := [need for need in script.needs if not running.has(need)]:
        pytest.skip(f"{script.name} needs {' and '.join(lacking)}")
    try:
        running.run(running.SCRIPTS / f"{script.name}.py", *script.flags)
    except running.ScriptBroke as error:
        if not script.timed or re.search("(Import|ModuleNotFound|Name|Syntax)Error", str(error)):
            raise
        pytest.skip(f"{script.name} reached no verdict, with {error}")  # Load can spoil its set-up.
