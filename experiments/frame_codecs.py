"""Prints each codec's size and speed on noisy and real frames, in the blocks that a band of rows would need.

Speeds are of one core, in GB of pixels a second, and the best of five. Real scans are read from ../shared/data if it
is there.
"""

import time
from collections.abc import Callable, Iterator
from pathlib import Path

import h5py
import numpy as np
from numcodecs import blosc

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.bands import pack_frame
from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings

_REAL = {"pin": ("pin/pin.nx", "entry0000/instrument/detector/data"), "tooth": ("tooth/tooth.h5", "exchange/data")}
_BLOSC = {
    "LZ4, bit shuffle, 8 rows (0.4.0)": (b"lz4", 9, blosc.BITSHUFFLE, 8),
    "The same, 1 row": (b"lz4", 9, blosc.BITSHUFFLE, 1),
    "Zstandard 1, bit shuffle, 8 rows": (b"zstd", 1, blosc.BITSHUFFLE, 8),
    "Zstandard 1, byte shuffle, 8 rows": (b"zstd", 1, blosc.SHUFFLE, 8),
}


def frames() -> Iterator[tuple[str, np.ndarray]]:
    scan = SyntheticScan(synthetic_settings(512, 2048, 100, flats=1, darks=1), 1)
    yield "synthetic", (noisy := scan.read_band("projections", range(3, 4), range(512))[0])
    yield "12 bits, left-aligned", noisy & 0xFFF0
    yield "0.05 photons a pixel", np.random.default_rng(0).poisson(0.05, noisy.shape).astype(np.uint16)
    for title, (name, dataset) in _REAL.items():
        if (path := Path("../shared/data", name)).exists():
            with h5py.File(path) as file:
                yield title, np.concatenate(file[dataset][()])


def speed(work: Callable[[], object], frame: np.ndarray) -> str:
    def took_s() -> float:
        began = time.thread_time()
        work()
        return time.thread_time() - began

    return f"{frame.nbytes / min(took_s() for _ in range(5)) / 1e9:.1f}"


def with_blosc(frame: np.ndarray, name: bytes, level: int, shuffle: int, rows: int) -> str:
    """Checksums are left out of the time, but not of the size."""

    def pack() -> list[bytes]:
        blocks = (frame[top : top + rows] for top in range(0, len(frame), rows))
        return [blosc.compress(block, name, level, shuffle, 0, frame.itemsize) for block in blocks]

    chunks = pack()
    assert b"".join(map(blosc.decompress, chunks)) == frame.tobytes()
    size = sum(len(chunk) + 12 for chunk in chunks) / frame.nbytes
    return f"{size:.3f}, {speed(pack, frame)}, {speed(lambda: list(map(blosc.decompress, chunks)), frame)}"


def with_ours(frame: np.ndarray) -> str:
    def pack() -> memoryview:
        return pack_frame("a", frame.data, (frame.shape[1], frame.itemsize))

    def unpack() -> list[blob_format.Bytes]:
        return list(blob_format.unpack("a", read_at, index))

    index = blob_format.read_index("a", read_at := blob_format.in_memory(blob := pack()))
    assert b"".join(unpack()) == frame.tobytes()
    return f"{len(blob) / frame.nbytes:.3f}, {speed(pack, frame)}, {speed(unpack, frame)}"


def size_of_groups(frame: np.ndarray, group: int, differences: bool) -> str:
    """What other choices in our own codec would take. Only their sizes are worked out."""
    if frame.dtype != np.uint16:
        return ""
    values = frame[:, : frame.shape[1] // group * group].astype(int)
    values //= int(np.gcd.reduce(values.ravel()))
    if differences:
        steps = np.diff(values, prepend=values[:, :1]).reshape(-1, group)
        spans, header_bits = np.maximum(2 * steps, -2 * steps - 1).max(axis=1), 8
    else:
        spans, header_bits = np.ptp(values.reshape(-1, group), axis=1), 24
    return f"{(np.ceil(np.log2(spans + 1)).mean() + header_bits / group + 88 / frame.shape[1]) / 16:.3f}"


if __name__ == "__main__":
    keep_freed_memory()
    named = dict(frames())
    ways = {title: lambda frame, how=how: with_blosc(frame, *how) for title, how in _BLOSC.items()} | {
        "Differences in groups of 32, 1 row (ours)": with_ours,
        "In groups of 16": lambda frame: size_of_groups(frame, 16, True),
        "In groups of 64": lambda frame: size_of_groups(frame, 64, True),
        "Offsets from the least of 32": lambda frame: size_of_groups(frame, 32, False),
    }
    print(f"| Size, packing, unpacking | {' | '.join(named)} |\n|---{'|---' * len(named)}|")
    for title, way in ways.items():
        print(f"| {title} | {' | '.join(map(way, named.values()))} |")
