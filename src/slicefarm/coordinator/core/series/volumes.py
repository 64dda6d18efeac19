"""Which of a series' volumes are *open*, so that workers compute them.

Those with all their frames are opened, the earliest first, and a few for each worker at a time. So are the ones that
the newest projection falls in, which are summed as their frames come. A volume that the series has passed with a frame
lacking is closed again, so it holds no worker's memory while it waits. Those whose frames cannot be read are *put off*
once they crowd the others, and take turns in the room that is left.
"""

import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.leases.leasing import Leasing
from slicefarm.coordinator.core.leases.pacing import IN_VAIN_S, Pacing
from slicefarm.coordinator.core.leases.standing import AHEAD_S, MOST_GROWING, volumes_per_s
from slicefarm.coordinator.core.notes import Topic
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.series.probing import farthest_from
from slicefarm.coordinator.core.series.segment import Segment
from slicefarm.coordinator.core.series.segments import Segments
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.messages.workers import WorkerReport
from slicefarm.model.segments import Kind, kind_and_number, outer_id

_OPEN_A_WORKER, _MOST_OPEN, _MOST_OPEN_RECORDS = 16, 256, 100_000
_MOST_FAILED_IN_A_ROW, _MOST_FAILED = 8, 100_000
_TRY_AGAIN_S, _MOST_FAILED_AT_REST = 15.0, 3
"""After so many in a row, volumes are tried one at a time, with this pause. Each may cost some workers their lives."""
_FEEDS_A_WINDOW = 32
_PATIENCE_S = 2.0
"""For a frame that later ones have overtaken."""


