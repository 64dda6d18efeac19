from typing import NewType

import numpy as np

Team = NewType("Team", object)
Plan = NewType("Plan", object)

def instruction_sets() -> list[str]: ...
def new_team(threads: int, /) -> Team: ...
def new_plan(columns: int, axis: float, angles: bytes, twiddles: bytes, response: bytes, /) -> Plan: ...
def floats_per_sum(plan: Plan, /) -> int: ...
def add(
    team: Team,
    instruction_set: str,
    plan: Plan,
    first_angle: int,
    frames: np.ndarray,
    dark: np.ndarray,
    gain: np.ndarray,
    sums: np.ndarray,
    /,
) -> None: ...
def unpack(plan: Plan, tiled_sum: np.ndarray, scale: float, image: np.ndarray, /) -> None: ...
