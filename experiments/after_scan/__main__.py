"""Runs a node as `python -m slicefarm` does, but leases nothing of a scan until its last frame is saved.

Give it to benchmarks.machines as `--node-module experiments.after_scan`, or run experiments.after_scan.tail.
"""

from typing import Any
from unittest.mock import patch

from slicefarm.cli import main
from slicefarm.coordinator.core.leases import leasing
from slicefarm.coordinator.core.leases.scheduling import Grant, schedule
from slicefarm.coordinator.core.scan import Scan


def schedule_once_saved(scans: list[Scan], *others: Any) -> list[Grant]:
    return schedule([scan for scan in scans if not scan.unsaved], *others)


if __name__ == "__main__":
    with patch.object(leasing, "schedule", schedule_once_saved):
        main()
