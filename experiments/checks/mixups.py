"""Counts how often flats that show the sample or flats among the projections are named, and sound frames.

python -m experiments.checks.mixups [--seeds 20] [--first-seed 0] [--only PATTERN]
"""

import argparse
import re
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field

import numpy as np

from benchmarks.good_scans import GOOD_SCANS, good_scan
from experiments.checks.scans import GOOD, Made, random_scan
from slicefarm.engine import Threads, reconstruct
from slicefarm.engine.check import check_scan, refuse_mixed_up_frames, report_of
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Flaws
from slicefarm.model.report import Runs
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings
from slicefarm.model.selection import numbers_of


@dataclass
class Case:
    settings: ScanSettings
    frames: dict[FrameKind, np.ndarray]
    bad: range = field(default_factory=lambda: range(0))
    """The frames that are of another kind than they are said to be."""

    @classmethod
    def of(cls, scan: Made) -> "Case":
        scan = scan.but(rows=6)
        count = scan.settings.count
        return cls(scan.settings, {kind: scan.read_band(kind, range(count(kind)), range(6)) for kind in FRAME_KINDS})

    def read_band(self, kind: FrameKind, frames: range, rows: range) -> np.ndarray:
        return self.frames[kind][list(frames), rows.start : rows.stop]

    def refusal(self) -> str:
        try:
            refuse_mixed_up_frames(check_scan(self.settings, self.read_band), self.settings)
        except Problem as problem:
            return str(problem)
        return ""

    def named(self) -> Runs:
        """The projections that are refused, or else the flats that the report has doubts about."""
        if refused := re.search(r"--skip-projections ([\d,-]+)", self.refusal()):
            return tuple((int(run.split("-")[0]), int(run.split("-")[-1])) for run in refused[1].split(","))
        findings = report_of(check_scan(self.settings, self.read_band), self.settings).findings
        return next((finding.flats for finding in findings if finding.flats), ())


def _rng(seed: int) -> np.random.Generator:
    return np.random.default_rng([seed, 7])


def _faint(seed: int) -> Made:
    rng = _rng(seed)
    scan = random_scan(seed).but(size=rng.uniform(1.1, 2.6), grains=int(rng.choice([0, 10, 60])), flatness=0.9)
    return scan.but(attenuation=rng.uniform(0.02, 0.12), counts=rng.choice([5000, 20_000, 50_000]))


def _far_out(seed: int) -> Made:
    return random_scan(seed).but(size=0.02 + seed % 4 / 20, off_axis=1.2 + seed % 3)


