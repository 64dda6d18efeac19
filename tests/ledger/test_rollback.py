"""A ledger that has gone backwards is noticed and serves nobody. One that has not raises no alarm."""

import asyncio
import contextlib
import shutil

import msgspec
import pytest

from slicefarm.access.register import Register
from slicefarm.access.tokens import Holder
from slicefarm.ledger.backups import serve_without
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.layout import Contents
from slicefarm.ledger.files import read_file
from slicefarm.ledger.marks import Mark
from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE, MARK_FILE
from slicefarm.model.errors import Problem
from slicefarm.model.records import LOSS_KEY
from slicefarm.net.calls import node_session, pool_of
from slicefarm.net.handshake import VERSION_HEADER
from tests.ledger.rig import TIMEOUT_S, eventually, everything, running_rig, write_records


async def restart(rig, between=lambda *members: None):
    rig.kill(*rig.members)
    between(*rig.members)
    rig.start(*rig.members)
    await rig.serving()


async def assert_refused(ledger):
    for call in (lambda: ledger.transact(put={"late": b""}), lambda: ledger.read_prefix("")):
        with pytest.raises(Problem) as refusal:
            await eventually(call)
        assert (refusal.value.status, refusal.value.code) == (503, "ledger_rolled_back")


async def test_old_disks_stop_every_caller_until_the_operator_accepts_the_loss(rig):
    async with rig.caller("victim") as victim, rig.caller("bystander") as bystander:
        kept = await write_records(victim, "kept", 3)
        rig.copy_disks(*rig.members)
        await write_records(victim, "lost", 1)
        await restart(rig, rig.put_copies_back)
        kept |= await write_records(bystander, "new writes that must not hide it", 20)

        await assert_refused(victim)
        await assert_refused(bystander)
        await restart(rig)
        await assert_refused(bystander)

    for caller in ("victim", "bystander"):
        (rig.folder / caller / MARK_FILE).unlink()
    (rig.data_dir(0) / ACCEPT_LOSS_FILE).touch()
    await restart(rig)
    await rig.says(0, "accepted")
    async with rig.caller("victim") as victim:
        assert await everything(victim) == kept
    assert not (rig.data_dir(0) / ACCEPT_LOSS_FILE).exists()


async def test_a_token_whose_revocation_was_lost_is_never_in_force_again(rig):
    revoked, later = Holder("g01", "revoked"), Holder("g01", "later")
    async with rig.caller() as ledger:
        await Register(ledger).issue(revoked, "")
        rig.copy_disks(*rig.members)
        await Register(ledger).revoke(revoked)
    (rig.folder / "caller" / MARK_FILE).unlink()
    (rig.folder / "copy-0" / ACCEPT_LOSS_FILE).touch()
    await restart(rig, rig.put_copies_back)
    await rig.says(0, "accepted")

    async with rig.caller() as ledger:
        assert not await Register(ledger).in_force(revoked)
        assert (await Register(ledger).issue(revoked, ""))[0].revoked_at
        await Register(ledger).issue(later, "")
    await restart(rig)
    async with rig.caller() as ledger:
        assert await Register(ledger).in_force(later)
        assert [bool(record.revoked_at) for record in await Register(ledger).records("g01")] == [True, False]


async def assert_stranger(ledger):
    with pytest.raises(Problem, match="is from another history") as refusal:
        await ledger.transact(put={"late": b""})
    assert refusal.value.code == "unavailable"


async def assert_two_strangers_raise_the_alarm(rig):
    async with rig.caller("one") as one, rig.caller("two") as two, rig.caller("newcomer") as newcomer:
        await assert_stranger(one)
        await asyncio.gather(assert_refused(one), assert_refused(two))
        await assert_refused(newcomer)


async def write_as(rig, count, *callers):
    for caller in callers:
        async with rig.caller(caller) as ledger:
            await write_records(ledger, caller, count)


def forget_marks(rig):
    for mark in rig.folder.glob(f"*/{MARK_FILE}"):
        mark.unlink()


async def test_restarted_callers_know_a_wiped_ledger_from_a_new_one(rig):
    await write_as(rig, 1, "one", "two")
    await restart(rig, rig.wipe)
    await assert_two_strangers_raise_the_alarm(rig)


@pytest.mark.parametrize("origin", ["trial", "same past"])
async def test_a_ledger_of_another_history_is_not_served_however_far_it_has_counted(rig, origin):
    await write_as(rig, 1, "one", "two")
    rig.copy_disks(*rig.members)
    await write_as(rig, 1, "one", "two")
    marks = {mark: mark.read_bytes() for mark in rig.folder.glob(f"*/{MARK_FILE}")}
    forget_marks(rig)
    await restart(rig, rig.wipe if origin == "trial" else rig.put_copies_back)
    await restart(rig)
    await write_as(rig, 20, "one", "two")
    for mark, content in marks.items():
        mark.write_bytes(content)
    await assert_two_strangers_raise_the_alarm(rig)


