"""Where a scan has stopped short, was refused or is out of reach, the page says so and offers nothing in vain."""

import re

from playwright.sync_api import expect

from tests.system.scans import random_scan
from tests.system.test_series import random_series
from tests.waiting import eventually
from tests.web.test_series import completed, made_by, swept
from tests.web.test_stalled_series import show, stalled
from tests.web.test_truth import running_half_acquisition


def test_nothing_is_offered_for_a_series_that_stalled_within_its_first_window(start_farm, visitor):
    page = show(visitor, farm := start_farm(stall_after_s=1), stalled(farm, range(8)), 0)
    expect(visitor.part("rerunHint")).to_contain_text("stopped before its first window was full")
    expect(page.get_by_text("Here is projection 7")).to_be_visible()
    expect(visitor.part("rowButton")).to_be_hidden()
    for button in "sweepButton", "rerunButton":
        expect(visitor.part(button)).to_be_disabled()


def test_a_sweep_does_not_call_its_volume_0_and_its_rerun_opens_on_that_volume(start_farm, visitor):
    series = stalled(farm := start_farm(stall_after_s=1), [index for index in range(48) if index != 17])
    completed(farm, swept(page := show(visitor, farm, series, 1)))
    expect(page.get_by_label("Warnings")).to_contain_text("without 1 of 12 projections")
    assert "Volume 0" not in page.get_by_role("main").inner_text()
    completed(farm, made_by(page, "Re-run"))
    expect(visitor.part("state")).to_have_text("complete")
    expect(page.get_by_role("heading", name=re.compile("of volume 1, final"))).to_be_visible()


def test_a_complete_rerun_of_a_stalled_series_says_why_it_is_short(start_farm, visitor):
    series = stalled(farm := start_farm(stall_after_s=1), range(30))
    made_by(page := show(visitor, farm, series, 0), "Re-run")
    expect(page.get_by_label("Warnings")).to_contain_text(f"{series.name} had only 34 frames")
    expect(visitor.part("frames")).to_have_text("34 of 34")


def test_a_refused_scans_address_gives_the_reason(farm, visitor):
    series = random_series(12, max_projections=10**8)
    series.settings |= {"rows": 2048, "columns": 2048}
    assert farm.declare(series).status_code == 429
    page = visitor.open(farm, series.name)
    expect(page.get_by_role("heading", level=1)).to_have_text("This scan was refused")
    expect(page.get_by_role("main")).to_contain_text(re.compile("The stores have room for .* Waiting will not help"))


def test_the_focus_stays_when_a_half_acquisition_widens(farm, visitor):
    scan = running_half_acquisition(farm, "focused")
    visitor.open(farm, scan.name)
    visitor.part("rowSlider").focus()
    narrow = visitor.part("rowSlider").element_handle()
    farm.send(scan, scan.slots)
    expect(visitor.part("sliceTitle")).to_contain_text("final")
    assert not narrow.evaluate("slider => slider.isConnected")
    expect(visitor.part("rowSlider")).to_be_focused()


def test_cuts_that_cannot_come_are_not_on_their_way(start_farm, visitor):
    (farm := start_farm(stores=2)).run(scan := random_scan())
    page = visitor.open(farm, scan.name)
    expect(page.get_by_role("button", name="Enlarge").first).to_be_visible()
    farm.kill("store-0")
    farm.kill("store-1")
    eventually(lambda: farm.status(scan)["unreachable"], patience_s=60)
    page.reload()
    expect(page.locator(".cut .absent").first).to_have_text(re.compile("store|reach"))
