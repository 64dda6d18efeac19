import pytest

from slicefarm.worker.paces import Pace, Path


def test_the_first_of_eight_transfers_that_share_a_path_shows_its_whole_rate():
    path, pace, now_s = Path(), Pace(), [100.0]
    transfers = [path.timing(lambda: now_s[0]) for _ in range(8)]
    took_s = [transfer.__enter__() for transfer in transfers]
    now_s[0] += 4
    pace.add(1, took_s[0]())
    assert pace.each_s == 0.5


def test_rests_and_failed_transfers_cost_later_ones_nothing():
    path, now_s = Path(), [0.0]
    with pytest.raises(TimeoutError), path.timing(lambda: now_s[0]):
        raise TimeoutError
    now_s[0] += 60
    with path.timing(lambda: now_s[0]) as took_s:
        now_s[0] += 2
        assert took_s() == 2


def test_a_pace_follows_the_latest_transfers():
    pace = Pace()
    assert pace.each_s == 0
    for took_s in [0.1] * 1000 + [0.25] * 40:
        pace.add(1, took_s)
    assert pace.each_s == pytest.approx(0.25, rel=0.1)


def test_a_path_on_which_nothing_ends_shows_how_slow_it_is_at_least():
    path, pace, now_s = Path(), Pace(), [0.0]
    with path.timing(lambda: now_s[0]) as took_s, pace.awaiting(20, took_s):
        now_s[0] = 1
        assert pace.each_s == 0
        now_s[0] = 10
        assert pace.each_s == 0.5
    assert pace.each_s == 0
