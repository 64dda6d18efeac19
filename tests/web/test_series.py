"""The page describes and redoes what is on show, above all in a series.

A test first waits for something that is drawn with what it checks, so that the check itself need not wait.
"""

import re
from urllib.parse import unquote

import numpy as np
import pytest
from playwright.sync_api import expect

from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_reruns import rerun
from tests.system.test_series import begin, finish, random_series, send, volume
from tests.waiting import eventually
from tests.web.test_stalled_series import press, show, stalled
from tests.web.visitor import retype


def complete(farm, series):
    begin(farm, series)
    send(farm, series, range(count := len(series.frames["projections"])))
    assert finish(farm, series, count).ok
    farm.wait(series)
    return series


def made_by(page, button):
    """The name of the scan that the button makes, once the page has turned to it."""
    reply = press(page, button)
    assert reply.ok
    name = f"tests/{unquote(reply.url.rpartition('/')[2])}"
    expect(page.get_by_role("heading", level=1)).to_have_text(name)
    return name


def completed(farm, name):
    eventually(lambda: farm.get(scan_path(name)).json()["state"] == "complete", patience_s=120)
    return farm.get(scan_path(name)).json()


def swept(page):
    """Of three centres, with the scan's own in the middle."""
    page.get_by_label("± columns").fill("0.5")
    return made_by(page, "Sweep")


def test_a_volumes_warning_is_shown(farm, visitor):
    series = random_series(48)
    series.frames["projections"][12:24] = 0
    warning = farm.status(volume(complete(farm, series), 1))["warnings"][0]
    page = show(visitor, farm, series, 1)
    assert f"Volume 1: {warning}" in page.get_by_role("main").inner_text()
    expect(page.get_by_label("Report")).to_contain_text("of volume 0")


@pytest.mark.parametrize("gap", [None, 17])
def test_the_rerun_that_is_advised_for_a_stalled_series_awaits_no_more_frames(start_farm, visitor, gap):
    series = stalled(farm := start_farm(stall_after_s=1), [index for index in range(30) if index != gap])
    status = completed(farm, made_by(show(visitor, farm, series, 0), "Re-run"))
    assert status["volumes"] == status["final_volumes"] == 2


def test_a_rerun_that_follows_a_stalled_series_says_what_it_waits_for(start_farm, visitor):
    series = stalled(farm := start_farm(stall_after_s=1), range(30))
    page = visitor.open(farm, rerun(farm, series).json()["name"])
    expect(page.get_by_label("Warnings")).to_contain_text(f"It waits for frames of '{series.name}'")
    expect(visitor.part("left")).to_have_text("\N{EN DASH}")


def test_a_sweep_of_a_stalled_series_counts_only_frames_that_came_and_its_rerun_ends(start_farm, visitor):
    series = stalled(farm := start_farm(stall_after_s=1), range(30))
    assert completed(farm, swept(page := show(visitor, farm, series, 1)))["saved_frames"] == 34
    expect(visitor.part("frames")).to_contain_text("34 of")
    assert completed(farm, made_by(page, "Re-run"))["final_volumes"] == 2


def test_a_volume_that_is_out_of_reach_says_so_in_the_status_that_colours_its_rows(start_farm, visitor):
    series = complete(farm := start_farm(stores=2), random_series(48))
    eventually(lambda: not farm.cluster()["audits_pending"])
    farm.status(volume(series, 0))
    farm.kill("store-0")
    farm.kill("store-1")
    eventually(lambda: (farm.status(series)["unreachable"] or {}).get("slices"), patience_s=60)
    statuses = [farm.status(volume(series, number)) for number in range(4)]
    shares = [status["unreachable"] for status in statuses if status["unreachable"]]
    assert shares
    assert all({*share["some"]} <= {"slices/0", "slices/1", "slices/2"} for share in shares)
    page = visitor.open(farm, series.name, f"?volume={next(it['volume'] for it in statuses if it['unreachable'])}")
    rows, read = page.get_by_title("Green rows"), "it => [...it.getContext('2d').getImageData(0, 0, it.width, 1).data]"
    eventually(lambda: {0xE5, 0x87} & {*rows.evaluate(read)[::4]})  # The red in a row that is absent, or unknown.


def test_a_sweep_is_of_the_volume_on_show(farm, visitor):
    series = complete(farm, random_series(48))
    sweep = swept(show(visitor, farm, series, 2))
    completed(farm, sweep)
    image = farm.slice(sweep, 1)
    [source] = (number for number in range(4) if np.allclose(image, volume(series, number).reference[1], atol=1e-3))
    assert source == 2
    expect(visitor.part("originKind")).to_have_text("row 1, from projection 24, of")