@pytest.mark.parametrize("origin", ["trial", "accepted loss"])
async def test_one_caller_on_a_disk_from_another_history_is_refused_alone(rig, origin):
    rig.copy_disks(*rig.members)
    await write_as(rig, 20, "one")
    stale = (mark := rig.folder / "one" / MARK_FILE).read_bytes()
    mark.unlink()
    if origin == "trial":
        await restart(rig, rig.wipe)
    else:
        (rig.folder / "copy-0" / ACCEPT_LOSS_FILE).touch()
        await restart(rig, rig.put_copies_back)
        await rig.says(0, "accepted")
    mark.write_bytes(stale)
    async with rig.caller("one") as one, rig.caller("two") as two:
        await assert_stranger(one)
        records = await write_records(two, "two", 1)
    mark.unlink()
    async with rig.caller("one") as one:
        assert await everything(one) == records


async def test_missing_old_damaged_and_foreign_marks_raise_no_alarm(rig):
    mark = rig.folder / "caller" / MARK_FILE
    async with rig.caller() as ledger:
        records = await write_records(ledger, "early", 2)
    old = mark.read_bytes()
    await restart(rig)
    async with rig.caller() as ledger, rig.caller("other") as other:
        records |= await write_records(ledger, "late", 2) | await write_records(other, "other", 40)
    current, foreign = mark.read_bytes(), (rig.folder / "other" / MARK_FILE).read_bytes()
    flipped = [current[:at] + bytes([current[at] ^ 0x40]) + current[at + 1 :] for at in range(len(current))]
    await restart(rig)
    await restart(rig)

    for content in [current, old, b"", foreign, *flipped]:
        mark.write_bytes(content)
        async with rig.caller() as ledger:
            assert await everything(ledger) == records


async def test_a_caller_that_cannot_save_its_mark_carries_on(rig, caplog):
    (rig.folder / "caller").write_text("a file where the data_dir should be")
    async with rig.caller() as ledger:
        assert await write_records(ledger, "k", 2) == await everything(ledger)
    assert "Cannot save" in caplog.text


@contextlib.asynccontextmanager
async def nodes_of(rig):
    """The nodes of its configuration, once the ledger serves them."""
    async with rig.caller("coordinator") as coordinator, rig.caller("a") as a, rig.caller("b") as b:
        await asyncio.gather(*(eventually(node.transact) for node in (coordinator, a, b)))
        yield coordinator, a, b


async def test_a_ledger_that_has_lost_a_write_does_not_serve_the_node_that_calls_first(rig):
    async with nodes_of(rig) as (reader, writer, _):
        rig.copy_disks(*rig.members)
        await write_records(writer, "lost", 1)
        await restart(rig, rig.put_copies_back)
        async with asyncio.timeout(TIMEOUT_S):
            refusal = None
            while not (refusal and refusal.value.detail.endswith("Not yet heard: a, b.")):  # An attempt may time out.
                with pytest.raises(Problem) as refusal:
                    await reader.read_prefix("")
        await assert_refused(writer)
        await assert_refused(reader)


async def test_a_caller_that_only_read_a_lost_write_raises_the_alarm(rig):
    async with rig.caller("reader") as reader, rig.caller("writer") as writer:
        await eventually(reader.transact)
        rig.copy_disks(*rig.members)
        assert await write_records(writer, "lost", 1) == await everything(reader)
    await restart(rig, rig.put_copies_back)
    await write_as(rig, 20, "bystander")
    async with rig.caller("reader") as reader:
        await assert_refused(reader)


async def assert_waits_for_b(rig, why="copied or changed from outside"):
    """Beyond the seconds for which a ledger waits even for nodes that are excused."""
    async with rig.caller("coordinator") as coordinator, rig.caller("a") as a, asyncio.timeout(TIMEOUT_S):
        words = ""
        while not (words.endswith("Not yet heard: b.") and why in words):
            refusals = await asyncio.gather(a.transact(), coordinator.transact(), return_exceptions=True)
            assert all(isinstance(each, Problem) for each in refusals)
            words = refusals[0].detail


