"""Compares lossless coders on rounded slices: the share of float32, and the CPU milliseconds to pack and to unpack.

    python -m experiments.rounding.coders

Ours goes from floats to a blob and back, with its digest and checksums. The rivals are given whole numbers of the
narrowest type that fits, and give them back, so their times flatter them. A dash means that one cannot take the slice.
"""

import time
from collections.abc import Callable
from functools import partial
from typing import Any

import imagecodecs
import numpy as np
from numcodecs import blosc

from experiments.rounding.scans import rows
from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.blobs.slices import pack_slice, unpack_slice
from slicefarm.engine.rounding import rounded
from slicefarm.model.processing import USUAL_TOLERANCE

Coder = tuple[Callable[[np.ndarray], Any], Callable[[Any], Any]]


def with_differences(encode: Callable[[bytes], bytes], decode: Callable[[bytes], bytes], like: np.ndarray) -> Coder:
    """Differences along rows, with the sign in the lowest bit, one byte plane after another."""
    size = like.itemsize

    def pack(steps: np.ndarray) -> bytes:
        rises = np.diff(steps, prepend=steps.dtype.type(0)).view(f"i{size}")
        return encode((rises << 1 ^ rises >> 8 * size - 1).view(np.uint8).reshape(-1, size).T.tobytes())

    def unpack(packed: bytes) -> np.ndarray:
        planes = np.frombuffer(decode(packed), np.uint8).reshape(size, *like.shape)
        folded = sum(plane.astype(like.dtype) << 8 * place for place, plane in enumerate(planes))
        return np.cumsum(folded >> 1 ^ -(folded & 1), axis=1, dtype=like.dtype)

    return pack, unpack


def rivals(like: np.ndarray) -> dict[str, Coder]:
    lib = imagecodecs
    return {
        "Bitshuffle, LZ4": (lambda steps: blosc.compress(steps, b"lz4", 9, blosc.BITSHUFFLE), blosc.decompress),
        "Differences, zstd 1": with_differences(partial(lib.zstd_encode, level=1), lib.zstd_decode, like),
        "Differences, deflate 1": with_differences(partial(lib.deflate_encode, level=1), lib.deflate_decode, like),
        "Rice (CCSDS)": (lib.aec_encode, lambda packed: lib.aec_decode(packed, out=np.empty_like(like))),
        "JPEG XL, effort 1": (
            partial(lib.jpegxl_encode, lossless=True, effort=1, numthreads=1),
            partial(lib.jpegxl_decode, numthreads=1),
        ),
        "JPEG XL, effort 3": (
            partial(lib.jpegxl_encode, lossless=True, effort=3, numthreads=1),
            partial(lib.jpegxl_decode, numthreads=1),
        ),
        "JPEG-LS": (lib.jpegls_encode, lib.jpegls_decode),
        "Pcodec": (lib.pcodec_encode, lambda packed: lib.pcodec_decode(packed, out=np.empty_like(like))),
    }


def timed(work: Callable[..., Any], *arguments: Any) -> tuple[Any, float]:
    """With the best of three times, in milliseconds."""
    times = []
    for _ in range(3):
        began, result = time.process_time(), work(*arguments)
        times.append(1000 * (time.process_time() - began))
    return result, min(times)


def cells(image: np.ndarray) -> dict[str, str]:
    def cell(size: int, pack_ms: float, unpack_ms: float) -> str:
        return f"{size / image.nbytes:.3f}, {pack_ms:.3g} / {unpack_ms:.3g}"

    (values, step), rounding_ms = timed(rounded, image, USUAL_TOLERANCE)
    found = {"Rounding itself": f"{rounding_ms:.2g}"}
    for name, given in {"Unrounded": (image, 0), "Fitted prediction, zstd (ours)": (values, step)}.items():
        packed, pack_ms = timed(pack_slice, "slices/0", *given)
        again, unpack_ms = timed(unpack_slice, packed.name, packed.blob)
        assert again.tobytes() == given[0].tobytes()
        found[name] = cell(len(packed.blob), pack_ms, unpack_ms)
    steps = np.rint(values / step).astype(np.int32)
    steps = (steps - steps.min()).astype(np.uint16 if np.ptp(steps) < 1 << 16 else np.uint32)
    for name, (pack, unpack) in rivals(steps).items():
        try:
            packed, pack_ms = timed(pack, steps)
            again, unpack_ms = timed(unpack, packed)
        except (ValueError, RuntimeError, KeyError):
            found[name] = "-"
        else:
            found[name] = cell(len(packed), pack_ms, unpack_ms) if bytes(again) == steps.tobytes() else "wrong"
    return found


def main() -> None:
    keep_freed_memory()
    columns = {row.name: cells(row.slice()) for row in rows()}
    print("| Coder | " + " | ".join(columns) + " |\n|---" + "|---" * len(columns) + "|")
    for coder in next(iter(columns.values())):
        print(f"| {coder} | " + " | ".join(column[coder] for column in columns.values()) + " |")


if __name__ == "__main__":
    main()
