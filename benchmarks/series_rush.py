"""Offers several series at once to a local cluster, and streams those that it accepts.

python -m benchmarks.series_rush --offered 8 --fps 800 --deadline-s 4 --workers 2
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import msgspec

from benchmarks.flags import chosen, parser_for, run
from benchmarks.series import Trial, cluster_and_frames, play
from slicefarm import Client
from slicefarm.model.errors import Problem


class Figures(msgspec.Struct):
    accepted: int
    volumes_per_s: float
    worst_tail_s: float
    refusals: list[str]
    wrong_slices: list[str]


def measure(flags: argparse.Namespace) -> Figures:
    one, accepted, refusals = chosen(Trial, flags), list[Trial](), set[str]()
    with cluster_and_frames(one) as (cluster, frames_in), Client.from_file(cluster) as client:
        for trial in (replace(one, name=f"{one.name}-{number}") for number in range(flags.offered)):
            try:
                client.open(trial.name, trial.settings)
                accepted.append(trial)
            except Problem as problem:
                refusals.add(f"{problem.status} {problem.detail}")
        with ThreadPoolExecutor(flags.offered) as threads:
            played = list(threads.map(lambda trial: play(trial, cluster, frames_in), accepted))
    return Figures(
        len(accepted),
        round(sum(each.volumes_per_s for each in played), 1),
        max((each.tails_s["worst"] for each in played), default=0),
        sorted(refusals),
        [name for each in played for name in each.wrong_slices],
    )


if __name__ == "__main__":
    parser = parser_for(__doc__, Trial)
    parser.add_argument("--offered", type=int, default=8, help="how many series")
    run(parser, measure)
