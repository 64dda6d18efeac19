"""Sound workers that differ twofold, behind a link that they share unevenly."""

import pytest

from tests.coordinator.link_stage import LinkStage
from tests.coordinator.stage import settings

ORDINARY = {"center": 1024, "flats": 20, "closing_flats": 10, "remove_rings": True, "tolerance": 1e-4}
FULL_TURN = {"angles_deg": tuple(360 * k / 3000 for k in range(3000))}
HALF_ACQUISITION = FULL_TURN | {"center": 1924, "flats": 20, "flats_last": True, "tolerance": 1e-4}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("recipe", "link_mb_s"), [(HALF_ACQUISITION | {"deadline_s": 70}, 187), (ORDINARY | {"deadline_s": 600}, 75)]
)
def test_workers_that_only_wait_for_a_full_link_repeat_next_to_nothing(recipe, link_mb_s, seed):
    stage = LinkStage(12, link_mb_s, seed=seed)
    scan = stage.stream("g/a", settings(384, 2048, 3000, **recipe))
    stage.run(100)
    assert stage.tails_s["g/a"] > 15, "The link should be the limit."
    assert stage.repeated(scan) < 0.02
