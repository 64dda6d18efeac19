from typing import NewType, TypeAlias

import numpy as np

Team = NewType("Team", object)
Plan = NewType("Plan", object)
Sheet: TypeAlias = tuple[Team, str, Plan, int, np.ndarray, np.ndarray]
"""With the instruction set, the rows, the slots and the pool."""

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
def shift_readings(readings: np.ndarray, means: np.ndarray, /) -> None: ...
def total_lines(instruction_set: str, frames: np.ndarray, /, *field_good_and_totals: np.ndarray) -> None: ...
def match_parts(
    instruction_set: str,
    shape: tuple[int, ...],
    shapes: np.ndarray,
    least: np.ndarray,
    most: np.ndarray,
    shifts: np.ndarray,
    lags: bytes,
    matches: np.ndarray,
    /,
) -> None: ...
def running_medians(
    instruction_set: str, padded: np.ndarray, columns: int, reach: int, medians: np.ndarray, /
) -> None: ...
def invert(
    instruction_set: str, plan: Plan, grid: np.ndarray, scale: float, image: np.ndarray, workspace: np.ndarray, /
) -> None: ...
def sum_of_squares(values: np.ndarray, /) -> float: ...
def round_to_step(values: np.ndarray, step: float, rounded: np.ndarray, /) -> tuple[float, float, float]:
    """In steps: the sum of the squared changes, the largest change, and the largest value."""

def spread_sheet(
    sheet: Sheet,
    first_angle: int,
    angles: int,
    samples: int,
    side: int,
    lengths: np.ndarray,
    spectra: np.ndarray,
    factors: np.ndarray,
    lines: np.ndarray,
    mix: np.ndarray,
    group: int,
    /,
) -> None: ...
def flatten_sheet(
    sheet: Sheet,
    taps: np.ndarray,
    runs: bytes,
    first_row: int,
    count: int,
    cells: np.ndarray,
    squares: np.ndarray,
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
) -> float: ...
def tabulate_rings(
    instruction_set: str, twiddles: bytes, lines: np.ndarray, center: float, gains: bytes, table: np.ndarray, /
) -> None: ...
def subtract_rings(
    instruction_set: str, size: int, table: np.ndarray, arcs: bytes, runs: bytes, cells: np.ndarray, /
) -> None: ...
