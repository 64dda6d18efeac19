"""Clusters for tests of what the product does, as opposed to how fast."""

from slicefarm.local.cluster import LocalPlan
from slicefarm.model.config import Capacities

STATED = Capacities(link_mb_s=2000, disk_mb_s=500, core_megapixels_s=100)


def steady_plan(**fields):
    """Its admission is the same on any machine, however busy. A test of measuring passes `capacities=None`."""
    return LocalPlan(**{"worker_cores": 1, "capacities": STATED} | fields)
