"""Sound workers that differ twofold, behind a link that they share unevenly."""

import itertools

import pytest

from tests.coordinator.link_stage import LinkStage
from tests.coordinator.stage import settings

ORDINARY = {"center": 1024, "flats": 20, "closing_flats": 10, "remove_rings": True, "tolerance": 1e-4}
PHASE = {"paganin": 55, "energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2}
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


@pytest.mark.slow
@pytest.mark.parametrize("recipe", [ORDINARY, ORDINARY | PHASE, HALF_ACQUISITION | {"flats_last": False}])
def test_tiny_scans_keep_their_tails_beside_a_large_one_that_hardly_notices(recipe):
    def tails_s(*starts_s):
        stage = LinkStage(8, 125, unevenness=0)
        stage.stream("g/large", settings(256, 2048, 3000, deadline_s=600, **recipe))
        for before_s, start_s in itertools.pairwise([0, *starts_s]):
            stage.run(start_s - before_s)
            stage.stream(f"h/{start_s}", settings(4, 1024, 300, center=512))
        stage.run(100)
        return stage.tails_s.pop("g/large"), stage.tails_s.values()

    (alone_s, _), (beside_s, tiny_s) = tails_s(), tails_s(15, 27.4, 28.4, 31)
    assert len(tiny_s) == 4 and max(tiny_s) < 0.5 and beside_s < alone_s + 0.5


@pytest.mark.slow
def test_tiny_scans_keep_their_tails_beside_a_large_rerun_that_hardly_notices():
    def tails_s(count):
        stage = LinkStage(8, 125, unevenness=0)
        stage.finish(source := stage.accept("g/source", settings(256, 2048, 3000, deadline_s=600, **ORDINARY)))
        large = stage.rerun("g/large", source, deadline_s=600)
        stage.settle()
        for number in range(count):
            stage.run(3)
            stage.stream(f"h/{number}", settings(4, 1024, 300, center=512))
        while not large.header.ended:
            stage.run(0.1)
        return stage.farm.fleet.now_s, stage.tails_s.values()

    (alone_s, _), (beside_s, tiny_s) = tails_s(0), tails_s(5)
    assert len(tiny_s) == 5 and max(tiny_s) < 0.5 and beside_s < alone_s + 0.5


@pytest.mark.slow
def test_a_large_scan_whose_link_is_full_lets_only_so_many_tiny_ones_pass():
    def tails_s(count):
        stage = LinkStage(8, 125, unevenness=0)
        large = stage.stream("g/large", settings(256, 2048, 3000, deadline_s=600, **HALF_ACQUISITION))
        stage.run(29)
        tiny = [stage.stream(f"h/{number}", settings(4, 1024, 300, center=512)) for number in range(count)]
        passed = (queue := stage.farm.catalog.active()).index(large)
        assert queue == [*tiny[:passed], large, *tiny[passed:]]
        stage.run(100)
        return stage.tails_s["g/large"], passed

    (alone_s, _), (beside_s, passed) = tails_s(0), tails_s(40)
    assert 3 < passed < 40 and beside_s < alone_s + 2


@pytest.mark.slow
@pytest.mark.parametrize(("times", "most_repeated", "most_s"), [(2, 0.025, 2.5), (10, 0.2, 5.5)])
def test_workers_that_slow_down_at_the_end_are_backed_up_as_far_as_that_helps(times, most_repeated, most_s):
    stage = LinkStage(16, 250, spread=3, unevenness=0.5)
    recipe = {name: value for name, value in ORDINARY.items() if name != "tolerance"}
    scan = stage.stream("g/a", settings(512, 2048, 3000, **recipe))
    stage.run(29.7)
    for name in stage.busy_workers()[1::6]:
        stage.slow_down(name, times)
    stage.run(100)
    assert stage.repeated(scan) < most_repeated and stage.tails_s["g/a"] < most_s
