"""Someone in front of the page."""

import base64
import io
import json

import numpy as np
import pytest
from PIL import Image

from benchmarks.browser import scan_address, sign_in

IN_BOTH_RIGS = pytest.mark.parametrize("rig", ["chromium", "firefox-tls-takeover"], scope="module")


class Visitor:
    def __init__(self, browser, with_takeover=False):
        """With a takeover, the leader serves the page and is killed as soon as the visitor has signed in."""
        self._with_takeover = with_takeover
        self.page = browser.new_page(viewport={"width": 1440, "height": 900}, ignore_https_errors=True)
        self.errors, self.urls = [], []
        self.page.on("pageerror", self._thrown)
        self.page.on("console", self._logged)
        self.page.on("request", lambda request: self.urls.append(request.url))

    def open(self, farm, scan=None, address="", token=None, endpoint=None):
        self.token = token or json.loads(farm.file.read_text())["token"]
        if self._with_takeover:
            endpoint = farm.endpoints[int(farm.cluster()["leader"][-1])]
        sign_in(self.page, endpoint or farm.endpoints[0], self.token, (scan_address(scan) if scan else "") + address)
        if self._with_takeover:
            farm.take_over()
        return self.page

    def close(self):
        self.page.close()

    def part(self, ref):
        return self.page.locator(f"[data-ref={ref}]")

    def pixels(self, canvas):
        """(y, x, RGBA)"""
        file = base64.b64decode(canvas.evaluate("canvas => canvas.toDataURL()").partition(",")[2])
        return np.asarray(Image.open(io.BytesIO(file))).astype(int)

    def set_grey_range(self, black, white):
        self.page.get_by_label("Black").fill(str(black))
        self.page.get_by_label("White").fill(str(white))

    def requests_during(self, seconds):
        self.page.wait_for_timeout(0)
        before = len(self.urls)
        self.page.wait_for_timeout(1000 * seconds)
        return self.urls[before:]

    def overflows(self):
        return self.page.evaluate("document.documentElement.scrollWidth > innerWidth")

    def _thrown(self, error):
        if "CORS request did not succeed" not in error.stack:  # So Firefox tells of a node that does not listen.
            self.errors.append(error.stack)

    def _logged(self, message):
        if "Content Security Policy" in message.text or "Trusted" in message.text:
            self.errors.append(message.text)


def retype(field, text):
    """In Firefox, Playwright's `fill` adds to what a number field holds."""
    field.press("Control+a")
    field.press("Delete")
    field.press_sequentially(text)


def greys(values, black, white):
    return np.clip((values - black) / (white - black), 0, 1) * 255
