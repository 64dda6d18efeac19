"""Prints, for each kind of scan, what the check found in random scans of that kind, and how well it placed the axis.

python -m experiments.checks [--seeds 20] [--first-seed 0] [--only PATTERN] [--data ../shared/data]
"""

import argparse
import contextlib
import itertools
import re
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from experiments.checks.awkward import AWKWARD
from experiments.checks.scans import FAULTY, GOOD, TROUBLED, random_scan
from slicefarm.engine import find_center
from slicefarm.engine.check import check_scan, report_of
from slicefarm.model.errors import Problem
from slicefarm.model.report import Report
from slicefarm.model.scan import ScanSettings
from slicefarm.sources.files import Choices, open_scan
from slicefarm.sources.source import Source
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings


def report(source: Source, settings: ScanSettings | None = None) -> Report:
    settings = settings or source.settings
    return report_of(check_scan(settings, source.read_band), settings)


def trial(name: str, seed: int) -> tuple[list[str], float, float, float]:
    """The findings, and the errors of the centre, the tilt and, for a troubled scan, the centre search."""
    scan = ((GOOD | AWKWARD | TROUBLED).get(name) or FAULTY[name][0])(random_scan(seed))
    found, searched, thin = report(scan), np.nan, scan.but(rows=16)
    center, tilt_deg = (np.nan if value is None else value for value in (found.center, found.tilt_deg))
    with contextlib.suppress(Problem):
        searched = find_center(thin.settings, thin.read_band).center if name in TROUBLED else np.nan
    errors = abs(center - scan.center), abs(tilt_deg - scan.tilt_deg), abs(searched - scan.center)
    return [finding.code for finding in found.findings], *errors


def worst(errors: tuple[float, ...]) -> str:
    known = [error for error in errors if not np.isnan(error)]
    return f"{np.median(known):.3f}, at most {max(known):.3f} ({len(known)})" if known else "-"


def findings_in_parts(scan: Source, center: float) -> Counter[str]:
    """Bands of a real scan's rows, whole and cropped to a view that is narrower than the sample."""
    found, whole = Counter[str](), scan.settings
    bands = [range(row, row + n) for n in (1, 2, 8, 40, 100) for row in range(0, whole.rows - n + 1, max(1, n // 4))]
    for rows, share in itertools.product(bands, (None, 8)):
        first = int(center) - whole.columns // share if share else 0
        part = slice(first, first + 2 * whole.columns // share if share else whole.columns)
        settings = replace(whole, columns=part.stop - first, center=center - first)
        checks = check_scan(settings, lambda *asked, part=part: scan.read_band(*asked)[:, :, part], rows)
        codes = [finding.code for finding in report_of(checks, settings, rows).findings]
        found.update(f"{'cropped' if share else 'whole'}: {code}" for code in codes or ["none"])
    return found


def real_scans(data: Path) -> None:
    for file, center in ((data / "tooth/tooth.h5", 295.0), (data / "pin/pin.nx", 85.5)):
        with open_scan(file, Choices(center=center)) as scan:
            print(f"{file.name}, findings in parts of it: {dict(findings_in_parts(scan, center))}")
            angles = np.array(scan.settings.angles_deg)
            shuffled = np.random.default_rng(0).permutation(angles)
            lists = {"right": angles, "radians": np.radians(angles), "doubled": 2 * angles, "halved": angles / 2}
            for name, some in (lists | {"times 4/3": angles * 4 / 3, "shuffled": shuffled}).items():
                print(f"{file.name}, {name}: {report(scan, replace(scan.settings, angles_deg=tuple(some.tolist())))}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--only", default="")
    parser.add_argument("--data", type=Path, help="The folder with the tooth and the pin.")
    parser.add_argument("--processes", type=int, default=4)
    given = parser.parse_args()
    seeds, totals = range(given.first_seed, given.first_seed + given.seeds), Counter[str]()
    print("| Scan | Wrong | Findings | Centre's error, px (known) | Tilt's, degrees | The search's, px | Over 1 px |")
    with ProcessPoolExecutor(given.processes) as pool:
        for name in (name for name in [*GOOD, *AWKWARD, *TROUBLED, *FAULTY] if re.search(given.only, name)):
            codes, *errors = zip(*pool.map(trial, [name] * len(seeds), seeds), strict=True)
            kind = (
                "false alarms" if name in GOOD | AWKWARD else "misses, wide" if name.startswith("wide:") else "misses"
            )
            kind, off = "false alarms, troubled" if name in TROUBLED else kind, sum(error > 1 for error in errors[2])
            wrong = sum(FAULTY[name][1].isdisjoint(some) if name in FAULTY else bool(some) for some in codes)
            totals.update({kind: wrong, f"{kind}: scans": len(seeds), f"{kind}: silent": codes.count([])})
            totals.update({f"{kind}: centres": off, f"{kind}: refused": sum("wrong_angles" in some for some in codes)})
            found = ", ".join(f"{code} {n}" for code, n in Counter(c for some in codes for c in some).most_common())
            print(f"| {name} | {wrong} | {found} | {' | '.join(map(worst, errors))} | {off} |", flush=True)
    print(dict(totals))
    for shape in ((8, 32, 24), (16, 64, 60), (128, 256, 400), (2048, 2048, 3000)) if given.data else ():
        print(f"synthetic {shape}: {report(SyntheticScan(synthetic_settings(*shape)))}")
    if given.data:
        real_scans(given.data)


if __name__ == "__main__":
    main()
