"""Filtered back-projection on a frequency grid, with the same bytes on every machine. See docs/engine.md."""

from slicefarm.engine.probe import fingerprint
from slicefarm.engine.reference import reconstruct
from slicefarm.engine.running_sum import RunningSum, sum_bytes
from slicefarm.engine.threads import Threads, instruction_sets

__all__ = ["RunningSum", "Threads", "fingerprint", "instruction_sets", "reconstruct", "sum_bytes"]
