"""The page shows the picture, row and state that it names, and says when its figures are old."""

import io
import re

import msgspec
import numpy as np
import psutil
import pytest
from playwright.sync_api import expect

from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.synthetic import SyntheticScan, as_half_acquisition, synthetic_settings
from tests.system.farm import scan_path
from tests.system.scans import Scan, random_scan
from tests.system.test_half_acquisition import half_acquisition
from tests.system.test_loss import copies_of, settled
from tests.system.test_refusals import BEYOND_ANY_DISK, refused_for_lack_of_workers
from tests.system.test_reruns import rerun
from tests.waiting import eventually
from tests.web.test_list import issue_token
from tests.web.test_scan import SLOW, assert_shows, slice_view

HALF_AN_ANSWER = """() => {
  const real = fetch;
  window.fetch = async (url, { signal }) => {
    [window.fetch, window.hasStopped] = [real, true];
    return new Response(new ReadableStream({ start(body) {
      body.enqueue(new TextEncoder().encode('{"scans": ['));
      signal.addEventListener("abort", () => body.error(signal.reason));
    } }));
  };
}"""


def running_half_acquisition(farm, group):
    scan, _ = half_acquisition()
    scan.name = f"{group}/running"
    scan.settings |= SLOW
    farm.open(scan)
    return scan


def test_a_half_acquisitions_partial_slice_is_shown_whole(farm, visitor):
    earlier, center = half_acquisition()
    earlier.name, earlier.settings["center"] = "partial/earlier", center  # Previews borrow its centre.
    farm.run(earlier)
    scan = running_half_acquisition(farm, "partial")
    farm.send(scan, scan.slots[:-1])

    def wide_preview():
        reply = farm.ask("GET", f"{scan_path(scan.name)}/previews/4")
        is_current = reply.ok and reply.headers["Slicefarm-Projections"] == "159"
        return is_current and len(image := np.load(io.BytesIO(reply.content))) > scan.settings["columns"] and [image]

    (image,) = eventually(wide_preview)
    visitor.open(farm, scan.name)
    expect(visitor.part("partialDetail")).to_have_text("159 of 160 projections")
    assert_shows(visitor, image)


def test_a_groups_first_half_acquisition_is_shown_about_its_own_centre_while_it_runs(farm, visitor):
    source = SyntheticScan(settings := as_half_acquisition(synthetic_settings(24, 256, 600)))
    frames = {kind: source.read_band(kind, range(settings.count(kind)), range(24)) for kind in FRAME_KINDS}
    farm.open(scan := Scan("first/running", msgspec.to_builtins(settings) | SLOW | {"center": None}, frames))
    farm.send(scan, scan.slots[:-200])
    visitor.open(farm, scan.name)
    expect(visitor.part("assumed")).to_contain_text("what the frames so far show")
    report = farm.get(f"{scan_path(scan.name)}/report").json()
    assert (report["findings"], report["center"]) == ([], pytest.approx(settings.center, abs=0.5))


def test_the_row_and_the_contrast_stay_when_a_half_acquisition_widens(farm, visitor):
    scan = running_half_acquisition(farm, "widening")
    page = visitor.open(farm, scan.name)
    visitor.part("rowNumber").fill("7")
    visitor.set_grey_range(0, 0.5)
    expect(page).to_have_url(re.compile("row=7"))
    farm.send(scan, scan.slots)
    expect(visitor.part("sliceTitle")).to_contain_text("final")
    assert (visitor.part("rowNumber").input_value(), page.get_by_label("White").input_value()) == ("7", "0.5")


def test_the_list_does_not_show_a_lost_scan_in_green(start_farm, visitor):
    settled(farm := start_farm(), scan := random_scan())
    for copy in copies_of(farm, scan, ("projections.", "slices.")):
        copy.unlink()
    expect(visitor.open(farm).get_by_text("DATA LOST")).to_be_visible()
    expect(visitor.part("state")).to_have_attribute("data-tone", "bad")
    expect(visitor.part("state")).to_have_text("complete, with losses")
    expect(visitor.part("frames")).to_have_text("4 of 16")
    expect(visitor.part("slices")).to_have_text("0 of 10")


