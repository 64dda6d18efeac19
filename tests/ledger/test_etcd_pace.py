"""How a member joins and audits when its copy is large or others are slow. etcd, the disk and the clock are fakes."""

import asyncio
import contextlib
import selectors
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, create_autospec

import pytest

from slicefarm.ledger.checksums import seal
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.gateway import Gateway, Health, Metrics, Range, Record
from slicefarm.ledger.etcd.incarnation import Incarnation
from slicefarm.ledger.etcd.launcher import Launcher
from slicefarm.ledger.etcd.layout import Founding
from slicefarm.ledger.etcd.paging import Listing
from slicefarm.ledger.etcd.peers import Peers
from slicefarm.ledger.protocol import DiskReport, Seat, Status
from slicefarm.ledger.spares import fit_members, slow_members
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.nodes import LedgerNode

SEATS = [Seat(number, name, votes=True) for number, name in enumerate("abc", 1)]
KEYS = [b"data/%03d/%02d" % (folder, number) for folder in range(100) for number in range(20)]


def in_no_time(test):
    """Runs it on a clock that jumps to the next timer."""

    class Selector(selectors.DefaultSelector):
        now = 0.0

        def select(self, timeout=None):
            self.now += timeout
            assert self.now < 3600
            return []

    loop = asyncio.SelectorEventLoop(selector := Selector())
    loop.time = lambda: selector.now
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(test())


def now():
    return asyncio.get_running_loop().time()


def page_of(span, limit=0, revision=0):
    keys = [key for key in KEYS if span[0] <= key < span[1]]
    return Range(kvs=[Record(key, seal(key, b"")) for key in keys[:limit]], more=len(keys) > limit, count=len(keys))


class Member:
    """The third of three. `answer(name)` is awaited before another member lists a page."""

    def __init__(self, answer, starts=None):
        async def listing(name, probe):
            await answer(name)
            return Listing.of(page_of((probe.span.start, probe.span.end), probe.span.limit))

        async def read(span, limit):
            if span == (b"\0", b"\xff"):
                self.audits.append(now())
            return page_of(span, limit)

        self.audits = []
        gateway = create_autospec(Gateway, instance=True)
        gateway.read_own_copy = lambda span, limit, revision: read(span, limit)
        gateway.seats.return_value, gateway.health.return_value = SEATS, Health()
        gateway.metrics.return_value = Metrics(connected=frozenset({1, 2}))
        self.disk = Mock(keep_room=AsyncMock(), note_voting=AsyncMock(), note_serving=AsyncMock(), hangs=False)
        self.disk.renew_receipt, self.disk.received_bytes = AsyncMock(), lambda: 0
        self.disk.has_snapshot.return_value, self.disk.written_off.return_value = False, None
        self.disk.database_inode.return_value = 1
        peers = SimpleNamespace(
            own_name="c",
            heard={"a": 1, "b": 2},
            heard_at={},
            listing=listing,
            change=AsyncMock(),
            statuses=AsyncMock(return_value={}),
        )
        child = Mock(gateway=gateway, answers=starts or AsyncMock())
        self.run = Incarnation("cluster", child, self.disk, peers, {name: name for name in "abc"}, SEATS, 3600)
        self.run.keyspace.founding = AsyncMock(return_value=Founding(1, {}))
        self.run.keyspace.accept_loss = AsyncMock()

    @contextlib.asynccontextmanager
    async def serving(self):
        task = asyncio.create_task(self.run.run_as_joiner(SEATS[2], may_restart=False))
        while not self.run.founding:
            await asyncio.wait([task], timeout=1)
            if task.done():
                task.result()
        yield
        assert task.cancel()


