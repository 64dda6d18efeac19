"""Stacks whose images are laid out along more than one axis, such as angles and channels. The user selects one run."""

import math
import re
from collections.abc import Mapping

import numpy as np

from slicefarm.model.errors import Problem, invalid

_SELECTION = re.compile(r"\s*(\w+)\s*=\s*([0-9]{1,9})\s*")


class Selection:
    """What --select says. It holds for every stack of a scan that has those axes."""

    def __init__(self, text: str | None = None, window: int | None = None) -> None:
        self._window, self.step_length = window, 0
        """How many frames each time step has, if a stack's time steps were joined for a series."""
        matches = [_SELECTION.fullmatch(part) for part in text.split(",")] if text else []
        if not all(matches):
            raise invalid(f"--select is {text!r}. Give an axis and a number from 0, as in channel=1.")
        self._indexes = {match[1].lower(): int(match[2]) for match in matches if match}
        self._used = set[str]()

    def __contains__(self, axis: str) -> bool:
        return axis in self._indexes

    def are_time_steps(self, sizes: Mapping[str, int]) -> bool:
        """Whether a series is wanted, and the outer of these two axes has at least a window at each place."""
        if not self._window or len(sizes) != 2 or any(axis in self or axis == "channel" for axis in sizes):
            return False
        outer, inner = sizes.values()
        if is_so := outer > 1 and (inner == self._window or inner > self._window != outer):
            self.step_length = self.step_length or inner
        return is_so

    def of(self, name: object, sizes: Mapping[str, int], may_join: bool = False) -> dict[str, int]:
        """The index on each axis but the frames' own, for a stack with these axes beside its rows and columns."""
        self._used.update(sizes)
        chosen = {axis: self._indexes[axis] for axis, size in sizes.items() if axis in self and size > 1}
        for axis, index in chosen.items():
            if index >= sizes[axis]:
                raise invalid(f"--select has {axis}={index}, but in {name} that counts from 0 to {sizes[axis] - 1}.")
        left = {axis: size for axis, size in sizes.items() if size > 1 and axis not in chosen}
        if len(left) > 1 and not (may_join and self.are_time_steps(left)):
            raise several_runs(name, left, " If the first is time, --window makes a series." * (len(left) == 2))
        return {axis: chosen.get(axis, 0) for axis in sizes if axis not in left}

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
