"""Promises with a time limit, which hold while one machine is down and the others are well."""

from collections.abc import Iterator
from itertools import pairwise

from checker.history import Call, Exit, Fault, Fetch, History, Spared

TAKEOVER_S = 3.0
READABLE_S = 5.0
SECOND_RESTART_S = 10.0
NOTICED_S = 4.0
"""The leader asks the other roles every second, and waits 2 s for an answer."""
SICK_KINDS = ("trickle", "lossy", "mtu", "sick_rack")
READABLE_IF_SICK_S, NAMED_S = 3.0, 10.0
RECOVERY_S = 5.0
"""After a fault heals, its machine still counts as down for this long."""


def lone_outages(history: History) -> Iterator[tuple[Fault, float]]:
    """Each fault that took one machine out of a healthy cluster, and until when it was the only one."""
    faults = history.all(Fault)
    for fault in faults:
        others = [other for other in faults if other is not fault and other.end_s + RECOVERY_S > fault.start_s]
        until_s = min([fault.end_s, *(other.start_s for other in others)])
        if fault.one_machine_down and until_s > fault.start_s:
            yield fault, until_s


def longest_silence_s(history: History, from_s: float, until_s: float) -> float:
    """The longest time in which no endpoint gave a probe a scan's status, which only a leading coordinator can."""
    statuses = [call for call in history.all(Call) if call.report and call.is_probe]
    answers = sorted(call.end_s for call in statuses if from_s < call.end_s < until_s)
    return max(later - earlier for earlier, later in pairwise([from_s, *answers, until_s]))


def longest_fetch_s(history: History, from_s: float, until_s: float) -> float:
    return max([0.0, *(min(fetch.end_s, until_s) - max(fetch.start_s, from_s) for fetch in history.all(Fetch))])


def quick_takeover(history: History) -> Iterator[str]:
    for fault, until_s in lone_outages(history):
        if (silence_s := longest_silence_s(history, fault.start_s, until_s)) > TAKEOVER_S:
            yield f"no endpoint answered for {silence_s:.2f} s during {fault}"


def readable_with_one_down(history: History) -> Iterator[str]:
    for fault, until_s in lone_outages(history):
        limit_s = READABLE_IF_SICK_S if fault.kind in SICK_KINDS else READABLE_S
        if (fetch_s := longest_fetch_s(history, fault.start_s, until_s)) > limit_s:
            yield f"a published slice took {fetch_s:.2f} s during {fault}"


def outages_show(history: History) -> Iterator[str]:
    """The health leaves draining nodes out."""
    for fault, until_s in lone_outages(history):
        for call in history.all(Call):
            is_due = fault.start_s + NOTICED_S < call.start_s and call.end_s < until_s and fault.kind not in SICK_KINDS
            if is_due and call.health == "ok" and not all(map(call.draining.get, fault.nodes)):
                yield f"the health was ok at {call.start_s:.2f} during {fault}"


def sick_machine_named(history: History) -> Iterator[str]:
    for fault, until_s in lone_outages(history):
        calls = [call for call in history.all(Call) if call.health and fault.start_s < call.start_s < until_s]
        said = [alarm for call in calls if call.start_s < fault.start_s + NAMED_S for alarm in call.alarms]
        is_due = fault.kind in SICK_KINDS and until_s > fault.start_s + NAMED_S
        if is_due and not any(node in alarm for node in fault.nodes for alarm in said):
            yield f"the health named none of its nodes within {NAMED_S:g} s of {fault}"


def back_after_second_restart(history: History) -> Iterator[str]:
    for fault in history.all(Fault):
        if fault.kind in ("second_restart", "cut_then_kill") and (
            (silence_s := longest_silence_s(history, fault.start_s, fault.end_s)) > SECOND_RESTART_S
        ):
            yield f"no endpoint answered for {silence_s:.2f} s during {fault}"


def spare_node_can_go(history: History) -> Iterator[str]:
    for spared in history.all(Spared):
        if not spared.served:
            yield f"`{spared.claim}` let {spared.nodes} be stopped at {spared.at_s:.1f}, and the cluster did not serve"


def nodes_stay_up(history: History) -> Iterator[str]:
    """A node may stop if its own disk is full, or on finding that the ledger has gone backwards."""
    for ended in history.all(Exit):
        if not any(
            fault.start_s < ended.at_s < fault.end_s + 1
            and (fault.kind == "rollback" or (fault.kind == "full" and ended.node in fault.nodes))
            for fault in history.all(Fault)
        ):
            yield f"{ended.node} exited by itself with {ended.code} at {ended.at_s:.3f}"