@pytest.mark.parametrize("miss_every", [10**9, 10])
def test_a_joiner_that_keeps_comparing_pages_never_starts_over(miss_every):
    one_at_a_time, asked = asyncio.Lock(), []

    async def slowly(name):
        if name == "a":
            async with one_at_a_time:
                await asyncio.sleep(30)
            asked.append(name)
        if name == "b" or len(asked) % miss_every == miss_every // 2:
            raise unavailable("No answer.")

    @in_no_time
    async def _():
        async with (member := Member(slowly)).serving():
            assert now() > 200 and member.run.votes


def test_a_joiner_that_is_still_being_sent_its_copy_never_starts_over():
    @in_no_time
    async def _():
        member = Member(AsyncMock(), starts=lambda: asyncio.sleep(500))
        member.disk.received_bytes = lambda: int(now())
        async with member.serving():
            assert member.run.votes


@pytest.mark.parametrize("pages", [0, 3])
def test_a_joiner_that_is_stuck_starts_over(pages):
    async def at_first(_):
        if answer.await_count > pages:
            raise unavailable("No answer.")

    answer = AsyncMock(side_effect=at_first)

    @in_no_time
    async def _():
        member = Member(answer)
        with pytest.raises(TimeoutError):
            async with member.serving():
                pass
        assert 119 < now() < 121 and not member.run.votes


def test_a_copy_that_is_still_arriving_is_measured(tmp_path):
    disk = Disk(tmp_path)
    assert disk.received_bytes() == 0
    disk.database.parent.mkdir(parents=True)
    disk.database.write_bytes(bytes(10))
    disk.database.with_name("tmp123").write_bytes(bytes(30))
    assert disk.received_bytes() == 30


def test_a_member_is_no_spare_until_a_copy_that_it_was_sent_is_compared():
    answer = AsyncMock()

    async def is_spare(member):
        launcher = Mock(_incarnation=member.run, _disk=member.disk, _owners={}, _seat=SEATS[2])
        status = await Launcher.status(launcher)
        assert status.serving and status.seats  # It can still let others in.
        return fit_members({"c": status}, True) == ["c"]

    @in_no_time
    async def _():
        async with (member := Member(answer)).serving():
            assert await is_spare(member)
            answer.side_effect, member.disk.database_inode.return_value = unavailable("No answer."), 2
            for _ in range(3):
                assert not await is_spare(member)
                await asyncio.sleep(10)
            answer.side_effect = None
            await asyncio.sleep(1)
            assert await is_spare(member)
            member.audits.clear()
            await asyncio.sleep(6)
            assert member.audits


@pytest.mark.parametrize("laggards", ["a", "ab"])
def test_members_that_lag_hold_up_neither_audits_nor_receipts_nor_the_operator(laggards):
    lagging, waits = [], []

    async def answer(name):
        if name in lagging:
            waits.append(name)
            await asyncio.sleep(1)

    @in_no_time
    async def _():
        async with (member := Member(answer)).serving():
            lagging.extend(laggards)
            await asyncio.sleep(7)
            member.disk.reset_mock()
            member.audits.clear()
            member.disk.written_off.return_value = []
            await asyncio.sleep(6)
            member.disk.renew_receipt.assert_awaited()
            member.run.keyspace.accept_loss.assert_awaited()
            await asyncio.sleep(120)
            assert member.audits
            assert laggards == "ab" or waits == ["a"]


def test_a_disk_counts_as_slow_only_once_that_lasts_and_no_longer_soon_after():
    async def is_slow_during(member, seconds, sync_s):
        launcher, found = Mock(_incarnation=member.run, _disk=member.disk, _owners={}, _seat=SEATS[2]), []
        for _ in range(seconds):
            last = member.run.fitness.metrics
            member.run.fitness.metrics = Metrics(last.sync_s + sync_s, last.syncs + 1)
            await asyncio.sleep(1)
            found.append(bool(slow_members({"c": await Launcher.status(launcher)})))
        return found

    @in_no_time
    async def _():
        member = Member(AsyncMock())
        member.run.gateway.metrics.side_effect = unavailable("The test sets them.")
        async with member.serving():
            await asyncio.sleep(0.5)
            assert all(await is_slow_during(member, 2, 0.5))  # A restart does not hide it.
            assert not any((await is_slow_during(member, 20, 0.08))[1:])
            assert not any(await is_slow_during(member, 5, 1.0) + await is_slow_during(member, 20, 0.002))
            assert all((await is_slow_during(member, 20, 0.15))[5:])
            assert not any((await is_slow_during(member, 20, 0.002))[5:])


