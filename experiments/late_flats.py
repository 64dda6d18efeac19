"""How far closing flats behind corrections leave a slice from one whose projections each get their own flat.

python -m experiments.late_flats FIRST_SEED COUNT

Each figure is an RMS over that of the photon noise, plain and binned by 16. See journal/steps.md.
"""

import sys
from collections.abc import Iterator
from typing import Any
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from experiments.checks.scans import Made
from slicefarm import engine
from slicefarm.model import sectors
from slicefarm.model.lens import Lens
from slicefarm.model.scan import FRAME_KINDS

ROWS, COLUMNS, OWN = 16, 512, range(7, 9)
CORRECTIONS = "jitter", "drift", "helix", "hardening", "lens"
CHANGES = "steady", "fading", "faint", "striped"


def figures(seed: int, threads: engine.Threads) -> Iterator[str]:
    rng, correction, change = np.random.default_rng(seed), CORRECTIONS[seed % 5], CHANGES[seed // 5 % 4]
    count, counts = int(rng.choice([360, 720])), float(rng.choice([2000, 20_000]))
    turn = 540 if correction == "helix" else 180
    made = Made(seed, ROWS, COLUMNS, np.arange(count) * turn / count, counts=counts)
    changes: dict[str, Any] = {
        "jitter": {"shifts_px": rng.normal(0, 1, (count, 2))},
        "drift": {"shifts_px": np.outer(np.arange(count) / count, [4, 3])},
        "helix": {"helical_rows_per_turn": -12},
        "hardening": {"beam_hardening": (1, 0.3)},
        "lens": {"distortion": Lens(250, 8, (1, 0, 3e-7))},
    }[correction]
    settings = replace(made.settings, closing_flats=5, remove_rings=bool(rng.integers(2))).changed(changes)
    depth = {"steady": 0, "fading": 0, "faint": 0.2 / counts**0.5, "striped": 0.03}[change]
    pattern = depth * np.sin(np.add.outer(range(ROWS), range(COLUMNS)) * 2 * np.pi / rng.uniform(20, 200))
    pattern -= 0.03 * (change == "fading")

    def frames_of(made: Made) -> dict[str, np.ndarray]:
        frames = {kind: made.read_band(kind, range(settings.count(kind)), range(ROWS)) for kind in FRAME_KINDS}
        for kind in FRAME_KINDS[1:]:
            time = ((np.arange(len(frames[kind])) + 0.5) / len(frames[kind]))[:, None, None]
            light = (frames[kind] - 100.0) * np.exp(pattern * (time.round() if kind == "flats" else time))
            frames[kind] = np.rint(light + 100).astype("u2")
        return frames

    def volume(frames: dict[str, np.ndarray], **changes: Any) -> np.ndarray:
        def read(kind: str, numbers: Any, rows: range) -> np.ndarray:
            return frames[kind][list(numbers), rows.start : rows.stop]

        return np.array(list(engine.reconstruct(settings.changed(changes), read, threads, OWN)))

    def with_all_flats_first(frames: dict[str, np.ndarray]) -> np.ndarray:
        with patch.object(sectors, "has_linear_flats", return_value=False):
            return volume(frames, tolerance=0)

    def rms(some: np.ndarray) -> np.ndarray:
        binned = some[:, : (size := some.shape[1] // 16) * 16, : size * 16].reshape(-1, size, 16, size, 16).mean((2, 4))
        return np.array([np.sqrt(np.mean(np.square(it))) for it in (some, binned)])

    frames = frames_of(made)
    noisier = frames | {"projections": (rng.poisson(frames["projections"] - 100.0) + 100).astype("u2")}
    exact = with_all_flats_first(frames)
    noise = rms(with_all_flats_first(noisier) - exact)
    yield f"{seed:4} {correction:9} {change:7} rings={settings.remove_rings:d} {count} {counts:5.0f}"
    for name, changes in ("default", {}), ("tolerance 0", {"tolerance": 0}):
        yield "{} {:.3f} {:.3f}".format(name, *rms(volume(frames, **changes) - exact) / noise)


if __name__ == "__main__":
    with engine.Threads(1) as team:
        for each in range(first := int(sys.argv[1]), first + int(sys.argv[2])):
            print(*figures(each, team), sep=" | ", flush=True)
