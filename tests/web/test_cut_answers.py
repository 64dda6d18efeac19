"""An answer that breaks off, in the browser that is strictest about it."""

import pytest
from playwright.sync_api import expect

from tests.system.scans import random_scan
from tests.waiting import eventually
from tests.web.test_list import issue_token

pytestmark = pytest.mark.parametrize("rig", ["firefox"], scope="module")

CUT_OFF = """() => {
  const real = window.fetch;
  window.fetch = async () => {
    window.fetch = real;
    const pull = (stream) => {
      stream.error(new DOMException("The operation was aborted.", "AbortError"));
      window.wasCut = true;
    };
    return new Response(new ReadableStream({ pull }, { highWaterMark: 0 }));
  };
}"""


def test_an_answer_that_is_cut_off_throws_nothing(farm, visitor):
    group, token = issue_token(farm)
    page = visitor.open(farm, token=token)
    expect(page.get_by_text("No scans yet")).to_be_visible()
    page.evaluate(CUT_OFF)
    eventually(lambda: page.evaluate("window.wasCut"))
    farm.run(random_scan(f"{group}/later"))
    expect(page.get_by_role("row", name="later")).to_be_visible()
    assert visitor.errors == []
