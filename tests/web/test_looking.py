"""Cuts with every pixel, the link for viewers, and series."""

import re

from playwright.sync_api import expect

from tests.system import test_series as series_tests
from tests.system.scans import random_scan
from tests.viewing.reading import answer
from tests.web.test_scan import assert_shows
from tests.web.visitor import greys


def assert_cut(visitor, name, values):
    visitor.set_grey_range(-0.05, 0.05)
    assert abs(visitor.pixels(visitor.page.get_by_label(name))[..., 0] - greys(values, -0.05, 0.05)).max() <= 1


def test_a_complete_scan_has_cuts_with_every_pixel_and_offers_a_link(farm, visitor):
    farm.open(scan := random_scan(rows=300, columns=270, angles=8))
    farm.send(scan, scan.slots)
    page = visitor.open(farm, scan.name)
    page.get_by_role("slider", name="Along y").fill("211")
    expect(page.get_by_role("button", name="Enlarge")).to_have_count(2)
    expect(page.get_by_text("Along y, at x = 211")).to_be_visible()
    assert_cut(visitor, "The cut along x", scan.reference[:, 135])
    assert_cut(visitor, "The cut along y", scan.reference[:, :, 211])
    page.get_by_role("button", name="Enlarge").last.click()
    assert visitor.pixels(page.get_by_label("The enlarged cut")).shape == (300, 270, 4)
    page.get_by_role("button", name="Close").click()

    page.get_by_role("button", name="Make a link").click()
    expect(field := page.get_by_label("OME-Zarr link")).to_be_visible()
    assert answer(f"{field.input_value()}/0/.zarray").json()["shape"] == [300, 270, 270]


def test_a_series_is_followed_until_the_user_turns_to_a_volume(farm, visitor):
    series_tests.begin(farm, series := series_tests.random_series(48, columns=48))
    series_tests.send(farm, series, range(24))
    page = visitor.open(farm, series.name)

    def expect_volume(number):
        expect(page.get_by_role("heading", name=f"Row 1 of volume {number}, final")).to_be_visible()
        expect(page.get_by_text(f"Along x, at y = 24, volume {number}")).to_be_visible()
        assert_shows(visitor, (voxels := series_tests.volume(series, number).reference)[1])
        assert_cut(visitor, "The cut along x", voxels[:, 24])

    expect_volume(1)
    page.get_by_label("Time slider").fill("0")
    series_tests.send(farm, series, range(24, 48))
    expect(visitor.part("slices")).to_have_text("4 of 8 volumes")
    expect(page).to_have_url(re.compile("volume=0"))
    expect_volume(0)
    page.get_by_role("button", name="Make a link").click()
    expect(field := page.get_by_label("OME-Zarr link")).to_be_visible()
    assert answer(f"{field.input_value()}/0/.zarray").json()["shape"] == [
        *series_tests.volume(series, 0).reference.shape
    ]
    expect(page.get_by_text("Whoever has it can read volume 0 until")).to_be_visible()
    page.get_by_label("Latest").check()
    expect_volume(3)
