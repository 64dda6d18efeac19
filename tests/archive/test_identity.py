"""An archive belongs to one ledger, and only what is shown to be a copy of it can be taken by another."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from slicefarm.archive.folder import FolderArchive
from slicefarm.archive.identity import Identity, follow_move
from slicefarm.ledger.places import LedgerPlaces, Mark, Places, places_of
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.membership import Membership
from slicefarm.model.nodes import LedgerNode, Node
from slicefarm.net.calls import node_session
from tests.ledger.conftest import etcd  # noqa: F401
from tests.ledger.rig import ALL, TIMEOUT_S


@pytest.fixture
def archive(tmp_path):
    (folder := tmp_path / "archive").mkdir()
    (folder / "identity-0").touch()
    claim(folder, "original")
    return folder


def identity(archive, name="identity-0"):
    return Identity(FolderArchive(archive), name)


def follower(archive):
    return lambda places: follow_move(FolderArchive(archive), places)


def claim(archive, *places, **options):
    identity(archive).claim(Places(set(places)), **options)


def assert_refused(archive, *places):
    with pytest.raises(Problem, match="is a copy of"):
        claim(archive, *places)


def test_a_folder_keeps_a_place_when_it_moves_but_not_as_a_snapshot_or_on_another_host(tmp_path, monkeypatch):
    def places(folder):
        return places_of(LedgerNode(name="ledger", port=1, data_dir=str(folder))).paths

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
    identity(archive, "identity-1").refuse_to_be_second(Places({"original"}))
    with pytest.raises(Problem, match="belongs to original"):
        identity(archive, "identity-1").refuse_to_be_second(Places({"trial"}))


def may_erase(archive, ledger, is_of_earlier_release=False):
    places = places_of(LedgerNode(name="ledger", port=1, data_dir=str(ledger)))
    return may_erase_from(archive, places, is_of_earlier_release)


@pytest.fixture
def ledger(archive, tmp_path):
    (folder := tmp_path / "ledger").mkdir()
    (archive / "identity-0").write_bytes(b"")
    assert may_erase(archive, folder)
    return folder


def test_a_clone_with_the_same_host_name_and_path_erases_nothing_and_leaves_the_owner_its_right(archive, ledger):
    shutil.copytree(original := ledger.rename(ledger.with_name("on the first machine")), ledger)
    assert not may_erase(archive, ledger)
    ledger.rmdir()
    assert may_erase(archive, original.rename(ledger))


def test_a_clone_of_the_whole_disk_is_known_by_its_network_cards(archive, ledger, tmp_path, monkeypatch):
    def machine(*cards):
        monkeypatch.setattr("slicefarm.ledger.places._NETWORK", network := tmp_path / "".join(cards))
        for card in cards:
            (network / card / "device").mkdir(parents=True)
            (network / card / "address").write_text(card)
            (network / card / "addr_assign_type").write_text("0\n")

    (archive / "identity-0").write_bytes(b"")
    for cards, is_owner in (("ab", True), ("x", False), ("bc", True)):
        machine(*cards)
        assert may_erase(archive, ledger) == is_owner


def test_a_copy_with_the_same_inode_on_another_file_system_erases_nothing(archive, ledger, monkeypatch):
    with monkeypatch.context() as patched:
        patched.setattr("os.statvfs", lambda _: SimpleNamespace(f_fsid=0xC0FFEE))
        assert not may_erase(archive, ledger)
    assert may_erase(archive, ledger)


def test_a_copy_with_the_same_inode_and_device_erases_nothing(archive, ledger, monkeypatch):
    """As on XFS, when another disk takes the place of the first."""
    stat, first = Path.stat, ledger.stat()
    while (copy := ledger.with_name("copy")).mkdir() or copy.stat().st_ctime_ns == first.st_ctime_ns:
        copy.rmdir()
    copy.rename(ledger)
    monkeypatch.setattr(Path, "stat", lambda path, **more: first if path == ledger else stat(path, **more))
    assert not may_erase(archive, ledger)


def test_seals_do_without_birth_times_where_the_system_gives_none(archive, ledger, monkeypatch):
    monkeypatch.setattr("slicefarm.ledger.places._statx", lambda *_: -1)
    (archive / "identity-0").write_bytes(b"")
    assert may_erase(archive, ledger)
    shutil.copytree(ledger.rename(ledger.with_name("original")), ledger)
    assert not may_erase(archive, ledger)


def test_a_folder_keeps_its_seal_when_its_owner_or_mode_is_changed(archive, ledger):
    ledger.chmod(0o700)
    (ledger / "file").touch()
    assert may_erase(archive, ledger)


@pytest.mark.parametrize("step", ["before its draft", "after its draft", "before its rename"])
def test_a_store_that_wakes_does_not_undo_the_operators_word(archive, monkeypatch, step):
    def pause(is_here=True):
        if is_here:
            monkeypatch.undo()
            (archive / "sole-owner").touch()
            assert may_erase_from(archive, running(Mark("first", 30)), is_of_earlier_release=True)

    def write(draft, content):
        pause(step == "before its draft")
        draft.write_bytes(content)
        pause(step == "after its draft")

    monkeypatch.setattr("slicefarm.archive.folder.write_synced", write)
    monkeypatch.setattr(Path, "replace", lambda draft, target: pause() or draft.replace(target))
    assert may_erase_from(archive, running(Mark("first", 20)), is_of_earlier_release=True)
    assert [file.name for file in archive.iterdir()] == ["identity-0"]
    assert identity(archive).owner().mark == Mark("first", 30)


def test_stores_that_note_their_seals_at_the_same_time_lose_none(archive):
    def note(name):
        identity(archive).claim(Places({"original"}, {"ledger": {"seal"}, name: {name}}))

    with ThreadPoolExecutor(8) as stores:
        list(stores.map(note, names := [f"store-{number}" for number in range(16)]))
    assert identity(archive).owner().seals.keys() == {"ledger", *names}


def test_a_store_goes_on_trying_for_as_long_as_others_win(archive, monkeypatch):
    def put_if(folder, *given, put_if=FolderArchive.put_if):
        if others:
            with monkeypatch.context() as patch:
                patch.setattr(FolderArchive, "put_if", put_if)
                note(others.pop())
        return put_if(folder, *given)

    def note(name):
        identity(archive).claim(Places({"original"}, {"ledger": {"seal"}, name: {name}}))

    others = [f"store-{number}" for number in range(30)]
    monkeypatch.setattr(FolderArchive, "put_if", put_if)
    note("last")
    assert not others and "last" in identity(archive).owner().seals


@pytest.mark.parametrize("loss", ["its draft is gone", "the file has changed"])
def test_a_store_that_has_lost_a_race_leaves_the_next_ones_draft_alone(archive, monkeypatch, loss):
    """Or two that sync slowly would remove each other's for ever."""

    def write(draft, content):
        if others:
            assert others.pop().exists()
            monkeypatch.undo()
        else:
            others.append(draft.with_name("of another store"))
            others[0].touch()
            if loss == "its draft is gone":
                return
            (archive / "identity-0").write_bytes(b"")
        draft.write_bytes(content)

    others = []
    monkeypatch.setattr("slicefarm.archive.folder.write_synced", write)
    assert may_erase_from(archive, running(Mark("first", 20)))
    assert not others and identity(archive).owner().mark == Mark("first", 20)


