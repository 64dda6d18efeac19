"""An archive belongs to one ledger, and only what is shown to be a copy of it can be taken by another."""

import asyncio
import shutil

import msgspec
import pytest

from slicefarm.ledger.archive_owner import claim_archive, owner_of, refuse_second_identity
from slicefarm.ledger.places import LedgerPlaces, places_of
from slicefarm.model.config import LedgerNode
from slicefarm.model.errors import Problem
from slicefarm.net.calls import node_session
from tests.ledger.rig import ALL, TIMEOUT_S


@pytest.fixture
def archive(tmp_path):
    (folder := tmp_path / "archive").mkdir()
    (folder / "identity-0").touch()
    claim(folder, "original")
    return folder


def claim(archive, *places, **options):
    claim_archive(archive / "identity-0", archive, set(places), **options)


def assert_refused(archive, *places):
    with pytest.raises(Problem, match="is a copy of"):
        claim(archive, *places)


def test_a_folder_keeps_a_place_when_it_moves_but_not_as_a_snapshot_or_on_another_host(tmp_path, monkeypatch):
    def places(folder):
        return places_of(LedgerNode(name="ledger", port=1, data_dir=str(folder)))

    (folder := tmp_path / "disk" / "ledger").mkdir(parents=True)
    before = places(folder)
    moved = folder.parent.rename(tmp_path / "moved") / "ledger"
    assert before & places(moved)
    with monkeypatch.context() as patch:
        patch.setattr("socket.gethostname", lambda: "clone")
        assert not before & places(moved)
    monkeypatch.setattr("os.path.ismount", lambda path: path == moved.parent)
    assert not before & places(moved)


def test_an_archive_that_was_migrated_is_not_taken_through_a_link(archive, tmp_path):
    shutil.copytree(archive.rename(tmp_path / "old"), archive)
    (link := tmp_path / "link").symlink_to(archive)
    assert_refused(link, "trial")
    claim(archive, "original")


def test_another_mount_with_other_inodes_is_no_copy(archive, tmp_path, monkeypatch):
    (link := tmp_path / "mount").symlink_to(archive)
    monkeypatch.setattr("pathlib.Path.samefile", lambda *_: False)
    assert_refused(link, "trial")
    assert [file.name for file in archive.iterdir()] == ["identity-0"]


def test_a_copy_is_taken_only_beside_its_original_or_in_the_cluster_s_own_folder(archive, tmp_path):
    seen, unseen = (shutil.copytree(archive, tmp_path / name) for name in ("seen", "unseen"))
    claim(seen, "trial")
    shutil.rmtree(archive)
    assert_refused(unseen, "trial")
    claim(unseen, "trial", is_in_own_folder=True)
    assert_refused(unseen, "original")


def test_a_damaged_identity_file_is_nobody_s_to_take(archive):
    (archive / "identity-0").write_bytes((archive / "identity-0").read_bytes()[:-3])
    assert_refused(archive, "trial")


def test_a_copy_with_another_secret_gets_no_identity_of_its_own(archive):
    refuse_second_identity(archive / "identity-1", archive, {"original"})
    with pytest.raises(Problem, match="belongs to original"):
        refuse_second_identity(archive / "identity-1", archive, {"trial"})


async def test_a_store_on_its_old_configuration_follows_the_members_as_they_move(etcd, archive):
    places, members = LedgerPlaces(etcd.config.ledgers), list(etcd.config.ledgers)
    (archive / "identity-0").write_bytes(b"")
    claim(archive, *places.current())
    async with node_session(etcd.config) as session, asyncio.TaskGroup() as tasks, asyncio.timeout(TIMEOUT_S):
        following = tasks.create_task(places.keep_following(session, archive))
        for member in ALL:
            etcd.kill(member)
            members[member] = msgspec.structs.replace(members[member], data_dir=str(etcd.folder / f"shelved-{member}"))
            etcd.misconfigure(member, members)
            etcd.start(member)
            await etcd.serving()
            while not places_of(members[member]) <= owner_of(archive / "identity-0").ledgers:
                await asyncio.sleep(0.05)
        following.cancel()
    assert_refused(archive, *LedgerPlaces(etcd.config.ledgers).current())
