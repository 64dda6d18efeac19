"""Signing in, and finding a scan."""

import re
import uuid

import pytest
import requests
from playwright.sync_api import expect

from slicefarm.web import _policy
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_refusals import HUGE


def issue_token(farm):
    group = uuid.uuid4().hex
    return group, farm.ask("PUT", f"/v1/tokens/{group}/page").json()["token"]


def test_the_page_needs_no_token_and_holds_no_other_file(farm):
    with requests.Session() as http:
        http.trust_env = False
        page = http.get(farm.endpoints[0])
        assert page.status_code == 200
        assert "default-src 'none'" in page.headers["Content-Security-Policy"]
        assert "unsafe" not in page.headers["Content-Security-Policy"]
        for path in ("/page/missing.js", "/page/..%2F__init__.py"):
            assert http.get(farm.endpoints[0] + path).status_code in (401, 404)


def test_a_wrong_token_is_turned_down_and_signing_out_forgets_the_right_one(farm, visitor):
    page = visitor.page
    for wrong in ("0123abcd", "ж ü"):
        page.goto(farm.endpoints[0])
        page.get_by_label("Token").fill(wrong)
        page.keyboard.press("Enter")
        expect(page.get_by_role("alert")).to_contain_text("not valid")
    visitor.open(farm).get_by_role("button", name="Sign out").click()
    page.reload()
    expect(page.get_by_label("Token")).to_be_focused()


def test_a_group_sees_its_own_scans_until_its_token_is_revoked(farm, visitor):
    group, token = issue_token(farm)
    farm.run(other := random_scan())
    page = visitor.open(farm, token=token)
    expect(page.get_by_text("No scans yet")).to_be_visible()

    farm.open(scan := random_scan(f"{group}/tooth", fps=0.1))
    farm.send(scan, scan.slots[:6])
    row = page.get_by_role("row", name="tooth")
    expect(row).to_contain_text(re.compile(r"acquiring.*6 of 16.*0 of 10.*\d+ (s|min)", re.DOTALL))
    farm.send(scan, scan.slots[6:])
    expect(row).to_contain_text(re.compile(r"complete.*16 of 16.*10 of 10", re.DOTALL))
    refusal = farm.ask("PUT", scan_path(f"{group}/huge"), json=scan.settings | HUGE)
    assert refusal.status_code == 429
    expect(page.get_by_label("Refused scans")).to_contain_text(f"{group}/huge was refused")
    expect(page.get_by_label("Refused scans")).to_contain_text(refusal.json()["detail"])
    expect(page.get_by_role("rowheader")).to_have_count(1)
    expect(page.get_by_role("link", name="Cluster")).to_be_hidden()

    for address, title in {
        f"scans/{other.name}": "another group",
        "cluster": "For operators",
        "scans/%": "No such",
    }.items():
        page.goto(f"{farm.endpoints[0]}/#/{address}")
        expect(page.get_by_role("heading", name=title)).to_be_visible()
    page.goto(f"{farm.endpoints[0]}/#/scans/{scan.name}")
    expect(page.get_by_role("heading", name="Row 5, final")).to_be_visible()
    assert farm.ask("DELETE", f"/v1/tokens/{group}/page").ok
    expect(page.get_by_role("alert")).to_contain_text("no longer works")
    expect(page.locator("canvas")).to_have_count(0)


@pytest.mark.parametrize(
    "name", ["<img src=x onerror=alert(1)><b>&amp;\"'", "50% a+b?row=1#x&y=%2F  é雪{0}", "W" * 100]
)
def test_names_stay_text_and_fit_a_narrow_window(farm, visitor, name):
    farm.run(scan := random_scan(f"{name}/{name}", notes=[name]))
    visitor.page.set_viewport_size({"width": 360, "height": 740})
    page = visitor.open(farm)
    page.get_by_label("Find by name").fill(name)
    expect(page.get_by_role("rowheader")).to_have_count(1)
    assert not visitor.overflows()
    page.get_by_role("rowheader").get_by_role("link").press("Enter")
    expect(page.get_by_role("heading", name="Row 5, final")).to_be_visible()
    assert page.get_by_role("heading", level=1).text_content() == scan.name
    assert name in page.get_by_label("Warnings").text_content()
    assert not visitor.overflows()

    page.get_by_role("button", name="Re-run").click()
    expect(page.get_by_text("re-run of")).to_be_visible()
    assert farm.get(scan_path(f"{name}/{name[:94]}-rerun")).json()["rerun_of"] == scan.name
    expect(page.locator("main img, main b")).to_have_count(0)


def test_the_page_may_reach_hosts_that_a_policy_cannot_name():
    assert "connect-src 'self' https://*:7 https://a-1:8;" in _policy(["https://tier_1:7", "https://a-1:8"])
