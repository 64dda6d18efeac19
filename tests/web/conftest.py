"""A module's tests share a browser, but no more: while Playwright runs, this thread can start no other event loop."""

import contextlib
import shutil

import psutil
import pytest
from playwright.sync_api import expect

from benchmarks.browser import PROGRAMS, launched
from slicefarm.local.cluster import local_cluster
from tests.plans import steady_plan
from tests.system.conftest import farm, start_farm  # noqa: F401
from tests.system.farm import Farm
from tests.waiting import eventually
from tests.web.visitor import Visitor

expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def rig():
    """`IN_BOTH_RIGS` replaces it."""
    return "chromium"


@pytest.fixture(scope="module")
def browser(rig):
    kind = rig.partition("-")[0]
    if not shutil.which(PROGRAMS[kind]):
        pytest.skip(f"There is no `{PROGRAMS[kind]}` on PATH")
    with launched(kind) as browser:
        yield browser


@pytest.fixture
def visitor(browser, rig):
    """Fails the test if a script throws or the page breaks its own security policy."""
    with contextlib.closing(Visitor(browser, with_takeover="takeover" in rig)) as visitor:
        yield visitor
        assert visitor.errors == []


@pytest.fixture(scope="module")
def module_farm(rig, browser, tmp_path_factory):
    plan = steady_plan(coordinators=2, stall_after_s=1, tls="tls" in rig)
    with local_cluster(tmp_path_factory.mktemp("cluster"), plan) as file, contextlib.closing(Farm(file)) as farm:  # noqa: F811
        yield farm


@pytest.fixture
def site(module_farm):
    """A cluster with a standby, whose nodes a test may kill. It has them all back for the next."""
    for name, node in module_farm.nodes.items():
        if not psutil.pid_exists(node["pid"]):
            module_farm.restart(name)
    eventually(
        lambda: all(role["up"] == role["total"] for role in module_farm.cluster()["health"]["roles"]), patience_s=60
    )
    return module_farm
