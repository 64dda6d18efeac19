"""What people are told of a scan's tail: before it is accepted, and once it is complete."""

import asyncio

import pytest

from slicefarm.ledger.merging import Merger
from slicefarm.ledger.protocol import Applied, Request, Txn
from slicefarm.model.clocks import Clocks
from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import SavedFrames, StoreReport
from slicefarm.model.records import Record
from tests.coordinator.stage import HOLDERS, Stage, kestrel, record_frames, settings, take_over
from tests.coordinator.terms import listed, next_term


def events(stage, name):
    return [note.fields for note in stage.farm.notes if note.event == name]


@pytest.mark.parametrize(("tail_s", "missed"), [(2, False), (6, True)])
def test_the_tail_runs_from_the_last_frame_and_is_logged_and_counted(tail_s, missed):
    stage = Stage()
    scan = stage.accept("g/a", settings(rows=2, deadline_s=5))
    stage.wait(3)
    stage.save(scan)
    stage.wait(tail_s)
    stage.finish(scan)
    stage.settle()
    told = {"scan": "g/a", "tail_s": tail_s}
    assert (events(stage, "scan_complete"), events(stage, "deadline_missed")) == (
        [told | {"token": None}],
        [told] * missed,
    )
    assert (stage.farm.counters["missed_deadlines"], stage.farm.tails.sum_s) == (missed, tail_s)


def told_of(stage, scan):
    status = stage.farm.statuses.of(stage.farm.catalog.in_memory(scan.id))
    assert status.state == "complete" and not stage.farm.tails.ending
    return status.tail_s, status.missed_deadline


class TimedStage(Stage):
    """Its stores have clocks, each of which shows another time."""

    def __init__(self, **fields):
        self.now_s, self.terms, self.clocks = 0, 0, {}
        self.boot("s0", "s1", "s2")
        super().__init__(**fields)

    def boot(self, *stores):
        for store in stores:
            self.clocks[store] = Clocks(f"{store} since {self.now_s}", 3), 1000 * int(store[1]) - self.now_s

    def restart(self, *stores):
        self.clocks |= {store: (Clocks(self.clocks[store][0].own, 3), self.clocks[store][1]) for store in stores}

    def moment(self, store):
        clocks, ahead_s = self.clocks[store]
        return clocks.at(self.now_s + ahead_s)

    def stores_report(self, saved=()):
        for store, (clocks, ahead_s) in self.clocks.items():
            fields = {"free_bytes": 10**13, "rates": self.rates, "sent_at": self.moment(store), "saved": saved}
            self.farm.store_reported(StoreReport(name=store, boot="1", **fields))
            clocks.heard(self.farm.store_orders().sent_at, self.now_s + ahead_s)

    def tick(self, seconds):
        self.now_s += seconds
        super().tick(seconds)

    def pause(self, seconds):
        self.now_s += seconds
        self.farm.clock_advanced(seconds)

    def commit(self, scan, slots, store="s0", takes_s=0):
        """Returns what that store would report."""
        records = {slot: Record("00", HOLDERS) for slot in slots}
        record_frames(self.ledger, scan.id, records, self.moment(store))
        self.pause(takes_s)
        return SavedFrames(scan.id, records, self.moment(store))

    def fail_over(self, ahead_s=0):
        """It takes 2 s."""
        self.now_s, self.terms, unix_s = self.now_s + 2, self.terms + 1, self.farm.unix_s
        self.farm = take_over(self.config, self.ledger, f"term {self.terms}")
        self.farm.took_over(unix_s + ahead_s)

    def ended(self, scan):
        self.finish(self.farm.catalog.open[scan.id])
        for _ in range(2):
            self.settle()
            self.wait(4)
        self.fail_over()
        return told_of(self, scan)


FAULTS = {
    "none": lambda stage: None,
    "its store dies too": lambda stage: stage.clocks.pop("s0"),
    "all stores restart": lambda stage: stage.restart("s0", "s1", "s2"),
    "all machines but one reboot": lambda stage: stage.boot("s0", "s1"),
}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("ahead_s", [120, -120])
@pytest.mark.parametrize(("before_s", "told"), [(0, (3, False)), (8, (11, True))])
def test_a_tail_is_true_across_a_takeover_whatever_the_wall_clocks_say(fault, ahead_s, before_s, told):
    stage = TimedStage()
    scan = stage.accept("g/a", settings(rows=2, deadline_s=10))
    stage.settle()
    *earlier, last = scan.unsaved
    stage.commit(scan, earlier, "s1")
    stage.wait(5)
    stage.commit(scan, [last])
    stage.wait(before_s)
    stage.fail_over(ahead_s)
    FAULTS[fault](stage)
    stage.wait(1)
    assert stage.farm.tails.overdue_scans() == ["g/a"] * told[1]
    assert stage.ended(scan) == told