async def test_a_ledger_that_has_lost_a_write_serves_nobody_while_the_writer_is_down(rig):
    async with nodes_of(rig) as (_, _, writer):
        rig.copy_disks(*rig.members)
        await write_records(writer, "late", 1)
    await restart(rig, rig.put_copies_back)
    await assert_waits_for_b(rig)
    async with rig.caller("no node") as other:
        await eventually(other.transact)
    await restart(rig)
    await assert_waits_for_b(rig)
    async with rig.caller("b") as writer, rig.caller("a") as reader:
        await assert_refused(writer)
        await assert_refused(reader)


async def test_a_node_that_a_put_back_ledger_does_not_list_waits_like_the_others(tmp_path):
    with running_rig(tmp_path, 1) as rig:
        async with nodes_of(rig) as (_, _, writer):
            rig.copy_disks(0)
            await write_records(writer, "late", 1)
        await restart(rig, rig.put_copies_back)
        await assert_waits_for_b(rig)
        added = msgspec.structs.replace(rig.config.stores[0], name="added", port=2, data_dir="added")
        rig.config = msgspec.structs.replace(rig.config, stores=[*rig.config.stores, added])
        async with rig.caller("added") as reader:
            with pytest.raises(Problem):
                await reader.read_prefix("")
            await restart(rig, lambda _: (rig.data_dir(0) / ACCEPT_LOSS_FILE).touch())
            assert await everything(reader) == {}


@pytest.mark.parametrize("keep", [Disk.set_aside, Disk.link_aside])
async def test_a_copy_that_was_set_aside_counts_as_put_back_until_it_has_served(tmp_path, keep):
    disk = Disk(tmp_path)
    await disk.keep_salvaged(Contents())
    assert not await disk.is_put_back()
    aside = Disk(await keep(disk))
    assert [await each.is_put_back() for each in (disk, aside, aside)] == [False, True, True]
    await aside.renew_receipt()
    assert not await aside.is_put_back()


async def test_a_database_that_is_copied_over_the_present_one_counts_as_put_back(tmp_path):
    def overwrite(_):
        for file in (tmp_path / "copy-0").glob("ledger.sqlite*"):
            shutil.copy2(file, rig.data_dir(0))

    with running_rig(tmp_path, 1) as rig:
        async with nodes_of(rig) as (_, _, writer):
            rig.copy_disks(0)
            await write_records(writer, "late", 2)
        await restart(rig, overwrite)
        await assert_waits_for_b(rig)


async def assert_served_without_b(rig, records):
    """Both keep calling, as nodes do. One that was away is served only after a call of the other."""

    async def read_together():
        found = await asyncio.gather(coordinator.transact(), a.transact(), return_exceptions=True)
        for failure in (each for each in found if isinstance(each, Exception)):
            raise failure

    async with rig.caller("coordinator") as coordinator, rig.caller("a") as a:
        await eventually(read_together)
        assert await asyncio.gather(everything(coordinator), everything(a)) == [records] * 2


async def run_without_b(rig):
    """For long enough that it is excused."""
    async with rig.caller("coordinator") as coordinator, rig.caller("a") as a:
        for _ in range(8):
            await asyncio.gather(eventually(coordinator.transact), eventually(a.transact))
            await asyncio.sleep(1)


@pytest.mark.parametrize("ending", ["all are heard", "b is replaced", "the loss is accepted"])
async def test_a_ledger_that_was_put_back_waits_for_everybody_only_once(rig, ending):
    def move_to_new_disks(*members):
        rig.shelve("old", *members)
        rig.unshelve("old", *members)
        if ending == "the loss is accepted":
            (rig.data_dir(0) / ACCEPT_LOSS_FILE).touch()
        if ending == "b is replaced":
            config = rig.folder / "config.toml"
            config.write_text(config.read_text().replace('name = "b"', 'name = "c"'))

    async with nodes_of(rig) as (_, _, writer):
        records = await write_records(writer, "kept", 1)
    await restart(rig, move_to_new_disks)
    if ending == "all are heard":
        async with nodes_of(rig):
            pass
    if ending == "b is replaced":
        async with rig.caller("coordinator") as coordinator, rig.caller("a") as a, rig.caller("c") as c:
            await asyncio.gather(*(eventually(node.transact) for node in (coordinator, a, c)))
    await assert_served_without_b(rig, records)
    await run_without_b(rig)
    await restart(rig)
    await assert_served_without_b(rig, records)


async def test_one_etcd_disk_that_was_put_back_makes_nobody_wait_for_a_node_that_is_down(etcd):
    async with nodes_of(etcd) as (_, _, writer):
        etcd.copy_disks(0)
        records = await write_records(writer, "kept", 1)
    await run_without_b(etcd)
    await restart(etcd, lambda *_: etcd.put_copies_back(0))
    await assert_served_without_b(etcd, records)


