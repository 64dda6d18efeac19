import pytest

from benchmarks.shift.answers import wrong_answers
from benchmarks.shift.figures import needless_refusals
from benchmarks.shift.ideal import Machines, ideal_finishes_s
from benchmarks.shift.scientists import Seen
from benchmarks.shift.traffic import GROUPS, Offer, draw_shift
from benchmarks.verifier import slice_digests
from slicefarm.sources.synthetic import synthetic_settings

SMALL = synthetic_settings(4, 100, 100, flats=1, darks=0, fps=50)


@pytest.mark.parametrize("seed", range(5))
def test_every_shift_has_each_kind_of_scan(seed):
    offers = draw_shift(seed, 40, 20)
    assert offers == draw_shift(seed, 40, 20)
    assert len(offers) >= 30 and len({offer.name.partition("/")[0] for offer in offers}) == GROUPS
    for trait in ("flats_last", "hides_center", "abandoned", "rerun_of"):
        assert any(getattr(offer, trait) for offer in offers)


def test_the_ideal_schedule_computes_during_a_scan_and_serves_earlier_scans_first():
    one_scan_in_4_s = Machines(updates_per_s=SMALL.updates(4, 100) / 4)
    offers = [Offer("g/a", 0, 0, SMALL), Offer("g/b", 0, 1, SMALL), Offer("g/cold", 0, 20, SMALL, flats_last=True)]
    assert ideal_finishes_s(offers, one_scan_in_4_s) == pytest.approx({"g/a": 4, "g/b": 8, "g/cold": 26}, abs=0.05)


def test_a_refusal_is_needless_only_while_the_ideal_schedule_has_room_left():
    settings = SMALL.changed({"deadline_s": 11})
    offers = [Offer(f"g/{number}", 0, 0, settings) for number in range(5)]  # Each is 4 s of work, due at 13 s.
    assert needless_refusals(offers[:1], offers[1:], Machines(updates_per_s=SMALL.updates(4, 100) / 4)) == 2


def test_a_wrong_slice_and_a_missing_one_are_noticed():
    offer, center = Offer("g/a", 3, 0, SMALL), SMALL.known_center
    right = list(enumerate(slice_digests(SMALL, center, range(4), 3, 1)))

    def judged(digests):
        return wrong_answers([offer], Seen(finishes_s={"g/a": 1}, centers={"g/a": center}, digests={"g/a": digests}))

    assert judged(right) == []
    assert judged([*right, (2, right[1][1])]) == ["g/a/slices/2"]
    assert judged(right[1:]) == ["g/a did not publish each row once"]
