"""Runs the shift for every seed, scarce resource, load and fault that is listed, and prints a line for each run.

Other flags are those of benchmarks.shift. Work done is also given against the same shift at a load of 1, and a
fault's cost against the same shift without it.
"""

import argparse
import itertools
from dataclasses import replace

from benchmarks.flags import chosen, parser_for, run
from benchmarks.shift.__main__ import SCARCE, Shift, measure
from benchmarks.shift.faults import FAULTS
from benchmarks.shift.figures import Figures


class _Verdict(argparse.Namespace):
    def __str__(self) -> str:
        return f"WRONG: {self.wrong_slices[:10]}" if self.wrong_slices else "All slices are right"


def _run_all(flags: argparse.Namespace) -> _Verdict:
    found: dict[Shift, Figures] = {}
    for seed, scarce, load, fault in itertools.product(flags.seeds, flags.scarces, flags.loads, ["", *flags.faults]):
        shift = replace(chosen(Shift, flags), seed=seed, scarce=scarce, load=load, fault=fault)
        found[shift] = figures = measure(shift)
        line = f"Seed {seed}, {scarce} {load:.0%}{' ' * bool(fault)}{fault}: {figures.brief}"
        if fault:
            line += f"; the fault cost {figures.most_growth(found[replace(shift, fault='')])[0]:+.1f} s"
        elif load > 1 and (full := found.get(replace(shift, load=1))) and full.work_done:
            line += f"; {figures.work_done / full.work_done:.0%} of the work at 100%"
        print(line, flush=True)
    return _Verdict(wrong_slices=[name for figures in found.values() for name in figures.wrong_slices])


if __name__ == "__main__":
    parser = parser_for(__doc__, Shift)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--scarces", nargs="+", choices=SCARCE, default=SCARCE)
    parser.add_argument("--loads", type=float, nargs="+", default=[0.6, 1, 2, 4])
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=[])
    run(parser, _run_all)
