"""Counts right, doubted and silently wrong centres where something bolder than the sample's turning hides the axis.

python -m experiments.centers.hidden [--seeds 30] [--first-seed 0] [--only PATTERN]
"""

import argparse
import functools
import re
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from msgspec.structs import replace

from experiments.centers import periodic
from experiments.centers.periodic import Part, Rods
from experiments.checks.scans import GOOD, TROUBLED, Made, random_scan
from slicefarm.engine import find_center
from slicefarm.model.errors import Problem
from slicefarm.model.scan import FrameKind, ScanSettings


def sheets(rng: np.random.Generator, radius: float) -> list[Part]:
    """Two to eight, in air."""
    count, thick = rng.integers(2, 9), rng.uniform(2, 8)
    places = np.linspace(-1, 1, count) * radius * rng.uniform(0.25, 0.7) + rng.normal(0, 2, count)
    length = radius * rng.uniform(0.35, 0.7)
    return [(place, thick, length, rng.uniform(0.45, 0.55) / length) for place in places]


def with_an_inclusion(rng: np.random.Generator, radius: float) -> list[Part]:
    """It lets no light through."""
    place, size = radius * rng.uniform(0.1, 0.8) * np.exp(7j * rng.random()), radius * rng.uniform(0.02, 0.15)
    return [*periodic.rock(rng, radius), (place, size, size, rng.uniform(6, 30) / size)]


class WithDarks(Rods):
    """The camera has an offset and noise of its own, which is all that it shows behind something opaque."""

    @property
    def settings(self) -> ScanSettings:
        return replace(super().settings, darks=5)

    @functools.cached_property
    def frames(self) -> dict[FrameKind, np.ndarray]:
        # `super().frames` would be cached under this name, where the search's other threads could read it.
        rng, light = np.random.default_rng(self.columns), Rods.frames.func(self)
        light["darks"] = 0 * light["flats"][:5]
        return {kind: (some + rng.normal(100, 3, some.shape)).astype(np.uint16) for kind, some in light.items()}


def _rods(sample: Callable[[np.random.Generator, float], list[Part]], view: str) -> Callable[[int], Rods]:
    def made(seed: int) -> Rods:
        return WithDarks(**vars(periodic.random_scan(sample, view, seed)) | {"rows": (1, 2, 4, 8)[seed // 2 % 4]})

    return made


def _troubled(name: str, turns: int = 1) -> Callable[[int], Made]:
    def made(seed: int) -> Made:
        scan = random_scan(seed).but(rows=(1, 4, 4, 8)[seed % 4])
        return TROUBLED[name](scan.but(angles=np.concatenate([scan.angles + 180 * k for k in range(turns)])))

    return made


def imperfect(seed: int, is_halved: bool) -> Made:
    """As at a real beamline, the views do not mirror to within their noise."""
    rng, scan = np.random.default_rng([seed, 8]), random_scan(seed).but(rows=8, grains=40)
    if is_halved:
        scan = GOOD["half acquisition"](scan).but(center_px=rng.uniform(0.2, 0.42) * scan.columns)
    jitter, creep = rng.choice([0, 0.3]), rng.choice([0, 1.0])
    return scan.but(
        counts=rng.choice([3000, 40_000]),
        attenuation=rng.choice([0.2, 1, 3]),
        fringes=rng.choice([0, 2]),
        drift=rng.choice([0, 0.1]),
        flicker=rng.choice([0, 0.01]),
        rise_of_stripes=rng.choice([0, 0.05, 0.4]),
        shift_px=lambda time: creep * (time - 0.5) + np.random.default_rng(seed).normal(0, jitter, time.shape),
        grains_move=lambda time: 0.03 * creep * time,
    )


FAMILIES: dict[str, Callable[[int], Rods | Made]] = {
    **{f"sheets, {view}": _rods(sheets, view) for view in periodic.VIEWS},
    **{f"an inclusion, {view}": _rods(with_an_inclusion, view) for view in periodic.VIEWS},
    **{name: _troubled(name) for name in ("a furnace: faint", "a furnace: plain", "five stripes: faint")},
    **{f"{name}, full turn": _troubled(name, 2) for name in ("a furnace: faint", "five stripes: faint")},
    "imperfect, half turn": functools.partial(imperfect, is_halved=False),
    "imperfect, half acquisition": functools.partial(imperfect, is_halved=True),
}


def trial(name: str, seed: int) -> str:
    scan = FAMILIES[name](seed)
    try:
        search = find_center(scan.settings, scan.read_band)
    except Problem:
        return "refused"
    is_right = abs(search.center - scan.center) <= 1
    return ("right, doubted" if is_right else "wrong, doubted") if search.doubt else "right" if is_right else "WRONG"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=30)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--only", default="")
    given = parser.parse_args()
    seeds = range(given.first_seed, given.first_seed + given.seeds)
    with ProcessPoolExecutor(4) as pool:
        for name in (name for name in FAMILIES if re.search(given.only, name)):
            print(f"{name}: {dict(sorted(Counter(pool.map(trial, [name] * len(seeds), seeds)).items()))}", flush=True)


if __name__ == "__main__":
    main()