def typed_while_answers_are_held(visitor, farm, series):
    """The page shows volume 1. Then 2 is typed without Enter, and nothing that the page asks about it is answered."""
    page = show(visitor, farm, series, 1)
    page.route(re.compile(r"/volumes/2$"), lambda _: None)
    retype(visitor.part("timeNumber"), "2")
    return page


def test_a_link_is_of_the_volume_that_was_just_typed(farm, visitor):
    page = typed_while_answers_are_held(visitor, farm, complete(farm, random_series(48)))
    with page.expect_request(re.compile("/links$")) as asked:
        page.get_by_role("button", name="Make a link").click()
    assert asked.value.url.endswith("/volumes/2/links")
    expect(visitor.part("linkNote")).to_contain_text("can read volume 2")


def test_a_sweep_is_of_the_volume_that_was_just_typed(farm, visitor):
    page = typed_while_answers_are_held(visitor, farm, complete(farm, random_series(48)))
    assert "-v2-" in made_by(page, "Sweep")
    expect(visitor.part("originKind")).to_have_text("row 1, from projection 24, of")


@pytest.mark.parametrize("windows", [{}, {"first_projection": 12, "volumes": 2}])
def test_a_rerun_from_a_sweep_of_one_volume_has_every_volume_again(farm, visitor, windows):
    series = complete(farm, random_series(48))
    part = completed(farm, rerun(farm, series, **windows).json()["name"])
    page = visitor.open(farm, part["name"], "?volume=1")
    expect(page.get_by_role("button", name="Sweep row 1 of volume 1")).to_be_visible()
    swept(page)
    if windows:
        page.get_by_label("The slice", exact=True).press("PageUp")
        page.get_by_label("The slice", exact=True).press("PageDown")
        expect(page).to_have_url(re.compile("row=1"))
    else:
        page.goto(page.url.partition("?")[0])  # As from the list.
    page.reload()
    again = completed(farm, made_by(page, "Re-run"))
    assert again["volumes"] == part["volumes"]
    assert np.allclose(*(farm.slice(f"{each['name']}/volumes/0", 1) for each in (again, part)), atol=1e-3)


def test_a_long_narrow_scan_without_a_centre_gets_cuts_while_it_runs(start_farm, visitor):
    farm = start_farm(stall_after_s=600)
    farm.open(scan := random_scan(rows=4, columns=64, angles=3000, center=None, fps=70))
    farm.send(scan, scan.slots[:4])
    send(farm, scan, range(740))  # Just under the quarter from which there are cuts.
    page = visitor.open(farm, scan.name)
    expect(visitor.part("partialDetail").first).to_contain_text("projections")
    send(farm, scan, range(740, 1500))
    expect(visitor.part("frames")).to_have_text("1,504 of 3,004")
    expect(page.get_by_text("from 4 of 4 rows")).to_be_visible(timeout=10_000)


def test_a_series_that_ended_before_its_first_volume_has_a_page(farm, visitor):
    series = complete(farm, random_series(8))
    heading = visitor.open(farm, series.name).get_by_role("heading", level=1)
    expect(heading).to_have_text(re.compile(f"{series.name}|cannot be shown|no volume"))
    assert heading.inner_text() == "This series has no volume"


def test_a_rerun_from_a_sweep_keeps_the_rows_of_the_rerun_that_was_swept(farm, visitor):
    farm.run(scan := random_scan())
    part = rerun(farm, scan, row_range=[6, 8]).json()["name"]
    swept(page := visitor.open(farm, part))
    status = farm.get(scan_path(made_by(page, "Re-run"))).json()
    assert status["rows"] == 2


def test_an_address_beyond_the_last_volume_gives_the_number_of_the_one_on_show(farm, visitor):
    page = visitor.open(farm, complete(farm, random_series(48)).name, "?volume=999")
    expect(page.get_by_role("heading", name="Row 1 of volume 3, final")).to_be_visible()
    assert visitor.part("timeNumber").input_value() == "3"


def test_a_volumes_own_name_opens_it(farm, visitor):
    series = complete(farm, random_series(48))
    heading = visitor.open(farm, series.name, "/volumes/2").get_by_role("heading", level=1)
    expect(heading).to_have_text(re.compile(f"{series.name}|No such scan"))
    assert "Volume 2" in visitor.page.get_by_role("main").inner_text()
