"""Judging a scan on its page, and doing it again."""

import io
import re
import signal
import uuid

import numpy as np
import pytest
from playwright.sync_api import expect

from slicefarm.model.processing import SETTINGS
from tests.system.farm import scan_path
from tests.system.scans import Scan, random_scan
from tests.web.visitor import IN_BOTH_RIGS, retype

pytestmark = IN_BOTH_RIGS


def rerun(farm, scan, name, **asked):
    assert farm.ask("PUT", f"{scan_path(scan.name)}/reruns/{name}", json=asked).status_code == 201
    return f"tests/{name}"


def test_a_rerun_that_would_do_nothing_or_the_wrong_thing_says_so(site, visitor):
    site.run(scan := random_scan())
    for worker in ("worker-0", "worker-1"):  # Or the re-run might end before it is cancelled.
        site.signal(worker, signal.SIGSTOP)
    cancelled = rerun(site, scan, "given-up", center=scan.settings["center"])
    assert site.ask("POST", f"{scan_path(cancelled)}/cancel").json()["state"] == "cancelled"
    for worker in ("worker-0", "worker-1"):
        site.signal(worker, signal.SIGCONT)
    page = visitor.open(site, cancelled)
    page.get_by_label("New name").fill("given-up")
    page.get_by_role("button", name="Re-run").click()
    expect(page.get_by_role("alert")).to_have_text("“given-up” is the name of a cancelled re-run. Choose another name.")

    page.get_by_label("New name").fill("without-a-centre")
    retype(center := page.get_by_role("spinbutton", name="Centre", exact=True), "")
    page.get_by_role("button", name="Re-run").click()
    expect(center).to_be_focused()
    assert site.ask("GET", scan_path("tests/without-a-centre")).status_code == 404


def test_a_centre_that_was_not_found_is_called_a_guess(site, visitor):
    scan = random_scan(center=None)
    scan.frames["projections"][:] = scan.frames["flats"][0] = scan.frames["flats"][1]
    site.open(scan)
    site.send(scan, scan.slots)
    page = visitor.open(site, scan.name)
    expect(page.get_by_label("Warnings")).to_contain_text("No centre was found")
    expect(page.get_by_label("Recipe")).to_contain_text("11.5, a guess")


def test_contrast_steps_finely_and_is_never_left_empty(site, visitor):
    site.run(scan := random_scan())
    page = visitor.open(site, scan.name)
    expect(page.get_by_role("heading", name="Row 5, final")).to_be_visible()
    black, white = page.get_by_label("Black"), page.get_by_label("White")
    low, high = float(black.input_value()), float(white.input_value())
    black.press("ArrowUp")
    raised = black.input_value()
    assert 0 < float(raised) - low <= (high - low) / 10
    retype(black, "")
    expect(black).to_have_value("")
    white.focus()
    expect(black).to_have_value(raised)


def test_a_sweep_keeps_the_view_and_reruns_are_listed_newest_first(site, visitor):
    site.run(scan := random_scan(columns=301, pixel_size_um=2))
    for name in "bca":
        rerun(site, scan, name, row_range=[0, 1])
    page = visitor.open(site, scan.name)
    expect(page.get_by_label("Earlier re-runs and sweeps").get_by_role("link")).to_have_text(["a", "c", "b"])
    expect(bar := page.get_by_title("Scale")).to_have_text("100 µm")
    view = page.get_by_role("application", name="The slice")
    assert bar.bounding_box()["width"] == pytest.approx(view.bounding_box()["width"] * 50 / 301, abs=1)
    for key in ("+", "+", "ArrowLeft", "ArrowLeft", "ArrowDown"):
        view.press(key)

    def middle():
        view.hover()
        return [int(place) for place in re.match(r"x (\d+), y (\d+)", visitor.part("probe").inner_text()).groups()]

    before = middle()
    assert before == pytest.approx([135, 158], abs=1)
    retype(page.get_by_label("± columns"), "1")
    page.get_by_role("button", name="Sweep row 5").click()
    expect(page.get_by_role("heading", name="Centre 150.2, final")).to_be_visible()
    expect(visitor.part("slices")).to_have_text("5 of 5")
    expect(bar).to_have_text("20 µm")
    assert middle() == pytest.approx(before, abs=1)


