"""How the leader has the cluster measured, and what it found."""

import msgspec


class Probe(msgspec.Struct, frozen=True):
    """A node moves bytes as fast as it can, until it reaches either limit."""

    seconds: float
    most_bytes: int


class Probed(msgspec.Struct, frozen=True):
    size_bytes: int
    seconds: float


class LinkProbe(msgspec.Struct, frozen=True):
    id: str
    probe: Probe
    fetching: bool
    returning: bool
    stores: dict[str, str]
    """Which store to use, by the boots of the workers that take part."""


class Rates(msgspec.Struct, frozen=True, array_like=True):
    """What a leader has measured. Stores keep it for the next one, who may find the cluster too busy to probe."""

    measured: tuple[float | None, ...]
    link_is_shared: bool
    stated_link_mb_s: float | None
