"""What a small cluster says is untrue, or stays true for too long."""

import asyncio
import subprocess
import sys

import numpy as np

from slicefarm.ledger.protocol import MARK_FILE
from slicefarm.model.errors import Problem
from tests.known_issues.expecting import open_bug, the_bug
from tests.ledger.rig import everything, running_rig, write_records
from tests.ledger.test_rollback import nodes_of, restart
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually

FAULTY_WORKER = """
import runpy
from slicefarm.engine import RunningSum
right = RunningSum._invert
def faulty(*arguments, **options):
    image = right(*arguments, **options)
    return 2 * image if len(image) == 24 else image  # The worker's test of its own engine passes.
RunningSum._invert = faulty
runpy.run_module("slicefarm", run_name="__main__")
"""
BREAKING_WORKER = """
import runpy
from slicefarm.worker.computing import Computer
def works_once(_):
    Computer._probe_samples_per_s = lambda _: 1 / 0
    return 1e9
Computer._probe_samples_per_s = works_once
runpy.run_module("slicefarm", run_name="__main__")
"""


@open_bug
async def test_a_ledger_on_a_snapshot_that_has_lost_a_write_serves_nobody(tmp_path):
    def take_snapshot(member):
        """The very files stand for it, since it keeps their ctimes."""
        rig.shelve("snapshot", member)
        rig.unshelve("snapshot", member)

    def go_back(member):
        rig.wipe(member)
        (tmp_path / "shelved-snapshot-0").rename(rig.data_dir(member))
        for mark, content in marks.items():  # As if these nodes had not called since.
            mark.write_bytes(content)

    with running_rig(tmp_path, 1) as rig:
        async with nodes_of(rig):
            pass
        marks = {mark: mark.read_bytes() for mark in (tmp_path / name / MARK_FILE for name in ("coordinator", "a"))}
        await restart(rig, take_snapshot)
        async with nodes_of(rig) as (_, _, writer):
            written = await write_records(writer, "late", 1)
        await restart(rig, go_back)
        async with rig.caller("coordinator") as reader, rig.caller("a") as other:  # The writer stays down.
            try:
                served, _ = await asyncio.gather(everything(reader), everything(other))
            except Problem as problem:
                assert problem.code == "ledger_rolled_back"
                return
    with the_bug():
        assert written.items() <= served.items()


@open_bug
def test_a_faulty_workers_slice_is_not_published(start_farm):
    farm = start_farm(workers=1)
    farm.kill("worker-0")
    argv = farm.nodes["worker-0"]["argv"]
    farm.nodes["worker-0"]["argv"] = [sys.executable, "-c", FAULTY_WORKER, *argv[argv.index("worker") :]]
    farm.restart("worker-0")
    scan = random_scan(deadline_s=3600)
    eventually(lambda: farm.declare(scan).ok)
    farm.ingest = farm.declare(scan).json()["ingest"]
    farm.send(scan, scan.slots)
    eventually(lambda: farm.status(scan)["state"] in ("complete", "failed"))
    reply = farm.ask("GET", f"{scan_path(scan.name)}/slices/0")
    with the_bug():
        assert not reply.ok or np.array_equal(farm.slice(scan.name, 0), scan.reference[0])


@open_bug
def test_a_worker_that_cannot_compute_stays_up(start_farm):
    farm = start_farm(workers=1)
    farm.kill("worker-0")
    argv = farm.nodes["worker-0"]["argv"]
    command = [sys.executable, "-c", BREAKING_WORKER, *argv[argv.index("worker") :]]
    try:
        ended = subprocess.run(command, capture_output=True, text=True, timeout=90)
    except subprocess.TimeoutExpired:
        return
    assert "ZeroDivisionError" in ended.stderr
    with the_bug():
        raise AssertionError(f"It exited with status {ended.returncode}.")
