"""One scan on the page, from its first frame to its last slice."""

import re

import numpy as np
import pytest
from playwright.sync_api import expect

from slicefarm.blobs.pictures import reduced
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_half_acquisition import half_acquisition
from tests.waiting import eventually
from tests.web.visitor import greys

TAKING_OVER = {"status": 503, "code": "unavailable", "detail": "This coordinator has just taken over."}
SLOW = {"fps": 0.01}
"""Such a scan is not stalled by the pauses of a test."""


def slice_view(visitor):
    return visitor.page.get_by_role("application", name="The slice")


def assert_shows(visitor, image):
    """The middle of each of the slice's pixels must have its grey, away from the marks of the cuts."""
    visitor.set_grey_range(-0.05, 0.05)
    screen = visitor.pixels(slice_view(visitor))
    middles = ((np.arange(len(image)) + 0.5) * len(screen) / len(image)).astype(int)
    clear = np.arange(len(image)) != len(image) // 2
    difference = screen[np.ix_(middles, middles)][..., 0] - greys(image, -0.05, 0.05)
    assert abs(difference[np.ix_(clear, clear)]).max() <= 1


def test_a_live_slice_is_marked_partial_until_it_is_final(farm, visitor):
    scan = random_scan(columns=48, angles=200, **SLOW)
    page, mark = (
        visitor.open(farm, scan.name),
        visitor.page.get_by_label("Slice", exact=True).get_by_text("PARTIAL", exact=True),
    )
    expect(page.get_by_role("heading", name="No such scan")).to_be_visible()
    farm.open(scan)
    expect(page.get_by_text("No preview yet")).to_be_visible()
    expect(page.get_by_role("button", name="Re-run")).to_be_disabled()

    farm.send(scan, scan.slots[:150])
    expect(mark).to_be_visible()
    expect(visitor.part("partialDetail")).to_have_text(re.compile(r"[1-9]\d* of 200 projections"))
    expect(visitor.part("frames")).to_have_text("150 of 204")
    expect(page.get_by_label("Vertical cuts").get_by_text("PARTIAL").first).to_be_visible()
    # The partial slice on show may still be one of the first few projections.
    eventually(lambda: visitor.pixels(slice_view(visitor))[..., 0].std() > 10, patience_s=30)
    slice_view(visitor).hover()
    expect(visitor.part("probe")).to_have_text(re.compile(r"x \d+, y \d+: \S+ \(partial\)"))

    farm.send(scan, scan.slots[150:])
    expect(page.get_by_role("heading", name="Row 5, final")).to_be_visible()
    expect(page.get_by_text("PARTIAL", exact=True).locator("visible=true")).to_have_count(0)
    assert_shows(visitor, scan.reference[5])
    assert not [url for url in visitor.urls if "wait=" in url or visitor.token in url]


def test_the_keyboard_turns_rows_and_a_reload_keeps_the_place(farm, visitor):
    farm.run(scan := random_scan(columns=48))
    page = visitor.open(farm, scan.name, "?row=2")
    expect(page.get_by_role("heading", name="Row 2, final")).to_be_visible()
    page.get_by_role("slider", name="Row slider").press("End")
    slice_view(visitor).press("PageUp")
    expect(page.get_by_role("heading", name="Row 8, final")).to_be_visible()
    assert_shows(visitor, scan.reference[8])
    page.get_by_label("Row", exact=True).fill("-40")
    page.keyboard.press("Enter")
    expect(page).to_have_url(re.compile(r"\?row=0$"))
    page.reload()
    expect(page.get_by_role("heading", name="Row 0, final")).to_be_visible()

    low, high = np.quantile(scan.reference[0][scan.reference[0] != 0], [0.003, 0.997])
    automatic = [float(page.get_by_label(end).input_value()) for end in ("Black", "White")]
    assert automatic == pytest.approx([low, high], rel=0.1)
    page.get_by_text("How to reconstruct").click()
    for role in ("button", "slider", "spinbutton", "textbox", "checkbox", "combobox", "link"):
        assert page.get_by_role(role, name=re.compile(r"\S")).count() == page.get_by_role(role).count() > 0