@pytest.mark.parametrize(
    ("lost", "strip"),
    [
        (("projections.", "slices."), "RRRRRRRRRR"),
        (("projections.3.", "slices.2.", "slices.7."), "GGRGGGGRGG"),
        (("projections.", "slices.2."), "BBBBBBBBBB"),
    ],
)
def test_the_strip_shows_no_lost_row_in_green(start_farm, visitor, lost, strip):
    """A letter is a row's strongest channel, which is blue for grey."""
    settled(farm := start_farm(), scan := random_scan())
    for copy in copies_of(farm, scan, lost):
        copy.unlink()
    visitor.open(farm, scan.name)
    expect(visitor.part("state")).to_have_text("complete, with losses")
    channels = ["RGB".index(letter) for letter in strip]
    eventually(lambda: visitor.pixels(visitor.part("finalRows"))[0, :, :3].argmax(axis=1).tolist() == channels)


def test_a_tap_shows_the_value_of_its_pixel(farm, visitor):
    farm.run(scan := random_scan(rows=1))
    page = visitor.open(farm, scan.name)
    expect(visitor.part("sliceTitle")).to_have_text("Row 0, final")
    box, screen = slice_view(visitor).bounding_box(), page.context.new_cdp_session(page)
    for kind, fingers in (("touchStart", [{"x": box["x"] + 301, "y": box["y"] + 207}]), ("touchEnd", [])):
        screen.send("Input.dispatchTouchEvent", {"type": kind, "touchPoints": fingers})
    x, y = (int(at / box["width"] * len(scan.reference[0])) for at in (301, 207))
    expect(visitor.part("probe")).to_contain_text(f"x {x}, y {y}: ")
    assert float(visitor.part("probe").inner_text().split()[-1]) == pytest.approx(scan.reference[0][y, x], rel=1e-3)


def test_a_listed_refusal_says_whether_waiting_helps(start_farm, visitor):
    _, problem = refused_for_lack_of_workers(farm := start_farm(workers=1))
    refusals = visitor.open(farm).get_by_label("Refused scans")
    expect(refusals).to_contain_text(problem["detail"])
    expect(refusals).to_contain_text(f"Waiting may help: try again {problem['retry_after_s']} s after that time.")


@pytest.mark.parametrize("goes_back", [False, True])
def test_the_next_to_sign_in_starts_at_the_newest_scans(start_farm, visitor, goes_back):
    farm = start_farm()
    group, token = issue_token(farm)
    for name in [f"{group}/mine", *(f"other/{number}" for number in range(50))]:
        farm.open(random_scan(name, deadline_s=3600))
        assert farm.ask("POST", f"{scan_path(name)}/cancel").ok
    page = visitor.open(farm)
    page.get_by_role("button", name="Older").click()
    expect(page.get_by_role("rowheader")).to_have_count(1)
    if goes_back:
        page.get_by_role("rowheader").get_by_role("link").click()
        expect(visitor.part("facts")).to_be_visible()
    page.get_by_role("button", name="Sign out").click()
    page.get_by_label("Token").fill(token)
    page.keyboard.press("Enter")
    expect(visitor.part("who")).to_have_text(group)
    if goes_back:
        page.go_back()
    expect(page.get_by_role("row", name="mine")).to_be_visible()


def test_the_recipe_names_the_rows_that_binned_slices_cover(farm, visitor):
    farm.run(scan := random_scan(rows=36))
    again = rerun(farm, scan, row_range=[11, 30], bin=3).json()
    assert again["rows"] == len(range(9, 30, 3))
    recipe = visitor.open(farm, again["name"]).get_by_label("Recipe")
    expect(recipe).to_contain_text("Detector rows")
    expect(recipe).to_contain_text("9 to 29")


def test_a_cancelled_scan_shows_its_last_frame_in_place_of_the_partial_slice(farm, visitor):
    farm.open(scan := random_scan(**SLOW))
    farm.send(scan, scan.slots[:-1])
    visitor.open(farm, scan.name)
    expect(visitor.part("sliceTitle")).to_contain_text("partial")
    assert farm.ask("POST", f"{scan_path(scan.name)}/cancel").ok
    expect(visitor.part("state")).to_have_text("cancelled")
    expect(visitor.part("framePanel")).to_be_visible()
    expect(visitor.part("sliceTitle")).to_have_text("Row 5")


def test_no_rerun_is_offered_once_the_original_is_deleted(farm, visitor):
    farm.run(scan := random_scan())
    again = random_scan(rerun(farm, scan, center=7).json()["name"])
    farm.wait(again)
    assert farm.ask("DELETE", scan_path(scan.name)).ok
    assert not rerun(farm, again, center=8).ok
    visitor.open(farm, again.name)
    expect(visitor.part("rerunHint")).to_contain_text("its frames were deleted")
    expect(visitor.part("sliceTitle")).to_contain_text("final")
    expect(visitor.part("rerunButton")).to_be_disabled()