def test_a_scan_that_has_stopped_shows_its_last_frame_and_offers_a_row(site, visitor):
    site.open(scan := random_scan())
    site.send(scan, scan.slots[:-3])
    site.wait(scan, "stalled")  # A page that came sooner would keep its preview.
    page = visitor.open(site, scan.name)
    for state in ("stalled", "cancelled"):
        expect(page.get_by_text(f"the scan is {state}. Here is projection 8")).to_be_visible()
        shown = visitor.pixels(page.get_by_label("The last frame"))[..., 0]
        assert np.corrcoef(shown.ravel(), scan.frames["projections"][8].ravel())[0, 1] > 0.999
        site.ask("POST", f"{scan_path(scan.name)}/cancel")
    page.get_by_role("button", name="Reconstruct row 5").click()
    expect(page.get_by_role("heading", name="Row 0, final")).to_be_visible()
    expect(page.get_by_text("INCOMPLETE: frames are missing")).to_be_visible()
    expect(page.get_by_label("Recipe")).to_contain_text("Detector rows5 to 5")
    expect(page.get_by_title("Scale")).to_have_text("2 pixels")


def test_a_scan_without_a_centre_or_flats_has_a_slice_and_cuts_that_say_what_they_assume(site, visitor):
    name = f"{uuid.uuid4().hex}/first"  # An earlier scan of its group would lend what it lacks.
    site.open(scan := random_scan(name, rows=300, columns=130, angles=24, center=None, fps=0.01))
    site.send(scan, scan.slots[4:-4])
    page = visitor.open(site, scan.name)
    expect(page.get_by_label("Slice", exact=True)).to_contain_text(re.compile("The centre, 64.5, is.*no flats yet"))
    # Each row is a preview, and those get only a share of the workers' time.
    expect(visitor.part("cutsDetail")).to_contain_text("from 60 of 300 rows, reduced 3", timeout=120_000)
    expect(page.get_by_label("Vertical cuts")).to_contain_text("no flats yet")
    cut = visitor.pixels(page.get_by_label("The cut along x"))
    assert cut.shape == (256, 44, 4) and cut[..., 3].all() and cut[..., 0].std() > 10
    site.send(scan, scan.slots)
    expect(page.get_by_text("PARTIAL", exact=True).locator("visible=true")).to_have_count(0)
    expect(page.get_by_text("no flats yet")).to_have_count(0)


def test_the_cuts_ask_at_once_for_rows_of_the_overview_that_were_late(site, visitor):
    site.open(scan := random_scan(rows=300, columns=130, angles=24, fps=0.01))
    site.send(scan, scan.slots[:-4])
    rows = [{"row": row, "partial": False} for row in range(200)]  # After so many, the page rests for 100 s.
    visitor.page.route(
        "**/overview?*", lambda route: route.fulfill(json={"rows": rows, "missing_rows": [200]}), times=1
    )
    visitor.open(site, scan.name)
    expect(visitor.part("cutsDetail")).to_contain_text("of 300 rows")


def test_the_cuts_gather_an_overview_whose_first_rows_expire_before_its_last_come(site, visitor):
    site.open(scan := random_scan(rows=6, columns=32, angles=24, fps=0.01))
    site.send(scan, scan.slots[:-4])
    np.save(picture := io.BytesIO(), np.eye(32, dtype="<f4"))
    turns, fetched = iter(range(6)), []

    def one_row(route):
        row, url = next(turns), route.request.url.partition("/overview")[0] + "/picture"
        rows = [{"row": row, "partial": True, "projections": 20, "url": url}]
        route.fulfill(json={"rows": rows, "missing_rows": sorted({*range(6)} - {row}), "assumed": []})

    visitor.page.route("**/overview?*", one_row, times=6)
    visitor.page.route("**/picture", lambda route: fetched.append(route) or route.fulfill(body=picture.getvalue()))
    visitor.open(site, scan.name)
    expect(visitor.part("cutsDetail")).to_contain_text("from 6 of 6 rows")
    assert len(fetched) == 6


