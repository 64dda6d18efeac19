"""What a Dectris bridge knows of the series so far. The spool keeps it, so that a restart can carry on."""

import dataclasses
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from slicefarm.bridges.assembly import Assembly, Frame, Owner
from slicefarm.bridges.dectris.messages import Marker, Start
from slicefarm.model.scan import FrameKind


@dataclass(frozen=True, kw_only=True)
class SeriesOptions:
    """What the user says about the series, beyond what they say themselves."""

    order: tuple[FrameKind, ...] = ()
    counts: dict[FrameKind, int] = dataclasses.field(default_factory=dict)
    """Of flats and darks, each time that they are taken."""
    has_retakes: bool = False
    """An unmarked series of that length is always that kind, so a later one replaces an earlier one."""
    axis: str | None = None
    start_deg: float | None = None
    step_deg: float | None = None

    @property
    def before(self) -> tuple[FrameKind, ...]:
        return self.order[: self.order.index("projections")] if self.order else ()

    @property
    def after(self) -> tuple[FrameKind, ...]:
        return self.order[len(self.before) + 1 :]


class Part(msgspec.Struct):
    """The images of a series that are of one kind."""

    kind: FrameKind | None
    """None for unmarked flats or darks, until their place shows which they are."""
    series_id: int
    label: str
    listed: list[int] = msgspec.field(name="ids")
    """Its image ids, or only the first if it is a `run`."""
    begun: bool = False
    first_slot: int | None = None
    """In the open scan, if the part belongs to it."""
    frames: dict[int, Frame] = {}
    """While it waits for projections."""
    group: str | None = None
    invalid_after: int = 0
    """How many series that are marked invalid have followed it. They take no place in the order."""
    levels: list[float] = []
    """Only in a spool of 0.8.0, for an unmarked series. Its kind was then a first guess."""

    run: int = 0
    """How many consecutive ids it has. A series may have millions."""

    @property
    def ids(self) -> Sequence[int]:
        return range(self.listed[0], self.listed[0] + self.run) if self.run else self.listed

    def is_same(self, other: "Part") -> bool:
        return (self.label, self.ids[0]) == (other.label, other.ids[0])


class Series(msgspec.Struct):
    key: tuple[int, str]
    label: str
    start: Start | None
    parts: list[Part] | None = None
    """Cut at the first image, or at the end if only then the markers tell."""
    unsorted: dict[int, tuple[Marker, Frame]] = {}
    fault: str | None = None
    """Why its images are set aside."""
    strays: list[int] = []
    last_id: int = -1
    owner: Owner | None = None
    given: SeriesOptions | None = None
    """Both are those of the start that it began under."""
    unrouted: list[tuple[Marker | None, Frame]] = []
    """Only in a spool of 0.8.0, which held closing flats back until one had beam."""


class Memory(msgspec.Struct):
    series: Series | None = None
    waiting: list[Part] = []
    to_follow: list[tuple[FrameKind, int, int | None]] = []
    """Parts that the open scan still expects: kind, the series id that they would have, and first slot if declared."""
    lost_flats: dict[str, int] = {}
    """By group, the length of a series of flats for its next scan, of which no image came."""
    lost_darks: dict[str, int] = {}
    """Likewise, and also if they were due and may have been missed."""
    usual_darks: dict[str, int] = {}
    """By group, how many led its last scan. A series that is missed may then have been darks too."""
    last_series_id: int | None = None
    closed_unmarked: tuple[str, FrameKind] | None = None
    """The last scan, if an unmarked series has closed it and the next has no flats or darks yet, and as which kind."""
    closed_in_parts: dict[FrameKind, str] = {}
    """The last scan, by the kinds that closed it in several series."""
    is_on_duty: bool = False
    """Nobody has stopped the bridge since the last series began, so one that it misses is a loss."""

    def lost(self, kind: FrameKind) -> dict[str, int]:
        return self.lost_flats if kind == "flats" else self.lost_darks

    def put_off(self, series_id: int) -> None:
        """The parts that were due from this id on come one series later."""
        self.to_follow = [(kind, due + (due >= series_id), first_slot) for kind, due, first_slot in self.to_follow]

    def upgrade(self, assembly: Assembly) -> None:
        """For one that an earlier release wrote."""
        for part in self.waiting:
            part.kind, part.levels = None if part.levels else part.kind, []
        if self.last_series_id is None and (self.series or self.waiting):
            self.last_series_id = self.series.key[0] if self.series else self.waiting[-1].series_id
        if assembly.owner.group != "None":  # Up to 0.7.0, only the assembly knew the owner, and `deliver` erased that.
            for part in self.waiting:
                part.group = part.group or assembly.owner.group
            if self.series and not self.series.owner:
                self.series.owner = assembly.owner
