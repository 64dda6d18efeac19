import signal
import time

import h5py
import msgspec
import pytest

from slicefarm import Client
from slicefarm.model.errors import Problem
from slicefarm.model.scan import ScanSettings
from tests.system.commands import slicefarm
from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually


def test_a_dry_run_gets_the_answer_of_the_real_request_and_creates_nothing(farm):
    scan = random_scan()
    path = scan_path(scan.name)
    dry = farm.ask("PUT", f"{path}?dry_run=true", json=scan.settings)
    assert (dry.status_code, dry.json().keys()) == (201, {"ingest", "expected_tail_s", "acquisition"})
    assert problem_code(farm.ask("PUT", f"{path}?dry_run=perhaps", json=scan.settings), 422) == "invalid"
    with Client.from_file(farm.file) as client:
        settings = msgspec.convert(scan.settings, ScanSettings)
        assert 0 <= client.dry_run(scan.name, settings) < settings.deadline_s
        assert problem_code(farm.ask("GET", path), 404) == "unknown_scan"
        farm.run(scan)
        assert client.dry_run(scan.name, settings) is None
        with pytest.raises(Problem, match="exists with other settings"):
            client.dry_run(scan.name, settings.changed({"fps": 7}))
    assert problem_code(farm.ask("PUT", f"{path}/reruns/dry?dry_run=true", json={}), 422) == "invalid"


def test_the_tail_is_in_the_status_the_list_and_the_metrics(farm):
    scan, began = random_scan(), time.monotonic()
    farm.run(scan)
    status = farm.status(scan)
    assert 0 <= status["tail_s"] < time.monotonic() - began + 1
    assert status["missed_deadline"] is False
    group, _, name = scan.name.partition("/")
    assert farm.get(f"/v1/scans/{group}?match={name}").json()["scans"][0]["tail_s"] == status["tail_s"]
    metrics = "".join(farm.ask("GET", "/metrics", [url]).text for url in farm.endpoints)
    assert "slicefarm_tail_seconds_sum" in metrics and 'event="missed_deadlines"' in metrics
    assert "with a tail of" in slicefarm("status", scan.name, "--cluster", farm.file).stdout


def test_the_tail_counts_the_time_for_which_the_coordinator_was_paused(start_farm):
    farm = start_farm()
    farm.open(scan := random_scan(fps=0.01))
    farm.send(scan, scan.slots[:-1])
    farm.signal("coordinator-0", signal.SIGSTOP)
    try:
        farm.send(scan, scan.slots[-1:])
        time.sleep(4)
    finally:
        farm.signal("coordinator-0", signal.SIGCONT)
    farm.wait(scan)
    eventually(lambda: farm.status(scan)["tail_s"] > 3)


def test_the_tail_is_true_if_its_last_frame_came_with_no_leader_and_every_store_has_restarted_since(start_farm):
    farm = start_farm()
    farm.open(scan := random_scan(fps=0.01))
    farm.send(scan, scan.slots[:-1])
    farm.kill("coordinator-0")
    sent_at = time.monotonic()
    farm.send(scan, scan.slots[-1:])
    saved_at = time.monotonic()
    for store in ("store-0", "store-1", "store-2"):
        farm.kill(store)
        farm.restart(store)
    restarted_at = time.monotonic()
    farm.restart("coordinator-0")
    farm.wait(scan)
    assert restarted_at - saved_at < farm.status(scan)["tail_s"] < time.monotonic() - sent_at + 0.1


def test_submit_sends_nothing_in_a_dry_run(farm, tmp_path):
    scan = random_scan()
    with h5py.File(file := tmp_path / "scan.h5", "w") as h5:
        for kind, name in {"projections": "data", "flats": "data_white", "darks": "data_dark"}.items():
            h5[f"exchange/{name}"] = scan.frames[kind]
        h5["exchange/theta"] = scan.settings["angles_deg"]
    ran = slicefarm("submit", file, "--cluster", farm.file, "--scan", scan.name, "--trust-angles", "--dry-run")
    assert (ran.returncode, "would be accepted, with an expected tail of" in ran.stdout) == (0, True), ran.stderr
    assert problem_code(farm.ask("GET", scan_path(scan.name)), 404) == "unknown_scan"


@pytest.mark.parametrize("is_published", [False, True])
def test_the_tail_counts_a_pause_of_the_ledger_unless_the_slices_could_be_read_before_it(start_farm, is_published):
    farm = start_farm(workers=1)
    farm.open(scan := random_scan(fps=0.01, deadline_s=10))
    farm.send(scan, scan.slots[:-1])
    sent_at = time.monotonic()
    if is_published:
        farm.send(scan, scan.slots[-1:])
        farm.wait(scan)
    else:
        farm.signal("worker-0", signal.SIGSTOP)
        farm.send(scan, scan.slots[-1:])
    farm.signal("ledger-0", signal.SIGSTOP)
    before_s = time.monotonic() - sent_at
    farm.signal("worker-0", signal.SIGCONT)
    time.sleep(15)
    farm.signal("ledger-0", signal.SIGCONT)
    farm.wait(scan)
    least_s, most_s = (0, before_s) if is_published else (15, time.monotonic() - sent_at)
    status = farm.status(scan)
    assert least_s - 0.1 < status["tail_s"] < most_s + 0.1
    assert status["missed_deadline"] in (status["tail_s"] > 10, None)  # None, if the pause has ended the leader's term.
