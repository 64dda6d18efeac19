"""Tests that run in the simulator. They give the same result on any machine, however busy.

    @simulated(seeds=range(3))
    async def test_a_scan_outlives_a_store():
        cluster = await started()
        ...

Such a test takes no fixtures, and only parameters that JSON can hold. Anything that a node logs with a traceback
fails it too.
"""

import inspect

import pytest

from checker.sim.cluster import Cluster
from checker.sim.launch import simulate


def simulated(seeds=(0,)):
    def decorate(scenario):
        def test(**arguments):
            outcomes = list(simulate(seeds, f"{scenario.__module__}:{scenario.__name__}.scenario", arguments))
            assert len(outcomes) == len(seeds)
            if failed := [outcome for outcome in outcomes if outcome.failures]:
                pytest.fail(failed[0].told(), pytrace=False)

        test.scenario, test.__signature__, test.__doc__ = scenario, inspect.signature(scenario), scenario.__doc__
        return test

    return decorate


async def started(layout=None, **settings):
    """A cluster that is ready. `settings` are fields of its configuration."""
    cluster = Cluster(layout, **settings)
    cluster.start()
    await cluster.ready()
    return cluster
