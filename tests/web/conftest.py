"""Each test gets a browser of its own: while Playwright runs, this thread can start no other event loop."""

import pytest
from playwright.sync_api import expect

from benchmarks.browser import CHROMIUM, chromium
from tests.system.conftest import farm, start_farm  # noqa: F401
from tests.web.visitor import Visitor

expect.set_options(timeout=30_000)


@pytest.fixture
def visitor():
    """Fails the test if a script throws or the page breaks its own security policy."""
    if not CHROMIUM:
        pytest.skip("There is no `chromium` on PATH")
    with chromium() as browser:
        visitor = Visitor(browser)
        yield visitor
        assert visitor.errors == []
