"""Runs a node as `python -m slicefarm` does, but leases nothing of a scan until its last frame is saved.

Give it to benchmarks.machines as `--node-module experiments.after_scan`, or run experiments.after_scan.tail.
"""

from typing import Any
from unittest.mock import patch

from slicefarm.coordinator.core.leases.dealing import Grant, deal

from slicefarm.cli import main
from slicefarm.coordinator.core.leases import leasing
from slicefarm.coordinator.core.scan import Scan


def deal_once_saved(scans: list[Scan], *others: Any) -> list[Grant]:
    return deal([scan for scan in scans if not scan.unsaved], *others)


if __name__ == "__main__":
    with patch.object(leasing, "deal", deal_once_saved):
        main()
