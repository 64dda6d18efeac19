"""Counts the rows that leave out projections for a jump of the picture, in spoilt scans and in sound ones.

python -m experiments.checks.jumps [--seeds 10] [--first-seed 0] [--only PATTERN]
"""

import argparse
import re
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from experiments.centers.drifting import Drifting
from experiments.centers.hidden import FAMILIES
from experiments.checks import mixups
from experiments.checks.awkward import AWKWARD
from experiments.checks.mixups import Case
from experiments.checks.scans import GOOD, TROUBLED, Made, random_scan
from slicefarm.engine.bad_projections import verdicts_after
from slicefarm.engine.chosen import ReadBand
from slicefarm.engine.flat_field import flat_field
from slicefarm.engine.opening import longest_run
from slicefarm.model.scan import FRAME_KINDS, ScanSettings

_SAMPLES = "clean", "wide", "half acquisition", "faint", "drifting beam", "noisy, 100 counts", "on the axis"


def _some_scan(seed: int) -> tuple[Made, np.random.Generator]:
    scan = GOOD[_SAMPLES[seed % len(_SAMPLES)]](random_scan(seed).but(angles=np.arange(300) * 0.6))
    return scan, np.random.default_rng([seed, 9])


def _spoilt(scan: Made, bad: range, change: Callable[[np.ndarray], np.ndarray]) -> Case:
    during = np.isin(np.arange(len(scan.angles)), bad)[:, None]
    case = Case.of(scan.but(spoil=lambda transmission: np.where(during, change(transmission), transmission)))
    return Case(case.settings, case.frames, bad)


def blocked(seed: int) -> Case:
    scan, rng = _some_scan(seed)
    shade = np.where(np.arange(scan.columns) < rng.uniform(0.2, 0.85) * scan.columns, rng.choice([0, 0.05, 0.3]), 1)
    return _spoilt(scan, range(300)[rng.integers(290) :][: rng.integers(1, 30)], lambda light: light * shade)


def leading_flats(seed: int) -> Case:
    scan, rng = _some_scan(seed)
    return _spoilt(scan, range(rng.integers(33, 60)), np.ones_like)


def later_flats(seed: int) -> Case:
    """The sample is in the middle of the view then, but was out of it before."""
    scan, rng = _some_scan(0)[0].but(seed=seed), _some_scan(seed)[1]
    scan = scan.but(size=rng.uniform(0.15, 0.4), off_axis=rng.uniform(1.4, 2))
    scan = scan.but(angles=scan.angles + np.angle(scan.place, deg=True))
    return _spoilt(scan, range(300)[rng.integers(135, 150) :][: rng.integers(1, 15)], np.ones_like)


def _whole(settings: ScanSettings, read_band: ReadBand) -> Case:
    rows = range(settings.rows)[settings.rows // 2 :][:2]
    frames = {kind: read_band(kind, range(settings.count(kind)), rows) for kind in FRAME_KINDS if settings.count(kind)}
    frames.setdefault("darks", frames["flats"][:0])
    return Case(settings, frames)


SPOILT = {"blocked": blocked, "leading flats": leading_flats, "later flats": later_flats}
_MADE = GOOD | TROUBLED | AWKWARD
SOUND = [*_MADE, *FAMILIES, "drifting", *(name for name in mixups.SOUND if name != "a post" and name not in _MADE)]


def case_of(name: str, seed: int) -> Case:
    if name in _MADE or name in FAMILIES:
        scan = _MADE[name](random_scan(seed)) if name in _MADE else FAMILIES[name](seed)
        return _whole(scan.settings, scan.read_band)
    if name == "drifting":
        return _whole((own := Drifting(seed, bool(seed // 20 % 2))).settings, own.read_band)
    return (SPOILT | mixups.SOUND)[name](seed)


def trial(name: str, seed: int) -> list[str]:
    """For each row, before and after: whether just the bad projections are left out. A sound row must not change."""
    case = case_of(name, seed)
    field, _, _ = flat_field(case.settings, case.frames["darks"], case.frames["flats"])
    readings, nothing = field.readings(case.frames["projections"]), np.zeros_like(field.gain)
    both = [verdicts_after(readings, nothing, longest).T for longest in (0, longest_run(case.settings))]
    if not case.bad:
        return ["same" if np.array_equal(*row) else "CHANGED" for row in zip(*both, strict=True)]

    def outcome(verdicts: np.ndarray) -> str:
        gone = set(np.flatnonzero(verdicts).tolist())
        return "right" if gone == set(case.bad) else "kept" if gone < set(case.bad) else "TOO MANY"

    return [" > ".join(map(outcome, row)) for row in zip(*both, strict=True)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=10)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--only", default="")
    given, total = parser.parse_args(), Counter[str]()
    seeds = range(given.first_seed, given.first_seed + given.seeds)
    with ProcessPoolExecutor(4) as pool:
        for name in (name for name in [*SPOILT, *SOUND] if re.search(given.only, name)):
            each = list(pool.map(trial, [name] * len(seeds), seeds))
            total += (counts := Counter(outcome for rows in each for outcome in rows))
            odd = [seed for seed, rows in zip(seeds, each, strict=True) if any(one[-1].isupper() for one in rows)]
            if set(counts) != {"same"}:
                print(f"{name}: {dict(counts)}", *odd, flush=True)
    print(dict(total))


if __name__ == "__main__":
    main()
