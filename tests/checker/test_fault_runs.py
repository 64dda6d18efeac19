"""A short fixed set of fault runs with real processes. `python -m checker campaign` runs many more."""

import os
import tomllib

import pytest

from checker.campaign import evidence, run_seed
from checker.history import Audit, Fault
from checker.lab.plan import ON_PLACEMENT
from checker.lab.system import why_impossible
from checker.series import KINDS as SERIES_KINDS

RUNS = [
    (1, "kill,pause,clock", True),
    (2, "partition,one_way,power", True),
    (1, "cut_then_kill,pair", True),
    (10, "empty,old,flip", True),
    (4, "slow,full,power", False),
    (3, "full_shared", True),
    (6, "rollback", True),
    (5, "unmount,last_copy", False),
    (3, "task_error,pause", False),
    (2, "unheard,can_lose,ready", True),
    (1, "foreign,can_lose,ready", True),
    (0, "bad_sector", False),
    (3, "flip_lines,ready", False),
]
UNCACHED = [run for run in RUNS if run[1] in ("empty,old,flip", "partition,one_way,power", "unmount,last_copy")]
"""These hurt the stores, or the paths to them. Re-runs would hardly notice, with the frames that workers keep."""


def possible(kinds):
    for kind in kinds.split(","):
        if reason := why_impossible(kind):
            pytest.skip(reason)
    return kinds.split(",")


@pytest.mark.parametrize(("seed", "kinds", "etcd"), RUNS)
def test_faults_break_no_promise(seed, kinds, etcd, tmp_path):
    history, verdict = run_seed(seed, possible(kinds), tmp_path / "run", etcd)
    assert not verdict, f"The history and the logs are in {tmp_path / 'run'}\n{evidence(history, verdict)}"
    assert {fault.kind for fault in history.all(Fault)} == set(kinds.split(","))


@pytest.mark.parametrize(("seed", "kinds", "etcd"), UNCACHED)
def test_faults_break_no_promise_when_reruns_must_read_the_stores(seed, kinds, etcd, tmp_path):
    history, verdict = run_seed(seed, possible(kinds), tmp_path / "run", etcd, cache=False)
    assert not verdict, f"The history and the logs are in {tmp_path / 'run'}\n{evidence(history, verdict)}"
    assert {fault.kind for fault in history.all(Fault)} == set(kinds.split(","))
    assert tomllib.loads((tmp_path / "run/config.toml").read_text())["workers"]["cache_mb"] == 0


@pytest.mark.skipif(not os.environ.get("SLICEFARM_LONG"), reason="It needs cores to spare. Set SLICEFARM_LONG=1 for it")
def test_bad_ports_break_no_promise(tmp_path):
    history, verdict = run_seed(1, kinds := possible("trickle,lossy,mtu"), tmp_path / "run", etcd=True)
    assert not verdict, f"The history and the logs are in {tmp_path / 'run'}\n{evidence(history, verdict)}"
    assert {fault.kind for fault in history.all(Fault)} == set(kinds)


def test_faults_amid_sectors_break_no_promise(tmp_path):
    history, verdict = run_seed(1, ["kill_in_parts", "empty_in_parts"], tmp_path / "run", etcd=False)
    assert not verdict, f"The history and the logs are in {tmp_path / 'run'}\n{evidence(history, verdict)}"
    assert [fault.kind for fault in history.all(Fault)] == ["kill"] * 3 + ["empty"]


@pytest.mark.parametrize("kinds", ["lost_rack,join", ",".join(ON_PLACEMENT), "mixed_versions", "two_disks"])
def test_faults_at_a_facility_break_no_promise(kinds, tmp_path):
    history, verdict = run_seed(1, kinds.split(","), tmp_path / "run", etcd=False)
    assert not verdict, f"The history and the logs are in {tmp_path / 'run'}\n{evidence(history, verdict)}"
    assert {fault.kind for fault in history.all(Fault)} >= set(kinds.split(","))


@pytest.mark.parametrize(("named", "etcd"), [(SERIES_KINDS, False), ("partition,one_way,pair,power", True)])
def test_faults_during_a_series_break_no_promise(named, etcd, tmp_path):
    history, verdict = run_seed(1, kinds := possible(named), tmp_path / "run", etcd, series=True)
    assert not verdict, f"The history and the logs are in {tmp_path / 'run'}\n{evidence(history, verdict)}"
    assert {fault.kind for fault in history.all(Fault)} == set(kinds) and history.all(Audit)
