"""Deletions that some stores, or the archive, had no part in."""

import itertools

import pytest

from slicefarm.coordinator.core.health.verdict import judge
from slicefarm.coordinator.core.upkeep.deletions import inherited
from slicefarm.coordinator.upkeep.eraser import confirm_deletions
from slicefarm.model.records import Header
from tests.coordinator.stage import config
from tests.coordinator.world import in_no_time, world_of

TRIAL = ("trial", 7)


def doubts(world):
    return "".join(it.detail for it in judge(world.farm, "c").alarms if it.code == "unconfirmed_deletions")


@pytest.mark.parametrize("first_stamps", list(itertools.product([None, 7, 8], repeat=3)), ids=str)
@in_no_time
async def test_at_most_one_machine_erases_for_a_deletion_that_it_missed_until_the_operator_confirms(first_stamps):
    world = await world_of(archive_dir="/archive")
    stored, archived = await world.run_scans(2)
    await world.archive(archived)
    await world.come_to_rest()
    stamps = dict(zip(world.disks.members, first_stamps, strict=True))
    for store, stamp in stamps.items():
        world.disks.attended[store] |= {"trial": stamp} if stamp else {}
    missed = {store for store, stamp in stamps.items() if stamp != 7}

    await world.delete(stored, archived, at=TRIAL)
    for _ in range(2):
        await world.come_to_rest()
        keepers = {store for store, held in world.disks.held.items() if held[world.ids[stored]]}
        assert keepers == (missed if len(missed) > 1 else set())
        assert world.is_in_archive(archived) == bool(missed)
        await world.until(lambda: (archived in doubts(world)) == bool(missed))
        assert (stored in doubts(world)) == bool(keepers)
        await world.take_over()

    await world.come_to_rest()
    await confirm_deletions(world.term)
    await world.come_to_rest()
    assert not (world.is_on_stores(stored) or world.is_in_archive(archived) or doubts(world))


@pytest.mark.parametrize(
    ("witnesses", "archive", "vouches"),
    [({"s0", "s1"}, None, True), ({"s0"}, None, False), ({"s0", "s1"}, "done", True)],
)
def test_a_disk_vouches_for_a_deletion_only_on_the_word_of_two_machines(witnesses, archive, vouches):
    deleted = Header("ab", "deleted", 1, "engine", archive=archive, deleted_at=("run", 5))
    tombstone = inherited(config().membership, "g/a", deleted, witnesses)
    assert bool(tombstone.inherited) == vouches and not tombstone.deleted_at  # So no rebuild deletes data for it.
