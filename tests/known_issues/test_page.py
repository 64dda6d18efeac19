"""The web page misdescribes series, and redoes other things than those on show.

A test first waits for something that is drawn with what it checks, so that the check itself need not wait.
"""

import re
from urllib.parse import unquote

import numpy as np
from playwright.sync_api import expect

from tests.known_issues.expecting import open_bug, the_bug
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_reruns import rerun
from tests.system.test_series import begin, finish, random_series, send, volume
from tests.waiting import eventually
from tests.web.test_stalled_series import press, show, stalled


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


def swept(page):
    """Of three centres, with the scan's own in the middle."""
    page.get_by_label("± columns").fill("0.5")
    return made_by(page, "Sweep")


@open_bug
def test_a_volumes_warning_is_shown(farm, visitor):
    series = random_series(48)
    series.frames["projections"][12:24] = 0
    warning = farm.status(volume(complete(farm, series), 1))["warnings"][0]
    page = show(visitor, farm, series, 1)
    with the_bug():
        assert warning in page.get_by_role("main").inner_text()


@open_bug
def test_the_rerun_that_is_advised_for_a_stalled_series_awaits_no_more_frames(start_farm, visitor):
    series = stalled(farm := start_farm(stall_after_s=1), range(30))
    page = show(visitor, farm, series, 0)
    if "finish" not in page.get_by_label("Warnings").inner_text().lower():
        status = farm.get(scan_path(made_by(page, "Re-run"))).json()
        with the_bug():
            assert status["volumes"] == 2


@open_bug
def test_a_volume_that_is_out_of_reach_says_so_in_the_status_that_colours_its_rows(start_farm):
    series = complete(farm := start_farm(stores=2), random_series(48))
    eventually(lambda: not farm.cluster()["audits_pending"])
    farm.status(volume(series, 0))
    farm.kill("store-0")
    farm.kill("store-1")
    eventually(lambda: farm.status(series)["unreachable"], patience_s=60)
    statuses = [farm.status(volume(series, number)) for number in range(4)]
    with the_bug():
        assert any(status["unreachable"] for status in statuses)


@open_bug
def test_a_sweep_is_of_the_volume_on_show(farm, visitor):
    series = complete(farm, random_series(48))
    sweep = swept(show(visitor, farm, series, 2))
    eventually(lambda: farm.get(scan_path(sweep)).json()["state"] == "complete", patience_s=120)
    image = farm.slice(sweep, 1)
    [source] = (number for number in range(4) if np.allclose(image, volume(series, number).reference[1], atol=1e-3))
    with the_bug():
        assert source == 2


@open_bug
def test_a_long_narrow_scan_without_a_centre_gets_cuts_while_it_runs(start_farm, visitor):
    farm = start_farm(stall_after_s=600)
    farm.open(scan := random_scan(rows=4, columns=64, angles=3000, center=None, fps=70))
    farm.send(scan, scan.slots[:4])
    send(farm, scan, range(740))  # Just under the quarter from which there are cuts.
    page = visitor.open(farm, scan.name)
    expect(visitor.part("partialDetail").first).to_contain_text("projections")
    send(farm, scan, range(740, 1500))
    expect(visitor.part("frames")).to_have_text("1,504 of 3,004")
    with the_bug():
        expect(page.get_by_text("from 4 of 4 rows")).to_be_visible(timeout=10_000)


@open_bug
def test_a_series_that_ended_before_its_first_volume_has_a_page(farm, visitor):
    series = complete(farm, random_series(8))
    heading = visitor.open(farm, series.name).get_by_role("heading", level=1)
    expect(heading).to_have_text(re.compile(f"{series.name}|cannot be shown|no volume"))
    with the_bug():
        assert "cannot be shown" not in heading.inner_text()


@open_bug
def test_a_rerun_from_a_sweep_keeps_the_rows_of_the_rerun_that_was_swept(farm, visitor):
    farm.run(scan := random_scan())
    part = rerun(farm, scan, row_range=[6, 8]).json()["name"]
    swept(page := visitor.open(farm, part))
    status = farm.get(scan_path(made_by(page, "Re-run"))).json()
    with the_bug():
        assert status["rows"] == 2


@open_bug
def test_an_address_beyond_the_last_volume_gives_the_number_of_the_one_on_show(farm, visitor):
    page = visitor.open(farm, complete(farm, random_series(48)).name, "?volume=999")
    expect(page.get_by_role("heading", name="Row 1 of volume 3, final")).to_be_visible()
    with the_bug():
        assert visitor.part("timeNumber").input_value() == "3"


@open_bug
def test_a_volumes_own_name_opens_it(farm, visitor):
    series = complete(farm, random_series(48))
    heading = visitor.open(farm, series.name, "/volumes/2").get_by_role("heading", level=1)
    expect(heading).to_have_text(re.compile(f"{series.name}|No such scan"))
    with the_bug():
        assert "Volume 2" in visitor.page.get_by_role("main").inner_text()
