import errno
import random
import shutil
from unittest.mock import Mock

import pytest

from slicefarm.blobs.format import pack_blocks
from slicefarm.model.errors import Problem
from slicefarm.store.joining.drafts import Draft, Ends
from tests.store.test_disk import blobs_of, held, restarted, used_bytes

NAME = "slices.7.abc"
BLOB = pack_blocks(NAME, random.Random(7).randbytes(900_000))
OTHER = blobs_of([1])


@pytest.fixture
def disk(tmp_path):
    (disk := restarted(tmp_path)).write("5c", OTHER)
    return disk


@pytest.fixture
def draft(disk):
    Draft.append({(draft := Draft(disk, "5c", 2_000_000)): BLOB[30:700_000]})
    return draft


@pytest.mark.parametrize("cuts", [(1, 2, 3), (30, 4126, 8222), (4090, 600_000, 600_001), (65536, 70_000, len(BLOB))])
def test_a_draft_becomes_an_ordinary_blob_whatever_is_written_or_listed_meanwhile(disk, tmp_path, cuts):
    (head, middle, tail), draft = cuts, Draft(disk, "5c", 2_000_000)
    Draft.append({draft: BLOB[head:middle]})
    disk.write("5c", later := blobs_of([2]))
    assert disk.names("5c", reread=True) == {*OTHER, *later}
    Draft.append({draft: memoryview(BLOB)[middle:tail]})
    assert draft.read_at(10**7, 1) == BLOB[head + 1 : tail]
    Draft.commit({draft: Ends(NAME, BLOB[:head], BLOB[tail:])})
    draft.abandon()
    assert held(disk) == held(restarted(tmp_path)) == OTHER | later | {NAME: BLOB}
    (tmp_path / "blobs/5c/index").unlink()
    disk = restarted(tmp_path)
    assert held(disk) == OTHER | later | {NAME: BLOB}
    disk.drop("5c", list(held(disk)), disk.listing("5c").ticket)
    assert disk.scans() == []


@pytest.mark.parametrize("restarts", [False, True])
def test_an_unfinished_draft_leaves_nothing(disk, draft, tmp_path, restarts):
    if restarts:
        disk = restarted(tmp_path)
    else:
        draft.abandon()
    assert held(disk) == OTHER and used_bytes(tmp_path) < 20_000
    disk.drop("5c", list(OTHER), disk.listing("5c").ticket)
    assert disk.scans() == []


def test_a_draft_outlives_the_last_blob_of_its_pack(disk, draft):
    disk.drop("5c", list(OTHER), disk.listing("5c").ticket)
    Draft.commit({draft: Ends(NAME, BLOB[:30], BLOB[700_000:])})
    assert held(disk) == {NAME: BLOB}


def test_a_pack_that_stayed_only_for_a_draft_goes_with_it(disk, draft):
    disk.drop("5c", list(OTHER), disk.listing("5c").ticket)
    assert disk.scans() == ["5c"]
    draft.abandon()
    assert disk.scans() == []


def test_a_sound_copy_is_not_replaced_by_a_draft(disk, draft, tmp_path):
    disk.write("5c", first := blobs_of([7]))
    Draft.commit({draft: Ends(NAME, BLOB[:30], BLOB[700_000:])})
    assert held(disk) == OTHER | first and used_bytes(tmp_path) < 30_000


@pytest.mark.parametrize("loss", ["erased", "removed", "abandoned", "too large"])
def test_a_draft_whose_bytes_are_gone_is_never_committed(disk, draft, tmp_path, loss):
    {
        "erased": lambda: disk.erase("5c"),
        "removed": lambda: shutil.rmtree(tmp_path / "blobs/5c"),
        "abandoned": draft.abandon,
        "too large": lambda: Draft.append({draft: bytes(1_200_000)}),
    }[loss]()
    disk.write("5c", OTHER)
    with pytest.raises(Problem):
        Draft.commit({draft: Ends(NAME, BLOB[:30], BLOB[700_000:])})
    assert disk.names("5c") == set(OTHER)
    assert not disk.complaints.recent


def test_a_draft_that_a_failed_write_has_cost_its_room_cannot_write_into_a_later_ones(tmp_path, monkeypatch):
    disk = restarted(tmp_path)
    Draft.append({(lost := Draft(disk, "5c", 2_000_000)): BLOB[30:700_000]})
    with monkeypatch.context() as patch, pytest.raises(Problem):
        patch.setattr("slicefarm.store._native.append", Mock(side_effect=OSError(errno.ENOSPC, "Full")))
        disk.write("5c", OTHER)
    disk.names("5c")
    Draft.append({(later := Draft(disk, "5c", 2_000_000)): bytes(800_000)})
    with pytest.raises(Problem, match="gone"):
        Draft.commit({lost: Ends(NAME, BLOB[:30], BLOB[700_000:])})
    assert later.read_at(800_000, 0) == bytes(800_000)
