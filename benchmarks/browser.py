"""A headless browser on the web page, for benchmarks and tests."""

import contextlib
import shutil
from collections.abc import Iterator
from urllib.parse import quote

from playwright.sync_api import Browser, Page, sync_playwright

PROGRAMS = {"chromium": "chromium", "firefox": "firefox-esr"}


@contextlib.contextmanager
def launched(kind: str = "chromium") -> Iterator[Browser]:
    with sync_playwright() as playwright:
        program = shutil.which(PROGRAMS[kind])
        if kind == "firefox":  # This channel speaks WebDriver BiDi, so it needs no build of Playwright's own.
            browser = playwright.firefox.launch(executable_path=program, channel="moz-firefox")
        else:
            browser = playwright.chromium.launch(executable_path=program, args=["--disable-quic"])
        with contextlib.closing(browser):
            yield browser


def scan_address(scan: str) -> str:
    return f"#/scans/{quote(scan)}"


def sign_in(page: Page, endpoint: str, token: str, address: str = "") -> None:
    page.goto(f"{endpoint}/{address}")
    page.get_by_label("Token").fill(token)
    page.keyboard.press("Enter")
    page.get_by_role("button", name="Sign out").wait_for()
