"""Tests that run in the simulator. They give the same result on any machine, however busy.

    @simulated(seeds=range(3))
    async def test_a_scan_outlives_a_store():
        cluster = await started()
        ...

Such a test takes no fixtures, and only parameters that JSON can hold. Anything that a node logs with a traceback
fails it too.

A blocking test may take `farm`, `start_farm`, `tmp_path`, `monkeypatch`, and its own module's fixtures that need only
those. It can use `Client` and `requests`, but start no program. Whatever it patches is patched in the nodes too.
"""

import asyncio
import importlib
import inspect

import pytest

from checker.sim.cluster import Cluster
from checker.sim.launch import simulate

_FIXTURES = "farm", "start_farm", "tmp_path", "monkeypatch"


def simulated(seeds=(0,)):
    def decorate(scenario):
        signature, is_blocking = inspect.signature(scenario), not inspect.iscoroutinefunction(scenario)

        def test(request, **arguments):
            if is_blocking:
                arguments = {"parameters": arguments, "keeps_bands": not request.node.get_closest_marker("uncached")}
            outcomes = list(simulate(seeds, f"{scenario.__module__}:{scenario.__name__}.scenario", arguments))
            assert len(outcomes) == len(seeds)
            if failed := [outcome for outcome in outcomes if outcome.failures]:
                pytest.fail(failed[0].told(), pytrace=False)

        async def in_a_thread(**arguments):
            await asyncio.to_thread(importlib.import_module("tests.system.simulated_farm").run, scenario, **arguments)

        def is_fixture(name):
            return name in _FIXTURES or isinstance(scenario.__globals__.get(name), type(pytest.fixture(decorate)))

        names = ["request", *(name for name in signature.parameters if not is_fixture(name))]
        test.__signature__ = inspect.Signature([inspect.Parameter(it, inspect.Parameter.KEYWORD_ONLY) for it in names])
        test.scenario, test.__doc__ = in_a_thread if is_blocking else scenario, scenario.__doc__
        return test

    return decorate


async def started(layout=None, **settings):
    """A cluster that is ready. `settings` are fields of its configuration."""
    cluster = Cluster(layout, **settings)
    cluster.start()
    await cluster.ready()
    return cluster
