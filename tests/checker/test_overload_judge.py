"""The judge of admissions, on a cluster that does one update a second."""

import pytest

from checker.history import Call, Declared, Due, History, Reference
from checker.judge.overload import judge_overload
from slicefarm.model.api import Publication, ScanStatus


def accepted(name, at_s, tail_s, updates=1, group="g"):
    def call(action, start_s, **facts):
        return Call(action=action, scan=f"{group}/{name}", start_s=start_s, end_s=start_s, status=200, **facts)

    return [
        Declared(scan=f"{group}/{name}", rows=1, frames=["projections/0"], updates=updates),
        Due(scan=f"{group}/{name}", at_s=at_s),
        Reference(scan=f"{group}/{name}", rows=["pixels"]),
        call("open", at_s),
        call("put", at_s, frame="projections/0"),
        call("status", at_s + tail_s, report=ScanStatus("complete", 1, 1, 1, 1, 1, {})),
        call("publications", at_s + tail_s, publications=[Publication(1, 0, "file")]),
        call("slice", at_s + tail_s, row=0, pixels="pixels", file="file"),
    ]


def refused(name, at_s, lasting_s=0.1, code="overloaded"):
    facts = {"status": 429, "code": code, "retry_after": True}
    return [
        Declared(scan=f"g/{name}", rows=1, frames=["projections/0"], updates=1),
        Call(action="open", scan=f"g/{name}", start_s=at_s, end_s=at_s + lasting_s, **facts),
    ]


def verdict(saving=False, **changes):
    scans = {
        "alone": accepted("alone-0", 0, tail_s=3),
        "early": accepted("early-0", 10, tail_s=4),
        "rush": accepted("rush-0", 11, tail_s=50, updates=45),
        "refusal": refused("rush-1", 12),
        "after": accepted("after-0", 100, tail_s=1),
    } | changes
    return judge_overload(
        History(entry for scan in scans.values() for entry in scan), spare_updates_per_s=1, saving=saving
    )


def test_refusing_only_the_excess_is_accepted():
    assert verdict() == {}


@pytest.mark.parametrize(("updates", "broken"), [(10, []), (2, ["fitting_work_accepted"])])
def test_a_shorter_backlog_justifies_a_refusal_where_saving_is_short(updates, broken):
    assert list(verdict(saving=True, rush=accepted("rush-0", 11, tail_s=50, updates=updates))) == broken


@pytest.mark.parametrize(
    ("promise", "changes"),
    [
        ("quick_refusal", {"refusal": refused("rush-1", 12, lasting_s=1.1)}),
        ("quick_refusal", {"refusal": []}),
        ("explicit_refusal", {"refusal": refused("rush-1", 12, code="busy")}),
        ("deadline_met", {"rush": accepted("rush-0", 11, tail_s=61, updates=45)}),
        ("earlier_scans_undelayed", {"early": accepted("early-0", 10, tail_s=5.1)}),
        ("fitting_work_accepted", {"more": refused("after-1", 110)}),
        ("admission_recovers", {"after": []}),
    ],
)
def test_a_broken_promise_is_named(promise, changes):
    assert list(verdict(**changes)) == [promise]


@pytest.mark.parametrize("turned_away", [["alone"], ["early"], ["alone", "early"]])
def test_every_lone_scan_must_be_compared_with_its_twin(turned_away):
    pair = {phase: accepted(f"{phase}-1", 12, tail_s=1) for phase in ("alone", "early")}
    pair |= {phase: refused(f"{phase}-1", 12) for phase in turned_away}
    assert list(verdict(pair=[*pair["alone"], *pair["early"]])) == ["earlier_scans_undelayed"]