@dataclass
class Volumes:
    _catalog: Catalog
    _fleet: Fleet
    _leasing: Leasing
    _segments: Segments
    _changed: set[Topic]
    _may_lease: Callable[[], bool]

    def frames_came(self, series: Series, lowest: int, count: float = math.inf) -> None:
        """None of them is a projection before this one. A few wait for more or for a tick, unless they end a volume."""
        saved = series.course.projections
        for each in (series, *self._catalog.users_of(series)):
            if isinstance(each, Series):
                windowing, growing = each.declared.windowing, [it for it in each.open.values() if it.unsaved]
                each.look_again_from(lowest)
                each.unfed += count
                are_whole = (saved.next_lacking(it.projections.start) >= it.projections.stop for it in growing)
                if each.unfed * _FEEDS_A_WINDOW >= windowing.window or any(are_whole):
                    each.unfed = 0
                    for volume in growing:
                        self._feed(each, volume)
                    self.top_up(each)

    def segment_loaded(self, series: Series, segment_id: str, segment: Segment | None) -> None:
        """It was wanted. None if that is no longer so."""
        self._segments.wanted.pop(segment_id, None)
        if segment and series.header.phase != "deleted":
            self._segments.changed(series, segment)
            self.frames_came(series, 0)

    def look_after(self, series: Series) -> None:
        """On every tick."""
        now_s, newest = self._fleet.now_s, (series.source or series).course.projections.stop - 1
        for volume in list(series.open.values()):
            self._feed(series, volume)
            volume.follow(series.centered)
            volume.time_passed(now_s)
            if verdict := volume.failures.verdict:
                self._give_up(series, volume, verdict, volume.reaches_workers)
            is_passed = newest not in volume.projections and now_s - volume.silent_since_s > _PATIENCE_S
            is_quiet = series.source and series.source.header.phase != "active"
            if (_waits(volume) and (is_passed or is_quiet)) or volume.is_cut_off or series.failures.verdict:
                self.close(series, volume)
        self.open_more(series)

    def make_way(self, series: Series, unreadable: list[Volume]) -> None:
        """These open volumes wait for frames that are lost or out of reach. The first stays, to ask for them."""
        unreadable = [volume for volume in unreadable if not (volume.unsaved or volume.failures.verdict)]
        if unreadable and 2 * len(unreadable) > self._most_open(series) and len(series.put_off) < _MOST_FAILED:
            for volume in unreadable[1:]:
                self.close(series, volume)
                series.put_off[volume.number], volume.pacing = self._fleet.now_s, Pacing()

    def has_work(self, series: Series) -> bool:
        """Whether some volume could turn final with no further frame, or that is not known yet."""
        owner, course = series.source or series, series.course
        if series.failures.verdict:
            return False
        unseen = [number for number in owner.course.projections.unseen if not self._segments.is_lost(owner, number)]
        is_loading = bool(unseen or course.volumes.unseen)
        is_loading |= not {series, owner}.isdisjoint(self._segments.wanted.values())
        will_try_again = self._is_pausing(series) and not series.unsaved and series.volumes_left > len(series.failed)
        return is_loading or will_try_again or bool(series.put_off) or not all(map(_waits, series.open.values()))

    def top_up(self, series: Series) -> None:
        """While the workers have plenty, more are opened only on ticks, and so several at a time."""
        if 2 * len(series.open) <= min(_MOST_OPEN, _OPEN_A_WORKER * len(self._fleet.workers)):
            self.open_more(series)

    def open_more(self, series: Series) -> None:
        if series.header.phase != "active" or series.failures.verdict or series.id in self._catalog.unsettled_reruns:
            return
        if series.is_held:
            return
        owner, volumes, windowing = series.source or series, series.course.volumes, series.declared.windowing
        saved, settings = owner.course.projections, series.volume_settings
        for each, kind in ((owner, Kind.FRAMES), (series, Kind.SLICES)):
            for number in each.tally_of(kind).unseen:
                if segment := self._segments.in_memory(each, kind, number):
                    self._segments.changed(each, segment)
                series.look_from = 0
        lacks_references = (series.lender or owner).unsaved.first_position < settings.position("projections", 0)
        if (lacks_references and not series.does_without) or self._is_pausing(series):
            return
        limit = min(volumes.limit, 1 if settings.center is None else volumes.limit)
        most = self._most_open(series)
        room = most - sum(1 / 2 if each.blocked else 1 for each in series.open.values() if not each.unsaved)
        if series.failed_in_a_row >= _MOST_FAILED_IN_A_ROW and room > 0:
            ready = range(min(limit, windowing.within(saved.stop).count))
            farthest = farthest_from(series.failed, volumes.gaps(ready))
            number, room = self._open_ready(series, limit if farthest is None else farthest, limit, room)
            if room <= 0 or number < limit:  # It has opened one, or awaits a segment for it.
                return
        series.look_from, room = self._open_ready(series, series.look_from, limit, room)
        if windowing.window / settings.fps > HEARTBEAT_S and owner.header.phase == "active" and room > 0:
            for number in windowing.volumes_with(saved.stop - 1)[:MOST_GROWING]:
                if number < limit and self._is_to_make(series, number) and number not in series.put_off:
                    self.open(series, number)
        self._open_put_off(series, room - most / 2)

    def _most_open(self, series: Series) -> float:
        if series.failed_in_a_row >= _MOST_FAILED_IN_A_ROW:
            return 1
        workers, settings = self._fleet.workers_in_use(), series.volume_settings
        most = min(_MOST_OPEN, _OPEN_A_WORKER * len(workers), 1 + AHEAD_S * volumes_per_s(series, workers))
        if not series.has_deadline:
            most *= self._fleet.meters.leader.pace_without_deadline(len(self._catalog.open))
        return max(2, min(most, _MOST_OPEN_RECORDS // (settings.frames + settings.slices)))

    def _open_put_off(self, series: Series, room: float) -> None:
        for number, since_s in list(itertools.islice(series.put_off.items(), max(0, math.floor(room) + 1))):
            if not self._is_to_make(series, number):
                del series.put_off[number]
            elif self._fleet.now_s > since_s + IN_VAIN_S:
                self.open(series, number)

    def _open_ready(self, series: Series, number: int, limit: int, room: float) -> tuple[int, float]:
        """Those from this one on that have all their frames. Returns where it stopped, and the room that is left."""
        owner, volumes, windowing = series.source or series, series.course.volumes, series.declared.windowing
        saved = owner.course.projections
        while room > 0 and (number := volumes.next_lacking(number, unseen_lack=False)) < limit:
            needed = windowing.projections_of(number)
            if not series.does_without and (gap := saved.next_lacking(needed.start)) < needed.stop:
                number = max(number + 1, windowing.first_from(saved.next_done(gap)))
                number = limit if gap >= saved.limit else number
            elif number in series.open or number in series.failed or number in series.put_off:
                number += 1
            elif self.open(series, number):
                number, room = number + 1, room - 1
            elif any(self._segments.is_lost(owner, at) for at in saved.segments_of(needed)):
                series.failed[number] = "It needs projections whose manifest is lost."
            else:
                break
        return min(number, limit), room

    def open(self, series: Series, number: int) -> Volume | None:
        """Of a volume that is not final. None until the segments that it needs are in memory."""
        volume = self._open_unleased(series, number)
        if volume and self._may_lease() and volume.has_center and not volume.failures.verdict:
            self._leasing.grant_standing(volume)
        return volume

    def open_inherited(self, report: WorkerReport) -> bool:
        """Those that a worker has from an earlier leader, so that its tasks are adopted. False while some must load."""
        are_open = True
        for scan_id in () if report.boot in self._fleet.workers else {each.task.scan_id for each in report.tasks}:
            series = self._catalog.open.get(outer_id(scan_id))
            if isinstance(series, Series) and series.header.phase == "active" and not series.failures.verdict:
                _, number = kind_and_number(scan_id)
                if self._is_to_make(series, number):
                    are_open &= bool(self._open_unleased(series, number))
        return are_open

    def _is_to_make(self, series: Series, number: int) -> bool:
        volumes = series.course.volumes
        is_lacking = number < volumes.limit and volumes.next_lacking(number, unseen_lack=False) == number
        return is_lacking and number not in series.open and number not in series.failed

    def _open_unleased(self, series: Series, number: int) -> Volume | None:
        tally = series.course.volumes
        if not tally.has_begun(at := number // tally.size):
            self._segments.begin(series, Kind.SLICES, at)
        home = self._segments.in_memory(series, Kind.SLICES, at)
        if not (all(self._keepers(series, series.declared.windowing.projections_of(number))) and home):
            return None
        self._segments.wake(series, home)
        series.put_off.pop(number, None)
        volume = series.open[number] = series.volume(number, home)
        self._catalog.volumes[volume.id], volume.silent_since_s = volume, self._fleet.now_s
        self._feed(series, volume)
        return volume

    def preview_requested(self, series: Series, volume: Volume) -> None:
        if volume.header.phase == "stalled":
            self._feed(series, volume)
            volume.close()
        elif volume.header.phase == "active" and not series.failures.verdict:
            volume.silent_since_s = self._fleet.now_s
            is_crowded = sum(bool(each.unsaved) for each in series.open.values()) >= 2 * MOST_GROWING
            if volume.number not in series.open and not is_crowded and len(series.open) <= _MOST_OPEN:
                self.open(series, volume.number)

    def close(self, series: Series, volume: Volume) -> None:
        if series.open.pop(volume.number, None):
            self._leasing.revoke(volume)
            del self._catalog.volumes[volume.id]
        series.look_from = min(series.look_from, volume.number) if volume.unpublished else series.look_from
        volume.close()

    def series_changed(self, series: Series) -> None:
        """It has another phase, or has got its centre or its length."""
        for volume in list(series.volumes.values()):
            volume.follow(series.centered)
            if series.header.phase != "active" or volume.is_cut_off:
                self._end(series, volume)
        self.open_more(series)

    def frame_lost(self, series: Series, volume: Volume, reason: str) -> None:
        self._give_up(series, volume, reason, tried=False)

    def _is_pausing(self, series: Series) -> bool:
        return series.failed_in_a_row >= _MOST_FAILED_IN_A_ROW and self._fleet.now_s < series.failed_s + _TRY_AGAIN_S

    def _give_up(self, series: Series, volume: Volume, verdict: str, tried: bool) -> None:
        """The others go on, unless they still all fail when no more frames are coming.

        A step that refuses one projection fails all the windows with it. That counts once.
        """
        series.failed[volume.number] = volume.failures.verdict = verdict
        volume.follow(series.centered)
        windowing = series.declared.windowing
        shares_frames = abs(volume.number - series.last_failed) * windowing.stride < windowing.window
        if tried and not (volume.failures.is_by_a_step and shares_frames):
            owner = series.source or series
            was_alone = series.failed_in_a_row >= _MOST_FAILED_IN_A_ROW and not self._is_pausing(series)
            series.failed_at_rest += was_alone and not (owner.unsaved and owner.header.phase == "active")
            series.failed_in_a_row, series.failed_s = series.failed_in_a_row + 1, self._fleet.now_s
            series.last_failed = volume.number
        if series.failed_at_rest >= _MOST_FAILED_AT_REST or len(series.failed) >= _MOST_FAILED:
            series.failures.verdict = series.failures_told
        self._end(series, volume)

    def _end(self, series: Series, volume: Volume) -> None:
        self.close(series, volume)
        self._changed.update([volume.id, *((volume.id, row) for row in volume.unpublished)])

    def _keepers(self, series: Series, projections: range) -> list[Segment | None]:
        """The segments with any of these. None stands for one that is not in memory."""
        owner = series.source or series
        numbers = filter((saved := owner.course.projections).has_begun, saved.segments_of(projections))
        return [self._segments.in_memory(owner, Kind.FRAMES, number) for number in numbers]

    def _feed(self, series: Series, volume: Volume) -> None:
        references: Queued = series.lender or series.source or series
        was_open = bool(volume.keepers)
        if volume.take_frames(references, filter(None, self._keepers(series, volume.projections))):
            volume.silent_since_s = self._fleet.now_s
            if was_open and not volume.unsaved:
                self._leasing.wake_holders(volume)
        if not volume.number:
            self._leasing.grant_search(volume)


def _waits(volume: Volume) -> bool:
    """For frames, or for the centre that is searched for in volume 0."""
    return bool(volume.unsaved or (volume.number and not volume.has_center))
