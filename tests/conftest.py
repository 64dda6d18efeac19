"""Fixtures for tests that need real processes or the sample data."""

import contextlib
import itertools
import os
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from slicefarm.local import layout
from slicefarm.local.cluster import local_cluster
from slicefarm.local.ports import Ports
from tests import s3, tidying
from tests.plans import steady_plan

SHARED = Path(__file__).resolve().parents[2] / "shared"


def pytest_configure(config):
    """Puts this environment's `slicefarm` first on PATH, for the tests that run it as a user would."""
    os.environ["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    config.addinivalue_line("markers", "long: a test of minutes, which `make test` starts first")
    config.addinivalue_line("markers", "uncached: its workers keep no bands, so its re-runs show what is stored")
    config.pluginmanager.register(tidying)
    config.pluginmanager.register(s3)


@pytest.fixture(scope="session")
def shared():
    """The folder beside the checkout that holds the sample scans, in data/."""
    if not SHARED.is_dir():
        pytest.skip("The sample data is not in ../shared")
    return SHARED


@pytest.fixture(scope="session")
def cluster_file(tmp_path_factory):
    """The cluster.json of a cluster that many tests use. Give scans names of their own, and harm no node."""
    with local_cluster(tmp_path_factory.mktemp("cluster"), steady_plan(workers=2, worker_cores=2)) as file:
        yield file


@pytest.fixture
def unused_tcp_port_factory():
    """pytest-asyncio's lets go of a port, which another process may then get first."""
    with Ports() as ports:
        yield ports.claim_any


@pytest.fixture
def unused_tcp_port(unused_tcp_port_factory):
    return unused_tcp_port_factory()


@pytest.fixture(autouse=True)
def _without_caches(request):
    """For every local cluster that an `uncached` test starts, in whatever way."""
    if request.node.get_closest_marker("uncached"):
        usual, patch = layout._worker_settings, request.getfixturevalue("monkeypatch")
        patch.setattr(layout, "_worker_settings", lambda plan: replace(usual(plan), cache_mb=0))


@pytest.fixture
def start_cluster(tmp_path):
    """Starts a cluster for this test alone, from fields of `LocalPlan`, and returns its cluster.json."""
    folders = (tmp_path / f"cluster-{index}" for index in itertools.count())
    with contextlib.ExitStack() as stack:
        yield lambda **plan: stack.enter_context(local_cluster(next(folders), steady_plan(**plan)))
