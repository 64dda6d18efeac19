"""A plugin that knows which tests start other processes. `--quick` skips those, and the ones marked `slow`."""

import multiprocessing.process
import sys

import pytest

started = 0
"""How many processes this one has started."""
_starting_fixtures = set()
_skipping = False
_EVENTS = {"subprocess.Popen", "os.fork", "os.posix_spawn", "os.system"}


def _audit(event, _):
    global started
    if event in _EVENTS:
        if _skipping:
            pytest.skip("It starts a process")
        started += 1


def _start(process, start=multiprocessing.process.BaseProcess.start):
    _audit("os.fork", ())  # Spawning raises no event.
    start(process)


sys.addaudithook(_audit)
multiprocessing.process.BaseProcess.start = _start


def serve(test):
    """Whether one of the test's fixtures is known to start a process."""
    fixtures = test._fixtureinfo.name2fixturedefs.values()
    return any(definitions[-1] in _starting_fixtures for definitions in fixtures)


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help="skip the tests that start a process or are marked slow")


def pytest_configure(config):
    if config.getoption("quick"):  # A test that is skipped half way may leave things unclosed.
        config.addinivalue_line("filterwarnings", "ignore::pytest.PytestUnraisableExceptionWarning")


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(fixturedef):
    before = started
    value = yield
    if started != before:
        _starting_fixtures.add(fixturedef)
    return value


def pytest_runtest_setup(item):
    if _skipping and item.get_closest_marker("slow"):
        pytest.skip("It is slow")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    global _skipping
    _skipping = item.config.getoption("quick")
    try:
        return (yield)
    finally:
        _skipping = False
