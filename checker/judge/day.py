"""Promises about a whole day. The first period warms the cluster up, and the second sets the level for the rest."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterator

from checker.history import Due, History, Period, Restart, Usage
from checker.judge.overload import DEADLINE_S, measure_tails_s
from checker.judge.story import calls_of, cite

TAIL_GROWTH, TAIL_SLACK_S = 1.25, 0.5
RESTART_SLACK_S = 8.0
"""What the loss of a node may add to a tail."""
LEVELS = {"memory_mb": (1.1, 10.0), "open_files": (1.25, 20.0), "disk_mb": (1.25, 10.0)}
"""A node's median in a period may be this many times its level, and this much more."""


def no_failed_scan(history: History) -> Iterator[str]:
    for call in calls_of(history, "open"):
        if call.status == 429:
            yield f"{cite(call)} was refused"
    yield from missed_deadlines(history)


def missed_deadlines(history: History) -> Iterator[str]:
    for scan, tail_s in measure_tails_s(history).items():
        if tail_s > DEADLINE_S:
            yield f"{scan} had a tail of {tail_s:.1f} s"


def rolling_restart(history: History) -> Iterator[str]:
    restarts = history.all(Restart)
    yield from (f"{each.node} at {each.start_s:.1f}: {each.trouble}" for each in restarts if each.trouble)
    if left := {usage.node for usage in history.all(Usage)} - {each.node for each in restarts}:
        yield f"{sorted(left)} were not restarted"


def level_tails(history: History) -> Iterator[str]:
    tails = _tails_s(history)
    for number, period in list(enumerate(history.all(Period)))[2:]:
        restarting = any(r.start_s < period.end_s and r.end_s > period.start_s for r in history.all(Restart))
        for name, figure in (("median", statistics.median), ("worst", max)):
            level_s, tail_s = (figure(tails[each] or [math.inf]) for each in (1, number))
            if not tail_s - level_s * TAIL_GROWTH <= TAIL_SLACK_S + RESTART_SLACK_S * restarting:
                yield f"the {name} tail rose from {level_s:.2f} s to {tail_s:.2f} s in period {number + 1}"


def level_usage(history: History) -> Iterator[str]:
    for measure, (growth, slack) in LEVELS.items():
        for node, medians in _medians(history, measure).items():
            if not all(median <= medians[1] * growth + slack for median in medians[2:]):
                yield f"{measure} of {node} went {_row(medians)}"


DAY_RULES = (no_failed_scan, rolling_restart, level_tails, level_usage)


def summary(history: History) -> str:
    tails = [each or [math.nan] for each in _tails_s(history)]
    rows = {"median tail, s": [statistics.median(each) for each in tails], "worst tail, s": list(map(max, tails))}
    rows |= {f"{measure} {node}": row for measure in LEVELS for node, row in _medians(history, measure).items()}
    restarts = ", ".join(f"{each.node} {each.end_s - each.start_s:.1f} s" for each in history.all(Restart))
    return "\n".join(["By period:", *(f"{name:28}{_row(row)}" for name, row in rows.items()), f"Restarts: {restarts}"])


def _tails_s(history: History) -> list[list[float]]:
    tails_s, dues = measure_tails_s(history), history.all(Due)
    return [[tails_s[due.scan] for due in dues if p.start_s <= due.at_s < p.end_s] for p in history.all(Period)]


def _medians(history: History, measure: str) -> dict[str, list[float]]:
    """For each node and period. A period without a sample has NaN, which passes no limit.

    Every node calls the leader, so a coordinator's open files go with its post, which a restart hands on.
    """
    by_node = defaultdict(list)
    for usage in history.all(Usage):
        by_node[usage.post if usage.post and measure == "open_files" else usage.node].append(usage)
    return {
        node: [
            statistics.median([getattr(u, measure) for u in samples if p.start_s <= u.at_s < p.end_s] or [math.nan])
            for p in history.all(Period)
        ]
        for node, samples in by_node.items()
    }


def _row(figures: list[float]) -> str:
    return "".join(f"{figure:9.2f}" for figure in figures)