@pytest.mark.parametrize("nodes_came_along", [False, True], ids=["trial", "move"])
async def test_a_sqlite_ledger_that_comes_back_from_elsewhere_is_served_only_to_nodes_that_were_with_it(
    tmp_path, nodes_came_along
):
    with running_rig(tmp_path, 1) as rig:
        async with nodes_of(rig):
            pass
        rig.kill(0)
        marks = {mark: mark.read_bytes() for mark in tmp_path.glob(f"*/{MARK_FILE}")}
        elsewhere = rig.data_dir(0).rename(tmp_path / "elsewhere")
        rig.misconfigure(0, [msgspec.structs.replace(rig.config.ledgers[0], data_dir=str(elsewhere))])
        rig.start(0)
        async with nodes_of(rig) as (coordinator, *_):
            written = await write_records(coordinator, "elsewhere", 1)
        for mark, content in () if nodes_came_along else marks.items():
            mark.write_bytes(content)
        rig.files.clear()
        await restart(rig, lambda _: elsewhere.rename(rig.data_dir(0)))
        if nodes_came_along:
            async with nodes_of(rig) as (coordinator, *_):
                assert await everything(coordinator) == written
        else:
            async with rig.caller("a") as a, rig.caller("b") as b:
                await asyncio.gather(assert_told_of_a_trial(a), assert_told_of_a_trial(b))


async def assert_told_of_a_trial(ledger):
    """It is not served while the ledger waits, nor afterwards."""
    async with asyncio.timeout(TIMEOUT_S):
        refusal = None
        while not (refusal and "may be on a disk from a trial" in refusal.value.detail):
            with pytest.raises(Problem) as refusal:
                await ledger.transact()


def marks_of(rig):
    return {mark: mark.read_bytes() for mark in rig.folder.glob(f"*/{MARK_FILE}")}


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted", "left running"])
async def test_a_trial_in_the_same_folders_serves_no_real_node_and_leaves_no_trace_in_their_marks(rig, is_restarted):
    async with nodes_of(rig) as (coordinator, *_):
        records = await write_records(coordinator, "scan", 1)
    real = marks_of(rig)
    await restart(rig, lambda *members: (rig.shelve("real", *members), rig.unshelve("real", *members)))
    async with nodes_of(rig) as (coordinator, *_):
        await eventually(lambda: coordinator.transact(delete_prefixes=["scan"]))
    for mark, content in real.items():
        mark.write_bytes(content)
    if is_restarted:
        await restart(rig)
    async with rig.caller("coordinator") as coordinator, rig.caller("a") as a, rig.caller("b") as b:
        await asyncio.gather(*map(assert_told_of_a_trial, (coordinator, a, b)))
    await restart(rig, lambda *members: rig.unshelve("real", *members))
    async with nodes_of(rig) as (_, a, _):
        assert await everything(a) == records


async def test_a_snapshot_from_before_a_restart_never_serves_the_writer_that_it_lost(tmp_path):
    def take_snapshot(member):
        """The very files stand for it, since it keeps their ctimes."""
        rig.shelve("snapshot", member)
        rig.unshelve("snapshot", member)

    def go_back(member):
        rig.wipe(member)
        (tmp_path / "shelved-snapshot-0").rename(rig.data_dir(member))
        for name in ("coordinator", "a"):  # As if these nodes had not called since.
            (tmp_path / name / MARK_FILE).write_bytes(marks[tmp_path / name / MARK_FILE])

    with running_rig(tmp_path, 1) as rig:
        async with nodes_of(rig) as (_, _, writer):
            await write_records(writer, "kept", 1)
        marks = marks_of(rig)
        await restart(rig, take_snapshot)
        async with nodes_of(rig) as (_, _, writer):
            await write_records(writer, "lost", 1)
        await restart(rig, go_back)
        await assert_waits_for_b(rig, "serve-without")
        async with rig.caller("b") as writer:
            await assert_stranger(writer)


async def test_a_snapshot_from_within_a_run_stops_everyone_when_the_writer_returns(tmp_path):
    def go_back(member):
        rig.put_copies_back(member)
        for turn in ("touched-0", "touched-1"):  # As old as a snapshot keeps them.
            (rig.data_dir(member) / turn).unlink(missing_ok=True)
            (rig.data_dir(member) / turn).symlink_to(tmp_path / "config.toml")

    with running_rig(tmp_path, 1) as rig:
        async with nodes_of(rig) as (_, _, writer):
            kept = await write_records(writer, "kept", 1)
            rig.copy_disks(0)
            await write_records(writer, "lost", 1)
        await restart(rig, go_back)
        await assert_waits_for_b(rig, "serve-without")
        await serve_without(rig.config, ["b"])
        await assert_served_without_b(rig, kept)
        await write_as(rig, 20, "a")
        await restart(rig)
        async with rig.caller("b") as writer, rig.caller("a") as reader:
            await assert_refused(writer)
            await assert_refused(reader)


