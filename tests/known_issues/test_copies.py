"""Copies and rebuilds."""

from slicefarm.archive.identity import Owner, _has_forked
from slicefarm.coordinator.core.indexes import Indexes
from slicefarm.ledger.places import Mark, Places
from slicefarm.ledger.protocol import loss_record
from slicefarm.model.epochs import Epoch
from slicefarm.model.records import LOSS_KEY, REBUILT_KEY, Header
from tests.coordinator.stage import Stage, settings
from tests.known_issues.expecting import open_bug, the_bug
from tests.system.test_lasting_order import listed_after_a_rebuild, listed_while_no_store_writes
from tests.system.test_rebuilding import running
from tests.system.test_series import random_series


@open_bug
def test_publications_keep_their_numbers_if_the_ledger_is_lost_while_no_store_can_write(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        before = listed_while_no_store_writes(farm, series := random_series(48, rows=40))
    after = listed_after_a_rebuild(folder, series)
    with the_bug():
        assert after == before


@open_bug
def test_events_get_higher_numbers_after_a_second_loss_under_a_slower_clock():
    first, second = (Indexes({LOSS_KEY: loss_record(at)}) for at in (2e9, 2e9 - 60))
    with the_bug():
        assert second.last_event() > first.last_event()


@open_bug
def test_the_archive_takes_a_ledger_for_its_own_after_a_second_loss_under_a_slower_clock():
    owner = Owner(set(), set(), mark=Mark("lost", 5, loss_at=2e9))
    later, slower = (Places(set(), mark=Mark("restored", 1, loss_at=2e9 + by_s)) for by_s in (60, -60))
    assert not _has_forked(owner, later)
    with the_bug():
        assert not _has_forked(owner, slower)


@open_bug
def test_a_rebuild_does_not_leave_workers_with_the_drains_that_they_had_at_the_backup():
    (stage := Stage()).farm.upkeep.draining_requested("w0", True)
    stage.settle()
    stage.ledger[LOSS_KEY] = loss_record()
    stage.fail_over()
    stage.wait(1)
    stage.farm.upkeep.all_rebuilt()
    stage.accept("g/a", settings())
    stage.wait(1)
    assert stage.rows("w1")
    with the_bug():
        assert stage.rows("w0")


@open_bug
def test_a_scan_is_not_held_back_if_a_leader_of_0_11_outlived_the_loss_and_then_rebuilt():
    """That leader wrote the epoch that it had begun with into the scan's header, and as the one that is rebuilt."""
    epoch = Epoch.found_in({LOSS_KEY: loss_record(), REBUILT_KEY: Epoch(0).encode()})
    with the_bug():
        assert not epoch.holds_back(Header("ab", "active", 1, "engine"), None)
