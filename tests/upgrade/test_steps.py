"""Scans with a beamline's steps, while the cluster has nodes of the release before this one."""

import contextlib
import os
import sys

import pytest

from tests.engine.steps import examples
from tests.system.commands import succeeds
from tests.system.farm import Farm, scan_path
from tests.system.rolling import restart
from tests.system.scans import random_scan
from tests.upgrade.test_previous_release import check_by_its_engine, release

__all__ = ["release"]


@pytest.mark.timeout(600)
@pytest.mark.parametrize("workers_first", [False, True])
def test_they_go_on_through_an_upgrade(release, start_cluster, monkeypatch, tmp_path, workers_first):
    def begin():
        farm.open(scan := random_scan(steps=["scale_projection:factor=2", "flip"]))
        farm.send(scan, scan.slots[:-1])
        scans.append(scan)

    folder, scans = str(examples.install(tmp_path / "steps")), []
    monkeypatch.setattr(sys, "path", [*sys.path, folder])
    with monkeypatch.context() as earlier:
        earlier.setenv("PYTHONPATH", os.pathsep.join([release, folder]))
        file = start_cluster(workers=1, stores=2)
    with contextlib.closing(Farm(file)) as farm:
        begin()
        for are_workers in (workers_first, not workers_first):
            for name in [name for name in farm.nodes if name.startswith("worker") == are_workers]:
                restart(farm, name, PYTHONPATH=folder)
            begin()
        succeeds("finalize", "--cluster", file)
        begin()
        for scan in scans:
            farm.send(scan, scan.slots[-1:])
            check_by_its_engine(farm, scan)
        recipes = [farm.get(f"{scan_path(scan.name)}/recipe").json() for scan in scans]
        assert [bool(it["settings"]["steps"][0]["installed"].get("code")) for it in recipes] == [False] * 3 + [True]