def test_the_operators_word_counts_once(archive, ledger):
    assert not may_erase(archive, ledger, is_of_earlier_release=True)
    shutil.copytree(ledger.rename(ledger.with_name("before the restore")), ledger)
    (archive / "sole-owner").touch()
    assert may_erase(archive, ledger, is_of_earlier_release=True)
    assert [file.name for file in archive.iterdir()] == ["identity-0"]
    shutil.copytree(ledger.rename(ledger.with_name("on the first machine")), ledger)
    assert not may_erase(archive, ledger)


def test_in_a_shared_folder_the_operators_word_must_name_its_cluster(archive, ledger):
    for name in ("identity-1", "sole-owner", "sole-owner-1"):
        (archive / name).touch()
    assert not may_erase(archive, ledger, is_of_earlier_release=True)
    (archive / "sole-owner-0").touch()
    assert may_erase(archive, ledger, is_of_earlier_release=True)
    assert sorted(file.name for file in archive.glob("sole-*")) == ["sole-owner", "sole-owner-1"]


def test_a_clone_that_is_upgraded_first_cannot_go_by_what_release_0_7_noted(archive, ledger):
    noted = {"archive": [str(archive)], "ledgers": sorted(identity(archive).owner().ledgers)}
    (archive / "identity-0").write_bytes(msgspec.msgpack.encode(noted))
    assert may_erase(archive, ledger) and not may_erase(archive, ledger, is_of_earlier_release=True)


def may_erase_from(archive, places, is_of_earlier_release=False):
    identity(archive).claim(places)
    return not identity(archive).why_not_to_erase(places, is_of_earlier_release)


def seen_by_store(ledger, store, name="store", others=()):
    members = [LedgerNode(name="ledger", port=1, data_dir=str(ledger))]
    stores = [Node(name=each, port=2, data_dir=str(store)) for each in (name, *others)]
    return LedgerPlaces(members, stores[0], Membership(stores, [], members)).current()


@pytest.mark.parametrize(
    ("name", "others", "vouches"),
    [("store", [], False), ("successor", [], False), ("second", ["store"], True)],
    ids=["replaced", "removed", "silent"],
)
def test_a_store_s_disk_vouches_only_until_it_is_retired(archive, ledger, tmp_path, name, others, vouches):
    for folder in (old := tmp_path / "old", new := tmp_path / "new"):
        folder.mkdir()
    assert may_erase_from(archive, seen_by_store(ledger, old))
    follow_move(FolderArchive(archive), seen_by_store(ledger, new, name, others))
    shutil.copytree(ledger.rename(tmp_path / "original"), ledger)
    assert may_erase_from(archive, seen_by_store(ledger, old)) == vouches


