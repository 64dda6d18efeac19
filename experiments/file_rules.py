"""The rules that lost for series in files, for telling what `watch` has sent, and for matching a stack's overlaps."""

import itertools
import time
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from slicefarm.blobs.bands import pack_frame
from slicefarm.engine.reference import reconstruct
from slicefarm.engine.threads import Threads
from slicefarm.export import overlaps
from slicefarm.model.records import digest_of
from slicefarm.sources.source import read_frame
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings


def _volume(scan: SyntheticScan, **read_as: Any) -> Any:
    return np.array(
        [each.copy() for each in reconstruct(replace(scan.settings, **read_as), scan.read_band, Threads(1))]
    )


def series() -> None:
    """Each time step of the file begins at 0 degrees again."""
    scan = SyntheticScan(synthetic_settings(1, 256, 300))
    true, counted = _volume(scan), _volume(scan, angles_deg=tuple(180 + each for each in scan.settings.angles_deg))
    print(f"Counted straight through, volume 1 is {np.linalg.norm(counted - true) / np.linalg.norm(true):.0%} off.")
    listed, began_s = msgspec.msgpack.encode((0.6 * np.arange(10**6)).tolist()), time.process_time()
    msgspec.msgpack.decode(listed, type=tuple[float, ...])
    print(f"A million angles: {len(listed) / 1e6:.0f} MB, loaded in {time.process_time() - began_s:.3f} s.")
    frame = read_frame(SyntheticScan(synthetic_settings(500, 1000, 300)), "projections", 0)
    real, zeros = (len(pack_frame("projections.0.0", each.tobytes(), (1000, 2))) for each in (frame, 0 * frame))
    print(f"A frame of 500 x 1,000 packs to {real:,} bytes, and one of zeros to {zeros:,}.")


def watching() -> None:
    """One frame of a Kestrel file has been mended."""
    settings = synthetic_settings(2048, 2048, 3000)
    frame, began_s = read_frame(SyntheticScan(settings), "projections", 0), time.process_time()
    for _ in range(100):
        digest_of(frame.tobytes())
    frame_s = (time.process_time() - began_s) / 100
    for rule, compared in {"The ends of each kind": 6, "Every frame": settings.frames}.items():
        cost = f"{compared * frame.nbytes / 1e9:.2f} GB read, {compared * frame_s:.2f} s of hashing"
        print(f"{rule}: covers {compared / settings.frames:.1%} of the frames, for {cost}.")


def stacks() -> None:
    """Pairs of slices, each with noise of its own. A wrong pair is a tenth of the sample's height apart, or more."""
    volume, random = _volume(SyntheticScan(synthetic_settings(100, 256, 400))), np.random.default_rng(0)
    for noise in 0.1, 1, 3, 6:
        noisy = (volume + noise * volume.std() * random.standard_normal(volume.shape, "f4") for _ in range(2))
        upper, lower = ([*map(overlaps.reduced, each)] for each in noisy)
        scores: dict[bool, list[tuple[float, float]]] = {True: [], False: []}
        for high, low in itertools.product(range(5, 99, 10), repeat=2):
            ratio = overlaps._mismatch(upper[high], lower[low]) / overlaps._mismatch(upper[high], upper[high + 1])
            scores[high == low].append((np.corrcoef(upper[high].ravel(), lower[low].ravel())[0, 1], ratio))
        for is_right, some in scores.items():
            (least, most), ratios = np.percentile(some, [0, 100], axis=0), np.array(some)[:, 1]
            print(
                f"Noise {noise}, {'right' if is_right else 'wrong'}: correlation {least[0]:.2f} to {most[0]:.2f}, "
                f"ratio {least[1]:.1f} to {most[1]:.1f}, of which {(ratios <= overlaps._MATCH).mean():.0%} pass."
            )


if __name__ == "__main__":
    series()
    watching()
    stacks()