def test_a_tail_is_true_if_the_scan_ends_before_the_new_leader_has_heard_a_store():
    stage = TimedStage()
    stage.commit(scan := stage.accept("g/a", settings(rows=2)), scan.unsaved)
    stage.settle()
    stage.fail_over()
    assert stage.ended(scan) == (2, False)


@pytest.mark.parametrize("heard", [[], ["s2"]])
@pytest.mark.parametrize("is_rerun", [False, True])
def test_a_tail_is_given_if_the_new_leader_is_cut_off_from_all_stores_that_could_time_it(heard, is_rerun):
    stage = TimedStage()
    stage.settle()
    stage.fail_over(ahead_s=1.8e9)
    stage.wait(4)
    stage.stores_report([stage.commit(scan := stage.accept("g/a", settings(rows=2)), scan.unsaved)])
    if is_rerun:
        stage.finish(scan)
        stage.wait(5)
        scan = stage.rerun("g/b", scan, center=2)
    stage.settle()
    stage.clocks.clear()
    stage.boot(*heard)
    stage.fail_over(ahead_s=2)
    assert stage.ended(scan) == (2, False)


def test_a_reruns_tail_outlasts_the_reboot_of_one_machine_after_another():
    stage = TimedStage()
    stage.stores_report([stage.commit(source := stage.accept("g/a", settings(rows=2)), source.unsaved)])
    stage.finish(source)
    rerun = stage.rerun("g/b", source, center=2)
    for store in 2 * ["s0", "s1", "s2"]:
        stage.settle()
        stage.fail_over(ahead_s=-50)
        stage.boot(store)
        stage.wait(4)
    assert stage.ended(rerun) == (36, False)


@pytest.mark.parametrize(("after_s", "missed"), [(4, None), (11, True)])
def test_a_tail_is_unknown_if_all_machines_were_down_at_once(after_s, missed):
    stage = TimedStage()
    stage.commit(scan := stage.accept("g/a", settings(rows=2, deadline_s=10)), scan.unsaved)
    stage.settle()
    stage.fail_over()
    stage.boot("s0", "s1", "s2")
    stage.wait(after_s)
    assert stage.ended(scan) == (None, missed)


def test_a_tail_counts_the_time_for_which_the_leaders_clock_stood_still():
    stage = TimedStage()
    stage.stores_report([stage.commit(scan := stage.accept("g/a", settings(rows=2)), scan.unsaved)])
    stage.now_s += 20
    stage.wait(1)
    assert stage.ended(scan) == (21, False)


async def test_the_ledger_tells_a_leader_that_completes_a_scan_just_after_thawing_how_long_it_was_frozen():
    async def apply(_):
        return Applied(1, "token", True, {})

    async def write():
        flush, txn = stage.farm.take_writes(), Txn(at=stage.farm.clocks.own_at(stage.farm.unix_s))
        stage.farm.writes_landed(flush, (await member.apply(Request(caller="c", floor=0, round=1, txn=txn))).at)

    stage, member = Stage(), Merger(apply, 0)
    stage.save(scan := stage.accept("g/a", settings(rows=2)))
    await write()
    await asyncio.sleep(2)
    stage.finish(scan)
    await write()
    assert scan.header.tail_s == pytest.approx(2, abs=0.1)


@pytest.mark.parametrize(("before_s", "write_s", "tail_s"), [(1, 0.05, 1.05), (1, 2, 3), (1, 15, 16), (6, 15, 21)])
def test_a_tail_runs_until_the_last_slice_is_in_the_ledger(before_s, write_s, tail_s):
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=2, deadline_s=5)))
    stage.wait(before_s)
    stage.finish(scan)
    stage.farm.clock_advanced(write_s)
    stage.farm.tails.endings_settled(stage.farm.tails.ending.copy())
    counters = stage.farm.counters
    assert (counters["completed_scans"], counters["missed_deadlines"], stage.farm.tails.sum_s) == (
        1,
        tail_s > 5,
        tail_s,
    )
    stage.settle()
    stage.fail_over()
    status = stage.farm.statuses.of(stage.farm.catalog.in_memory(scan.id))
    assert (status.tail_s, status.missed_deadline) == (tail_s, tail_s > 5)


@pytest.mark.parametrize("has_a_rerun", [False, True])
@pytest.mark.parametrize(
    ("dies", "down_s", "told"),
    [("during that write", 3, (4, False)), ("during that write", 9, (10, None)), ("after the next", 9, (1, False))],
)
async def test_a_tail_runs_until_the_takeover_if_no_leader_outlived_its_last_write(dies, down_s, told, has_a_rerun):
    stage = TimedStage()
    scan = stage.accept("g/a", settings(rows=2, deadline_s=5))
    stage.stores_report([stage.commit(scan, scan.unsaved)])
    stage.wait(1)
    stage.finish(scan)
    if has_a_rerun:  # The takeover itself then loads the scan.
        stage.rerun("g/b", scan, center=2)
    (stage.land_writes if dies == "during that write" else stage.settle)()
    for _ in range(2):
        stage.now_s += down_s
        async with next_term(stage) as term:
            stage.wait(10)
            status = await term.status("g/a")
            await term.settle()
        assert (status.state, status.tail_s, status.missed_deadline) == ("complete", *told)
        assert not stage.farm.counters["missed_deadlines"]


