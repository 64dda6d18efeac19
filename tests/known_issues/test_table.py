"""The table of open bugs, the manual and this folder's files agree."""

import importlib
import re

from tests.known_issues.rows import Plain, Script
from tests.known_issues.running import HERE, SCRIPTS
from tests.known_issues.table import OPEN_BUGS


def names(kind):
    return sorted(row.name for rows in OPEN_BUGS.values() for row in rows if isinstance(row, kind))


def test_each_row_has_its_line_in_the_manual_and_each_line_has_rows():
    section = (HERE.parents[1] / "docs/known-issues.md").read_text()
    titles = [line.partition(".**")[0].removeprefix("**") for line in re.findall(r"(?m)^- (.*)", section)]
    assert titles == list(OPEN_BUGS)
    assert [title for title, rows in OPEN_BUGS.items() if not rows] == []


def test_each_script_has_one_row_and_each_rig_is_used():
    files = set(SCRIPTS.rglob("*.py"))
    rigs = {
        folder / f"{module}.py"
        for file in files
        for module in re.findall(r"(?m)^\s*(?:from|import) (\w+)", file.read_text())
        for folder in (file.parent, SCRIPTS)
    }
    assert sorted(str(file.relative_to(SCRIPTS).with_suffix("")) for file in files - rigs) == names(Script)


def test_each_plain_test_that_is_expected_to_fail_has_one_row():
    marked = [
        f"{file.name}::{name}"
        for file in HERE.glob("test_*.py")
        for name, test in vars(importlib.import_module(f"tests.known_issues.{file.stem}")).items()
        if name.startswith("test_") and any(mark.name == "xfail" for mark in getattr(test, "pytestmark", []))
    ]
    assert sorted(marked) == names(Plain)
