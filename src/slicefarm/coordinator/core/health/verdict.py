"""The one judgement of the cluster, which the page, the commands and the metrics all show."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable
from itertools import islice

from msgspec.structs import replace

from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.core.fleet import LEASE_S, STORE_LOST_S, Fleet
from slicefarm.coordinator.core.health.alarms import alarms_for
from slicefarm.coordinator.core.health.logbook import Kind
from slicefarm.coordinator.core.health.roll import role_health
from slicefarm.model.health import Alarm, Health, RoleHealth
from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.messages.workers import WorkerReport
from slicefarm.model.nodes import Node, StoreNode

_NEARLY_FULL = 0.1
"""Of a store's space is free."""
_LAPSE_S = 7.0
"""A worker whose large packets are lost is heard again as soon as it has no rows to report."""
_GREETED_AFTER_S = 2.5
"""A store that has been up for so long has been tried again by all that could not reach it before."""


def judge(farm: Farm, leader: str) -> Health:
    """Its cost is a few passes over the workers' names."""
    fleet, called = farm.fleet, farm.roll_call
    running = [worker for worker in fleet.workers.values() if fleet.is_running(worker)]
    boots = Counter(worker.report.name for worker in running)
    working = {w.report.name for w in fleet.workers_in_use()}
    able = {w.report.name for w in running if w.report.runs(farm.staffing.engine)} & working
    expected = [
        name for name in farm.logbook.workers if name not in fleet.draining and not farm.logbook.is_ephemeral(name)
    ]
    needed = _greeted_stores(fleet).union(called.greeted)
    at_work = [worker.report for worker in running if worker.report.name in working]
    cut_workers = _out_of_reach(needed, at_work)
    cut_from_stores = {name for name, lacked in cut_workers.items() if not lacked.isdisjoint(fleet.stores)}
    workers = role_health("worker", len(working), sorted(set(expected) - working), len(able - cut_from_stores) - 1)

    in_use = {name: store for name, store in fleet.stores.items() if name not in fleet.draining}
    up = {name: store.report for name, store in in_use.items() if fleet.is_up(name) and store.report}
    up_tier = {name for name in up if in_use[name].node.zone == "tier"}
    tier = [name for name in up_tier if up[name].free_bytes > 0]
    machines = fleet.members.machines(name for name in tier if up[name].takes_writes)
    blind = farm.findings.without_archive  # If all are, the archive is at fault, and its scans are called unreachable.
    seeing, shut_out = up_tier - blind.keys(), farm.findings.shut_out  # So it is if all that see it fail on one folder.
    failing = (shut_out if seeing - shut_out.keys() else {}) | (blind if seeing else {}) | farm.findings.uncallable
    troubled = {name: why for name in up if (why := up[name].trouble or failing.get(name))}
    cut_stores = _out_of_reach(needed, up.values())
    peers = up_tier.union(called.coordinators) - {leader}
    # Nobody has answered a worker before its first report, and that casts no doubt.
    proofs = {*(it.answering for it in up.values()), *(it.answering or it.reaches for it in at_work)}
    unproven = peers - peers.intersection(*(proof for proof in proofs if proof is not None))
    unsound = unproven.union(troubled, *cut_stores.values())
    sound_machines = fleet.members.machines(name for name in tier if name not in unsound)
    silent = [name for name in in_use if name not in up]
    # Two copies survive one failure at a time, however many machines there are.
    has_two_copies = not farm.upkeep.repairs_pending and all(s.lost or fleet.is_up(n) for n, s in fleet.stores.items())
    stores = role_health("store", len(up), silent, min(sound_machines - 2, has_two_copies))
    coordinators, ledgers = called.roles(
        farm.config, unreached := unproven.union(*(cut := cut_stores | cut_workers).values())
    )

    lagging = {name: report.name for report in at_work for name in report.lagging} | fleet.lagging
    found: dict[str, Collection[str]] = {
        "data_lost": farm.losses.lost,
        "data_unreachable": farm.losses.unreachable,
        "scan_blocked": [scan.name for scan in farm.catalog.open.values() if scan.blocked],
        "scan_too_large": [scan.name for scan in farm.staffing.too_large(farm.catalog.active())],
        "scan_stuck": farm.headway.stuck,
        "store_trouble": [f"{name}: {why.rstrip('.')}." for name, why in troubled.items()],
        "out_of_reach": [f"{peer} by {node}" for node, lacked in cut.items() for peer in sorted(lacked)],
        "store_lags": [f"{name} for {finder}" for name, finder in sorted(lagging.items()) if name in up],
        "worker_lags": sorted(w.report.name for w in fleet.workers_in_use() if fleet.now_s - w.lapsed_s < _LAPSE_S),
        "moved_store_runs": [
            f"{node.name} at {node.url}" for node, at_s in fleet.old_selves.items() if fleet.now_s - at_s < STORE_LOST_S
        ],
        "racks_differ": [name for name, report in up.items() if _places_stores_otherwise(report, fleet)],
        "settings_differ": farm.catalog.retention.disputed,
        "no_room_for_repairs": sorted(farm.findings.without_room),
        "no_room_for_third_copies": sorted(farm.findings.only_twice),
        "store_full": [name for name in up if up[name].free_bytes < _NEARLY_FULL * up[name].total_bytes],
        "archiving_held_up": list(farm.upkeep.archive_troubles.values())[:1],
        "deletions_held_up": list(islice(farm.findings.kept_in_archive.values(), 1)),
        "unconfirmed_deletions": farm.findings.unconfirmed,
        "unknown_scans": sorted(set[str]().union(*farm.findings.unknown_scans.values())),
        "overloaded": [refusal.name for refusal in farm.logbook.recent("refused") if refusal.is_overload],
        "other_version": sorted(working - able),
        "shared_name": [name for name, count in boots.items() if count > 1],
    }
    kinds: tuple[Kind, ...] = ("missed_deadline", "scan_failed", "wrong_result", "scheduling_errors")
    found |= {kind: [incident.name for incident in farm.logbook.recent(kind)] for kind in kinds}
    found |= farm.slowness.found()
    found["slow_link"] = [*(f"that of {name}" for name in called.lagging), *found.get("slow_link", ())]
    found["missed_deadline"] = list(dict.fromkeys([*farm.tails.overdue_scans(), *found["missed_deadline"]]))
    found["wrong_result"] = {*found["wrong_result"], *(worker.report.name for worker in running if worker.set_aside)}
    members, standing_by = fleet.members, {*called.coordinators} - unreached - {*called.lagging}
    roles = [
        _with_racks(coordinators, members.coordinators, lambda left: bool(left & standing_by)),
        _with_racks(ledgers, members.ledgers, lambda left: 2 * len(left & called.quick_ledgers) > called.voters),
        _with_racks(
            stores,
            members.values(),
            lambda left: (
                has_two_copies
                and members.machines(left.intersection(tier) - unsound) >= 2
                and not farm.findings.in_one_rack
                and (farm.config.placement == "tier" or all(store.rack for store in members.values()))
            ),
        ),
        _with_racks(workers, at_work, lambda left: bool(left & able - cut_from_stores)),
    ]
    if fleet.now_s <= LEASE_S or not (called.caller and called.asked_standbys):  # Nobody can be missed yet.
        found["taking_over"] = [leader]
        roles = [replace(role, down=[]) for role in roles]
    else:
        found |= {
            "cannot_save": [leader] * (machines < 2),
            "no_workers": [leader] * (not able),
            "few_workers": [str(len(able))] * (0 < len(able) < farm.config.least_workers),
            "repairing": [leader] * bool(farm.upkeep.repairs_pending and not silent),
            "ledger_down": ledgers.down,
            "store_down": stores.down,
            "standby_down": coordinators.down,
            "worker_down": [name for name in workers.down if name not in boots],
        }
    return replace(_health(alarms_for(found), roles), unproven=sorted(unproven))


