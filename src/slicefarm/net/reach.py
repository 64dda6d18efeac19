"""Every report lists the nodes that its sender reaches, twice. Among many stores, that is most of it."""

from typing import TypeVar

from msgspec.structs import replace

from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.messages.workers import WorkerReport
from slicefarm.model.versions import BRIEF_REPORTS

Report = TypeVar("Report", StoreReport, WorkerReport)

_MANY = 32
_TOLD_EVERY = 11
"""Reports. One may overtake another, or the leader may have forgotten a node that was long silent."""


class Abridger:
    """It leaves out long lists while they are the same as those that this leader was last told."""

    def __init__(self) -> None:
        self._told: object = None
        self._left_out = 0

    def abridged(self, report: Report, term: object, version: int) -> Report:
        """`term` is that of the last orders, and `version` the cluster's."""
        told, self._told = self._told, (term, report.reaches, report.answering)
        is_long = len(report.reaches or ()) > _MANY and version >= BRIEF_REPORTS
        self._left_out = (self._left_out + 1) % _TOLD_EVERY if is_long and told == self._told else 0
        return replace(report, reaches=None, answering=None, is_abridged=True) if self._left_out else report
