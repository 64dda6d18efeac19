from slicefarm.model.speed import Speed
from tests.coordinator.stage import kestrel

SPEED = Speed(1e8)
ORDINARY = {"center": None, "flats": 20, "closing_flats": 10, "remove_rings": True}


def test_whole_bundles_are_cheapest():
    def row_s(rows):
        return SPEED.adding_s(kestrel(), rows, 3000) / rows

    assert row_s(1) > row_s(15) > row_s(8) > row_s(16) == row_s(32)


def test_late_corrections_move_work_from_adding_to_finishing():
    late, at_once = kestrel(**ORDINARY), kestrel(**ORDINARY, ring_strength=1.01)
    assert SPEED.adding_s(late, 16, 3000) < SPEED.adding_s(at_once, 16, 3000) / 2
    assert SPEED.finishing_s(late) > SPEED.finishing_s(at_once) == SPEED.finishing_s(kestrel())
    assert SPEED.whole_scan_s(kestrel()) < SPEED.whole_scan_s(late) < SPEED.whole_scan_s(at_once)