def test_a_list_that_never_loaded_is_given_no_age(farm, visitor):
    visitor.page.route("**/v1/scans?*", lambda route: route.abort())
    visitor.open(farm, token=issue_token(farm)[1])
    expect(visitor.part("who")).not_to_be_empty()
    visitor.requests_during(2)
    expect(visitor.part("offline")).to_contain_text("keeps trying")
    expect(visitor.part("offline")).not_to_contain_text("What you see is from")


def test_an_answer_that_stops_half_way_does_not_freeze_the_list(farm, visitor):
    group, token = issue_token(farm)
    page = visitor.open(farm, token=token)
    expect(page.get_by_text("No scans yet")).to_be_visible()
    page.evaluate(HALF_AN_ANSWER)
    eventually(lambda: page.evaluate("window.hasStopped"))
    farm.run(random_scan(f"{group}/later"))
    expect(page.get_by_role("row", name="later")).to_be_visible()


def test_a_scan_that_could_never_fit_is_told_not_to_wait_and_raises_no_warning(start_farm, visitor):
    farm, scan = start_farm(), random_scan()
    scan.settings |= BEYOND_ANY_DISK
    assert farm.declare(scan).status_code == 429
    page = visitor.open(farm)
    expect(page.get_by_label("Refused scans")).to_contain_text("Waiting will not help.")
    expect(page.get_by_label("Health")).to_contain_text("All is well.")


def test_the_list_has_the_refusals_that_the_verdict_points_to_and_counts_the_rest(start_farm, visitor):
    name, _ = refused_for_lack_of_workers(farm := start_farm(workers=1))
    for number in range(22):
        assert farm.ask("PUT", scan_path(f"other/{number}"), json={}).status_code == 422
    expect(visitor.open(farm).get_by_label("Refused scans")).to_contain_text(f"{name} was refused")
    expect(visitor.part("moreRefusals")).to_contain_text("And 3 more refusals.")


def test_stores_that_cannot_write_are_marked_until_they_can(start_farm, visitor):
    farm = start_farm()
    stores = {name: psutil.Process(farm.nodes[name]["pid"]) for name in ("store-0", "store-1")}
    page = visitor.open(farm, address="#/cluster")
    for most_bytes, verdict, state in ((1, "No frame can be saved", "failing"), (-1, "All is well", "healthy")):
        for store in stores.values():
            store.rlimit(psutil.RLIMIT_FSIZE, (most_bytes, psutil.RLIM_INFINITY))
        expect(page.get_by_label("Health")).to_contain_text(verdict, timeout=90_000)
        for name in stores:
            expect(visitor.part("stores").locator("> *").filter(has_text=name)).to_contain_text(state)


def test_a_new_leader_shows_no_node_as_down_that_it_still_awaits(start_farm, visitor):
    farm = start_farm()
    farm.kill("store-0")

    def first_answer_of_a_new_leader():
        farm.kill("coordinator-0")
        farm.restart("coordinator-0")
        cluster = farm.cluster()
        return "taking_over" in [alarm["code"] for alarm in cluster["health"]["alarms"]] and cluster

    cluster = eventually(first_answer_of_a_new_leader, patience_s=90)
    visitor.page.route("**/v1/cluster", lambda route: route.fulfill(json=cluster))  # That moment is made to last.
    visitor.page.route("**/v1/cluster/health", lambda route: route.fulfill(json=cluster["health"]))
    page = visitor.open(farm, address="#/cluster")
    expect(page.get_by_label("Health")).to_contain_text("has just taken over")
    expect(page.get_by_label("Roles")).not_to_contain_text("Down")
    expect(visitor.part("stores").locator("> *").filter(has_text="store-0")).to_contain_text("awaited")


def test_a_turn_is_seen_to_replace_a_pick(farm, visitor):
    farm.run(scan := random_scan(pick_projections=[1, 2, 3, 4]))
    page = visitor.open(farm, scan.name)
    turn, pick = (page.locator(f"[data-setting={name}]") for name in ("turn", "pick_projections"))
    page.locator("details").filter(has=turn).locator("summary").click()
    expect(pick).not_to_have_value("")
    turn.fill("0")
    expect(pick).to_have_value("")
    page.get_by_role("button", name="Re-run").click()
    expect(page.get_by_text("re-run of")).to_be_visible()
    settings = farm.get(f"{scan_path(scan.name)}-rerun/recipe").json()["settings"]
    assert (settings["turn"], settings["pick_projections"]) == (0, [])
