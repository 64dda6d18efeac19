"""The page acts on the volume, the row and the value that it shows."""

import json

import numpy as np
import pytest
from playwright.sync_api import expect

from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_series import begin, random_series, send
from tests.waiting import eventually
from tests.web.test_redoing import rerun
from tests.web.test_series import completed, made_by, swept
from tests.web.test_stalled_series import show, stalled
from tests.web.visitor import retype


def recipe_of(farm, name):
    return farm.get(f"{scan_path(name)}/recipe").json()


def setting(page, name):
    field = page.locator(f"[data-setting={name}]")
    field.evaluate("field => (field.closest('details').open = true)")
    return field


@pytest.mark.parametrize("enter", [False, True])
def test_a_volume_that_is_typed_counts_although_the_box_said_so_before(farm, visitor, enter):
    begin(farm, series := random_series(60))
    send(farm, series, range(24))
    page, box = visitor.open(farm, series.name), visitor.part("timeNumber")
    expect(box).to_have_value("1")
    box.focus()
    send(farm, series, range(24, 48))
    expect(page.get_by_label("Recipe")).to_contain_text("Volume 3")
    expect(box).to_have_value("3")
    retype(box, "1")
    for key in ["Enter"] * enter:
        box.press(key)
    with page.expect_request(lambda request: request.url.endswith("/links")) as asked:
        visitor.part("linkForm").get_by_role("button").click()
    assert asked.value.url.endswith("/volumes/1/links")


def half_a_helix(farm, rise, sent=range(120), **settings):
    """It has 64 slices."""
    scan = random_scan(rows=24, angles=240, angles_deg=[4.5 * k for k in range(240)], helical_rows_per_turn=rise)
    scan.settings |= settings
    farm.open(scan)
    farm.send(scan, [slot for slot in scan.slots if slot[0] != "projections" or slot[1] in sent])
    return scan


def cancel(farm, scan):
    assert farm.ask("POST", f"{scan_path(scan.name)}/cancel").ok


@pytest.mark.parametrize(
    ("rise", "sent", "seen", "unseen"),
    [(20, range(120), 50, 10), (-20, range(120), 10, 50), (20, range(80, 240), 10, 60)],
)
def test_a_row_of_a_helix_that_stopped_short_is_made_at_its_own_height(farm, visitor, rise, sent, seen, unseen):
    cancel(farm, scan := half_a_helix(farm, rise, sent))
    page = visitor.open(farm, scan.name, f"?row={unseen}")
    page.get_by_role("button", name=f"Reconstruct row {unseen}").click()
    expect(visitor.part("rowError")).to_contain_text(f"Row {unseen} was in view for under half a turn")
    visitor.part("rowSlider").fill(str(seen))
    made = recipe_of(farm, made_by(page, f"Reconstruct row {seen}"))
    risen = rise * 4.5 * sent[0] / 360
    assert made["helical_first_row"] - risen == recipe_of(farm, scan.name)["helical_first_row"] + seen
    expect(page.get_by_label("Recipe")).to_contain_text("Rows of the volume")


def test_a_row_of_a_helix_that_has_not_been_in_view_has_no_preview(farm, visitor):
    scan = half_a_helix(farm, 20)
    page = visitor.open(farm, scan.name, "?row=50")
    expect(page.get_by_role("heading", name="Row 50, partial")).to_be_visible()
    for _ in range(3):
        assert farm.ask("GET", f"{scan_path(scan.name)}/previews/2").json()["code"] == "no_preview"
    visitor.part("rowSlider").fill("2")
    expect(page.get_by_text("No preview yet")).to_be_visible()
    cancel(farm, scan)


@pytest.mark.parametrize("then", ["Re-run", "Sweep"])
def test_the_value_on_show_of_a_coefficients_sweep_is_passed_on(farm, visitor, then):
    farm.run(scan := random_scan())
    sweep = {"row": 4, "setting": "beam_hardening.2", "values": [0, 0.2, 0.4]}
    completed(farm, name := rerun(farm, scan, f"{scan.name[-8:]}-swept", sweep=sweep))
    page = visitor.open(farm, name)
    expect(visitor.part("rowNumber")).to_have_value("0.2")
    visitor.part("rowSlider").fill("2")
    expect(page.get_by_label("Recipe")).to_contain_text("[1,0.4]")
    made = made_by(page, then) if then == "Re-run" else swept(page)
    assert recipe_of(farm, made)["settings"]["beam_hardening"] == [1, 0.4]
    assert completed(farm, made)["rows"] == (scan.rows if then == "Re-run" else 11)


def test_one_volumes_frame_does_not_stand_in_for_anothers(start_farm, visitor):
    series = stalled(farm := start_farm(stall_after_s=1), [index for index in range(48) if index not in (5, 17)])
    page = show(visitor, farm, series, 0)
    expect(page.get_by_label("The last frame")).to_be_visible()
    visitor.part("timeSlider").fill("1")
    expect(page.get_by_role("heading", name="of volume 1")).to_be_visible()
    expect(page.get_by_label("The last frame")).to_be_hidden()


def test_an_incomplete_reruns_form_has_every_projections_shift(farm, visitor):
    scan = random_scan(shifts_px=(shifts := (np.arange(24).reshape(12, 2) / 100).tolist()))
    farm.open(scan)
    farm.send(scan, [slot for slot in scan.slots if slot != ("projections", 3)])
    cancel(farm, scan)
    page = visitor.open(farm, rerun(farm, scan, f"{scan.name[-8:]}-short", incomplete=True))
    field = setting(page, "shifts_px")
    assert json.loads(field.input_value()) == shifts
    field.fill(json.dumps([[0.5, 0], *shifts[1:]]))
    assert recipe_of(farm, made_by(page, "Re-run"))["settings"]["shifts_px"] == [[0.5, 0], *shifts[1:3], *shifts[4:]]


def test_the_form_takes_coefficients_as_the_flag_does_and_shows_what_a_ring_method_turns_on(farm, visitor):
    farm.run(scan := random_scan())
    page = visitor.open(farm, scan.name)
    setting(page, "beam_hardening").fill("1,0.1")
    setting(page, "ring_method").select_option("sorting")
    expect(box := setting(page, "remove_rings")).to_be_checked()
    box.uncheck()
    expect(setting(page, "ring_method")).to_have_value("")
    made = recipe_of(farm, made_by(page, "Re-run"))["settings"]
    assert (made["beam_hardening"], made["remove_rings"]) == ([1, 0.1], False)


def test_nothing_is_cut_off_or_covered_and_cancelling_keeps_the_focus(farm, visitor):
    farm.open(scan := random_scan(columns=2048, rows=2, center=1023.25))
    farm.send(scan, scan.slots[:-1])
    visitor.page.set_viewport_size({"width": 1280, "height": 800})
    page = visitor.open(farm, scan.name)
    page.on("dialog", lambda dialog: dialog.accept())
    visitor.part("cancel").press("Enter")
    expect(visitor.part("state")).to_be_focused()
    assert visitor.part("sweepMiddle").evaluate("box => box.scrollWidth <= box.clientWidth")
    eventually(lambda: farm.status(scan)["state"] == "cancelled")
    completed(farm, made_by(page, "Re-run"))
    expect(visitor.part("incompleteMark")).to_be_visible()
    visitor.part("canvas").first.hover()
    expect(probe := page.locator(".probe")).not_to_be_empty()
    value, mark = probe.bounding_box(), visitor.part("incompleteMark").bounding_box()
    assert value["y"] + value["height"] <= mark["y"]