def shaded_flats(scan: Made) -> Case:
    """The sample stands at its first angle, or at its last."""
    case, bad = Case.of(scan), [range(7, 10), range(9, 10), range(5, 10), range(2), range(5, 7)][scan.seed // 5 % 5]
    still = scan.but(angles=np.full(11, scan.angles[-(scan.seed % 2)]), declared=np.arange(11.0))
    case.frames["flats"][bad] = Case.of(still).frames["projections"][bad]
    return Case(case.settings, case.frames, bad)


def dimmer_flats(scan: Made) -> Case:
    """The beam falls for the last flats, by just as much as the sample takes."""
    case = Case.of(scan)
    flats, share = case.frames["flats"], case.frames["projections"][-1].mean() / case.frames["flats"].mean()
    flats[5:] = flats[5:] * share
    return case


def leading_flats(scan: Made) -> Case:
    count = len(scan.angles)
    bad = range(
        first := scan.seed % 3 * 4, first + int(_rng(scan.seed).uniform(34, max(64, scan.seed % 2 * 0.8 * count)))
    )
    shown = ~np.isin(np.arange(count), bad)[:, None]
    case = Case.of(scan.but(spoil=lambda transmission: transmission**shown))
    return Case(case.settings, case.frames, bad)


def post(scan: Made) -> Case:
    """It enters late in the opening, before a light sample that some rows may lack."""
    rng = _rng(scan.seed)
    during = np.isin(np.arange(len(scan.angles)), range(rng.integers(35, 62), rng.choice([75, 110, 600])))
    shade = np.where(during[:, None] & (np.arange(scan.columns) < scan.columns / 3), 0.1, 1)
    light = scan.but(attenuation=rng.choice([0.012, 0.03, 0.1]), height=rng.choice([0.5, 3]))
    return Case.of(light.but(spoil=lambda transmission: transmission * shade))


def _changed_beam(scan: Made) -> Case:
    """It changed after the first flats, and most rows are empty."""
    case = Case.of(scan.but(height=0.3))
    for frames in (case.frames["flats"][5:], case.frames["projections"]):
        frames[:] = frames * (0.93 + 0.02 * np.linspace(-1, 1, scan.columns) ** 2)
    return case


def _settled_beam(scan: Made) -> Case:
    """Its stripes move aside and it falls, between the first flats and the first projection of a faint sample."""
    rng = _rng(scan.seed)
    case = Case.of(scan.but(attenuation=rng.uniform(0.01, 0.05), counts=rng.choice([5000, 20_000])))
    across, aside = np.linspace(-1, 1, scan.columns), rng.uniform(0.005, 0.04)
    waves = rng.uniform(8, 40, (5, 1)) * np.stack([across + aside, across])[:, None] + rng.uniform(0, 6, (5, 1))
    cold, warm = 1 + 0.04 * np.sin(waves).sum(axis=1)
    flats = case.frames["flats"]
    flats[:5] = 100 + (flats[:5] - 100.0) * cold / warm * rng.uniform(1.02, 1.12)
    return case


def _dropped_beam(scan: Made) -> Case:
    """It drops at once, after the opening of a scan whose sample is faint."""
    rng = _rng(scan.seed)
    after = np.arange(len(scan.angles))[:, None] >= rng.integers(34, 0.8 * len(scan.angles))
    share = np.where(after, rng.uniform(0.2, 0.8), 1)
    light = scan.but(attenuation=10 ** rng.uniform(-3, -1))
    light = light.but(
        counts=10 ** rng.uniform(1.5, 4), size=light.size * rng.choice([1, 3]), drift=rng.choice([0, 0.1])
    )
    return Case.of(light.but(spoil=lambda transmission: transmission * share))


def _plain(seed: int) -> Made:
    rng = _rng(seed)
    scan = random_scan(seed).but(size=rng.uniform(1.6, 2.6), off_axis=0.05, grains=0, flatness=1)
    return scan.but(attenuation=rng.uniform(0.7, 3), counts=rng.choice([1000, 3000]))


MIXED_UP: dict[str, Callable[[int], Case]] = {
    "flats with a faint, wide sample": lambda seed: shaded_flats(_faint(seed)),
    "leading flats": lambda seed: leading_flats(random_scan(seed)),
    "leading flats, wide": lambda seed: leading_flats(GOOD["wide"](random_scan(seed))),
    "leading flats, empty rows, drift": lambda seed: leading_flats(random_scan(seed).but(height=0.6, drift=0.02)),
    "leading flats, noisy": lambda seed: leading_flats(random_scan(seed).but(counts=300)),
    "leading flats, wide and plain": lambda seed: leading_flats(_plain(seed)),
}
SOUND: dict[str, Callable[[int], Case]] = {
    "faint and wide": lambda seed: Case.of(_faint(seed)),
    "faint and wide, with dimmer flats": lambda seed: dimmer_flats(_faint(seed)),
    "faint and wide, with moving stripes": lambda seed: dimmer_flats(_faint(seed).but(rise_of_stripes=0.1)),
    "faint and wide, flickering": lambda seed: Case.of(_faint(seed).but(flicker=0.02, drift=0.05)),
    "a beam that changed": lambda seed: _changed_beam(random_scan(seed)),
    "a beam that settled": lambda seed: _settled_beam(random_scan(seed)),
    "a beam that dropped": lambda seed: _dropped_beam(random_scan(seed)),
    "wide and plain": lambda seed: Case.of(_plain(seed)),
    "a post": lambda seed: post(random_scan(seed)),
    "swinging into view": lambda seed: Case.of(_far_out(seed)),
    "swinging into view, golden steps": lambda seed: Case.of(GOOD["golden steps"](_far_out(seed))),
} | {name: lambda seed, name=name: Case(*good_scan(name, seed, 4)) for name in GOOD_SCANS}


def trial(name: str, seed: int) -> str:
    case = (MIXED_UP | SOUND)[name](seed)
    if named := case.named():
        is_right = numbers_of(named) == list(case.bad)
        return "named" if is_right else "REFUSED for others" if case.refusal() else "DOUBTED others"
    if not case.bad:
        return "passed"
    flaws = list[Flaws]()
    with Threads(1) as threads:
        list(reconstruct(case.settings, case.read_band, threads, on_flaws=flaws.append))
    return "left out" if all(row.left_out for row in flaws) else "KEPT"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--only", default="")
    given = parser.parse_args()
    seeds = range(given.first_seed, given.first_seed + given.seeds)
    with ProcessPoolExecutor(3) as pool:
        for name in (name for name in MIXED_UP | SOUND if re.search(given.only, name)):
            each = list(pool.map(trial, [name] * len(seeds), seeds))
            print(
                f"{name}: {dict(Counter(each))}", *(s for s, one in zip(seeds, each, strict=True) if one[0].isupper())
            )


if __name__ == "__main__":
    main()
