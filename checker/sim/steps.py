"""A beamline's steps in the simulator, where they run in their worker's own process."""

import math
from collections.abc import Callable
from typing import Any

import numpy as np

from checker.sim.kernel import kernel
from slicefarm.engine.steps.process import About
from slicefarm.model.steps import Step

STEPS = "projection:weight=0.25", "sinogram:weight=0.5", "slice:weight=2"
"""Each is named after its stage, and adds some of the line before."""


class Host:
    """Stands in for that of `engine.steps.process`."""

    def __init__(self, name: str) -> None:
        self.name, self.size_bytes, self.called_at_s, self.digests = name, 0, -math.inf, dict[str, str]()
        self.about: About | None = None
        self.is_irreplaceable = self.has_ended = False
        self.on_wait: Callable[[float], None] = lambda _: None

    def load(self, step: Step) -> About:
        kernel.sleep(0.3)
        stage: Any = step.name
        self.about = About("1", stage, int(stage == "projection"), "code")
        return self.about

    def call(self, step: Step, stack: np.ndarray, patience_s: float) -> np.ndarray:
        kernel.thread.compute(stack.size / kernel.process.machine.samples_per_s)
        return np.asarray(stack + step.values["weight"] * np.roll(stack, 1, axis=1), np.float32)

    def kill(self) -> None:
        pass

    def run(self, may_run: bool) -> None:
        """It cannot be paused within a call."""

    close = measure = kill


def require_installed(steps: tuple[Step, ...]) -> None:
    """They all are."""
