"""Draws a run's layout and faults from its seed."""

import random
from dataclasses import dataclass, field, replace

from checker.lab.layout import Layout, Role

EVERY_ROLE: tuple[Role, ...] = ("ledger", "coordinator", "store", "worker")
WITH_DISK: tuple[Role, ...] = ("ledger", "ledger", "coordinator", "store", "store", "store")
TARGETS: dict[str, tuple[Role, ...]] = {
    "kill": EVERY_ROLE,
    "pause": EVERY_ROLE,
    "partition": EVERY_ROLE,
    "one_way": EVERY_ROLE,
    "pair": EVERY_ROLE,
    "clock": EVERY_ROLE,
    "empty": WITH_DISK,
    "old": WITH_DISK,
    "flip": WITH_DISK,
    "slow": WITH_DISK,
    "full": WITH_DISK,
    "full_shared": ("store",),
    "power": EVERY_ROLE,
    "task_error": ("worker",),
}
SECOND_FAULTS = ("second_restart", "cut_then_kill")
"""Each outlasts the time after which a ledger member can lose its vote, and then hurts another member."""
ON_ERASURES = ("unmount", "last_copy")
"""They attack the proofs that are awaited before copies are erased, and leave the rest of a seed's plan as it is."""
SEQUELS = ("unheard", "foreign", "bad_sector", "flip_lines")
"""One of these may follow once all other faults have healed and the disks have been audited, so it hides none."""
CLAIMS = ("can_lose", "ready")
"""In such a sequel, a node is stopped as soon as the cluster says in one of these ways that it can spare one."""
IN_PARTS = {f"{kind}_in_parts": kind for kind in ("kill", "pause", "empty", "partition", "power")}
"""After the sequel, each hits a wide scan of its own once some of its sectors are on the stores."""
KINDS = [*TARGETS, *SECOND_FAULTS, *ON_ERASURES, "rollback", *SEQUELS, *CLAIMS, *IN_PARTS]
ON_PLACEMENT = ("silent_rack", "shared_machine", "moved_store", "cancelled_series")
"""They tempt the cluster to count on a misplaced copy, or to drop one. By themselves they need only two racks."""
AT_A_FACILITY: dict[str, tuple[Role, ...]] = {
    "lost_rack": ("store",),
    "two_disks": ("store",),
    "join": ("store", "coordinator"),
    "leave": ("store", "coordinator"),
    "mixed_versions": ("store",) * 3,  # The three stages of one upgrade, which may have other steps between them.
    **dict.fromkeys(ON_PLACEMENT, ("store",)),
}
"""They need a larger cluster or more time, so they have runs of their own, in which they come one after the other."""
BAD_PORTS = dict.fromkeys(("trickle", "lossy", "mtu"), EVERY_ROLE)
"""Some of a machine's packets still pass. A run has these only if it names them, so that seeds keep their plans."""
SICK = ("sick_machine", "sick_rack")
"""Each is a run of its own. The bad ports come one at a time, where the leader is, and the time limits apply."""
SICK_FOR_S, SICK_EVERY_S = 13.0, 25.0
CUTS = ("partition", "one_way", "pair", *BAD_PORTS)
OUTAGES = ("kill", "pause", "partition", "one_way")
DESTRUCTIVE = ("empty", "old", "flip")
FAULTS_FOR_S = 12.0
LONE_OUTAGE_S = 6.0
"""Longer than every time limit that is judged during it."""
SECOND_RESTART_S = 12.0
"""How long a dead ledger member stays dead after a second fault."""


@dataclass(frozen=True)
class Step:
    kind: str
    role: Role
    at_s: float
    for_s: float
    seed: int
    """Decides the node and the details."""
    whole_machine: bool = False
    lone: bool = False
    """Nothing else happens meanwhile. It aims at the leading coordinator, and a partition cuts off its machine."""


@dataclass(frozen=True)
class Sequel:
    kind: str
    role: Role
    for_s: float
    seed: int
    claims: list[str]