async def test_no_reader_gets_the_tail_from_before_a_slow_last_write():
    stage = Stage()
    stage.accept("g/a", settings(rows=2))
    stage.settle()
    async with next_term(stage) as term:
        await term.look_for_frames(await term.scan("g/a"))
        commit = term.fence.commit

        async def slow_commit(*write):
            term.fence.commit = commit
            stage.farm.clock_advanced(15)
            return await commit(*write)

        stage.finish(await term.scan("g/a"))
        term.fence.commit = slow_commit
        assert (await term.status("g/a")).tail_s >= 15
        assert (await listed(term))["g/a"]["tail_s"] >= 15


@pytest.mark.parametrize("heard_by", ["its report", "a look", "the report of a resend"])
async def test_a_tail_starts_while_the_leader_is_paused(heard_by):
    stage = TimedStage()
    stage.accept("g/a", settings(rows=2, deadline_s=10))
    stage.settle()
    async with next_term(stage) as term:
        stage.wait(1)
        saved = stage.commit(scan := await term.scan("g/a"), scan.unsaved)
        stage.pause(13)
        if heard_by != "a look":
            stage.stores_report([saved if heard_by == "its report" else SavedFrames(scan.id, saved.records)])
        await term.look_for_frames(scan)
        stage.wait(1)
        stage.finish(scan)
        status = await term.status("g/a")
    assert (status.tail_s, status.missed_deadline) == (pytest.approx(14, abs=0.05), True)


def test_the_wait_for_a_slow_ledger_to_record_the_last_frame_is_no_part_of_the_tail():
    stage = TimedStage()
    scan = stage.accept("g/a", settings(rows=2))
    stage.stores_report([stage.commit(scan, scan.unsaved, takes_s=4)])
    stage.wait(1)
    assert stage.ended(scan) == (1, False)


def test_a_store_that_is_paused_before_it_reports_shortens_no_tail():
    stage = TimedStage()
    stage.save(scan := stage.accept("g/a", settings(rows=2)))
    stage.wait(5)
    stage.stores_report([stage.commit(scan, scan.records)])
    assert stage.ended(scan) == (5, False)


def test_a_reruns_tail_runs_from_its_acceptance():
    stage = Stage()
    stage.finish(source := stage.accept("g/a", settings(rows=2)))
    stage.wait(5)
    rerun = stage.rerun("g/b", source, center=2)
    stage.settle()
    stage.wait(1)
    stage.finish(rerun)
    stage.settle()
    assert rerun.header.tail_s == 1


def test_a_dry_run_forecasts_behind_the_accepted_scans_and_leaves_nothing():
    stage = Stage(workers=16)
    alone_s = stage.farm.accepting.dry_run_requested("g/b", kestrel(deadline_s=600))
    stage.accept("g/a", kestrel(deadline_s=600))
    stage.settle()
    assert stage.farm.accepting.dry_run_requested("g/b", kestrel(deadline_s=600)) > alone_s + 30
    assert (len(stage.farm.catalog.open), list(stage.farm.catalog.writes)) == (1, [])


def test_a_dry_run_gets_the_real_refusal_and_does_not_count_as_one():
    stage = Stage()
    with pytest.raises(Problem) as dry:
        stage.farm.accepting.dry_run_requested("g/a", kestrel())
    assert (stage.farm.admission.waiting, stage.farm.counters["refused_scans"]) == ({}, 0)
    with pytest.raises(Problem) as real:
        stage.accept("g/a", kestrel())
    assert (dry.value.status, dry.value.detail, dry.value.extra) == (429, real.value.detail, real.value.extra)


@pytest.mark.parametrize(("unreported", "loading_s", "tail_s"), [(0, 3, 4), (1, 0.5, 1.5), (1, 3, 4)])
async def test_a_stalled_scan_that_gets_its_last_frames_while_not_in_memory_has_a_tail(unreported, loading_s, tail_s):
    stage = TimedStage(stall_after_s=1)
    scan = stage.accept("g/a", settings(rows=2))
    stage.wait(2)
    stage.settle()
    async with next_term(stage) as term:
        stage.wait(5)
        stage.commit(scan, list(scan.unsaved)[:unreported])
        stage.stores_report([stage.commit(scan, list(scan.unsaved)[unreported:])])
        assert not stage.farm.catalog.in_memory(scan.id)
        stage.wait(loading_s)
        scan = await term.scan("g/a")
        stage.wait(1)
        stage.finish(scan)
        assert (await term.status("g/a")).tail_s == pytest.approx(tail_s, abs=0.1)
