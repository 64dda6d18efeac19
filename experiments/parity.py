"""Parity files against a second copy, for the archive: the space, the work of mending one file, and the odds.

A parity file is the XOR of a group of blobs. Blobs carry their own checksums and length, so it can replace any one.
"""

import time

import numpy as np

from slicefarm.blobs import format as blob_format

BLOBS_A_SCAN = 5078
GROUPS = (1, 8, 20)
"""A group of one is a second copy."""


def xor(contents: list[bytes]) -> bytes:
    total = np.zeros(max(map(len, contents)), np.uint8)
    for content in contents:
        total[: len(content)] ^= np.frombuffer(content, np.uint8)
    return total.tobytes()


def mend(name: str, others: dict[str, bytes], parity: bytes) -> bytes:
    for other, content in others.items():
        blob_format.verify(other, blob_format.in_memory(content))
    padded = xor([parity, *others.values()])
    return padded[: blob_format.verify(name, blob_format.in_memory(padded)).offsets[-1]]


def survival(group: int, lost_files: int, rng: np.random.Generator, trials: int = 4000) -> float:
    """The share of Kestrel scans that stay whole when so many files go, drawn from all of a scan's."""
    files = -(-BLOBS_A_SCAN // group) * (group + 1)
    hit = (rng.choice(files, lost_files, replace=False) // (group + 1) for _ in range(trials))
    return sum(len(set(groups)) == lost_files for groups in hit) / trials


def main() -> None:
    rng = np.random.default_rng(0)
    frames = {f"projections.{k}.0": rng.poisson(9000, (2048, 2048)).astype("<u2").tobytes() for k in range(max(GROUPS))}
    blobs = {name: blob_format.pack_blocks(name, pixels, 8 * 4096, 2) for name, pixels in frames.items()}
    print("group  extra space  MB read to mend  ms to mend  whole after losing 1, 2, 10, 50 files")
    for group in GROUPS:
        (name, blob), *others = list(blobs.items())[:group]
        parity = xor([blob, *dict(others).values()])
        began = time.perf_counter()
        assert mend(name, dict(others), parity) == blob
        took_ms, read = 1e3 * (time.perf_counter() - began), sum(len(content) for _, content in others)
        odds = "  ".join(f"{survival(group, lost, rng):.3f}" for lost in (1, 2, 10, 50))
        extra = len(parity) / (read + len(blob))
        print(f"{group:5}  {extra:11.0%}  {(read + len(parity)) / 1e6:15.0f}  {took_ms:10.0f}  {odds}")


if __name__ == "__main__":
    main()
