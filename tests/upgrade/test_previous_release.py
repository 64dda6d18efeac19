"""Upgrading from the real release before this one, taken from the repository's history, while a beamline works."""

import contextlib
import filecmp
import shutil
import subprocess
import sys
from pathlib import Path
from unittest.mock import patch

import pytest

import slicefarm
from slicefarm import engine
from slicefarm.model.engines import for_engine, version_at, version_in
from slicefarm.model.versions import KNOWN
from tests.system.commands import succeeds
from tests.system.farm import Farm, scan_path
from tests.system.rolling import beamline, restart
from tests.upgrade.test_rolling import stamps
from tests.waiting import eventually

COMMIT, VERSION = "fa44c2a7", 8


@pytest.fixture
def release(tmp_path, request):
    """For PYTHONPATH. Its C modules are compiled only if they have changed since."""
    archive = ["git", "archive", "-o", tmp_path / "release.tar", COMMIT, "src", "setup.py"]
    if not shutil.which("git") or subprocess.run(archive, cwd=request.config.rootpath).returncode:
        pytest.skip(f"This checkout lacks the commit {COMMIT}.")
    shutil.unpack_archive(tmp_path / "release.tar", folder := tmp_path / "release")
    old, new = folder / "src" / "slicefarm", Path(slicefarm.__file__).parent
    sources = [file.relative_to(old) for file in old.rglob("*.[ch]")]
    if filecmp.cmpfiles(old, new, sources, shallow=False)[0] == sources:
        for module in new.rglob("_native.*.so"):
            shutil.copy(module, old / module.relative_to(new))
    else:
        pytest.importorskip("setuptools")
        subprocess.run([sys.executable, "setup.py", "-q", "build_ext", "--build-lib", "src"], cwd=folder, check=True)
    return str(old.parent)


def newest_versions(farm):
    return {node["newest_version"] for node in farm.get("/v1/cluster/versions").json()["nodes"]}


def check_by_its_engine(farm, scan):
    """Returns that engine."""
    used, reconstruct = farm.get(f"{scan_path(scan.name)}/recipe").json()["engine"], engine.reconstruct
    with patch.object(engine, "reconstruct", lambda settings, *rest: reconstruct(for_engine(used, settings), *rest)):
        farm.check(scan)
    return version_in(used)


@pytest.mark.timeout(900)
@pytest.mark.long
def test_scans_and_series_go_on_while_the_cluster_goes_forward_back_and_forward(release, start_cluster, monkeypatch):
    def wait_for_a_new_scan():
        for _ in range(2):
            count = len(sent)
            eventually(lambda: len(sent) > count, patience_s=120)  # noqa: B023

    with monkeypatch.context() as earlier:
        earlier.setenv("PYTHONPATH", release)
        file = start_cluster(workers=2, coordinators=2, stores=3)
    with contextlib.closing(Farm(file)) as farm:
        assert newest_versions(farm) == {VERSION}
        with beamline(farm) as sent:
            for path in ("", release, ""):
                for name in sorted(farm.nodes, key=lambda name: name.startswith("worker")):
                    restart(farm, name, PYTHONPATH=path)
                wait_for_a_new_scan()
                assert newest_versions(farm) == {VERSION if path else KNOWN.newest} and stamps(farm) == {VERSION}
            before = len(sent)
            succeeds("finalize", "--cluster", farm.file)
            wait_for_a_new_scan()
        engines = [check_by_its_engine(farm, scan) for scan in sent]
        assert {*engines[:before]} == {version_at(VERSION)} and engines[-1] == version_at(KNOWN.newest)
