"""A worker of several cores sums its bundles in other processes."""

import io
import os
import signal

import msgspec
import numpy as np
import psutil
import pytest

from benchmarks.phantoms import Phantom
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_sectors import CLOSING, ORDINARY, Searched
from tests.system.test_series import begin, random_series, send, volume
from tests.waiting import eventually


def begun(farm, off_middle=5.3, withheld=CLOSING, step_deg=0.45, **more):
    phantom = Phantom(rows=20, angles_deg=np.arange(400) * step_deg, off_middle=off_middle, photons=3000)
    farm.open(
        scan := Searched(random_scan().name, msgspec.to_builtins(phantom.settings(**ORDINARY | more)), phantom.frames())
    )
    farm.send(scan, [slot for slot in scan.slots if slot not in withheld])
    sent = 1 - sum(kind == "projections" for kind, _ in withheld) / 400
    eventually(lambda: farm.total("updates") >= sent * scan.updates)
    return scan


def summing(farm):
    workers = (psutil.Process(node["pid"]) for node in farm.nodes.values() if node["role"] == "worker")
    forks = (fork for worker in workers for fork in worker.children())
    return [fork for fork in forks if any("memfd:sectors" in each.path for each in fork.memory_maps())]


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize("more", [{}, {"paganin": 10, "energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2}])
def test_forks_give_previews_and_the_bytes_of_reconstruct_and_then_let_the_sums_go(start_farm, more):
    scan = begun(farm := start_farm(workers=1, worker_cores=2), **more)
    assert len(summing(farm)) >= 2
    reply = eventually(lambda: farm.ask("GET", f"{scan_path(scan.name)}/previews/17"))
    assert np.isfinite(np.load(io.BytesIO(reply.content))).all()
    farm.send(scan, CLOSING)
    farm.check(scan)
    eventually(lambda: not summing(farm))


@pytest.mark.parametrize(("off_middle", "projections"), [(5.3, 400), (30, 200)])
def test_a_worker_and_its_forks_end_together_and_another_takes_their_rows(start_farm, off_middle, projections):
    """The second centre needs the exact pass. The forks let their sums go once it is found, so one dies before."""
    withheld = [*(("projections", index) for index in range(projections, 400)), *CLOSING]
    scan = begun(farm := start_farm(workers=2, worker_cores=2, task_rows=4), off_middle, withheld)
    fork = summing(farm)[0]
    family = [fork.parent(), *fork.parent().children()]
    os.kill(fork.pid, signal.SIGKILL)
    farm.send(scan, withheld)
    farm.check(scan)
    eventually(lambda: all(map(has_ended, family)))


def test_another_worker_takes_the_rows_of_one_that_dies_while_they_await_the_exact_pass(start_farm):
    """A turn with a gap needs that if its axis is off the middle."""
    scan = begun(farm := start_farm(workers=2, worker_cores=2, task_rows=4), off_middle=30, step_deg=0.85)
    eventually(lambda: not summing(farm))
    farm.kill(max(farm.cluster()["workers"], key=lambda worker: worker["leased_rows"])["name"])
    farm.send(scan, CLOSING)
    farm.check(scan)


def test_brief_volumes_leave_their_forks_whole_and_with_no_early_parts(start_farm):
    farm = start_farm(workers=1, worker_cores=2)
    begin(farm, series := random_series(256, rows=20, columns=512, window=128, stride=64, max_projections=256, fps=200))
    send(farm, series, range(256))
    for number in range(3):
        farm.check(volume(series, number))
    assert [list(folder.iterdir()) for folder in farm.file.parent.glob("store-*/**/drafts")] == [[]] * 3
