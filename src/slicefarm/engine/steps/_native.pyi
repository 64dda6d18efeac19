import numpy as np

def transmit(lines: np.ndarray, out: np.ndarray, /) -> None: ...
def move(
    band: np.ndarray,
    shifts: np.ndarray,
    factors: np.ndarray,
    out: np.ndarray,
    first: int,
    rows: int,
    columns: int,
    line: int,
    slope: float,
    xcenter: float,
    ycenter: float,
    /,
) -> None: ...
def rank_keys(sinogram: np.ndarray, columns: int, first: int, keys: np.ndarray, /) -> None: ...
def put_medians(
    keys: np.ndarray, first: int, network: bytes, reach: int, start: int, stop: int, out: np.ndarray, /
) -> None: ...
