"""The cluster version, which says what nodes may write and send.

A release that adds a format, a message or an engine raises `KNOWN.newest`. It uses the new thing only once the cluster
version has reached that number, and so it can work beside the release before it. The operator raises the cluster
version by *finalising* the upgrade. Versions are numbered like the formats of folders, which came first:

2   Stores keep their blobs in packs.
3   Packs describe their own contents.
4   Slices have their nibbles swapped.
5   The ledger and its callers' marks have a lineage. This is release 0.8.0.
6   Nodes shake hands, and the ledger holds the cluster version. This is release 0.9.0.
7   A series may have `earlier_projections`, `absent_projections` and incomplete re-runs. The engine is `fourier-9`.
    This is release 0.10.0.
8   The engine is `fourier-10`. All nodes save the same sidecars, and stores keep each other's receipts.
    A new scan is bound to one acquisition, and workers hear of its last frames before their records.
    A scan may have corrections, such as steps. Leaders count usage, and scans may expire.
    A standby appeals to a leader that nodes cannot reach. Reports leave out long lists that have not changed.
    This is release 0.11.0.
9   The engine is `fourier-11`. A scan is tied to its steps' code, and a dry run's URLs name an acquisition.
    This is release 0.12.0.
"""

from typing import NamedTuple

import msgspec

from slicefarm.model.roles import Role


class Span(NamedTuple):
    """The cluster versions at which a release can work. It reads the data of all earlier ones as well."""

    oldest: int
    newest: int

    def __str__(self) -> str:
        return f"version {self.newest}" if self.oldest == self.newest else f"versions {self.oldest} to {self.newest}"


KNOWN = Span(6, 9)
PARTS_OF_SERIES = 7
EDITIONS_OF_LINKS = 7
SECOND_RECEIPTS = 8
SIDECARS = 8
ACQUISITIONS = 8
APPEALS = 8
BRIEF_REPORTS = 8
SUMMONSES = 8
CORRECTIONS = 8
ACCOUNTS = 8
CODE_OF_STEPS = 9
BOUND_DRY_RUNS = 9


class NodeVersion(msgspec.Struct, frozen=True):
    name: str
    role: Role
    release: str | None = None
    newest_version: int | None = None
    """The newest cluster version at which it can work. Both are null if it does not answer."""


class Versions(msgspec.Struct, frozen=True):
    """The answer to `GET /v1/cluster/versions`."""

    version: int
    """The cluster version. No node writes a format that is newer."""
    nodes: list[NodeVersion]
    """Every node of the configuration, and the workers that are running."""

    @property
    def newest(self) -> int:
        return max(self.version, *(node.newest_version or 0 for node in self.nodes))

    def obstacles(self) -> list[str]:
        """What keeps the cluster from the newest version that any of its nodes knows."""
        behind = [node for node in self.nodes if (node.newest_version or self.version) < self.newest]
        return [f"{it.name} runs {it.release}" if it.release else f"{it.name} does not answer" for it in behind]
