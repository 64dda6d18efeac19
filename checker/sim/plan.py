"""Draws a simulated run from its seed.

A seed first picks a few kinds of work and of fault, and then uses only those. So each gets runs in which it is
frequent, and in which no other kind hides it.
"""

import random
from collections.abc import Collection
from dataclasses import dataclass, replace

from checker.lab.layout import Layout, Role
from checker.lab.plan import BAD_PORTS, EVERY_ROLE, LONE_OUTAGE_S, OUTAGES, Step

_STORE: tuple[Role, ...] = ("store",)
_WITH_DISK: tuple[Role, ...] = ("ledger", "coordinator", "store", "store", "store", "store")
ON_PROCESSES = dict.fromkeys(("kill", "stop", "pause", "power", "blackout", "clock", "crowded"), EVERY_ROLE)
ON_THE_NETWORK = dict.fromkeys(
    ("partition", "one_way", "pair", "one_port", "lossy", "late", "trickle", "clog", "reset"), EVERY_ROLE
)
ON_DISKS = dict.fromkeys(("slow", "hang", "full", "failing"), _WITH_DISK) | {"unmount": _STORE, "archive_hang": _STORE}
LOSSES = {"empty": _WITH_DISK, "old": _WITH_DISK, "flip": _STORE, "flip_lines": _STORE, "bad_sector": _STORE}
ON_MEMBERS: dict[str, tuple[Role, ...]] = {"join": ("store", "coordinator"), "leave": ("store", "coordinator")}
"""They need the larger layout. After them, a rebuild would need new files of configuration."""
TARGETS = ON_PROCESSES | ON_THE_NETWORK | ON_DISKS | LOSSES | ON_MEMBERS
SENDERS = ("detector", "scientist", "program", "rivals", "wide", "series", "short_series")
"""A run has one of these at least."""
WORK = (*SENDERS, "readers", "tokens", "drains", "rebuild", "rollback")
_RARER = {"wide": 0.2, "series": 0.5, "short_series": 0.3, "rebuild": 0.5, "rollback": 0.3, "tokens": 0.5}
_MOST_LOSSES = 2
_LONG_SHARE, _LONG_S = 0.03, (10, 35)
"""Such a fault outlasts most of the timers in docs/architecture.md."""
_LINK_FOR_WIDE_MB_S = 1.0
_GUPS_FOR_WIDE = 0.03
"""Such a scan then takes 2 s to compute."""


@dataclass(frozen=True)
class Plan:
    layout: Layout
    work: list[str]
    steps: list[Step]
    busy_s: float
    """For so long new faults begin."""

    @property
    def link_mb_s(self) -> float | None:
        """Sectors travel early only if the link would be slow to return whole slices."""
        return _LINK_FOR_WIDE_MB_S if "wide" in self.work else None

    @property
    def summary(self) -> str:
        nodes = (f"{it.name}@{it.rack or it.machine}" for it in self.layout.nodes())
        return f"{' '.join(nodes)}, at {self.layout.gups} gups, with {', '.join(self.work)}"


def draw_plan(rng: random.Random, faults: Collection[str] = TARGETS, work: Collection[str] = WORK) -> Plan:
    layout, busy_s = _draw_layout(rng), rng.choice([3.0, 6.0, 12.0])
    chosen = [kind for kind in work if rng.random() < 0.4 * _RARER.get(kind, 1)]
    senders = [kind for kind in SENDERS if kind in work]
    chosen += [] if set(chosen) & set(senders) else rng.choices(senders, [_RARER.get(kind, 1) for kind in senders])
    layout = replace(layout, gups=layout.gups and _GUPS_FOR_WIDE) if "wide" in chosen else layout
    usable = [kind for kind in faults if kind not in ON_MEMBERS or (layout.in_racks and "rebuild" not in chosen)]
    kinds, steps, at_s = rng.sample(usable, min(len(usable), rng.choice([1, 2, 3, 5, 8]))), list[Step](), 0.0
    if (outages := [kind for kind in kinds if kind in OUTAGES]) and rng.random() < 0.3:
        role = rng.choice((*EVERY_ROLE, "coordinator"))
        steps.append(Step(rng.choice(outages), role, 0, LONE_OUTAGE_S, rng.getrandbits(32), True, lone=True))
        at_s, busy_s = LONE_OUTAGE_S, busy_s + LONE_OUTAGE_S
    gap_s = rng.choice([0.4, 1, 2])
    while kinds and (at_s := at_s + rng.uniform(0, 2 * gap_s)) < busy_s:
        for_s = rng.choice([rng.uniform(0, 0.3), rng.uniform(0.3, 2), rng.uniform(0.3, 2), rng.uniform(2, 8)])
        for_s = rng.uniform(*_LONG_S) if rng.random() < _LONG_SHARE else for_s
        role = rng.choice((TARGETS | BAD_PORTS)[kind := rng.choice(kinds)])
        if _has_room_for(step := Step(kind, role, at_s, for_s, rng.getrandbits(32), rng.random() < 0.3), steps):
            steps.append(step)
    return Plan(replace(layout, cache_mb=rng.choice([None, None, 0.05, 0])), chosen, steps, busy_s)


def _draw_layout(rng: random.Random) -> Layout:
    layout = Layout(
        workers=rng.randint(1, 4),
        gups=rng.choice([None, 0.0005, 0.005]),  # Without a cap, no fault would meet a lease half done.
        task_rows=rng.choice([None, 2, 16]),
    )
    if (draw := rng.random()) < 0.3:
        return replace(layout, in_racks=draw < 0.15, in_two_racks=draw >= 0.15)
    is_near = layout.workers > 1 and rng.random() < 0.3
    return replace(layout, shared=rng.random() < 0.5, placement="nodes" if is_near else "tier")


def _has_room_for(step: Step, earlier: list[Step]) -> bool:
    """Each loss waits for the repair of the last, and each role has one spare node."""
    if step.kind in LOSSES:
        return sum(other.kind in LOSSES for other in earlier) < _MOST_LOSSES
    return step.kind not in ON_MEMBERS or all((other.kind, other.role) != (step.kind, step.role) for other in earlier)
