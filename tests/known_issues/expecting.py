"""For tests of open bugs. Only a check under `the_bug` is expected to fail, so a broken set-up fails the run."""

import contextlib

import pytest

from tests.known_issues.running import BugShows

open_bug = pytest.mark.xfail(strict=True, raises=BugShows)
by_chance = pytest.mark.xfail(strict=False, raises=BugShows)
"""The bug depends on timing or load, so a pass proves nothing."""


@contextlib.contextmanager
def the_bug():
    try:
        yield
    except AssertionError as error:
        raise BugShows(str(error)) from error
