"""The page of a series that lacks a frame."""

import numpy as np
import pytest
from playwright.sync_api import expect

from tests.system.test_series import begin, random_series, send
from tests.waiting import eventually


def stalled(farm, sent, **settings):
    begin(farm, series := random_series(48, **settings))
    send(farm, series, sent)
    eventually(lambda: farm.status(series)["saved_frames"] == len(sent) + 4)
    farm.wait(series, "stalled")
    return series


def show(visitor, farm, series, number):
    page = visitor.open(farm, series.name, f"?volume={number}")
    expect(page.get_by_label("Recipe")).to_contain_text(f"Volume {number}")
    return page


def press(page, button):
    """The cluster's answer to what the button asks for."""
    with page.expect_response(lambda reply: "/reruns/" in reply.url and reply.status != 503) as answer:
        page.get_by_role("button", name=button).click()
    return answer.value


@pytest.mark.parametrize("button", ["Re-run", "Sweep"])
def test_what_is_offered_for_a_volume_that_lacks_a_frame_is_accepted(start_farm, visitor, button):
    series = stalled(farm := start_farm(stall_after_s=1), [index for index in range(48) if index != 17])
    reply = press(show(visitor, farm, series, 1), button)
    assert reply.ok


@pytest.mark.parametrize("first", [0, 5])
def test_the_frame_that_stands_in_is_the_last_of_its_volume_and_says_so(start_farm, visitor, first):
    sent = [index for index in range(40) if index != first + 11]
    series = stalled(farm := start_farm(stall_after_s=1), sent, first_projection=first)
    page = show(visitor, farm, series, 0)
    expect(page.get_by_text(f"Here is projection {first + 10}, the last of volume 0 that was saved")).to_be_visible()
    shown = visitor.pixels(page.get_by_label("The last frame"))[..., 0]
    assert np.corrcoef(shown.ravel(), series.frames["projections"][first + 10].ravel())[0, 1] > 0.999
