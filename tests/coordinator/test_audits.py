import pytest

from slicefarm.coordinator.core.upkeep.audits import Audits, Outcome
from tests.coordinator.stage import Stage, settings
from tests.coordinator.world import in_no_time, world_of

pytestmark = pytest.mark.usefixtures("disks_without_pages")


def test_scans_that_keep_asking_cannot_starve_an_old_one_that_lost_a_copy():
    audits, turns = Audits(), []
    audits.add("busy")
    audits.add("old", repair=True)
    audits.add("older", repair=True)
    for _ in range(4):
        turns.append(audits.begin_next(0))
        audits.add("busy")
        audits.finished(turns[-1], Outcome(again_in_s=0, at_risk=len(turns) == 1), 0)
    assert turns == ["old", "older", "old", "busy"]


def test_a_repair_stays_pending_until_an_audit_finds_nothing_at_risk():
    audits = Audits()
    audits.survey_due = False
    audits.add("a", repair=True)
    audits.finished(audits.begin_next(0), Outcome(again_in_s=1, at_risk=None), 0)
    assert (audits.repairs_pending, audits.begin_next(0.5)) == (1, None)
    audits.finished(audits.begin_next(1), Outcome(again_in_s=0), 1)
    assert (audits.repairs_pending, audits.pending) == (0, 1)


def test_a_known_repair_overtakes_a_survey_in_every_round():
    audits, turns = Audits(), []
    for scan_id in ("new", "old", "damaged"):
        audits.add(scan_id, repair=True, routine=True)
    audits.add("damaged", repair=True)
    for outcome in (Outcome(again_in_s=0, at_risk=True), Outcome(), Outcome(), Outcome()):
        turns.append(audits.begin_next(0))
        audits.finished(turns[-1], outcome, 0)
    assert turns == ["damaged", "damaged", "new", "old"]


@in_no_time
async def test_one_groups_many_scans_do_not_keep_anothers_older_one_on_one_copy():
    world = await world_of()
    accept = world.accept
    world.accept = lambda _, settings: accept("other/old", settings)
    old = world.open()
    world.accept, world.ids, world.blobs = accept, {old.name: old.id}, {old.name: set()}
    await world.send(old)
    newer = [await world.send(world.open(angles=2)) for _ in range(30)]
    await world.come_to_rest()
    world.disks.copy_s = 1
    world.start("s0", empty=True)
    assert 1 in world.copies(old.name)
    await world.until(lambda: world.copies(old.name) == {2})
    assert sum(1 in world.copies(name) for name in newer) > 15


def test_a_frame_that_is_committed_after_its_holder_was_drained_gets_an_audit():
    stage = Stage()
    scan = stage.accept("g/a", settings())
    stage.save(scan, ["flats/0"])
    assert stage.farm.audits.begin_next(0) is None
    stage.farm.upkeep.draining_requested("s0", True)
    stage.save(scan, ["projections/0"])
    assert stage.farm.audits.begin_next(0) == scan.id


def test_repairs_that_find_no_room_cannot_keep_out_the_deletion_that_would_make_some():
    audits, turns = Audits(), []
    for number in range(100):
        audits.add(f"short-{number}", repair=True)
    audits.add("deleted")
    for _ in range(12):
        turns.append(audits.begin_next(0))
        audits.finished(turns[-1], Outcome(again_in_s=0, at_risk=turns[-1] != "deleted"), 0)
    assert "deleted" in turns


def archive_turns(audits):
    while scan_id := audits.begin_in_archive(0):
        audits.finished(scan_id, Outcome(), 0)
        yield scan_id


def test_erasures_leave_turns_for_archiving():
    audits = Audits()
    for number in range(80):
        audits.add_in_archive(f"old-{number}", erasing=True)
    audits.add_in_archive("new")
    assert list(archive_turns(audits))[:3] == ["old-0", "new", "old-1"]


def test_a_scan_that_stays_listed_is_erased_ever_more_rarely_unless_that_is_held_up():
    audits, turns = Audits(), []
    for _ in range(100):
        audits.erase_from_archive(["versioned", "held"], {"held"})
        turns += archive_turns(audits)
    assert (turns.count("versioned"), turns.count("held")) == (7, 100)