def test_the_form_has_every_setting_and_the_page_all_of_the_report(site, visitor):
    scan = random_scan(angles=40)
    scan.frames["flats"] //= 5  # The projections are then brighter than the open beam.
    site.run(scan)
    report = site.get(f"{scan_path(scan.name)}/report").json()
    page = visitor.open(site, scan.name, "?row=2")
    expect(page.get_by_label("Report")).to_contain_text(f"40 projections of {len(report['rows'])} rows")
    assert report["findings"]
    for finding in report["findings"]:
        expect(page.get_by_label("Report")).to_contain_text(finding["detail"])
        expect(page.get_by_text(finding["detail"])).to_have_count(1)

    form = page.get_by_role("form", name="Re-run")
    expect(form.locator("input, select")).to_have_count(len(SETTINGS) + 1)
    for panel in form.locator("summary").all():
        panel.click()
    form.get_by_label("Filter").select_option("hann")
    form.get_by_label("Remove rings").check()
    retype(form.get_by_label("Tolerance"), "0")
    form.get_by_label("Skip projections").fill("9-7")
    form.get_by_role("button", name="Re-run").click()
    expect(page.get_by_role("alert")).to_contain_text("Skip projections takes numbers and rising runs")
    form.get_by_label("Skip projections").fill("3, 7-9")
    form.get_by_role("button", name="Re-run").click()
    expect(page.get_by_label("Recipe")).to_contain_text("Skip projections3, 7\N{EN DASH}9")
    expect(page.get_by_role("heading", name="Row 2, final")).to_be_visible()
    changes = {"filter": "hann", "remove_rings": True, "tolerance": 0, "skip_projections": [3, 7, 8, 9]}
    asked = site.get(f"{scan_path(scan.name)}-rerun/recipe").json()["origin"]["asked"]
    assert asked == changes
    site.check(Scan(f"{scan.name}-rerun", scan.settings | changes, scan.frames))


def opened_form(site, visitor, name):
    form = visitor.open(site, name).get_by_role("form", name="Re-run")
    expect(form.get_by_label("New name")).not_to_have_value("")
    for panel in form.locator("summary").all():
        panel.click()
    return form


def sent(site, visitor, form):
    """The recipe of the re-run that the form starts."""
    name = form.get_by_label("New name").input_value()
    form.get_by_role("button", name="Re-run").click()
    expect(visitor.page.get_by_role("heading", level=1)).to_have_text(f"tests/{name}")
    return site.get(f"{scan_path(f'tests/{name}')}/recipe").json()


def test_the_form_counts_frames_as_the_original_does(site, visitor):
    site.open(scan := random_scan(angles=40, skip_projections=[20, 21], pick_projections=list(range(36))))
    site.send(scan, [slot for slot in scan.slots if slot[0] != "projections" or slot[1] not in range(5, 10)])
    site.ask("POST", f"{scan_path(scan.name)}/cancel")
    form = opened_form(site, visitor, rerun(site, scan, f"{scan.name[6:]}-part", incomplete=True))
    expect(form.get_by_label("Skip projections")).to_have_value("20\N{EN DASH}21")
    expect(visitor.page.get_by_label("Recipe")).to_contain_text("Skip projections20\N{EN DASH}21")
    form.get_by_label("Skip projections").fill("20-21, 30")
    made = sent(site, visitor, form)["settings"]
    used = {made["angles_deg"][k] for k in made["pick_projections"] if k not in made["skip_projections"]}
    assert used == {scan.settings["angles_deg"][k] for k in range(36) if k not in (*range(5, 10), 20, 21, 30)}


def test_the_form_leaves_a_centre_that_was_not_touched_as_it_is(site, visitor):
    doubt = "It is a guess. Check it with a sweep."
    site.run(scan := random_scan(center=11.12345, notes=[doubt]))
    form = opened_form(site, visitor, scan.name)
    form.get_by_label("Filter").select_option("hann")
    made = sent(site, visitor, form)
    assert made["settings"]["center"] == 11.12345
    assert doubt in made["warnings"]


def test_the_form_shows_that_rings_are_removed(site, visitor):
    site.run(scan := random_scan())
    off = rerun(site, scan, f"{scan.name[6:]}-off", remove_rings=False)
    assert site.ask("PUT", f"{scan_path(off)}/reruns/{scan.name[6:]}-on", json={"ring_strength": 3}).status_code == 201
    expect(opened_form(site, visitor, f"{scan.name}-on").get_by_label("Remove rings")).to_be_checked()
