"""The roll of the coordinators and the ledger's members."""

from collections.abc import Collection, Mapping, Set
from dataclasses import dataclass, field

from slicefarm.coordinator.core.health.alarms import Names
from slicefarm.coordinator.core.retention import Retention
from slicefarm.model.config import ClusterConfig
from slicefarm.model.health import RoleHealth
from slicefarm.model.roles import Role


@dataclass(frozen=True)
class RollCall:
    """What one coordinator last found of the nodes that do not report to the leader."""

    caller: str = ""
    """Empty until the first roll call has ended."""
    coordinators: Collection[str] = ()
    """Those that could lead, itself included."""
    ledgers: Collection[str] = ()
    """Those that serve and vote."""
    voters: int = 0
    """The ledger's members that count towards a majority, whether or not they run."""
    asked_standbys: bool = True
    """Only a leader does."""
    greeted: Collection[str] = ()
    """The standbys that have been up for so long that every node has tried them."""
    answering: Collection[str] = ()
    """The ledger's members that answered, whether or not they serve."""
    syncs_s: Mapping[str, float] = field(default_factory=dict)
    """How long their disks lately took."""
    heard: Collection[str] = ()
    """The ledger's members that another member hears, at the address that it has."""
    slow: Collection[str] = ()
    """The ledger's members whose disks or networks are too slow for a majority to rely on."""
    lagging: Collection[str] = ()
    """The members and standbys whose networks are far slower than their rivals'."""
    retention: Mapping[str, Retention | None] = field(default_factory=dict)
    """What the caller and the standbys that answered have in their files."""

    @property
    def quick_ledgers(self) -> set[str]:
        return {*self.ledgers} - {*self.slow}

    @property
    def has_a_better_leader(self) -> bool:
        """The caller cannot do its job, and a standby could lead."""
        return bool(self.coordinators) and self.caller not in self.coordinators

    def coordinators_besides(self, name: str, config: ClusterConfig) -> set[str]:
        """Those that could lead, and have not left since."""
        return {node.name for node in config.membership.coordinators if node.name in self.coordinators} - {name}

    def roles(self, config: ClusterConfig, out_of_reach: Set[str] = frozenset()) -> tuple[RoleHealth, RoleHealth]:
        members, able = config.membership, self.coordinators_besides("", config)
        coordinators, ledgers = (
            [node.name for node in nodes if node.name not in up]
            for nodes, up in ((members.coordinators, able), (members.ledgers, self.ledgers))
        )
        spare = len(self.quick_ledgers) - (self.voters // 2 + 1)
        return (
            role_health("coordinator", len(able), coordinators, len(able - out_of_reach - {*self.lagging}) - 1),
            role_health("ledger", len(self.ledgers), ledgers, spare),
        )

    def obstacle(self, config: ClusterConfig) -> str | None:
        """Why no coordinator can lead, if this one can tell."""
        if self.caller and len(self.ledgers) <= self.voters // 2:
            down = Names(lacking := self.roles(config)[1].down)
            silent = Names(away := [name for name in lacking if name not in self.answering])
            waiting = Names([name for name in lacking if name in self.answering])
            command = f" After a power cut, `slicefarm serve-without {' '.join(away)} --config FILE` goes on at once."
            return (
                f"The cluster has stopped, because the ledger lacks {down['member']}, unless only {self.caller} is "
                f"cut off from {down['them']}."
                + (f" Start {silent['names']} again, or ask another coordinator." if silent["names"] else "")
                + (f" Running, but not serving: {waiting['names']}. Each logs why." if waiting["names"] else "")
                + command * (0 < len(away) < len(self.answering))
            )
        return None


def role_health(role: Role, up: int, down: list[str], can_lose: int) -> RoleHealth:
    return RoleHealth(role, up, up + len(down), max(0, int(can_lose)), down)