@dataclass(frozen=True)
class Plan:
    layout: Layout
    steps: list[Step]
    rollback: bool
    """At the very end, every ledger goes back to an old disk."""
    last_copy: bool = False
    """Once the cluster has settled, some frames are left with one sound copy, in a place that it will clear."""
    sequel: Sequel | None = None
    in_parts: list[Step] = field(default_factory=list, repr=False)
    """Left out of the plan's text, which seeds other choices."""
    at_a_facility: list[Step] = field(default_factory=list, repr=False)


def draw_plan(seed: int, kinds: list[str], etcd: bool | None = None) -> Plan:
    if AT_A_FACILITY.keys() >= {*kinds} > set():
        return _draw_at_a_facility(seed, kinds, etcd)
    if len(kinds) == 1 and kinds[0] in SICK:
        return _draw_sick(seed, in_racks=kinds == ["sick_rack"])
    plan = _draw_to_the_sequel(seed, [kind for kind in kinds if kind not in IN_PARTS], etcd)
    return replace(plan, in_parts=_draw_in_parts(seed, kinds, plan.layout))


def _draw_sick(seed: int, in_racks: bool) -> Plan:
    rng = random.Random(f"sick {seed}")
    kinds = ["sick_rack"] * 2 if in_racks else rng.sample(list(BAD_PORTS), len(BAD_PORTS))
    steps = [
        Step(kind, "coordinator", turn * SICK_EVERY_S, SICK_FOR_S, rng.getrandbits(32), whole_machine=True, lone=True)
        for turn, kind in enumerate(kinds)
    ]
    return Plan(Layout(shared=not in_racks, in_racks=in_racks, gups=0.02), steps, rollback=False)


def _draw_at_a_facility(seed: int, kinds: list[str], etcd: bool | None) -> Plan:
    rng = random.Random(f"facility {seed}")
    in_racks = kinds != ["mixed_versions"]
    layout = Layout(in_racks=in_racks, gups=rng.choice([None, 0.02, 0.02]), task_rows=rng.choice([None, 4, 16]))
    if {*kinds} <= {*ON_PLACEMENT}:
        layout = replace(layout, in_racks=False, in_two_racks=True, etcd=rng.random() < 0.5 if etcd is None else etcd)
    steps = [
        Step(kind, role, rng.uniform(0, 3), rng.uniform(1, 6), rng.getrandbits(32))
        for kind in kinds
        for role in AT_A_FACILITY[kind]
    ]
    return Plan(layout, [], rollback=False, at_a_facility=rng.sample(steps, len(steps)))


def _draw_in_parts(seed: int, kinds: list[str], layout: Layout) -> list[Step]:
    rng, steps = random.Random(f"parts {seed}"), []
    roles: tuple[Role, ...] = ("store", "worker", "coordinator")
    for kind in (IN_PARTS[kind] for kind in kinds if kind in IN_PARTS):
        for role in roles[: 1 if kind in ("empty", "power") else None] if layout.etcd or kind not in CUTS else ():
            steps.append(Step(kind, role, rng.uniform(0, 2), rng.uniform(0.5, 4), rng.getrandbits(32)))
    is_all_they_do = set(kinds) <= set(IN_PARTS)
    return steps if is_all_they_do else rng.sample(steps, min(len(steps), rng.choice([0, 2])))


def _draw_to_the_sequel(seed: int, kinds: list[str], etcd: bool | None) -> Plan:
    plan = _draw_faults(seed, [kind for kind in kinds if kind not in (*SEQUELS, *CLAIMS)], etcd)
    return replace(plan, sequel=_draw_sequel(seed, kinds, plan))


def _draw_sequel(seed: int, kinds: list[str], plan: Plan) -> Sequel | None:
    rng, layout = random.Random(f"sequel {seed}"), plan.layout
    spare: tuple[Role, ...] = EVERY_ROLE if layout.etcd else ("store", "worker")
    targets: dict[str, tuple[Role, ...]] = {
        "unheard": ("store",) if layout.etcd and not layout.shared else (),
        "foreign": tuple(role for role in WITH_DISK if role in spare),
        "bad_sector": () if layout.one_disk else ("store",),
        "flip_lines": ("store",),
    }
    claims = [kind for kind in CLAIMS if kind in kinds]
    usable = {kind: roles for kind, roles in targets.items() if roles and kind in kinds}
    if claims and ("kill" in kinds or not usable):
        usable["kill"] = spare
    if not usable or (len(kinds) > 4 and rng.random() < 0.4):
        return None
    kind = rng.choice(list(usable))
    return Sequel(kind, rng.choice(usable[kind]), rng.uniform(5, 8), rng.getrandbits(32), claims)


