import pytest

from slicefarm.detector.report import Delivery, summarise
from slicefarm.detector.schedule import Share, last_due_s, schedule
from slicefarm.model.errors import Problem
from slicefarm.sources.synthetic import synthetic_settings

SETTINGS = synthetic_settings(rows=2, columns=8, angles=4, flats=2, darks=1, fps=10)


@pytest.mark.parametrize(("flats_last", "initials"), [(False, "dffpppp"), (True, "dppppff")])
def test_frames_are_due_one_after_another_with_the_flats_first_or_last(flats_last, initials):
    exposures = schedule(SETTINGS, Share(), flats_last)
    assert "".join(exposure.kind[0] for exposure in exposures) == initials
    assert [exposure.due_s for exposure in exposures] == [k / 10 for k in range(7)]
    assert last_due_s(SETTINGS) == exposures[-1].due_s


@pytest.mark.parametrize("senders", [2, 3, 9])
def test_senders_share_one_schedule_with_no_frame_twice(senders):
    shares = [exposure for number in range(senders) for exposure in schedule(SETTINGS, Share(number, senders))]
    assert sorted(shares) == sorted(schedule(SETTINGS, Share()))


def test_there_is_no_sender_beyond_the_last():
    with pytest.raises(Problem, match="start at 0"):
        Share(3, 3)


def test_a_cluster_that_keeps_up_has_a_steady_backlog():
    report = summarise(Delivery(k / 100, k / 100 + 0.025) for k in range(400))
    assert (report.peak_backlog, report.backlog_grows) == (3, False)
    assert report.ack_p99_s == pytest.approx(0.025)


def test_a_cluster_that_takes_frames_too_slowly_has_a_growing_backlog():
    report = summarise(Delivery(k / 100, (k + 1) / 50) for k in range(400))
    assert report.backlog_grows
    assert report.peak_backlog == pytest.approx(200, abs=2)
    assert report.ack_max_s == pytest.approx(4.01)


def test_an_outage_that_is_made_up_for_shows_in_the_latencies_and_is_not_growth():
    report = summarise(Delivery(k / 100, 2.5 if 150 <= k < 250 else k / 100 + 0.005) for k in range(400))
    assert (report.ack_max_s, report.backlog_grows) == (1.0, False)
    assert report.peak_backlog >= 100
