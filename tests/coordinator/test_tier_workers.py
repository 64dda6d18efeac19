"""Workers on the stores' side of the link, which nothing charges to it."""

from slicefarm.model.messages.workers import Windows
from slicefarm.model.speed import Speed
from tests.coordinator.stage import Stage, kestrel, settings

TIER = [f"w{n}" for n in range(64, 80)]


def cluster():
    stage = Stage(workers=80, link_mb_s=1000)
    stage.workers = {name: {"speed": Speed(3e8), "behind_link": name not in TIER} for name in stage.workers}
    stage.wait(0.1)
    return stage


def test_they_take_more_rows_of_a_scan_that_waits_for_the_link_and_have_no_windows():
    stage = cluster()
    stage.accept("g/a", kestrel(tolerance=0))
    stage.wait(0.5)
    rows = {name: len(stage.rows(name)) for name in stage.workers}
    assert sum(rows.values()) == 2048
    assert min(rows[name] for name in TIER) > 2 * max(count for name, count in rows.items() if name not in TIER)
    assert stage.report(TIER[0], []).scans[0].windows == Windows() != stage.report("w0", []).scans[0].windows


def test_one_of_two_takes_most_rows_of_a_small_scan_behind_a_slow_link():
    stage = Stage(workers=2, link_mb_s=2)
    stage.workers = {name: {"cores": 1, "speed": Speed(1e8), "behind_link": name == "w0"} for name in stage.workers}
    stage.wait(0.1)
    stage.accept("g/a", settings(rows=24, columns=300, angles=100, tolerance=0))
    stage.wait(0.5)
    assert sorted(stage.rows("w0") + stage.rows("w1")) == list(range(24))
    assert len(stage.rows("w1")) > 2 * len(stage.rows("w0"))


def test_a_small_scan_is_not_spread_over_them():
    stage = cluster()
    stage.accept("g/a", settings(rows=60, columns=128, angles=1000))
    assert 1 <= sum(bool(stage.rows(name)) for name in stage.workers) <= 4
