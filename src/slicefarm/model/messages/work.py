"""The units of work, and what comes of them."""

import msgspec

from slicefarm.model.recipe import CenterSearch
from slicefarm.model.records import Record
from slicefarm.model.report import RowCheck
from slicefarm.model.selection import Run


class Task(msgspec.Struct, frozen=True, array_like=True):
    """A range of one scan's rows."""

    scan_id: str
    start: int
    stop: int

    @property
    def rows(self) -> range:
        return range(self.start, self.stop)


class Progress(msgspec.Struct, frozen=True, array_like=True):
    """How far a worker is with a task."""

    task: Task
    projections: int = 0
    """Those that are added."""
    fetched: int = 0
    """Frames of any kind that have come, whether they are staged or added."""
    failing_s: float = 0
    """For how long it has tried in vain to fetch frames or to return slices. Waiting for a turn does not count."""
    hanging_s: float = 0
    """For how much longer it has waited for the archive, with no answer either way."""


class Failure(msgspec.Struct, frozen=True):
    """A task raised an error on a worker that is otherwise well, or killed it.

    A death, like a search for the centre, counts as all the rows.
    """

    task: Task
    error: str
    id: str
    """Tells a second try from a repeated report."""
    is_own_fault: bool = False
    """The worker's disk has failed it, so it only gives the task back."""
    killed_for_memory: bool = False
    is_final: bool = False
    """One of the scan's steps has failed, as it would on any worker."""


class Result(msgspec.Struct, frozen=True):
    """A slice is synced on two stores."""

    boot: str
    scan_id: str
    row: int
    inputs: str
    engine: str
    record: Record
    check: RowCheck | None = None
    """If the row is one of those that are checked, or its task has been weighed."""
    members: str | None = None
    """Their digest, as the worker knew it when it began to save the slice. Workers of 0.9.0 give none."""

    def batch(self) -> tuple[object, ...]:
        """What the slices that were stored together have in common."""
        return self.scan_id, self.boot, self.inputs, self.engine, self.record.holders, self.members


class Preview(msgspec.Struct, frozen=True):
    """A slice so far is in one store's memory."""

    scan_id: str
    row: int
    projections: int
    digest: str
    store: str
    size: int
    columns: int
    """The side of the slice before it was reduced. It can depend on a centre that was assumed."""
    assumed: list[str] = []


class NamedFrames(msgspec.Struct, frozen=True, array_like=True):
    positions: tuple[Run, ...]
    digest: str
    """Their `inputs_digest`."""


class Searched(msgspec.Struct, frozen=True):
    scan_id: str
    outcome: CenterSearch | str
    """A text says why the scan cannot be reconstructed."""
    frames: NamedFrames | None = None
    """All that its worker knew of. Workers of 0.10.0 name none."""