async def test_a_generation_s_token_is_on_a_node_s_disk_before_its_first_call_is_applied(rig, monkeypatch):
    monkeypatch.setattr("slicefarm.ledger.marks._SAVE_EVERY_S", 3600)
    async with nodes_of(rig):
        pass
    await restart(rig)
    async with nodes_of(rig) as nodes:
        saved = {read_file(mark, dict[str, Mark])[mark.parent.name].admitted for mark in marks_of(rig)}
        assert saved == {node.last_call[0] for node in nodes}


async def test_a_node_of_an_earlier_release_is_given_no_stamp(rig):
    sent = msgspec.msgpack.encode({"caller": "a", "floor": 0, "round": 0, "txn": {}})
    async with node_session(rig.config) as session:
        with pytest.raises(Problem, match=r"a coordinator at 127.0.0.1 runs slicefarm 0.8.0 or earlier"):
            await pool_of(session).request("POST", rig.config.ledgers[0].url, "/txn", sent, {VERSION_HEADER: ""})


async def test_a_cold_start_without_two_stores_waits_for_the_operator_s_word(rig):
    async def refusal():
        with pytest.raises(Problem) as raised:
            await coordinator.transact()
        return raised.value.detail

    async with nodes_of(rig) as (_, _, writer):
        records = await write_records(writer, "kept", 1)
    await restart(rig)
    async with rig.caller("coordinator") as coordinator, asyncio.timeout(TIMEOUT_S):
        while "serve-without`. Not yet heard: a, b." not in await refusal():
            pass
        await serve_without(rig.config, ["a", "b"])
        assert await everything(coordinator) == records


@pytest.mark.parametrize(("members", "is_late"), [(3, False), (5, False), (5, True)])
async def test_the_operator_s_word_on_a_member_holds_for_the_nodes_on_its_host(tmp_path, members, is_late):
    with running_rig(tmp_path, members) as rig:
        await rig.serving()
        async with nodes_of(rig) as (_, _, writer):
            records = await write_records(writer, "kept", 1)
        rig.kill(*rig.members)
        rig.start(*rig.members[1:])
        if is_late:  # Five go on by themselves.
            await rig.serving(*rig.members[1:])
        await serve_without(rig.config, ["ledger-0"])
        await assert_served_without_b(rig, records)


async def test_the_operator_s_word_outlasts_a_member_s_taking_a_newer_copy_and_holds_for_two_stores(tmp_path):
    with running_rig(tmp_path, 5) as rig:
        await rig.serving()
        async with nodes_of(rig) as (_, _, writer):
            rig.kill(0)
            records = await write_records(writer, "kept", 1)
        rig.kill(1, 2, 3, 4)
        for member in 1, 2:  # So the first must found, with a copy of theirs.
            rig.wrap_etcd(member, '[ "$1" = --version ] && exec echo 3.5.30; exec $ETCD "$@"')
        rig.start(0, 1, 2)
        await serve_without(rig.config, ["ledger-3", "ledger-4"])
        async with rig.caller("coordinator") as coordinator:
            assert await everything(coordinator) == records


@pytest.mark.parametrize("members", [1, 3])
async def test_a_write_is_in_the_saved_mark_before_it_is_acknowledged(tmp_path, monkeypatch, members):
    for patience in ("_SAVE_EVERY_S", "_DISK_HANGS_AFTER_S"):
        monkeypatch.setattr(f"slicefarm.ledger.marks.{patience}", 3600, raising=False)
    with running_rig(tmp_path, members) as rig:
        await rig.serving()
        async with nodes_of(rig) as (_, a, _):
            await write_records(a, "k", 2)
            assert read_file(tmp_path / "a" / MARK_FILE, dict[str, Mark])["a"].stamp == a.last_call[1]


async def test_a_running_ledger_accepts_a_loss_at_once_and_not_at_some_later_restart(rig):
    async with rig.caller() as ledger, asyncio.timeout(TIMEOUT_S):
        await write_records(ledger, "k", 1)
        (word := rig.data_dir(0) / ACCEPT_LOSS_FILE).touch()
        while word.exists():
            await asyncio.sleep(0.05)
        assert (await eventually(lambda: ledger.transact(read=[LOSS_KEY]))).values
