"""The web page shows a wrong picture, row or state."""

import io
import re
import socket
import threading

import numpy as np
from playwright.sync_api import expect

from tests.known_issues.expecting import by_chance, open_bug, the_bug
from tests.known_issues.test_answers import refused_for_lack_of_workers
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_half_acquisition import half_acquisition
from tests.system.test_loss import copies_of, settled
from tests.system.test_reruns import rerun
from tests.waiting import eventually
from tests.web.test_list import issue_token
from tests.web.test_scan import SLOW, assert_shows

SOON = {"timeout": 4000}
"""Longer than the page's slowest refresh."""


def running_half_acquisition(farm, group):
    scan, _ = half_acquisition()
    scan.name = f"{group}/running"
    scan.settings |= SLOW
    farm.open(scan)
    return scan


@open_bug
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
    with the_bug():
        assert_shows(visitor, image)


@open_bug
def test_the_row_and_the_contrast_stay_when_a_half_acquisition_widens(farm, visitor):
    scan = running_half_acquisition(farm, "widening")
    page = visitor.open(farm, scan.name)
    visitor.part("rowNumber").fill("7")
    visitor.set_grey_range(0, 0.5)
    expect(page).to_have_url(re.compile("row=7"))
    farm.send(scan, scan.slots)
    expect(visitor.part("sliceTitle")).to_contain_text("final")
    with the_bug():
        assert (visitor.part("rowNumber").input_value(), page.get_by_label("White").input_value()) == ("7", "0.5")


@open_bug
def test_the_list_does_not_show_a_lost_scan_in_green(start_farm, visitor):
    settled(farm := start_farm(), scan := random_scan())
    for copy in copies_of(farm, scan, ("projections.", "slices.")):
        copy.unlink()
    expect(visitor.open(farm).get_by_text("DATA LOST")).to_be_visible()
    with the_bug():
        expect(visitor.part("state")).not_to_have_attribute("data-tone", "good", **SOON)


@by_chance  # On a crowded machine, the page may give up before the half has come.
def test_an_answer_that_stops_half_way_does_not_freeze_the_list(farm, visitor):
    page = visitor.open(farm, token=issue_token(farm)[1])
    expect(page.get_by_text("No scans yet")).to_be_visible()
    with socket.create_server(("127.0.0.1", 0)) as server:
        callers, address = [], f"http://127.0.0.1:{server.getsockname()[1]}/"

        def answer_in_part():
            caller, _ = server.accept()
            caller.recv(65536)
            caller.sendall(b'HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n{"scans": [')
            callers.append(caller)

        threading.Thread(target=answer_in_part, daemon=True).start()
        with page.expect_response(lambda response: response.headers.get("content-length") == "99"):
            page.route("**/v1/scans?*", lambda route: route.continue_(url=address), times=1)
        with eventually(lambda: callers)[0]:
            asked_again = [url for url in visitor.requests_during(10) if "/v1/scans?" in url]
            with the_bug():
                assert asked_again or visitor.part("offline").is_visible()


@open_bug
def test_a_listed_refusal_says_whether_waiting_helps(start_farm, visitor):
    _, problem = refused_for_lack_of_workers(farm := start_farm(workers=1))
    refusals = visitor.open(farm).get_by_label("Refused scans")
    expect(refusals).to_contain_text(problem["detail"])
    with the_bug():
        expect(refusals).to_contain_text(re.compile("wait|again", re.IGNORECASE), **SOON)


@open_bug
def test_the_next_to_sign_in_starts_at_the_newest_scans(start_farm, visitor):
    farm = start_farm()
    group, token = issue_token(farm)
    for name in [f"{group}/mine", *(f"other/{number}" for number in range(50))]:
        farm.open(random_scan(name, deadline_s=3600))
        assert farm.ask("POST", f"{scan_path(name)}/cancel").ok
    page = visitor.open(farm)
    page.get_by_role("button", name="Older").click()
    expect(page.get_by_role("rowheader")).to_have_count(1)
    page.get_by_role("button", name="Sign out").click()
    page.get_by_label("Token").fill(token)
    page.keyboard.press("Enter")
    expect(visitor.part("who")).to_have_text(group)
    with the_bug():
        expect(page.get_by_role("row", name="mine")).to_be_visible(**SOON)


@open_bug
def test_the_recipe_names_the_rows_that_binned_slices_cover(farm, visitor):
    farm.run(scan := random_scan(rows=36))
    again = rerun(farm, scan, row_range=[11, 30], bin=3).json()
    assert again["rows"] == len(range(9, 30, 3))
    recipe = visitor.open(farm, again["name"]).get_by_label("Recipe")
    expect(recipe).to_contain_text("Detector rows")
    with the_bug():
        expect(recipe).to_contain_text("9 to 29", **SOON)


@open_bug
def test_a_cancelled_scan_shows_its_last_frame_in_place_of_the_partial_slice(farm, visitor):
    farm.open(scan := random_scan(**SLOW))
    farm.send(scan, scan.slots[:-1])
    visitor.open(farm, scan.name)
    expect(visitor.part("sliceTitle")).to_contain_text("partial")
    assert farm.ask("POST", f"{scan_path(scan.name)}/cancel").ok
    expect(visitor.part("state")).to_have_text("cancelled")
    with the_bug():
        expect(visitor.part("framePanel")).to_be_visible(**SOON)


@open_bug
def test_no_rerun_is_offered_once_the_original_is_deleted(farm, visitor):
    farm.run(scan := random_scan())
    again = random_scan(rerun(farm, scan, center=7).json()["name"])
    farm.wait(again)
    assert farm.ask("DELETE", scan_path(scan.name)).ok
    assert not rerun(farm, again, center=8).ok
    visitor.open(farm, again.name)
    expect(visitor.part("sliceTitle")).to_contain_text("final")
    with the_bug():
        expect(visitor.page.locator("[data-ref=rerunButton]:enabled:visible")).to_have_count(0, **SOON)


@open_bug
def test_a_list_that_never_loaded_is_given_no_age(farm, visitor):
    visitor.page.route("**/v1/scans?*", lambda route: route.abort())
    visitor.open(farm, token=issue_token(farm)[1])
    expect(visitor.part("who")).not_to_be_empty()
    visitor.requests_during(2)
    expect(visitor.part("offline")).to_contain_text("keeps trying")
    with the_bug():
        expect(visitor.part("offline")).not_to_contain_text("What you see is from", **SOON)