def _with_racks(
    role: RoleHealth, nodes: Collection[Node | WorkerReport], goes_on_with: Callable[[set[str]], bool]
) -> RoleHealth:
    survivors = ({it.name for it in nodes if it.rack != rack} for rack in {node.rack for node in nodes} - {None})
    return replace(role, can_lose_racks=min((int(goes_on_with(left)) for left in survivors), default=None))


def _greeted_stores(fleet: Fleet) -> set[str]:
    tier = (store for store in fleet.tier_in_use() if store.heard_s - store.up_since_s > _GREETED_AFTER_S)
    return {store.node.name for store in tier if fleet.is_up(store.node.name)}


def _places_stores_otherwise(report: StoreReport, fleet: Fleet) -> bool:
    def where(store: StoreNode) -> object:
        return store.machine or store.host, store.rack, store.zone

    members = fleet.members
    known = report.nodes.stores if report.nodes and report.members == members.digest else []
    return any(where(store) != where(members[store.name]) for store in known if store.name in members)


def _out_of_reach(needed: set[str], reports: Iterable[StoreReport | WorkerReport]) -> dict[str, set[str]]:
    """By the node's name, those that it cannot call or does not know."""
    return {it.name: needed - it.reaches for it in reports if it.reaches is not None and not needed <= it.reaches}


def _health(alarms: list[Alarm], roles: list[RoleHealth]) -> Health:
    can_lose = min(role.can_lose for role in roles)
    racks = min((role.can_lose_racks for role in roles if role.can_lose_racks is not None), default=None)
    if alarms:
        more = f" There is more: {len(alarms)} troubles in all." * (len(alarms) > 1)
        return Health(
            alarms[0].level, f"{alarms[0].detail} {alarms[0].advice}{more}", alarms, roles, can_lose, [], racks
        )
    needed = " or ".join(role.role for role in roles if not role.can_lose)
    margin = f"It has no {needed} to spare." if needed else "Any one node may fail."
    if racks is not None:
        short = " and ".join(f"{role.role}s" for role in roles if role.can_lose_racks == 0)
        margin += f" The loss of a rack could leave too few {short}." if short else " Any one rack may fail."
    return Health("ok", f"All is well. {margin}", [], roles, can_lose, [], racks)
