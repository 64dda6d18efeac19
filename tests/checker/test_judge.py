"""The judge accepts what a correct cluster could have answered, and rejects a bad history of each kind."""

import pytest
from msgspec.structs import replace

from checker.history import Audit, Copy, Declared, Exit, Fetch, History, Remains, Repair, Spared
from checker.judge import CLUSTER_RULES, SCAN_RULES, judge
from slicefarm.model.api import Absent, Publication
from tests.checker import group_cases
from tests.checker.histories import COPIES, FEED, FRAMES, audited, call, cancelled, fault, good, put, read, status

UNDESCRIBED = [
    Copy("c", COPIES[0].folder, file, "x", is_undescribed=True, store="store-2") for file in ("index", "pack")
]
MISSING = call(33, "slice", 503, row=0, code="manifest_missing", holders=["store-0", "store-1"])
NOT_IN_THE_ARCHIVE = replace(MISSING, holders=[])
PROBE = status(30, "complete", final=2, is_probe=True)
LOST = replace(status(33, "complete", 3, 2), report=replace(status(33, "complete", 3, 2).report, lost=Absent(1, 0, [])))


def hurt(kind, start_s, end_s, *nodes):
    return replace(fault(kind, start_s, end_s, lone=False), nodes=list(nodes))


def cut_from(*stores):
    return replace(hurt("partition", 32, 34, "coordinator-0"), unheard=list(stores))


TORN = hurt("kill", 5, 6, "store-2")
MENDED = Repair(start_s=7, end_s=9, done=True)
OURS, THEIRS = ({"url": f"http://store/acquisitions/{name}"} for name in "ab")
FLAT_OF_A_SERIES = Declared(scan="g/s", rows=2, frames=["flats/0"]), call(1, "open", 201), put(2, "flats/0")
CANCELLING = call(23, "cancel"), status(30, "cancelled", saved=1, marks={"volumes": 9})
GOOD = {
    "a stalled series that lacks nothing so far": History(
        [*FLAT_OF_A_SERIES, status(21, "stalled", saved=1, marks={"volumes": 9}), *CANCELLING]
    ),
    "another acquisition is refused a frame that nobody has sent": good(
        flat=put(2, "flats/0", **OURS), a=put(4, "projections/1", "x", 409, **THEIRS)
    ),
    "a manifest's two stores are hurt": good(
        a=MISSING, b=hurt("kill", 32, 34, "store-0"), c=hurt("flip", 5, 6, "store-1")
    ),
    "a manifest's two stores are cut off": good(a=MISSING, b=cut_from("store-0", "store-1")),
    "a manifest's two stores are each behind a cut link": good(
        a=MISSING, b=replace(cut_from("store-0"), kind="pair"), c=replace(cut_from("store-1"), kind="pair")
    ),
    "a manifest's archive is away": good(a=NOT_IN_THE_ARCHIVE, b=hurt("unmount", 32, 34)),
    "a frame is lost until its last copy is found": good(a=LOST, b=hurt("last_copy", 32, 34, "store-0")),
    "plain": good(),
    "time-outs and 503 say nothing": good(a=call(33, "slice", None, row=0), b=call(34, "status", 503)),
    "a frame of unknown outcome was saved": good(last=put(20, "projections/1", status=None)),
    "a frame of unknown outcome was not saved": good(a=put(4, "projections/1", "rival", status=503)),
    "a frame of unknown outcome wins long after": good(
        last=put(12, "projections/1", status=None), a=put(19, "projections/1", "rival", status=409)
    ),
    "an identical resend and a refused rival": good(a=put(4, "flats/0", status=200), b=put(5, "flats/0", "x", 409)),
    "a slow read began before the slice was seen": good(a=call(21, "slice", 409, lasting_s=9, row=1)),
    "a slow status is older than a quick one": good(a=status(15, "acquiring", saved=2, lasting_s=15.5)),
    "a count trails an acknowledgement briefly": good(a=status(20.5, "acquiring", saved=2)),
    "publications come in pages": good(
        a=call(33, "publications", publications=FEED[:1]),
        b=call(34, "publications", after=1, publications=FEED[1:]),
        c=call(35, "publications", after=2),
    ),
    "refused, then accepted": good(a=call(0, "open", 429, code="overloaded", retry_after=True)),
    "a delete of unknown outcome lands late": good(a=call(25, "delete", None), b=call(40, "status", 410)),
    "a link ends with its scan": good(a=call(35, "delete"), b=call(36, "follow", 410, code="deleted")),
    "cancelled half way": cancelled(a=put(24, "flats/0", status=409)),
    "two copies of everything": audited(COPIES),
    "right copies in different layers": audited([replace(c, content=c.machine, is_its_slice=True) for c in COPIES]),
    "bytes that nothing describes stay with their scan": audited([*COPIES, *UNDESCRIBED], a=TORN),
    "a deleted scan left nothing": audited([], a=call(35, "delete")),
    "a refused frame's copy outlives a rollback": audited(
        COPIES, a=Remains(copies=[*COPIES, Copy("c", "id", "flats.0.x", "x")])
    ),
    "so does its declaration": audited(
        COPIES,
        a=Remains(
            copies=[*COPIES, *(Copy("c", "id", it, "x") for it in ("flats.0.x", "declaration.0.x", "offers.7.x"))]
        ),
    ),
    "an outage takes a moment to show": good(a=fault("kill", 28, 33), b=call(31, "cluster", health="ok"), c=PROBE),
    "a quick takeover": good(a=fault("kill", 28, 33), b=Fetch(start_s=28, end_s=32), c=PROBE),
    "silence while two machines are down": good(a=fault("kill", 40, 50), b=fault("pause", 41, 50, lone=False)),
    "a spare node is not missed": good(a=Spared(claim="ready", nodes=["a"], at_s=40, served=True)),
    "an exit on a full disk": good(a=fault("full", 40, 50, lone=False), b=Exit(node="a", at_s=45, code=1)),
} | group_cases.GOOD

