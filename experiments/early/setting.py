"""What the experiment's processes are told beyond the cluster's configuration. It travels in the environment."""

import os

import msgspec

from slicefarm.model.config import Node

VARIABLE = "SLICEFARM_EARLY"
TIER_PREFIX = "tier-"


class Setting(msgspec.Struct, frozen=True):
    route: str = "ordinary"
    finishers: list[Node] = []
    relays: dict[str, str] = {}
    """As in the configuration, for the finishers."""
    token: str = ""
    """Finishers take no request without it."""
    tier_share: float = 0
    """Of each scan's rows, for the workers whose names begin with `TIER_PREFIX`."""


def setting() -> Setting:
    return msgspec.json.decode(os.environ[VARIABLE], type=Setting)
