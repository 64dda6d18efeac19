"""Counts the mistakes of the centre's search, of the report and of a stack's height, on one fixed set of made-up scans.

python -m benchmarks.guesses [PATTERN] [--first-seed 0] [--keep FOLDER] [--save FILE] [--against FILE]

Judge a change by saving the outcomes before it, and running against them after it. Then try another first seed, since
a rule may have been fitted to these scans. Outcomes in capitals mislead the user.

Most of the time goes into making the frames. With --keep, later runs read them from that folder, which takes 5 GB.
"""

import argparse
import functools
import json
import math
import pickle
import re
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from experiments import stacks
from experiments.centers import drifting, hidden, periodic
from experiments.checks import mixups, order
from experiments.checks.awkward import AWKWARD, LOOSE, dense_in_a_swaying_beam, drifting_axis, long_plate
from experiments.checks.scans import FAULTY, GOOD, TROUBLED, Made, random_scan
from slicefarm.engine import find_center
from slicefarm.engine.check import check_scan, report_of, weigh_all_rows
from slicefarm.model.errors import Problem
from slicefarm.model.report import Report
from slicefarm.model.scan import FRAME_KINDS, FrameKind
from slicefarm.sources.files import Choices, open_scan

_DATA = Path(__file__).parents[2] / "shared/data"
_REAL = {"tooth/tooth.h5": 295.0, "pin/pin.nx": 85.5}
_RIGHT_WITHIN, _MOVE_WITHIN = 1, 2
"""In pixels."""


class Outcome(NamedTuple):
    verdict: str
    about: str


class Family(NamedTuple):
    part: str
    judge: Callable[[Any], Outcome]
    make: Callable[[int], Any]
    """From a seed."""
    seeds: int


class Kept:
    """Stands for a scan, which is made only if something is asked of it that the file does not have."""

    def __init__(self, make: Callable[[], Any], file: Path) -> None:
        self._scan, self._file, self._lock = functools.cache(make), file, threading.Lock()
        self._known = pickle.loads(file.read_bytes()) if file.exists() else {}

    def __getattr__(self, name: str) -> Any:
        return self._get(name, lambda scan: getattr(scan, name))

    def read_band(self, kind: FrameKind, frames: Sequence[int], rows: range) -> np.ndarray:
        return self._get((kind, tuple(frames), rows), lambda scan: scan.read_band(kind, frames, rows))

    def save(self) -> None:
        if self._scan.cache_info().currsize:
            self._file.write_bytes(pickle.dumps(self._known))

    def _get(self, key: object, of: Callable[[Any], Any]) -> Any:
        with self._lock:
            if key not in self._known:
                self._known[key] = of(self._scan())
            return self._known[key]


def searched(scan: Any) -> Outcome:
    try:
        search = find_center(replace(scan.settings, center=None), scan.read_band)
    except Problem as problem:
        return Outcome("refused", str(problem))
    if abs(search.center - scan.center) <= _RIGHT_WITHIN:
        verdict = "right, doubted" if search.doubt else "right"
    else:
        verdict = "wrong, doubted" if search.doubt else "WRONG"
    return Outcome(verdict, f"{search.center:.2f} for {scan.center:.2f}. {search.doubt or ''}")


def _report(scan: Any, weighs: bool = False) -> tuple[Report, set[str], str]:
    frames = scan.settings, scan.read_band
    report = report_of(check_scan(*frames), scan.settings, None, lambda: weigh_all_rows(*frames) if weighs else None)
    return report, {one.code for one in report.findings}, " ".join(one.detail for one in report.findings)


def sound(scan: Any, *allowed: str) -> Outcome:
    """Its angles are right, and it has no fault but those that are allowed."""
    _, codes, told = _report(scan)
    return Outcome("REFUSED" if "wrong_angles" in codes else "BLAMED" if codes - {*allowed} else "passed", told)


def faulty(scan: Any, due: set[str]) -> Outcome:
    _, codes, told = _report(scan)
    if "wrong_angles" in codes and "wrong_angles" not in due:
        return Outcome("REFUSED", told)
    return Outcome("named" if codes & due else "named otherwise" if codes else "MISSED", told)


def advised(scan: Any) -> Outcome:
    report, _, told = _report(scan, weighs=True)
    if report.move_x_px is None or report.move_y_px is None:
        return Outcome("none", told)
    miss = math.hypot(scan.move.real - report.move_x_px, scan.move.imag - report.move_y_px)
    return Outcome("right" if miss <= _MOVE_WITHIN else "WRONG", f"{miss:.1f} pixels off")


def stacked(stack: Any, off: int) -> Outcome:
    scans, apart, about = stack.made
    found = stacks.joined(scans, apart + off)
    if not found:
        return Outcome("refused", about)
    verdict = "right" if abs(found[0] - apart) <= 1 else "as given" if found[0] == apart + off else "WRONG"
    return Outcome(verdict, f"{about}: {found[0]:.1f}")


