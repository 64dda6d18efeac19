"""Headless Chromium on the web page, for benchmarks and tests."""

import contextlib
import shutil
from collections.abc import Iterator
from urllib.parse import quote

from playwright.sync_api import Browser, Page, sync_playwright

CHROMIUM = shutil.which("chromium")


@contextlib.contextmanager
def chromium() -> Iterator[Browser]:
    with (
        sync_playwright() as playwright,
        contextlib.closing(playwright.chromium.launch(executable_path=CHROMIUM, args=["--disable-quic"])) as opened,
    ):
        yield opened


def scan_address(scan: str) -> str:
    return f"#/scans/{quote(scan)}"


def sign_in(page: Page, endpoint: str, token: str, address: str = "") -> None:
    page.goto(f"{endpoint}/{address}")
    page.get_by_label("Token").fill(token)
    page.keyboard.press("Enter")
    page.get_by_role("button", name="Sign out").wait_for()