def test_a_wide_slice_comes_reduced_until_one_zooms_in(farm, visitor):
    farm.run(scan := random_scan(rows=1, columns=1501, angles=8))
    page = visitor.open(farm, scan.name)
    expect(visitor.part("resolution")).to_have_text("reduced 2×")  # noqa: RUF001
    assert all("size=751" in url for url in visitor.urls if "/slices/" in url)

    slice_view(visitor).press("1")
    expect(visitor.part("resolution")).to_have_text("full resolution")
    slice_view(visitor).press("ArrowRight")
    slice_view(visitor).hover(position={"x": 100, "y": 200})
    x, y, value = re.fullmatch(r"x (\d+), y (\d+): (.+)", visitor.part("probe").inner_text()).groups()
    side = slice_view(visitor).bounding_box()["width"]
    assert (int(x), int(y)) == pytest.approx((750 - 0.4 * side + 100, 750 - 0.5 * side + 200), abs=2)
    assert float(value) == pytest.approx(scan.reference[0][int(y), int(x)], rel=1e-3)
    page.get_by_role("button", name="Fit").click()
    expect(page.get_by_label("Zoom level")).to_have_text(f"{side / 1501:.0%}")


def test_of_a_huge_slice_only_the_part_in_view_comes_with_every_pixel(farm, visitor):
    farm.run(scan := random_scan(rows=1, columns=4100, angles=4))
    page = visitor.open(farm, scan.name)
    expect(visitor.part("resolution")).to_contain_text("reduced")
    slice_view(visitor).press("1")
    expect(visitor.part("resolution")).to_have_text("full resolution")
    slice_view(visitor).hover(position={"x": 100, "y": 200})
    x, y, value = re.fullmatch(r"x (\d+), y (\d+): (.+)", visitor.part("probe").inner_text()).groups()
    assert float(value) == pytest.approx(scan.reference[0][int(y), int(x)], rel=1e-3)
    assert all("size=" in url for url in visitor.urls if "/slices/" in url)
    page.get_by_role("button", name="Fit").click()
    expect(visitor.part("resolution")).to_contain_text("reduced")


def test_a_reduced_value_is_named_as_the_mean_of_its_pixels(farm, visitor):
    farm.run(scan := random_scan(rows=1, columns=1501, angles=8))
    visitor.open(farm, scan.name)
    expect(visitor.part("resolution")).to_have_text("reduced 2×")  # noqa: RUF001
    slice_view(visitor).hover(position={"x": 301, "y": 207})
    *ends, value = re.fullmatch(
        r"x (\d+)\D(\d+), y (\d+)\D(\d+): mean (.+)", visitor.part("probe").inner_text()
    ).groups()
    left, right, top, bottom = map(int, ends)
    assert (right - left, bottom - top) == (1, 1)
    assert float(value) == pytest.approx(scan.reference[0][top : bottom + 1, left : right + 1].mean(), rel=1e-3)


