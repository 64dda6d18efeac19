"""Draws the runs of the series `sizes`: a row for each case, and a column for each setting."""

import argparse
import statistics
from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure

from experiments.scaled.results import Run, load_runs
from experiments.scaled.series import Point

_SETTINGS = {"task_rows": "Rows a task", "chunk_angles": "Angles a chunk", "prefetch_chunks": "Chunks ahead"}
_CASES = {
    "live": ("Live:\ntail, s", "tail_s"),
    "cold": ("Flats last:\ntail, s", "tail_s"),
    "backlog": ("Backlog of 80 s:\ntime lost, s", "lost_s"),
}


def draw(runs: list[Run], picture: Path) -> None:
    figure = Figure(figsize=(8, 5.5), layout="constrained")
    grid = figure.subplots(len(_CASES), len(_SETTINGS), sharex="col", sharey="row")
    for row, (case, (title, measure)) in zip(grid, _CASES.items(), strict=True):
        for axes, (setting, label) in zip(row, _SETTINGS.items(), strict=True):
            figures = defaultdict(list)
            for run in runs:
                if run.point.case == case and _varies_only(run.point, setting):
                    figures[getattr(run.point, setting)].append(getattr(run, measure))
            values = sorted(figures, key=lambda value: (value is None, value))
            names = ["any" if value is None else str(value) for value in values]
            axes.plot(names, [statistics.median(figures[value]) for value in values], color="C0")
            for name, value in zip(names, values, strict=True):
                axes.plot([name] * len(figures[value]), figures[value], ".", color="C0")
            axes.set(xlabel=label, ylabel=title)
            axes.grid(alpha=0.3)
            axes.label_outer()
    grid[0][0].set_ylim(min(grid[0][0].get_ylim()) - 1, max(grid[1][0].get_ylim()))
    grid[1][0].set_ylim(grid[0][0].get_ylim())  # On a scale of its own, the live tail would seem to vary.
    figure.savefig(picture, dpi=80)


def _varies_only(point: Point, setting: str) -> bool:
    usual = Point(case="", varied="")
    return all(getattr(point, other) == getattr(usual, other) for other in _SETTINGS if other != setting)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", type=Path)
    parser.add_argument("picture", type=Path)
    flags = parser.parse_args()
    draw(load_runs(flags.runs), flags.picture)
