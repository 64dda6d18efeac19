"""Runs named cases of the benchmark one after another, each on a new cluster with new noise, and prints the worst run.

Give every machine this same command, apart from --me. Flags that are not listed here go to every run, after the
case's own, so they can scale it down. Each run's logs and record go into a folder of --log-dir.
"""

import argparse
import itertools
import json
import shlex
import shutil
import subprocess
import sys
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

_KESTREL = "--rows 2048 --columns 2048 --angles 3000 --link-mb-s 1000 --read-every 16"
_SEEDS_A_RUN = 100
_OURS, _DASK = f"benchmarks.machines {_KESTREL}", f"experiments.dask {_KESTREL}"
_FAULTS = {
    f"{fault}-{victim}": f"--fault {fault} --victim {victim}"
    for fault in ("kill", "pause")
    for victim in ("worker", "store", "coordinator")
} | {"slow-worker": "--fault slow --fault-at-s -3"}
_SERIES = "--scans 10 --period-s 35 --readers 16 --delete --read-every 8"
_FAST_SERIES = "--rows 1024 --columns 2016 --fps 1865 --seconds 30 --window 1500 --stride 6000 --batch 1 --checked 3"
_ORDINARY = "--ordinary --off-middle 20"
_ORDINARY_VARIANTS = {
    "": "",
    "-full-turn": "--turn-deg 360",
    "-phase": "--paganin 55",
    "-interlaced": "--passes 4",
    "-half": "--turn-deg 360 --off-middle 900",
    "-few-angles": "--angles 1500 --columns 2448 --rows 1400",
    "-series": _SERIES,
    "-rerun": "--rerun",
} | {f"-{name}": flags for name, flags in _FAULTS.items()}
_DASK_VARIANTS = {
    "": "",
    "-unrounded": "--tolerance 0",
    "-pause": "--fault pause --worker-ttl-s 2",
    "-pause-default": "--fault pause --timeout-s 700",
}


def _cases() -> dict[str, str]:
    cases = {
        "cold": f"{_OURS} --flats-last",
        "golden": f"{_OURS} --golden",
        "no-center-rerun": f"{_OURS} --find-center --rerun",
        "plain": f"{_OURS} --plain",
        "series": f"{_OURS} {_SERIES}",
        "beamlines": f"{_OURS} --beamlines 1 --deadline-s 600",
        "fast-series": f"{_OURS.replace(' --link-mb-s 1000', '')} --series='{_FAST_SERIES}'",
        "lost-share": f"{_OURS} --gups 10 --scans 12 --period-s 39 --delete",
    }
    cases |= {f"ordinary{suffix}": f"{_OURS} {_ORDINARY} {flags}" for suffix, flags in _ORDINARY_VARIANTS.items()}
    for placement in ("tier", "nodes"):
        ours, dask = f"{_OURS} --placement {placement}", f"{_DASK} --placement {placement}"
        cases |= {f"{placement}-unrounded": f"{ours} --tolerance 0"}
        cases |= {placement: ours, f"{placement}-volume": f"{ours} --read-volume --read-every 1"}
        cases |= {f"{placement}-read": f"{ours} --delete --read-every 1"}  # For a reader with too little memory.
        cases |= {f"{placement}-{name}": f"{ours} {flags}" for name, flags in _FAULTS.items()}
        for mode, (suffix, flags) in itertools.product(("during", "after"), _DASK_VARIANTS.items()):
            cases[f"dask-{placement}-{mode}{suffix}"] = f"{dask} --mode {mode} {flags}"
    return cases


CASES = _cases()


Figures = dict[str, Any]
"""As a run's record has them."""


def _line(case: str, runs: list[Figures | None]) -> str:
    measures: dict[str, Callable[[Figures], float]] = {
        "tail": lambda run: run["observed"]["tail_s"],
        "first look": lambda run: run["observed"]["first_look_s"],
        "acknowledgement p99": lambda run: max(scan["acknowledgements"]["ack_p99_s"] for scan in run["sent"]["scans"]),
        "all done after": lambda run: run["observed"]["usage"]["actual_s"],
        "leases lost": lambda run: run["observed"]["usage"]["counters"].get("expired_leases", 0),
    }
    good = [run for run in runs if run]
    values = {title: list(map(measure, good)) for title, measure in measures.items() if good}
    parts = [f"{title} {max(each):.3g} ({', '.join(f'{v:.3g}' for v in each)})" for title, each in values.items()]
    return f"{case}: " + "; ".join(parts + [f"{len(runs) - len(good)} FAILED"] * (len(good) < len(runs)))


def _run_all(flags: argparse.Namespace, passed_on: list[str]) -> bool:
    results: defaultdict[str, list[Figures | None]] = defaultdict(list)
    for number, case in enumerate(flags.cases * flags.repeats):
        seed = flags.seed + number * _SEEDS_A_RUN
        data, logs = flags.data_dir / f"data-{seed}", flags.log_dir / f"{case}-{seed}"
        record = logs / "run.json"
        print(f"\n== {case}, seed {seed}", flush=True)
        own = ["--seed", str(seed), "--data-dir", str(data), "--log-dir", str(logs), "--record", str(record)]
        try:
            status = subprocess.call([sys.executable, "-m", *shlex.split(CASES[case]), *passed_on, *own])
        finally:
            shutil.rmtree(data, ignore_errors=True)
        if status:
            results[case].append(None)
        elif record.exists():  # Only the observer has it.
            results[case].append(json.loads(record.read_bytes())["figures"])
    print(
        "\nThe worst run of each case, and every run, in seconds:", *itertools.starmap(_line, results.items()), sep="\n"
    )
    return all(itertools.chain(*results.values()))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--cases", nargs="+", choices=CASES, required=True, metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0, help="of the first run")
    parser.add_argument("--data-dir", type=Path, required=True, help="a folder on the disk to be used")
    parser.add_argument("--log-dir", type=Path, required=True)
    sys.exit(not _run_all(*parser.parse_known_args()))
