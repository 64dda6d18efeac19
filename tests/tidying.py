"""A plugin, since the hooks of tests/conftest.py are not called for a fixture of the whole session."""

import shutil

import pytest


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(fixturedef, request):
    """Removes the folders of a fixture that tests share when it ends, unless a test has failed since it began.

    pytest does that for `tmp_path` alone, and keeps all the others if any test of the run fails.
    """
    if fixturedef.scope == "function" or "tmp_path_factory" not in fixturedef.argnames:
        return (yield)
    base, made = request.getfixturevalue("tmp_path_factory").getbasetemp(), set()
    before, failures = set(base.iterdir()), request.session.testsfailed

    def remove():
        if request.session.testsfailed == failures:
            for folder in made:
                shutil.rmtree(folder, ignore_errors=True)

    request.addfinalizer(remove)  # Added first, so it runs after the fixture's own end.
    value = yield
    made.update(set(base.iterdir()) - before)
    return value
