"""Judges a history against each promise. No I/O and no clock: the same history always gets the same verdict.

A rule yields the evidence for each breach, and its name is the promise's name in `docs/promises.md`.
"""

from collections.abc import Callable, Iterator, Sequence

from checker.history import History
from checker.judge import access, copies, frames, lifecycle, operations, recipes, slices, timing
from checker.judge.story import Story, stories

Verdict = dict[str, list[str]]
"""The evidence against each broken promise. Empty if all were kept."""

SCAN_RULES: Sequence[Callable[[Story], Iterator[str]]] = (
    frames.frames_kept,
    frames.frames_read_back,
    frames.one_winner,
    frames.one_acquisition,
    frames.stalls_reported,
    slices.right_bytes,
    slices.published_once,
    slices.lasting_order,
    slices.final_only_when_whole,
    slices.seen_stays,
    lifecycle.documented_answers,
    lifecycle.explicit_refusal,
    lifecycle.never_backwards,
    lifecycle.deleted_for_ever,
    lifecycle.cancel_stops_work,
    lifecycle.everything_finishes,
    recipes.one_center,
    recipes.reruns_marked,
    recipes.reruns_admitted,
    recipes.source_in_use,
    operations.archiving_lasts,
)
CLUSTER_RULES: Sequence[Callable[[History], Iterator[str]]] = (
    copies.two_copies,
    copies.stores_can_rebuild,
    copies.no_orphans,
    copies.archive_matches,
    copies.no_false_alarm,
    copies.drained_store_can_go,
    copies.rollback_removes_nothing,
    access.groups_private,
    access.tokens_work,
    access.revocation_lasts,
    access.true_lists,
    access.fair_shares,
    operations.draining_lasts,
    timing.quick_takeover,
    timing.readable_with_one_down,
    timing.outages_show,
    timing.sick_machine_named,
    timing.back_after_second_restart,
    timing.spare_node_can_go,
    timing.nodes_stay_up,
)


def judge(history: History, also: Sequence[Callable[[History], Iterator[str]]] = ()) -> Verdict:
    scans = stories(history)
    verdict = {rule.__name__: [breach for story in scans for breach in rule(story)] for rule in SCAN_RULES}
    verdict |= {rule.__name__: list(rule(history)) for rule in (*CLUSTER_RULES, *also)}
    return {promise: evidence for promise, evidence in verdict.items() if evidence}
