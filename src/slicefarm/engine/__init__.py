"""Filtered back-projection on a frequency grid, with the same bytes on every machine. See README.md."""

from slicefarm.engine.center.search import find_center
from slicefarm.engine.full_turn import check_geometry
from slicefarm.engine.probe import fingerprint, fingerprints
from slicefarm.engine.reference import reconstruct, reconstruct_sweep
from slicefarm.engine.running_sum import RunningSum, sum_bytes
from slicefarm.engine.sweeps import find_centers
from slicefarm.engine.threads import Threads, instruction_sets

__all__ = [
    "RunningSum",
    "Threads",
    "check_geometry",
    "find_center",
    "find_centers",
    "fingerprint",
    "fingerprints",
    "instruction_sets",
    "reconstruct",
    "reconstruct_sweep",
    "sum_bytes",
]
