"""Stacks whose images are laid out along more than one axis, such as angles and channels. The user selects one run."""

import math
import re
from collections.abc import Callable, Mapping
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from slicefarm.model.errors import Problem, invalid
from slicefarm.sources.files.angle_steps import Degrees, while_moving

_SELECTION = re.compile(r"\s*(\w+)\s*=\s*([0-9]{1,9})\s*")
_Value = TypeVar("_Value", bound=np.generic)
WAYS = "as the plan of the chosen frames alone", "with an angle for every image of the stack"
"""Those of `Part.plans_in`."""


class Part(NamedTuple):
    """Which frames of a stack make the scan. Channels do not count, since they share their angles."""

    numbers: range = range(0)
    total: int = 0
    """Of the whole stack. Both are empty if the scan has all of it."""
    step_length: int = 0
    """How many frames each time step has, if they were joined for a series."""
    is_written: bool = True
    """Whether the whole stack is, to its end."""

    def of(self, values: NDArray[_Value]) -> NDArray[_Value]:
        """Its own, if the list has a value for each frame of the whole stack."""
        return values[list(self.numbers)] if self.numbers and len(values) == self.total else values

    def plans_in(self, values: Degrees, name: str, projections: int, is_stopped: bool) -> list[Degrees]:
        """Its own angles, in a plan that is for any one part or for the whole stack. A plan may fit in both ways.

        So many of its frames are `projections`, and the others are flats or darks.
        """
        if not (own := self.numbers) or len(values) <= len(own):
            return [values]
        if (moving := len(while_moving(values))) <= len(own) and len(values) != self.total:
            return [values]
        if own.step > 1 and moving == len(values):  # The stage turned between its images, or the scan was stopped.
            return [values, values[own.start :: own.step]][: 1 + (len(values) >= self.total)]
        if len(values) == self.total:
            return [self.of(values)]
        first, is_exact = own.start // len(own) * projections, len(values) * len(own) == self.total * projections
        is_plain = projections == len(own) and moving == len(values)
        if is_plain and (not first or (self.is_written and len(values) < self.total)):
            return [values if is_stopped or first else values[:projections]]
        may_be_its_own = is_stopped and self.is_written
        if own.step == 1 and (is_exact or (is_plain and len(values) > first and not may_be_its_own)):
            return [values[first : first + projections]]
        raise self.in_doubt(f"{name} has {len(values)} angles")

    def in_doubt(self, fact: str) -> Problem:
        return invalid(
            f"{fact}, and --select takes {len(self.numbers)} of {self.total} frames. So their angles are not known. "
            "Give a list of just those with --angles, or the first and last in degrees with --angle-range."
        )


WHOLE = Part()


class Selection:
    """What --select says. It holds for every stack of a scan that has those axes."""

    def __init__(self, text: str | None = None, window: int | None = None) -> None:
        self._window, self._steps, self._step_length = window, 0, 0
        self._parts: dict[int, Part] = {}
        matches = [_SELECTION.fullmatch(part) for part in text.split(",")] if text else []
        if not all(matches):
            raise invalid(f"--select is {text!r}. Give an axis and a number from 0, as in channel=1.")
        self._indexes = {match[1].lower(): int(match[2]) for match in matches if match}
        self._used, self._outer = set[str](), ""

    def __contains__(self, axis: str) -> bool:
        return axis in self._indexes

    def are_time_steps(self, sizes: Mapping[str, int]) -> bool:
        """Whether a series is wanted, and the outer of these two axes has at least a window at each place.

        Once the projections have shown how many steps there are, flats and darks may have as many.
        """
        if not self._window or len(sizes) != 2 or any(axis in self or axis == "channel" for axis in sizes):
            return False
        outer, inner = sizes.values()
        if is_so := outer > 1 and (inner == self._window or inner > self._window != outer):
            self._steps, self._step_length = self._steps or outer, self._step_length or inner
        return is_so or outer == self._steps

    def of(
        self,
        name: object,
        sizes: Mapping[str, int],
        may_join: bool = False,
        is_written: Callable[[], bool] = lambda: True,
    ) -> dict[str, int]:
        """The index on each axis but the frames' own, for a stack with these axes beside its rows and columns."""
        self._used.update(sizes)
        chosen = {axis: self._indexes[axis] for axis, size in sizes.items() if axis in self and size > 1}
        for axis, index in chosen.items():
            if index >= sizes[axis]:
                raise invalid(f"--select has {axis}={index}, but in {name} that counts from 0 to {sizes[axis] - 1}.")
        left = {axis: size for axis, size in sizes.items() if size > 1 and axis not in chosen}
        if len(left) > 1 and not (may_join and self.are_time_steps(left)):
            raise several_runs(name, left, " If the first is time, --window makes a series." * (len(left) == 2))
        fixed = {axis: chosen.get(axis, 0) for axis in sizes if axis not in left}
        if chosen.keys() - {"channel"} and len(left) == 1:
            turning = {axis: size for axis, size in sizes.items() if axis in left or axis != "channel"}
            (run,), shape = left, list(turning.values())
            strides = {axis: math.prod(shape[k + 1 :]) for k, axis in enumerate(turning)}
            first = sum(fixed.get(axis, 0) * stride for axis, stride in strides.items())
            own = range(first, first + left[run] * strides[run], strides[run])
            if not self._parts and own.step == 1 and len(outer := chosen.keys() - {"channel"}) == 1:
                (self._outer,) = outer
            if left[run] not in self._parts:
                self._parts[left[run]] = Part(own, math.prod(shape), is_written=is_written())
        return fixed

    def part(self, frames: int) -> Part:
        """Of the first stack that gave so many frames."""
        return self._parts.get(frames, Part(step_length=self._step_length))

    def later_time_step(self) -> tuple[str, int] | None:
        """If one after the first is selected: the rest of the selection, and its number."""
        if self._window or not (number := self._indexes.get(self._outer)):
            return None
        return ",".join(f"{axis}={index}" for axis, index in self._indexes.items() if axis != self._outer), number

    def images(self, name: object, sizes: Mapping[str, int]) -> list[int]:
        """Their numbers, if the last axis changes fastest."""
        fixed = self.of(name, sizes, may_join=True)
        every = np.arange(math.prod(sizes.values())).reshape(list(sizes.values()))
        return [int(number) for number in np.ravel(every[tuple(fixed.get(axis, slice(None)) for axis in sizes)])]

    def require_used(self) -> None:
        if unknown := sorted(self._indexes.keys() - self._used):
            raise invalid(f"--select names {unknown[0]}, but no stack of this scan has such an axis. Leave it out.")


def several_runs(name: object, sizes: Mapping[str, int], advice: str = "") -> Problem:
    example = ",".join(f"{axis}=0" for axis in sorted(sizes, key=sizes.__getitem__)[:-1])
    return invalid(
        f"{name} has its images along several axes: {described(sizes)}. The projections of a scan lie along one. "
        f"Choose a place on the others, counting from 0, as in --select {example}.{advice}"
    )


def described(sizes: Mapping[str, int]) -> str:
    return ", ".join(f"{axis} ({size})" for axis, size in sizes.items() if size > 1)