def _draw_faults(seed: int, kinds: list[str], etcd: bool | None) -> Plan:
    rng = random.Random(f"plan {seed}")
    layout = Layout(
        etcd=rng.random() < 0.85,
        placement=rng.choice(["tier", "nodes"]),
        shared=rng.random() < 0.5,
        # Without a cap the work takes milliseconds, and no fault would meet a lease half done.
        gups=rng.choice([None, 0.02, 0.02]),
        task_rows=rng.choice([None, 4, 16]),
    )
    layout = layout if etcd is None else replace(layout, etcd=etcd)
    targets = TARGETS | BAD_PORTS
    usable = [kind for kind in kinds if kind in targets and (layout.etcd or kind not in CUTS)]
    steps, at_s = [], 0.0
    if layout.etcd and (outages := [kind for kind in usable if kind in OUTAGES]) and rng.random() < 0.6:
        role = rng.choice((*EVERY_ROLE, "coordinator"))
        steps.append(Step(rng.choice(outages), role, 0, LONE_OUTAGE_S, rng.getrandbits(32), True, lone=True))
        at_s = LONE_OUTAGE_S
    # Dealt like cards, so that a short list of kinds is sure to be covered.
    deck: list[str] = []
    while usable and at_s < FAULTS_FOR_S:
        deck = deck or rng.sample(usable, len(usable))
        kind = deck.pop()
        for_s = rng.choice([rng.uniform(0.1, 1), rng.uniform(1, 5), rng.uniform(1, 5)])
        step = Step(kind, rng.choice(targets[kind]), at_s, for_s, rng.getrandbits(32), rng.random() < 0.4)
        if _is_survivable(step, steps, layout):
            steps.append(step)
        at_s += rng.uniform(0.2, 1.6)
    seconds, second_rng = [kind for kind in SECOND_FAULTS if kind in kinds], random.Random(f"second {seed}")
    if layout.etcd and second_rng.random() < 2 * len(seconds) / (len(set(kinds) - set(ON_ERASURES)) or 1):
        layout = replace(layout, ledger_dead_after_s=2.0)
        first = Step(second_rng.choice(seconds), "ledger", 0, SECOND_RESTART_S, seed)
        steps = [first, *(replace(step, at_s=step.at_s + 2 * SECOND_RESTART_S) for step in steps)]
    layout = replace(layout, one_disk=layout.shared and any(step.kind == "full_shared" for step in steps))
    erasure_rng = random.Random(f"erasures {seed}")
    attacks = [kind for kind in ON_ERASURES if kind in kinds and (len(kinds) < 4 or erasure_rng.random() < 0.5)]
    if "unmount" in attacks:
        at_s = erasure_rng.choice([step.at_s for step in steps[1:]] or [0])  # The first step may have to be alone.
        steps.append(Step("unmount", "store", at_s, erasure_rng.uniform(3, 10), seed))
    rollback = "rollback" in kinds and (kinds == ["rollback"] or rng.random() < 0.25)
    return Plan(layout, steps, rollback, last_copy="last_copy" in attacks)


def _is_survivable(step: Step, earlier: list[Step], layout: Layout) -> bool:
    if step.kind in ("power", "task_error"):  # Errors on several workers may rightly fail a scan.
        return all(other.kind != step.kind for other in earlier)
    if step.kind not in DESTRUCTIVE:
        return True
    losses = [other for other in earlier if other.kind in DESTRUCTIVE]
    # Nothing public tells when a ledger member has caught up, so only one loses its data in a run.
    if _may_hit_ledger(step, layout) and (not layout.etcd or any(_may_hit_ledger(loss, layout) for loss in losses)):
        return False
    return len(losses) < 3


def _may_hit_ledger(step: Step, layout: Layout) -> bool:
    return step.role == "ledger" or (step.whole_machine and layout.shared)
