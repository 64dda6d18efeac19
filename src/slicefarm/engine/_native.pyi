from typing import NewType

import numpy as np

Team = NewType("Team", object)
Plan = NewType("Plan", object)

def instruction_sets() -> list[str]: ...
def new_team(threads: int, /) -> Team: ...
def new_plan(
    columns: int,
    slice_columns: int,
    ray_origin: float,
    rays: bytes,
    tiles: bytes,
    line_twiddles: bytes,
    grid_twiddles: bytes,
    kernel: bytes,
    unblur: bytes,
    /,
) -> Plan: ...
def workspace_floats(plan: Plan, /) -> int: ...
def correct(
    instruction_set: str,
    frames: np.ndarray,
    dark: np.ndarray,
    gain: np.ndarray,
    ceiling: np.ndarray,
    lines: np.ndarray,
    /,
) -> None: ...
def retrieve(
    instruction_set: str,
    frames: np.ndarray,
    dark: np.ndarray,
    gain: np.ndarray,
    ceiling: np.ndarray,
    twiddles: bytes,
    counts: bytes,
    weights: bytes,
    first_row: int,
    readings: np.ndarray,
    lines: np.ndarray,
    /,
) -> None: ...
def add(
    team: Team,
    instruction_set: str,
    plan: Plan,
    first_angle: int,
    frames: np.ndarray,
    dark: np.ndarray,
    gain: np.ndarray,
    ceiling: np.ndarray,
    response: np.ndarray,
    shares: np.ndarray,
    weights: np.ndarray,
    histories: np.ndarray,
    readings: np.ndarray,
    sums: np.ndarray,
    measured: bool = False,
    /,
) -> None: ...
def judge_opening(readings: np.ndarray, histories: np.ndarray, /) -> None: ...
def invert(
    instruction_set: str, plan: Plan, grid: np.ndarray, scale: float, image: np.ndarray, workspace: np.ndarray, /
) -> None: ...
def sum_of_squares(values: np.ndarray, /) -> float: ...
def round_to_step(values: np.ndarray, step: float, rounded: np.ndarray, /) -> tuple[float, float, float]:
    """In steps: the sum of the squared changes, the largest change, and the largest value."""