BAD = [
    ("frames_kept", good(a=status(7, "acquiring", saved=1))),
    ("frames_kept", good(stalled=status(10, "stalled", saved=2, missing={"flats": [0]}))),
    ("one_winner", good(a=put(35, "flats/0", "rival", status=200))),
    ("one_winner", good(a=put(35, "flats/0", status=409))),
    ("one_winner", good(a=put(12, "projections/1", "rival", status=409))),
    ("one_winner", good(a=put(2.05, "flats/0"))),
    ("one_winner", good(flat=put(2, "flats/0", status=200), a=put(35, "flats/0"))),
    ("stalls_reported", good(stalled=None)),
    ("stalls_reported", good(stalled=status(10, "stalled", saved=2))),
    ("stalls_reported", good(a=status(21, "stalled", marks={"volumes": 9}))),
    ("stalls_reported", History([*FLAT_OF_A_SERIES, status(21, "stalled", saved=0, marks={"volumes": 9})])),
    ("right_bytes", good(a=read(33, 0, pixels="flipped"))),
    ("right_bytes", good(a=read(33, 0, "preview", partial=False, pixels="rough"))),
    ("right_bytes", good(reference=None)),
    ("published_once", good(a=call(33, "publications", after=2, publications=[Publication(3, 0, "file-0")]))),
    ("published_once", good(a=read(33, 0, file="other"))),
    ("lasting_order", good(a=call(33, "publications", publications=FEED[::-1]))),
    ("lasting_order", good(a=call(33, "publications", publications=FEED[1:]))),
    ("lasting_order", good(a=call(33, "publications", publications=[replace(FEED[1], seq=1)]))),
    ("lasting_order", good(a=call(33, "publications", after=1))),
    ("final_only_when_whole", good(a=read(15, 0))),
    ("final_only_when_whole", good(a=read(15, 0, "preview", partial=False))),
    ("final_only_when_whole", good(a=call(15, "publications", publications=FEED[:1]))),
    ("final_only_when_whole", good(a=status(15, "reconstructing"))),
    ("final_only_when_whole", good(a=read(15, 0, "preview", partial=True, projections=2))),
    ("seen_stays", good(a=call(23, "slice", 409, row=1))),
    ("seen_stays", good(a=call(30.5, "slice", 404, row=0))),
    ("seen_stays", good(a=read(23, 1, "preview", partial=True))),
    ("seen_stays", good(a=status(23, "reconstructing", final=0))),
    ("documented_answers", good(a=call(33, "status", 500))),
    ("documented_answers", good(a=call(6, "preview", row=0, malformed="no Slicefarm-Partial"))),
    ("documented_answers", good(a=call(6, "reopen", 200))),
    ("documented_answers", good(a=call(6, "slice", 409, row=0, code="deleted"))),
    ("explicit_refusal", good(a=call(0, "open", 429, code="overloaded"))),
    ("explicit_refusal", good(open=call(1, "open", 429, code="overloaded", retry_after=True))),
    ("never_backwards", good(a=call(33, "status", 404))),
    ("never_backwards", good(a=call(33, "open", 201))),
    ("never_backwards", good(a=call(33, "cancel"), b=status(34, "cancelled", final=2))),
    ("never_backwards", good(a=status(20.2, "reconstructing"), b=status(20.5, "acquiring", saved=2))),
    ("deleted_for_ever", good(a=call(33, "delete"), b=read(34, 0))),
    ("deleted_for_ever", good(a=call(33, "delete", None), b=call(34, "status", 410), c=call(35, "status", 404))),
    ("deleted_for_ever", good(a=call(33, "status", 410))),
    ("deleted_for_ever", good(a=call(33, "follow", 410))),
    ("deleted_for_ever", good(a=call(33, "delete"), b=call(34, "follow"))),
    ("cancel_stops_work", cancelled(cancel=None)),
    ("cancel_stops_work", cancelled(cancel=call(15, "cancel"))),
    ("cancel_stops_work", cancelled(a=status(25, "reconstructing", final=1))),
    ("cancel_stops_work", cancelled(a=status(35, "cancelled", final=2))),
    ("everything_finishes", good(complete=status(30, "reconstructing", final=1))),
    ("everything_finishes", good(feed=call(31, "publications", publications=FEED[:1]))),
    ("everything_finishes", good(row_0=call(32, "slice", 503, row=0))),
    ("everything_finishes", History([Declared(scan="g/s", rows=2, frames=FRAMES), call(1, "open", None)])),
    ("stores_can_rebuild", audited(COPIES[:-2])),
    ("two_copies", audited([*COPIES[:-2], Copy("a", "id", "declaration.0.x", "x")])),
    ("two_copies", good(audit=Audit(at_s=40, copies=COPIES, series=["flats/0", "projections/7"]))),
    ("two_copies", audited(COPIES[1:])),
    ("two_copies", audited(COPIES[2:])),
    ("two_copies", audited([replace(COPIES[0], machine="b"), *COPIES[1:]])),
    ("two_copies", audited([replace(COPIES[0], content="flipped"), *COPIES[1:]])),
    ("two_copies", audited([replace(COPIES[0], is_its_slice=True), *COPIES[1:]])),
    ("two_copies", good(a=Repair(start_s=40, end_s=100, done=False))),
    ("no_orphans", audited([replace(COPIES[0], machine="c"), *COPIES])),
    ("no_orphans", audited(COPIES, a=call(35, "delete"))),
    ("no_orphans", audited(UNDESCRIBED, a=call(35, "delete"), b=TORN)),
    ("no_orphans", audited([*COPIES, *(replace(copy, folder="other") for copy in UNDESCRIBED)], a=TORN)),
    ("no_orphans", audited([*COPIES, *UNDESCRIBED], a=hurt("kill", 5, 6, "store-0"), b=hurt("pause", 5, 6, "store-2"))),
    ("no_orphans", audited([*COPIES, *(replace(copy, is_undescribed=False) for copy in UNDESCRIBED)])),
    ("rollback_removes_nothing", audited(COPIES, a=Remains(copies=COPIES[1:]))),
    ("rollback_removes_nothing", audited(COPIES, a=Remains(copies=[*COPIES, Copy("c", "id", "slices.0.x", "x")]))),
    *(
        ("rollback_removes_nothing", audited(COPIES, a=Remains(copies=[*COPIES, *added])))
        for added in (
            [Copy("c", "id", "declaration.0.x", "x")],
            [Copy("c", "id", "flats.0.x", "x"), Copy("c", "id", "winners.7.x", "x")],
        )
    ),
    ("no_orphans", audited([*COPIES, *(Copy(machine, "id", "angles.7.x", "x") for machine in "ab")])),
    ("quick_takeover", good(a=fault("kill", 28, 34), b=PROBE)),
    ("quick_takeover", good(a=fault("kill", 28, 33))),  # Only probes count.
    ("readable_with_one_down", good(a=fault("pause", 40, 50), b=Fetch(start_s=41, end_s=46.5))),
    ("back_after_second_restart", good(a=fault("second_restart", 40, 58, lone=False))),
    ("outages_show", good(a=fault("kill", 28, 33), b=call(32.5, "cluster", health="ok"))),
    ("sick_machine_named", good(a=fault("lossy", 40, 52), b=call(45, "cluster", health="warning", alarms=["?"]))),
    ("readable_with_one_down", good(a=fault("mtu", 40, 48), b=Fetch(start_s=41, end_s=44.5))),
    ("no_false_alarm", good(a=MISSING)),
    ("no_false_alarm", good(a=MISSING, b=hurt("kill", 32, 34, "store-0", "store-2"))),
    ("no_false_alarm", good(a=MISSING, b=hurt("clock", 32, 34, "store-0", "store-1"))),
    ("no_false_alarm", good(a=MISSING, b=cut_from("store-0"), c=hurt("unmount", 32, 34))),
    ("no_false_alarm", good(a=MISSING, b=cut_from("store-0"), c=hurt("flip", 5, 6, "store-1"), d=MENDED)),
    ("no_false_alarm", good(a=NOT_IN_THE_ARCHIVE, b=cut_from("store-0", "store-1"))),
    ("no_false_alarm", good(a=MISSING, b=replace(cut_from("store-0", "store-1"), kind="pair"))),
    ("no_false_alarm", good(a=MISSING, b=replace(cut_from("store-0", "store-1"), kind="cut_then_kill"))),
    ("no_false_alarm", good(a=LOST, b=hurt("unseen", 0, 40))),
    ("no_false_alarm", good(a=MISSING, b=hurt("kill", 32, 34, "store-0", "ledger-0"), c=hurt("flip", 5, 6, "store-0"))),
    ("no_false_alarm", good(a=MISSING, b=hurt("kill", 20, 27, "store-0", "store-1"), c=hurt("unmount", 40, 45))),
    ("no_false_alarm", good(a=LOST, b=hurt("power", 32, 34, "store-0", "store-1"), c=hurt("last_copy", 40, 45))),
    ("spare_node_can_go", good(a=Spared(claim="ready", nodes=["a"], at_s=40, served=False))),
    ("nodes_stay_up", good(a=Exit(node="a", at_s=5, code=1))),
    ("one_acquisition", good(flat=put(2, "flats/0", **OURS), first=put(3, "projections/0", **THEIRS))),
    ("one_winner", good(flat=put(2, "flats/0", **OURS), a=put(1.5, "projections/1", "x", 409, **THEIRS))),
    ("one_winner", good(flat=put(2, "flats/0", **OURS), a=put(4, "projections/1", "x", 409, **OURS))),
    *group_cases.BAD,
]


@pytest.mark.parametrize("history", GOOD.values(), ids=list(GOOD))
def test_a_possible_history_is_accepted(history):
    assert judge(history) == {}


@pytest.mark.parametrize(("promise", "history"), BAD, ids=[promise for promise, _ in BAD])
def test_a_broken_promise_is_named(promise, history):
    assert promise in judge(history)


def test_every_rule_has_a_history_that_breaks_it():
    assert {rule.__name__ for rule in (*SCAN_RULES, *CLUSTER_RULES)} == {promise for promise, _ in BAD}


def test_a_saved_history_is_read_back_whole(tmp_path):
    history = audited(COPIES, a=fault("kill", 28, 33), b=call(33, "slice", None, row=0))
    history.save(tmp_path / "history.jsonl")
    assert History.load(tmp_path / "history.jsonl").entries == history.entries