@pytest.mark.parametrize("rows", [49, 300])
def test_each_line_of_a_cut_shows_the_row_that_a_click_on_it_leads_to(farm, visitor, rows):
    """In floating point, 1 / 49 * 49 is less than 1. Of 300 rows, 256 have a line."""
    farm.run(scan := random_scan(rows=rows, columns=32, angles=8))
    page, lines = visitor.open(farm, scan.name), min(rows, 256)
    page.get_by_label("Every pixel").uncheck()
    expect(visitor.part("cutsDetail")).to_have_text(f"from {lines} of {rows} rows", timeout=150_000)  # A request each.
    visitor.set_grey_range(-0.05, 0.05)
    cut = page.get_by_label("The cut along x")
    middles = ((np.arange(lines) + 0.5) * rows / lines).astype(int)
    assert abs(visitor.pixels(cut)[..., 0] - greys(np.stack(scan.reference)[middles, 16], -0.05, 0.05)).max() <= 1
    cut.scroll_into_view_if_needed()
    box = cut.bounding_box()
    for line in (0, 1, 2, 27, lines // 2, lines - 1):
        page.mouse.click(box["x"] + box["width"] / 2, box["y"] + (line + 0.5) * box["height"] / lines)
        expect(page.get_by_role("heading", name=f"Row {middles[line]}, final")).to_be_visible()


def test_the_reduced_cuts_are_those_of_the_volume_and_move_without_requests(farm, visitor):
    farm.run(scan := random_scan(rows=21, columns=301))
    page = visitor.open(farm, scan.name)
    page.get_by_label("Every pixel").uncheck()
    expect(page.get_by_text("from 21 of 21 rows")).to_be_visible()
    visitor.urls.clear()
    visitor.set_grey_range(-0.05, 0.05)
    page.get_by_role("slider", name="Along x").fill("100")
    page.get_by_role("slider", name="Along y").fill("211")
    expect(visitor.part("cutsDetail")).to_have_text("from 21 of 21 rows, reduced 2×")  # noqa: RUF001
    expect(page.get_by_text("Along y, mean of x = 210–211")).to_be_visible()  # noqa: RUF001
    volume = greys(np.stack([reduced(image, 256) for image in scan.reference]), -0.05, 0.05)
    for name, cut in {"x": volume[:, 100 // 2], "y": volume[:, :, 211 // 2]}.items():
        assert abs(visitor.pixels(page.get_by_label(f"The cut along {name}"))[..., 0] - cut).max() <= 1
    assert not [url for url in visitor.urls if "/slices/" in url]
    page.get_by_label("The cut along x").click(position={"x": 50, "y": 1})
    expect(page.get_by_role("heading", name="Row 0, final")).to_be_visible()


def test_a_sweep_leads_to_a_rerun_at_the_chosen_centre(farm, visitor):
    farm.run(scan := random_scan(columns=48, center=23.5))
    page = visitor.open(farm, scan.name, "?row=3")
    page.get_by_label("± columns").fill("2")
    page.get_by_role("button", name="Sweep row 3").click()
    expect(page.get_by_role("heading", name="Centre 23.5, final")).to_be_visible()
    expect(visitor.part("slices")).to_have_text("9 of 9")
    page.get_by_role("slider", name="Centre slider").press("Home")
    expect(page.get_by_role("heading", name="Centre 21.5, final")).to_be_visible()
    moved = random_scan(f"{scan.name}-c21.5", columns=48, center=21.5)
    assert_shows(visitor, moved.reference[3])

    page.get_by_role("button", name="Re-run").click()
    expect(page.get_by_role("heading", level=1)).to_have_text(moved.name)
    farm.check(moved)
    page.get_by_role("link", name=scan.name, exact=True).click()
    expect(page.get_by_label("Earlier re-runs and sweeps").get_by_role("link")).to_have_count(2)


def test_a_sweep_of_another_setting_leads_to_a_rerun_with_the_chosen_value(farm, visitor):
    farm.run(scan := random_scan())
    sweep = {"row": 3, "setting": "tolerance", "values": [0.1, 0.01, 0.001]}
    assert farm.ask("PUT", f"{scan_path(scan.name)}/reruns/tolerances", json={"sweep": sweep}).ok
    page = visitor.open(farm, "tests/tolerances")
    page.get_by_role("slider", name="Tolerance slider").press("Home")
    expect(page.get_by_role("heading", name="Tolerance 0.1, final")).to_be_visible()
    page.get_by_role("button", name="Re-run").click()
    expect(page.get_by_role("heading", name="Row 3, final")).to_be_visible()
    farm.check(random_scan(f"{scan.name}-rerun", tolerance=0.1))


def test_figures_and_advice_that_the_page_has_never_heard_of_are_shown(farm, visitor):
    farm.run(scan := random_scan())
    report = farm.get(f"{scan_path(scan.name)}/report").json() | {"drift_um": 2.5, "advice": ["Move it by 3 mm."]}
    visitor.page.route("**/report", lambda route: route.fulfill(json=report))
    expect(visitor.open(farm, scan.name).get_by_label("Report")).to_contain_text(
        re.compile(r"Drift \(µm\)2.5.*Move it by 3 mm", re.DOTALL)
    )


def test_a_scan_whose_recipe_is_out_of_reach_shows_its_warnings_until_it_is_back(farm, visitor):
    farm.run(scan := random_scan())
    missing = {"unreachable": {"frames": 1, "slices": 0, "some": []}, "warnings": ["Mount the archive."]}
    status = farm.status(scan) | missing
    visitor.page.route(f"**{scan_path(scan.name)}", lambda route: route.fulfill(json=status))
    visitor.page.route("**/recipe", lambda route: route.fulfill(status=503, json=TAKING_OVER))
    expect(visitor.open(farm, scan.name).get_by_text("Mount the archive.")).to_be_visible()
    visitor.page.unroute("**/recipe")
    expect(visitor.part("state")).to_have_text("complete, out of reach")


def test_a_rerun_that_cannot_start_says_why(farm, visitor):
    farm.run(scan := random_scan())
    page = visitor.open(farm, scan.name)
    for name, reason in {"a/b": "no slash", "..": "no dot", scan.name.partition("/")[2]: "Choose another name"}.items():
        page.get_by_label("New name").fill(name)
        page.get_by_role("button", name="Re-run").click()
        expect(page.get_by_role("alert")).to_contain_text(reason)
    page.get_by_label("Step", exact=True).fill("0.01")
    page.get_by_role("button", name="Sweep").click()
    expect(page.get_by_text("Take larger steps")).to_be_visible()


def test_a_scan_that_stalls_is_cancelled_rerun_without_its_gaps_and_deleted(start_farm, visitor):
    farm, scan = start_farm(stall_after_s=1), random_scan()
    farm.open(scan)
    farm.send(scan, [slot for slot in scan.slots if slot not in [("projections", index) for index in (3, 4, 5, 9)]])
    page = visitor.open(farm, scan.name, token=farm.ask("PUT", "/v1/tokens/tests/page").json()["token"])
    expect(visitor.part("state")).to_have_text("stalled")
    expect(page.get_by_text("Missing: 4 projections (3–5, 9).")).to_be_visible()  # noqa: RUF001
    page.once("dialog", lambda dialog: dialog.accept())
    page.route("**/cancel", lambda route: route.fulfill(status=503, json=TAKING_OVER), times=3)
    page.get_by_role("button", name="Cancel scan").click()
    expect(visitor.part("state")).to_have_text("cancelled")
    assert farm.status(scan)["state"] == "cancelled"
    visitor.page.get_by_role("slider", name="Row slider").press("Home")
    expect(page.get_by_text("not final, and the scan is cancelled")).to_be_visible()

    page.get_by_role("button", name="Re-run").click()
    expect(page.get_by_text("INCOMPLETE: frames are missing")).to_be_visible()
    expect(visitor.part("state")).to_have_text("complete")
    assert farm.ask("DELETE", scan_path(f"{scan.name}-rerun")).ok
    expect(page.get_by_role("heading", name="This scan was deleted")).to_be_visible()
    expect(page.locator("canvas")).to_have_count(0)
    assert visitor.requests_during(1.5) == []


def test_a_rerun_is_asked_for_again_while_a_new_leader_admits_nothing(farm, visitor):
    farm.run(scan := random_scan())
    page = visitor.open(farm, scan.name)
    page.route("**/reruns/*", lambda route: route.fulfill(status=503, json=TAKING_OVER), times=3)
    page.get_by_role("button", name="Re-run").click()
    expect(page.get_by_role("heading", level=1)).to_have_text(f"{scan.name}-rerun")


def test_a_rerun_is_asked_for_again_after_a_round_that_outlasts_the_takeover(farm, visitor):
    farm.run(scan := random_scan())
    page = visitor.open(farm, scan.name)

    def refuse_late(route):
        page.evaluate("const now = performance.now.bind(performance); performance.now = () => now() + 6000; null")
        route.fulfill(status=503, json=TAKING_OVER)

    page.route("**/reruns/*", refuse_late, times=len(farm.endpoints))
    page.get_by_role("button", name="Re-run").click()
    expect(page.get_by_role("heading", level=1)).to_have_text(f"{scan.name}-rerun")


def test_turning_to_a_row_does_not_undo_leaving_the_scan(farm, visitor):
    farm.run(scan := random_scan())
    page = visitor.open(farm, scan.name)
    expect(visitor.part("state")).to_have_text("complete")
    # `pushState` sends no event, like a navigation whose event a busy browser has yet to deliver.
    page.get_by_role("slider", name="Row slider").evaluate("""slider => {
        slider.value = 0;
        slider.dispatchEvent(new Event("input"));
        history.pushState(null, "", "#/cluster");
    }""")
    page.evaluate("new Promise(done => setTimeout(done, 1000))")
    expect(page.get_by_role("heading", name="Row 0")).to_be_visible()
    assert page.url.endswith("#/cluster")


def test_previews_are_rationed_and_a_hidden_tab_asks_for_nothing(farm, visitor):
    farm.open(scan := random_scan(rows=64, angles=400, **SLOW))
    farm.send(scan, scan.slots[:70])
    page = visitor.open(farm, scan.name)
    expect(page.get_by_role("heading", name="Row 32, partial")).to_be_visible()
    visitor.urls.clear()
    began_ms = page.evaluate("performance.now()")
    for _ in range(30):
        page.get_by_role("slider", name="Row slider").press("ArrowLeft")
    expect(page.get_by_role("heading", name="Row 2, partial")).to_be_visible()
    elapsed_s = (page.evaluate("performance.now()") - began_ms) / 1000
    assert 1 <= sum("/previews/" in url for url in visitor.urls) <= 1 + 3 * elapsed_s

    # Headless Chromium never hides a tab by itself.
    hide = """hidden => {
        Object.defineProperty(document, "hidden", {value: hidden, configurable: true});
        document.dispatchEvent(new Event("visibilitychange"));
    }"""
    page.evaluate(hide, True)
    eventually(lambda: not visitor.requests_during(1.5), patience_s=8)
    expect(page.get_by_label("Health")).to_contain_text("does not say")  # An old verdict is none.
    farm.ask("POST", f"{scan_path(scan.name)}/cancel")
    page.evaluate(hide, False)
    expect(page.get_by_label("Health")).not_to_contain_text("does not say")
    expect(visitor.part("state")).to_have_text("cancelled")
    expect(page.get_by_text("the scan is cancelled. Here is projection 65")).to_be_visible()
    expect(visitor.part("sliceTitle")).to_have_text("Row 2")


def test_a_scan_without_a_centre_shows_the_one_used_and_stays_on_show_in_the_archive(start_farm, visitor, tmp_path):
    farm, scan = start_farm(archive_dir=tmp_path / "archive"), random_scan(columns=64, angles=90, center=None, **SLOW)
    farm.open(scan)
    farm.send(scan, scan.slots[:-1])
    page = visitor.open(farm, scan.name)
    farm.send(scan, scan.slots[-1:])
    farm.wait(scan)
    expect(page.get_by_label("Recipe")).to_contain_text(f"{farm.status(scan)['center']:g}, a guess")

    assert farm.ask("POST", f"{scan_path(scan.name)}/archive").ok
    expect(visitor.part("archive")).to_have_text("archived")
    page.reload()
    expect(page.get_by_role("heading", name="Row 5, final")).to_be_visible()
    assert_shows(visitor, farm.slice(scan.name, 5))


def test_a_half_acquisition_widens_once_its_centre_is_found(farm, visitor):
    scan, _ = half_acquisition()
    scan.settings |= SLOW
    farm.open(scan)
    page = visitor.open(farm, scan.name)
    expect(page.get_by_text("still to be found")).to_be_visible()
    farm.send(scan, scan.slots)
    farm.wait(scan)
    expect(page.get_by_label("Recipe")).to_contain_text(f"{farm.status(scan)['center']:g}, found")
    expect(page.get_by_text("164 \N{MULTIPLICATION SIGN} 164")).to_be_visible()
    expect(visitor.part("resolution")).to_have_text("full resolution")
    assert_shows(visitor, farm.slice(scan.name, 4))


def test_metadata_is_shown_as_text_and_hides_no_fact(farm, visitor):
    farm.open(scan := random_scan(metadata={"sample": "<b>rock</b>", "Filter": {"Al": 0.5}, "load": 0, "x" * 300: 1}))
    page = visitor.open(farm, scan.name)
    for text in "<b>rock</b>", '{"Al":0.5}', "shepp", re.compile(r"load:\s*0"):
        expect(visitor.part("facts")).to_contain_text(text)
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
