"""What a worker has been told of a scan. Pure."""

import array
import functools
import itertools
import math
from typing import Literal

from slicefarm.model.bands import Bands
from slicefarm.model.blanks import blank_digest, skipping_blanks
from slicefarm.model.measured import as_measured, less_many_turns
from slicefarm.model.messages.work import NamedFrames, Task
from slicefarm.model.messages.workers import Placing, ScanNews, StandIns, Windows
from slicefarm.model.recipe import Origin, Sweep, detector_of
from slicefarm.model.records import Record, blob_name, inputs_digest, inputs_for
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings, slot
from slicefarm.model.sectors import late_flats, searched_first, with_found_center
from slicefarm.model.segments import frame_home
from slicefarm.model.selection import runs_of


class KnownScan:
    def __init__(
        self,
        scan_id: str,
        settings: ScanSettings,
        origin: Origin | None = None,
        placing: Placing | None = None,
        engine: str = "",
    ) -> None:
        self.id, self.settings, self.origin = scan_id, settings, origin
        self.engine = engine
        """The version that its settings are for."""
        self.slots = list(origin.frame_slots(settings) if origin else settings.frame_slots())
        """By position. With `owner_id`, they say where the stores keep each frame."""
        self.placing = placing
        if placing:
            own = range(settings.angles)
            numbers = origin.numbers("projections", own) if origin else own
            self.slots[-settings.angles :] = (
                slot("projections", placing.first_projection + number) for number in numbers
            )
        self.frames: dict[int, Record] = {}
        self.pending: set[int] = set()
        """Those of them that the present leader has not said to be saved."""
        self._is_center_pending = self.is_void = False
        self.declared, self._blanks, self.has_new_blanks = settings, set[int](), False
        self.acquired = settings
        """As declared, but with the measured angles once all have come."""
        self.angles_so_far = array.array("d")
        """The measured ones, up to the first projection that is missing."""
        self.cursor, self.group = ("", 0), ""
        self.published: set[int] = set()
        self.awaited: set[int] = set()
        self.awaited_earlier: set[int] = set()
        """Under earlier leaders. A new one hears of a reader only when it asks again."""
        self.to_preview: dict[int, int] = {}
        self.stand_ins: StandIns | None = None
        self.sketching_bytes_per_s = math.inf
        self.to_search, self.search_tries = False, 0
        self.centers_by_value: tuple[float, ...] = ()
        self.from_archive, self.spills, self.windows = False, False, Windows()
        self._last_bands: tuple[ScanSettings, range, Bands] | None = None
        """A new job asks several times, and a sweep of a long helix takes a while."""

    @property
    def sweep(self) -> Sweep | None:
        return self.origin.asked.sweep if self.origin else None

    @property
    def all_rows(self) -> Task:
        return Task(self.id, 0, self.settings.slices)

    @property
    def work(self) -> tuple[str, int]:
        """For the witness."""
        return self.id, self.settings.slices

    @property
    def left_s(self) -> float:
        """Until its last frame, at the declared rate."""
        return (self.settings.frames - len(self.frames)) / self.settings.fps

    @property
    def is_settled(self) -> bool:
        """Its centre and its angles are known."""
        return self.settings.center is not None and not self.settings.measured_angles

    @property
    def is_sure(self) -> bool:
        """The ledger has its frames and any centre. Until then no slice or check of it may be told to the leader."""
        return not (self.pending or self._is_center_pending or self.is_void)

    @property
    def is_brief(self) -> bool:
        """A volume whose frames take under a second. Early parts would cost the stores more time than they save."""
        return bool(self.placing) and self.settings.angles < self.settings.fps

    @property
    def can_be_searched(self) -> bool:
        """It has all its frames, but for any late flats."""
        end = self.settings.position("projections", 0)
        lacking = sum(position not in self.frames for position in range(end - late_flats(self.settings), end))
        return len(self.frames) + lacking == self.settings.frames

    def settles_search(self, last_read: int) -> bool:
        """Whether no frame to come can overturn a search that read no later projection, by turning out to be blank."""
        first, count = self.settings.position("projections", 0), searched_first(self.settings)
        if last_read < count < self.settings.angles:
            needed = itertools.chain(range(first - late_flats(self.settings)), range(first, first + count + 1))
            return all(map(self.frames.__contains__, needed))
        return self.can_be_searched

    @functools.cached_property
    def inputs(self) -> str:
        """Once every frame is known."""
        return inputs_for(self.engine, inputs_digest(map(self.frames.__getitem__, range(self.settings.frames))))

    def named_frames(self) -> NamedFrames:
        return NamedFrames(runs_of(self.frames), inputs_digest(map(self.frames.__getitem__, sorted(self.frames))))

    def is_overturned_by(self, news: ScanNews) -> bool:
        """Whether some frame or its centre has turned out to be another. All that was made of it is then void."""
        has_other_center = len({self.settings.center, _center_in(news)} - {None, self.declared.center}) > 1
        known = ((self.frames.get(position), record) for position, record in news.frames)
        return has_other_center or any(own and not own.is_same_frame(record) for own, record in known)

    def take_news(self, news: ScanNews) -> set[int]:
        """Of its frames and its centre. Returns the positions of the new frames."""
        saved, had = dict(news.frames), self.frames
        pending = {at: record for at, record in news.pending if had.get(at, record).is_same_frame(record)}
        new = (saved.keys() | pending.keys()) - had.keys()
        self.pending = (self.pending | new | (had.keys() if news.settings else set())) - saved.keys()
        self.take_frames([*(pending | saved).items()])
        if self.settings.center is None and (center := _center_in(news)) is not None:
            self.settings = with_found_center(self.settings, center)
        self._is_center_pending = self.settings.center is not None and self.declared.center is news.center is None
        return new

    def take_frames(self, frames: list[tuple[int, Record]]) -> None:
        """Frames of zeros are skipped only at the end of a run of them, since the sums must then begin again."""
        self.frames.update(frames)
        has_new_angles = self.acquired.measured_angles and self._take_angles()
        zeros = blank_digest((self.origin or self.settings).rows, self.settings.row_bytes)
        if blanks := {position for position, record in frames if record.digest == zeros} - self._blanks:
            self._blanks, self.has_new_blanks = self._blanks | blanks, True
        is_run_over = len(self.frames) == self.settings.frames or (frames and frames[-1][0] not in self._blanks)
        if has_new_angles or (self.has_new_blanks and is_run_over):
            self.settings = skipping_blanks(with_found_center(self.acquired, self.settings.center), self._blanks)
            self.has_new_blanks = False

    def _take_angles(self) -> bool:
        """Whether all have come."""
        positions = range(self.declared.position("projections", 0), self.declared.frames)
        while record := self.frames.get(positions.start + len(self.angles_so_far)):
            first_deg = self.frames[positions.start].angle_deg or 0.0
            self.angles_so_far.append(less_many_turns(record.angle_deg or 0.0, first_deg))
        if have_come := len(self.angles_so_far) == len(positions):
            self.acquired = as_measured(self.declared, map(self.frames.__getitem__, positions))
        return have_come

    def owner_id(self, position: int) -> str:
        """Of the scan whose frame this is."""
        index = position - self.settings.darks - self.settings.flats
        if self.origin and self.origin.lender_id and index < 0:
            return self.origin.lender_id
        if placing := self.placing:
            return frame_home(placing.frames_of, self.slots[position])
        return self.origin.scan_id if self.origin else self.id

    def blob_name(self, position: int) -> str:
        return blob_name(self.slots[position], self.frames[position].digest)

    @property
    def home_id(self) -> str:
        """Its slices are stored under this id."""
        return self.placing.home_id if self.placing else self.id

    def slice_slot(self, row: int, kind: Literal["slices", "layers"] = "slices") -> str:
        return slot(kind, row + (self.placing.first_slice if self.placing else 0))

    @property
    def is_checked(self) -> bool:
        """A series has the report of its volume 0."""
        return not (self.sweep or self.settings.helix) and not (self.placing and self.placing.first_slice)

    @property
    def detector(self) -> ScanSettings:
        return detector_of(self.settings, self.origin)

    @property
    def as_searched(self) -> ScanSettings:
        """The detector's, without a centre that an earlier leader had pending."""
        uncentered = skipping_blanks(self.acquired, self._blanks) if self._is_center_pending else self.settings
        return detector_of(uncentered, self.origin)

    def whole_slices(self, task: Task) -> range:
        return self.origin.whole_slices(self.settings, task.rows) if self.origin else task.rows

    def bands(self, task: Task) -> Bands:
        """The detector's rows that are fetched for it."""
        slices = self.whole_slices(task)
        if not ((last := self._last_bands) and last[0] is self.settings and last[1] == slices):
            self._last_bands = last = self.settings, slices, Bands.of(self.detector, slices, self.sweep)
        return last[2]

    def band(self, task: Task) -> range:
        """Of any frame."""
        return self.bands(task).rows

    def frame_order(self, closes_late: bool) -> list[tuple[FrameKind, int]]:
        """Each frame's kind and position, as a sum takes them."""
        kinds = [kind for kind in FRAME_KINDS for _ in range(self.settings.count(kind))]
        frames, first = [(kind, position) for position, kind in enumerate(kinds)], len(kinds) - self.settings.angles
        early = first - closes_late * late_flats(self.settings)
        return frames[:early] + frames[first:] + frames[early:first]


def _center_in(news: ScanNews) -> float | None:
    return news.pending_center if news.center is None else news.center
