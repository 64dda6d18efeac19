"""Which of the ledger's members count, for `health` and `ready` alike. No I/O."""

from collections.abc import Mapping

from slicefarm.ledger.protocol import Status

_SLOWEST_SYNC_S = 0.1
"""A majority that needs such a disk still serves. At 0.15 s the leader refuses most reads, and at 0.3 s nearly all."""


def fit_members(statuses: Mapping[str, Status], uses_etcd: bool) -> list[str]:
    """Members that serve and vote, have just committed, and all reach each other. Any majority of them could commit."""
    valid = {name: each for name, each in statuses.items() if not (each.expired or each.catching_up)}
    serving = {name: each for name, each in valid.items() if each.serving and (each.seats or not uses_etcd)}
    if not (fit := {name: each for name, each in serving.items() if each.commits}):
        return sorted(serving)  # Without a majority nobody commits, and the ones to name are those that are down.

    def cuts(name: str) -> int:
        pairs = [(fit[name], fit[other]) for other in fit if other != name]
        return sum(one.seat_id not in other.reaches or other.seat_id not in one.reaches for one, other in pairs)

    while cuts(worst := max(sorted(fit, reverse=True), key=cuts)):
        del fit[worst]
    return sorted(fit)


def slow_members(statuses: Mapping[str, Status]) -> dict[str, str]:
    """Those that cannot stand in for another, with what each would need."""
    networks = {name: f"a better network at {name}" for name, each in statuses.items() if each.lags}
    return networks | {
        name: f"a quicker disk at {name} ({1000 * each.usual_sync_s:.0f} ms a sync)"
        for name, each in statuses.items()
        if each.usual_sync_s > _SLOWEST_SYNC_S
    }
