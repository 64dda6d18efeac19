"""Runs a node as `python -m slicefarm` does, with the experiment's worker and scheduler."""

from unittest.mock import patch

from experiments.early.setting import setting
from experiments.early.tier_share import TierFirst
from experiments.early.worker import EarlyWorker
from slicefarm.cli import main
from slicefarm.coordinator.core.leases import scheduling
from slicefarm.worker import node

if __name__ == "__main__":
    with (
        patch.object(node, "_Worker", EarlyWorker if setting().finishers else node._Worker),
        patch.object(scheduling, "_ScanRound", TierFirst),
    ):
        main()
