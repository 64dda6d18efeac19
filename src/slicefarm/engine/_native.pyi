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
    readings: np.ndarray = ...,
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
    bundled: bool = False,
    /,
) -> None:
    """If `bundled`, nothing is spread, and `sums` gets the lines' spectra for `spread_sheet`."""

def judge_opening(readings: np.ndarray, histories: np.ndarray, /) -> None: ...
def invert(
    instruction_set: str, plan: Plan, grid: np.ndarray, scale: float, image: np.ndarray, workspace: np.ndarray, /
) -> None: ...
def sum_of_squares(values: np.ndarray, /) -> float: ...
def round_to_step(values: np.ndarray, step: float, rounded: np.ndarray, /) -> tuple[float, float, float]:
    """In steps: the sum of the squared changes, the largest change, and the largest value."""

def spread_sheet(
    team: Team,
    instruction_set: str,
    plan: Plan,
    rows: int,
    slots: np.ndarray,
    pool: np.ndarray,
    first_angle: int,
    angles: int,
    samples: int,
    side: int,
    spectra: np.ndarray,
    factors: np.ndarray,
    lines: np.ndarray,
    mix: np.ndarray,
    group: int,
    /,
) -> None: ...
def flatten_sheet(
    team: Team,
    instruction_set: str,
    plan: Plan,
    rows: int,
    slots: np.ndarray,
    pool: np.ndarray,
    taps: np.ndarray,
    runs: bytes,
    first_row: int,
    count: int,
    cells: np.ndarray,
    /,
) -> None: ...
def encode_cells(
    instruction_set: str, cells: np.ndarray, step: float, widths: np.ndarray, nibbles: np.ndarray, lows: np.ndarray, /
) -> tuple[int, int, float]:
    """The words that it used of the nibbles and of the lows, and the sum of the squared changes in steps."""

def decode_sectors(
    instruction_set: str,
    columns: int,
    twiddles: bytes,
    unblur: bytes,
    scale: float,
    step: float,
    sectors: tuple[tuple[float, float, bytes, bytes, bytes, memoryview], ...],
    table: np.ndarray,
    arcs: bytes,
    image: np.ndarray,
    /,
) -> None: ...
def tabulate_rings(
    instruction_set: str, twiddles: bytes, lines: np.ndarray, center: float, gains: bytes, table: np.ndarray, /
) -> None: ...
def subtract_rings(
    instruction_set: str, size: int, table: np.ndarray, arcs: bytes, runs: bytes, cells: np.ndarray, /
) -> None: ...
