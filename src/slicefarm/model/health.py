"""The verdict on a cluster: the answer to `GET /v1/cluster/health`. See docs/health.md."""

from typing import Literal

import msgspec

from slicefarm.model.roles import Role

Level = Literal["ok", "warning", "alarm"]
"""With a warning the cluster keeps its promises, but with less margin. With an alarm it does not."""


class Alarm(msgspec.Struct, frozen=True):
    code: str
    level: Level
    detail: str
    """What is wrong."""
    advice: str
    """What to do about it."""


class RoleHealth(msgspec.Struct, frozen=True):
    role: Role
    up: int
    total: int
    """Neither counts nodes that are draining."""
    can_lose: int
    """How many more may fail at once before scans stop, or data is out of reach. Stores count by machine."""
    down: list[str] = []
    """Empty while a new leader is `taking_over`."""
    can_lose_racks: int | None = None
    """1 if it outlasts the loss of any one rack now, and otherwise 0. Null if none of its nodes has a rack."""


class Health(msgspec.Struct, frozen=True):
    level: Level = "warning"
    summary: str = "This cluster is too old to judge its own health."
    """One line: that all is well, or the worst trouble and what to do."""
    alarms: list[Alarm] = []
    """The worst first."""
    roles: list[RoleHealth] = []
    can_lose: int = 0
    """The least of any role."""
    unproven: list[str] = []
    """The stores and standbys that some node has not reached since one of the two started. They are no spares."""
    can_lose_racks: int | None = None
    """The least of any role that has racks."""


class Retirement(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The body of `POST /v1/cluster/retire`."""

    workers: list[str]
