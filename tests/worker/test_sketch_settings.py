import pytest

from slicefarm.worker.previewing import _for_a_sketch
from tests.coordinator.stage import settings


@pytest.mark.parametrize("choice", [{"pick_projections": tuple(range(180))}, {"turn": 0}])
def test_a_sketch_uses_all_its_few_angles_if_the_scan_picks_all_of_its_own(choice):
    few, _ = _for_a_sketch(settings(1, 16, 180, **choice), (0.0, 1.0, 2.0), 0, 1, None, 16)
    assert list(few.used("projections")) == [0, 1, 2]
