from typing import NewType, TypeAlias

import numpy as np

Team = NewType("Team", object)
Plan = NewType("Plan", object)
Sheet: TypeAlias = tuple[Team, str, Plan, tuple[int, float, bytes], int, int, np.ndarray, np.ndarray]
"""With the instruction set, the kernel, the rows, the side, the slots and the pool."""
Bundle: TypeAlias = tuple[
    tuple[Sheet, ...], np.ndarray, np.ndarray, bool, np.ndarray, np.ndarray, int, int, np.ndarray, np.ndarray, int
]
"""With the samples' factors; room for the lowest, and whether to add to that; each projection's part,
the parts' totals, the first row there and the number of theirs; and what `Fans.taking` gives."""
Sector: TypeAlias = tuple[float, float, bytes, memoryview, bytes, memoryview]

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
    bundle: Bundle = ...,
    /,
) -> None:
    """If `bundled`, nothing is spread, and `sums` gets the lines' spectra for `spread_sheet`.

    With a `bundle` too, they are spread there, and `sums` is scratch for one projection or more.
    """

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
    lengths: np.ndarray,
    spectra: np.ndarray,
    factors: np.ndarray,
    lines: np.ndarray,
    mix: np.ndarray,
    group: int,
    in_fans: bool,
    firsts: np.ndarray = ...,
    shares: np.ndarray = ...,
    merged: np.ndarray = ...,
    /,
) -> None:
    """With the last three, it adds the rays to the `merged` ones, and not to the sheet."""

def flatten_sheet(
    sheet: Sheet,
    taps: np.ndarray,
    runs: bytes,
    first_row: int,
    count: int,
    cells: np.ndarray,
    widths: np.ndarray,
    steps: np.ndarray,
    tables: np.ndarray,
    arcs: bytes,
    /,
) -> list[tuple[int, int, float, float]]:
    """With `steps`, the cells are coded. Each row gets what `encode_cells` gives, and the cells' squares."""

def encode_cells(
    instruction_set: str, cells: np.ndarray, step: float, widths: np.ndarray, room: np.ndarray, /
) -> tuple[int, int, float]:
    """The words that it used for the nibbles and for the lows, and the sum of the squared changes in steps."""

def decode_sectors(
    instruction_set: str,
    columns: int,
    twiddles: bytes,
    unblur: bytes,
    scale: float,
    step: float,
    sectors: tuple[Sector, ...],
    table: np.ndarray,
    arcs: bytes,
    out: np.ndarray,
    is_summed: bool,
    /,
) -> float: ...
def tabulate_rings(
    instruction_set: str, twiddles: bytes, lines: np.ndarray, center: float, gains: bytes, table: np.ndarray, /
) -> None: ...
def visit_squares(
    rays: np.ndarray,
    headings: np.ndarray,
    length: float,
    side: int,
    margins: tuple[float, float],
    shape: tuple[int, int],
    origin: tuple[int, int],
    first: np.ndarray,
    last: np.ndarray,
    wanted: np.ndarray,
    lengths: np.ndarray,
    /,
) -> None: ...