def _stack(seed: int) -> SimpleNamespace:
    """Of the samples that have details."""
    return SimpleNamespace(made=stacks.made(seed // 3 * 5 + seed % 3 + 2))


def _real(name: str, seed: int) -> SimpleNamespace:
    """Every projection, or every second or third one."""
    with open_scan(_DATA / name, Choices(center=_REAL[name])) as scan:
        rows, count = range(scan.settings.rows), scan.settings.count
        frames = {kind: scan.read_band(kind, range(count(kind)), rows) for kind in FRAME_KINDS}
    skipped = tuple(k for k in range(count("projections")) if k % (1 + seed % 3))
    case = mixups.Case(replace(scan.settings, skip_projections=skipped), frames)
    return SimpleNamespace(settings=case.settings, read_band=case.read_band, center=_REAL[name])


def _thin(seed: int) -> Made:
    return random_scan(seed).but(rows=8)


def _blocked_at_first(seed: int) -> Made:
    """In steps so wide that the engine does not leave those views out."""
    rng, scan = np.random.default_rng([seed, 11]), _thin(seed)
    count = int(rng.choice([48, 60, 72]))
    shade = np.ones((count, scan.columns))
    shade[: rng.integers(1, 7), : int(scan.columns * rng.uniform(0.2, 0.7))] = rng.uniform(0.05, 0.4)
    return scan.but(angles=np.arange(count) * 180 / count, spoil=lambda light: light * shade)


def _families() -> Iterator[tuple[str, Family]]:
    def changed(change: Callable[[Made], Made], base: Callable[[int], Made] = random_scan) -> Callable[[int], Made]:
        return lambda seed: change(base(seed))

    yield "a drifting beam", Family("search", searched, drifting.Drifting, 168)
    yield "few details", Family("search", searched, functools.partial(drifting.Drifting, sparse=True), 300)
    yield "blocked at first", Family("search", searched, _blocked_at_first, 30)
    for view in periodic.VIEWS:
        laminate = functools.partial(periodic.in_a_tilting_beam, view, drift=-0.027)
        yield f"a laminate in a beam that tilts, {view}", Family("search", searched, laminate, 20)
    for name, make in hidden.FAMILIES.items():
        yield name, Family("search", searched, make, 20)
    for name, change in (GOOD | AWKWARD | TROUBLED).items():
        if "no sample" not in name and "rows" not in name:
            yield name, Family("search", searched, changed(change, _thin), 3)
        yield name, Family("sound", sound, changed(change), 5)
    for name, case in mixups.SOUND.items():
        if "beam" in name or "faint" in name:
            yield f"flats: {name}", Family("sound", sound, case, 200 if "settled" in name else 5)
    yield "a swaying beam", Family("sound", sound, changed(dense_in_a_swaying_beam, _thin), 60)
    yield "a long plate", Family("sound", lambda scan: sound(scan, "leaves_view"), changed(long_plate), 60)
    for name, (change, due) in FAULTY.items():
        yield name, Family("faulty", functools.partial(faulty, due=due), changed(change), 10)
    yield (
        "a drift",
        Family("faulty", functools.partial(faulty, due={"motion", "unmirrored"}), changed(drifting_axis), 120),
    )
    shaded = mixups.MIXED_UP["flats with a faint, wide sample"]
    yield (
        "flats that show the sample",
        Family("faulty", functools.partial(faulty, due={"not_transmission"}), shaded, 50),
    )
    for name, change in order.FAULTS.items():
        judge = functools.partial(faulty, due={"wrong_angles", "motion"})
        yield f"faint or dense: {name}", Family("faulty", judge, changed(change, order.wide), 20)
    for name, loose in LOOSE.items():
        yield name, Family("move", advised, loose, 10)
    for off in (0, 3, -6, -18):
        yield f"{off} slices off", Family("stack", functools.partial(stacked, off=off), _stack, 30)
    for name in (name for name in _REAL if (_DATA / name).exists()):
        yield name, Family("search", searched, functools.partial(_real, name), 3)
        yield name, Family("sound", sound, functools.partial(_real, name), 3)


FAMILIES = {f"{family.part}: {name}": family for name, family in _families()}


def trial(name: str, seed: int, folder: Path | None = None) -> Outcome:
    _, judge, make, _ = FAMILIES[name]
    if not folder:
        return judge(make(seed))
    outcome = judge(kept := Kept(lambda: make(seed), folder / re.sub(r"\W", "_", f"{name} {seed}")))
    kept.save()
    return outcome


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("pattern", nargs="?", default="", help="of names such as 'search: sheets, wide half turn'")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--keep", type=Path, help="an existing folder")
    parser.add_argument("--save", type=Path)
    parser.add_argument("--against", type=Path, help="list the scans whose outcomes differ from these")
    parser.add_argument("--processes", type=int, default=4)
    given = parser.parse_args()
    names = [name for name in FAMILIES if re.search(given.pattern, name)]
    scans = [(name, given.first_seed + k) for name in names for k in range(FAMILIES[name].seeds)]
    before = json.loads(given.against.read_text()) if given.against else {}
    outcomes, counts = dict[str, Outcome](), dict[str, Counter[str]]()
    with ProcessPoolExecutor(given.processes) as pool:
        judged = pool.map(functools.partial(trial, folder=given.keep), *zip(*scans, strict=True))
        for (name, seed), outcome in zip(scans, judged, strict=True):
            outcomes[key := f"{name} {seed}"] = outcome
            counts.setdefault(FAMILIES[name].part, Counter())[outcome.verdict] += 1
            if key in before and before[key][0] != outcome.verdict:
                print(f"{key}: {before[key][0]} -> {outcome.verdict}: {outcome.about[:140]}", flush=True)
    for part, count in counts.items():
        print(f"{part}, {count.total()} scans:", "; ".join(f"{n} {verdict}" for verdict, n in count.most_common()))
    if given.save:
        given.save.write_text(json.dumps(outcomes, indent=0))


if __name__ == "__main__":
    main()