@pytest.mark.parametrize(("sync_s", "commits", "stops"), [(2, False, True), (2, True, False), (0.01, False, False)])
def test_a_member_too_slow_for_any_commit_stops_once_another_waits_to_join(monkeypatch, sync_s, commits, stops):
    monkeypatch.setattr("slicefarm.ledger.etcd.incarnation.time", SimpleNamespace(monotonic=now))

    @in_no_time
    async def _():
        run = Member(AsyncMock()).run
        run.usual_sync_s = sync_s
        run._statuses = {"a": Status(serving=True, commits=commits, seat_id=1), "b": Status(cluster="cluster")}
        calling = asyncio.create_task(run._call_the_roll())
        assert not (await asyncio.wait([calling], timeout=10))[0]
        assert bool((await asyncio.wait([calling], timeout=50))[0]) == stops
        assert calling.cancel() or calling.result() is None


@pytest.mark.parametrize(("syncs_s", "is_slow"), [([0.5, 0.5, 0.5], True), ([3, 0.5, 0.01], False), ([0.01], False)])
async def test_a_stopped_member_reports_a_slow_disk_only_if_each_sync_is_slow(monkeypatch, tmp_path, syncs_s, is_slow):
    monkeypatch.setattr(Disk, "_timed_write_s", Mock(side_effect=syncs_s))
    monkeypatch.setattr("slicefarm.ledger.etcd.launcher.salvage", AsyncMock(return_value=DiskReport()))
    await Launcher._survey_disk(launcher := Mock(_disk=Disk(tmp_path)))
    assert launcher._publish.call_args.args[0].is_slow is is_slow


@pytest.mark.parametrize("commit_s", [0.01, 2, 4])
def test_a_member_gets_a_new_seat_although_each_commit_waits_for_a_slow_disk(monkeypatch, commit_s):
    members = [LedgerNode(name=name, port=ord(name), peer_port=ord(name) + 100, data_dir="") for name in "abc"]
    seats, known_at = [*SEATS], 0.0

    async def call(_, url, subject, __, timeout_s):
        nonlocal known_at
        if "/status" in url:  # The slow member hears of a change later.
            return Status(cluster="cluster", seats=[*seats] if now() >= known_at or ":97/" in url else SEATS[:2])
        takes_s = commit_s * (4 if url.endswith("remove") else 1)
        await asyncio.sleep(min(takes_s, timeout_s))
        if takes_s > timeout_s:
            raise unavailable("No answer.")
        seats[2:], known_at = [Seat(4, subject, votes=False)] * url.endswith("add"), now() + commit_s
        return None

    for module in ("peers", "launcher"):
        monkeypatch.setattr(f"slicefarm.ledger.etcd.{module}.time", SimpleNamespace(monotonic=now))
    monkeypatch.setattr("slicefarm.ledger.etcd.peers.call", call)
    monkeypatch.setattr("slicefarm.ledger.etcd.launcher.peer_url", lambda node: node.name)
    launcher = Mock(_node=members[2], _cluster="cluster", _owners={name: name for name in "abc"}, _back_off_until=0)
    launcher._own_seat = lambda seats: next(iter(seats[2:]), None)

    @in_no_time
    async def _():
        peers, taken = Peers(Mock(), "c", members), None
        while not taken:
            assert now() < 60
            with contextlib.suppress(Problem):
                taken = await Launcher._take_new_seat(launcher, peers, "a", [*seats])
        assert taken[0] == Seat(4, "c", votes=False)
