"""A beamline's steps in the simulator, where they run in their worker's own process."""

from typing import Any

import numpy as np

from checker.sim.kernel import kernel
from slicefarm.model.steps import Step

STEPS = "projection:weight=0.25", "sinogram:weight=0.5", "slice:weight=2"
"""Each is named after its stage, and adds some of the line before."""


class Host:
    """Stands in for that of `engine.steps.hosts`."""

    def __init__(self, step: Step) -> None:
        pass

    def load(self, step: Step) -> tuple[str, Any, int]:
        kernel.sleep(0.3)
        return "1", step.name, int(step.name == "projection")

    def call(self, step: Step, stack: np.ndarray, patience_s: float) -> np.ndarray:
        kernel.thread.compute(stack.size / kernel.process.machine.samples_per_s)
        return np.asarray(stack + step.values["weight"] * np.roll(stack, 1, axis=1), np.float32)

    def kill(self) -> None:
        pass

    close = kill
