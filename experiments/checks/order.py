"""Counts wrong angles that are named behind a wide sample that is faint or dense, and sound scans that are blamed.

python -m experiments.checks.order [--seeds 40] [--first-seed 0] [--only PATTERN]
"""

import argparse
import re
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from unittest import mock

import numpy as np

from experiments.centers.hidden import FAMILIES
from experiments.checks.awkward import AWKWARD, dense_in_a_swaying_beam, porous
from experiments.checks.scans import FAULTY, GOOD, TROUBLED, Made, random_scan
from slicefarm.engine.check import check_scan, report_of
from slicefarm.engine.check.order import Order


def wide(seed: int) -> Made:
    rng, scan = np.random.default_rng([seed, 77]), random_scan(seed)
    scan = porous(scan, size=1.5) if seed % 3 == 0 else GOOD["wide"](scan)
    rows, counts = int(rng.choice([1, 1, 4])), rng.choice([2000, 18_000])
    return scan.but(rows=rows, counts=counts, attenuation=rng.choice([0.05, 0.2, 1, 2, 4, 7]))


def _in_passes(scan: Made) -> Made:
    passes = 2 + scan.seed % 7
    return scan.but(angles=np.concatenate([scan.angles[k::passes] for k in range(passes)]))


FAULTS: dict[str, Callable[[Made], Made]] = {
    **{name: FAULTY[name][0] for name in ("shuffled", "sorted by name", "a full turn declared as half")},
    "shuffled frames": lambda s: s.but(angles=np.random.default_rng(s.seed).permutation(s.angles), declared=s.angles),
    "passes, declared in order": lambda s: _in_passes(s).but(declared=s.angles),
}
SOUND: dict[str, Callable[[Made], Made]] = {
    **GOOD,
    **TROUBLED,
    **AWKWARD,
    "a swaying beam": dense_in_a_swaying_beam,
    "a swaying beam, in order": lambda s: dense_in_a_swaying_beam(s).but(angles=s.angles, attenuation=1),
    "swinging into view": lambda s: s.but(rows=1, size=0.2, off_axis=1.5, rise_of_stripes=0.3, drift=-0.1),
    "faint or dense": lambda s: wide(s.seed),
    "faint or dense, in passes": lambda s: _in_passes(wide(s.seed)).but(rise_of_stripes=0.3, flicker=0.01),
}


def trial(name: str, seed: int) -> tuple[bool, bool]:
    """Whether there is a finding without the tests of `Order` and of all flats, and with them."""
    made = wide(seed) if name in FAULTS else random_scan(seed)
    scan = FAMILIES[name](seed) if name in FAMILIES else (FAULTS | SOUND)[name](made)

    def is_named() -> bool:
        return bool(report_of(check_scan(scan.settings, scan.read_band), scan.settings).findings)

    if not is_named():
        return False, False
    of_flats = mock.patch("slicefarm.engine.check.report.all_flats_show_the_sample", return_value=False)
    with mock.patch.object(Order, "of", return_value=None), of_flats:
        return is_named(), True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=40)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--only", default="")
    given, sound = parser.parse_args(), Counter[tuple[bool, bool]]()
    with ProcessPoolExecutor(4) as pool:
        for name in (name for name in [*FAULTS, *SOUND, *FAMILIES] if re.search(given.only, name)):
            seeds = range(given.first_seed, given.first_seed + given.seeds // (1 if name in FAULTS else 4))
            each = dict(zip(seeds, pool.map(trial, [name] * len(seeds), seeds), strict=True))
            if name in FAULTS:
                print(f"{name}: {np.sum([*each.values()], axis=0)} of {len(seeds)} named", flush=True)
                continue
            sound.update(each.values())
            if blamed := [seed for seed, (before, now) in each.items() if now > before]:
                print(f"{name}: NEWLY BLAMED", *blamed, flush=True)
    print(f"Sound scans, by whether they were and are blamed: {dict(sound)}")


if __name__ == "__main__":
    main()