def test_a_store_on_its_own_disk_vouches_for_a_restored_ledger_and_a_copied_one_does_not(archive, ledger, tmp_path):
    (store := tmp_path / "store").mkdir()
    assert may_erase_from(archive, seen_by_store(ledger, store))
    shutil.copytree(ledger.rename(tmp_path / "before the restore"), ledger)
    assert may_erase_from(archive, seen_by_store(ledger, store))
    for folder in (ledger, store):
        shutil.copytree(folder.rename(tmp_path / f"original {folder.name}"), folder)
    assert not may_erase_from(archive, seen_by_store(ledger, store))


def test_the_note_of_release_0_7_is_no_proof_since_a_copy_at_the_same_path_rewrote_it(archive, ledger, tmp_path):
    places = seen_by_store(ledger, tmp_path)
    noted = {"archive": [str(archive)], "ledgers": [min(places.paths), f"inode {ledger.stat().st_ino}"]}
    (archive / "identity-0").write_bytes(msgspec.msgpack.encode(noted))
    assert not may_erase_from(archive, places, True)


def test_a_new_cluster_in_a_renamed_one_s_place_leaves_its_identity_file_alone(archive, ledger, tmp_path):
    moved = ledger.rename(tmp_path / "renamed")
    ledger.mkdir()
    follow_move(FolderArchive(archive), seen_by_store(ledger, ledger))
    assert may_erase(archive, moved)


def running(mark, **earlier):
    """All such clusters have the same places and seals."""
    return Places({"original"}, {"ledger": {"seal"}}, earlier | {mark.token: 1000}, mark)


def test_a_perfect_clone_erases_nothing_once_its_original_has_gone_on(archive):
    assert may_erase_from(archive, running(Mark("first", 20)))
    assert not may_erase_from(archive, clone := running(Mark("clone", 99), first=10))
    assert may_erase_from(archive, original := running(Mark("second", 30), first=25))
    assert not may_erase_from(archive, running(Mark("clone", 99), first=25))
    with pytest.raises(Problem, match="has not said"):
        may_erase_from(archive, Places({"original"}, {"ledger": {"seal"}}))
    (archive / "sole-owner").touch()
    assert may_erase_from(archive, clone) and not may_erase_from(archive, original)


def test_a_ledger_whose_loss_is_accepted_goes_on_erasing(archive):
    assert may_erase_from(archive, running(Mark("first", 20, loss_at=1)))
    assert not may_erase_from(archive, running(Mark("restored", 11, loss_at=1), first=10))
    assert may_erase_from(archive, running(Mark("restored", 11, loss_at=2), first=10))
    assert not may_erase_from(archive, running(Mark("first", 21, loss_at=1)))


async def test_a_store_that_is_cut_off_takes_a_restarted_ledger_for_no_clone(archive, monkeypatch):
    connection = AsyncMock(call=AsyncMock(return_value=running(mark := Mark("first", 20))))
    monkeypatch.setattr("slicefarm.ledger.places.RpcConnection", lambda *_: connection)
    monkeypatch.setattr("slicefarm.ledger.places._ASK_EVERY_S", 0.001)
    places = LedgerPlaces([LedgerNode(name="ledger", port=1, data_dir="")])
    ledger = Mock(transact=AsyncMock(return_value=Mock(values={})), last_call=(mark.token, mark.stamp), attended={})
    async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as tasks:
        loops = [
            tasks.create_task(loop)
            for loop in (places.keep_marking(ledger), places.keep_following(None, follower(archive)))
        ]
        while not places.current().mark:
            await asyncio.sleep(0.001)
        connection.call = AsyncMock(side_effect=unavailable("Cut off."))
        while connection.call.await_count < 2:
            await asyncio.sleep(0.001)
        for loop in loops:
            loop.cancel()
    assert may_erase_from(archive, running(Mark("second", 30), first=25))
    with pytest.raises(Problem, match="has not said"):
        may_erase_from(archive, places.current())


async def test_a_store_on_its_old_configuration_follows_the_members_as_they_move(etcd, archive):  # noqa: F811
    places, members = LedgerPlaces(etcd.config.ledgers), list(etcd.config.ledgers)
    (archive / "identity-0").write_bytes(b"")
    identity(archive).claim(places.current())
    async with node_session(etcd.config) as session, asyncio.TaskGroup() as tasks, asyncio.timeout(TIMEOUT_S):
        following = tasks.create_task(places.keep_following(session, follower(archive)))
        for member in ALL:
            etcd.kill(member)
            members[member] = msgspec.structs.replace(members[member], data_dir=str(etcd.folder / f"shelved-{member}"))
            etcd.misconfigure(member, members)
            etcd.start(member)
            await etcd.serving()
            while not places_of(members[member]).paths <= identity(archive).owner().ledgers:
                await asyncio.sleep(0.05)
        following.cancel()
    assert_refused(archive, *LedgerPlaces(etcd.config.ledgers).current().paths)
