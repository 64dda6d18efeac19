"""Sorting Dectris series into scans. Pure.

`image_id` fixes an image's place in its series, so only its kind is in question. A series is cut into *parts* of one
kind, and most are a single part. Parts of flats and darks wait for the next part of projections, which opens a scan,
unless the user said that they follow the projections.
"""

import bisect
import dataclasses

from slicefarm.bridges.assembly import SPARED, UNHEARD, Assembly, Frame, LiveScan, Owner, References
from slicefarm.bridges.dectris import leading
from slicefarm.bridges.dectris.memory import Memory, Part, Series, SeriesOptions
from slicefarm.bridges.dectris.messages import Image, Marker, Message, Start
from slicefarm.bridges.dectris.parts import (
    Cut,
    cut_at_once,
    cut_by_markers,
    geometry_of,
    looks_like_references,
    may_have_lost_darks,
)
from slicefarm.model.scan import FRAME_KINDS, MAX_ANGLES, MAX_PROJECTIONS, MAX_REFERENCE_FRAMES, FrameKind

_MAX_IMAGES = MAX_ANGLES + 4 * MAX_REFERENCE_FRAMES
_UNPLACED = (
    "their series has neither a marker, nor the place and length that --order, --flats and --darks give. "
    "If they are projections, see --rotation-step"
)
_RIVALS = (
    "several unmarked series are as long as the flats or darks, and any may be a still of the sample. "
    "Mark them, or give --retakes if the last is always right"
)


class Sorter:
    def __init__(self, assembly: Assembly, options: SeriesOptions, memory: Memory) -> None:
        self._assembly, self._options, self.memory = assembly, options, memory
        self._was_away = False
        """Since the last series began."""
        self._may_lack_images = False
        """It was away since the last image."""
        self._is_cut_off = False
        """The connection broke, and no message has shown since what was taken meanwhile."""
        memory.upgrade(assembly)
        while (series := memory.series) and series.start and series.unrouted:
            self._route(series, series.start, *series.unrouted.pop(0))

    @property
    def _given(self) -> SeriesOptions:
        return (self.memory.series and self.memory.series.given) or self._options

    def held(self) -> list[Frame]:
        series = self.memory.series
        unsorted = series.unsorted.values() if series else ()
        return [*(frame for _, frame in unsorted), *(f for part in self.memory.waiting for f in part.frames.values())]

    def was_away(self) -> None:
        """Series may have been taken meanwhile. The next one's id shows that."""
        self._was_away = self._may_lack_images = True
        self._assembly.lose_track()

    def was_cut_off(self) -> None:
        """After the last message that came before the break."""
        self.was_away()
        self._is_cut_off = True

    def stop(self) -> None:
        self.report_strays()
        self.memory.is_on_duty = False
        if self._is_cut_off:
            self._assembly.remark(UNHEARD, is_loss=True)

    def started(self, start: Start, when: str) -> None:
        series = self._open(start, start, when)
        series.owner, series.given = self._assembly.owner, self._options
        most = MAX_PROJECTIONS if series.owner.takes_as_series(start.number_of_images) else _MAX_IMAGES
        if start.number_of_images > most:
            series.fault = f"their series has more than {most} images" + ". See --window" * (most == _MAX_IMAGES)

    def image(self, image: Image, frame: Frame, when: str) -> None:
        if (series := self.memory.series) is None or series.key != image.series:
            series = self._open(image, None, when)
            series.fault = "the start of their series never came: the bridge was late, or is not the only reader"
        self._may_lack_images = self._is_cut_off = False
        if series.start is None or series.fault or image.image_id >= series.start.number_of_images:
            return self._stray(series, frame)
        marker = image.marker or ("invalid" if series.start.marker == "invalid" else None)
        if series.last_id < 0:
            has_flats = any(waiting.kind != "darks" for waiting in self.memory.waiting)
            cut = cut_at_once(series.start, image, self._given, has_flats)
            series.parts = _parts(series, cut) if cut else None
        series.last_id = max(series.last_id, image.image_id)
        if series.parts is not None and marker not in (None, kind := _part_of(series, image.image_id)[0].kind):
            is_spoilt_reference = marker == "invalid" and kind != "projections" and len(series.parts) == 1
            if not is_spoilt_reference:
                self._doubt_cut(series)
        if series.parts is not None:
            self._route(series, series.start, marker, frame)
        elif image.image_id in series.unsorted:
            self._stray(series, frame)
        else:
            series.unsorted[image.image_id] = image.marker or series.start.marker or "projections", frame
        return None

    def ended(self, end: Message | None = None) -> None:
        """The series is over: by its own word, or since another began, or since the detector is gone."""
        if (series := self.memory.series) is None or (end and end.series != series.key):
            return
        if series.start and series.unsorted:
            self._sort_by_markers(series, series.start)
        if self._may_lack_images:  # Its scan may have begun only now.
            self._assembly.lose_track()
        self._is_cut_off &= end is None
        if not self.report_strays() and series.start and series.last_id < 0 and not series.fault:
            text = f"Series {series.key[0]} ended, and none of its {series.start.number_of_images} images came."
            self._assembly.remark(text, is_loss=series.start.number_of_images > 0)
            self._note_lost_references(series, series.start)
            self._assembly.lose_track()
        self.memory.series = None
        if any(part.kind == "projections" and part.ids[-1] > series.last_id for part in series.parts or ()):
            # It may have been aborted. Then what looks like its trailing flats would be the next scan's leading ones.
            due, before = self.memory.to_follow, self._given.before
            self.memory.to_follow = [(kind, -1, first_slot) for kind, _, first_slot in due if kind not in before]
        if not self.memory.to_follow or len(series.parts or ()) > 1:
            self._end_scan()

    def _open(self, message: Message, start: Start | None, when: str) -> Series:
        self._may_lack_images = True  # If a series is still open, its end never came.
        self.ended()
        self._list_missed(message.series_id)
        has_jumped = self.memory.last_series_id not in (None, message.series_id - 1)
        if has_jumped:
            self._assembly.lose_track()
        if has_jumped and self._was_away:
            self._end_scan()
        if (has_jumped and self._was_away) or not start:  # It may have been their projections, or a retake.
            darks = sum(len(part.ids) for part in self.memory.waiting if part.kind == "darks")
            group, given = self._assembly.owner.group, self._options
            is_due = "darks" in (given.before if given.order else given.counts)
            darks = darks or self.memory.usual_darks.get(group) or given.counts.get("darks", 1) * is_due
            if darks:  # A scan without flats waits anyway.
                self.memory.lost_darks[group] = darks
            for part in list(self.memory.waiting):
                self._give_up(part, "the bridge missed a series that followed them", is_loss=True)
        self.memory.last_series_id, self.memory.is_on_duty = message.series_id, True
        self._was_away = self._may_lack_images = self._is_cut_off = False
        self.memory.series = Series(message.series, f"{when}-{message.series_id}", start)
        return self.memory.series

    def _list_missed(self, series_id: int) -> None:
        """Ids begin at 1 when the detector starts. They also jump while its stream is switched off."""
        last = self.memory.last_series_id
        is_loss = self._is_cut_off or (self._was_away and self.memory.is_on_duty)
        if last is not None and series_id > last + 1:
            missed = f"{last + 1}" + f"-{series_id - 1}" * (series_id > last + 2)
            self._assembly.remark(f"Series {missed} never came.", is_loss)
        elif is_loss and series_id != (last or 0) + 1:
            self._assembly.remark(f"Any series that were taken just before series {series_id} never came.", is_loss)

    def _note_lost_references(self, series: Series, start: Start) -> None:
        """Of a series without images. If it may have been flats or darks, nothing must stand in for them unasked."""
        kind, given = start.marker, self._given
        if not kind and looks_like_references(start, given):
            are_darks = given.counts.get("darks") == start.number_of_images != given.counts.get("flats")
            kind = "darks" if are_darks else "flats"
        if (kind != "flats" and kind != "darks") or not (
            start.number_of_images and (start.marker or kind in given.order)
        ):
            return
        if (scan := self._assembly.open) and any(due[:2] == (kind, start.series_id) for due in self.memory.to_follow):
            if not scan.placed[kind]:
                scan.lose_all(kind)
        else:
            self.memory.lost(kind)[self._owner(series).group] = start.number_of_images
            for part in [part for part in self.memory.waiting if part.kind == start.marker == "flats"]:
                self._give_up(part, "later ones were taken, and lost")

    def report_strays(self) -> bool:
        if not (series := self.memory.series) or not series.strays:
            return False
        why = series.fault or "they are marked invalid, or their id or marker does not fit their series. See --order"
        self._assembly.report_aside(series.label, series.strays, why)
        series.strays = []
        return True

    def fell_silent(self, connected: bool) -> None:
        """A series may pause for as long as it likes, since a detector that is still there will end it."""
        if not connected:
            self.ended()
        if self.memory.series is None:
            self._end_scan()

    def _doubt_cut(self, series: Series) -> None:
        """A marker contradicts the parts. If no image has a slot yet, the markers decide at the series' end."""
        parts = series.parts or []
        if any(part.first_slot is not None for part in parts):
            if len(parts) > 1 or self._given.start_deg is not None:
                series.fault = "their markers contradict how the series began, so their angles are not certain"
        elif all(part.kind for part in parts):
            for part in [part for part in self.memory.waiting if part.label == series.label]:
                self.memory.waiting.remove(part)
                series.unsorted |= {frame.number: (part.kind, frame) for frame in part.frames.values() if part.kind}
            series.parts = None

    def _sort_by_markers(self, series: Series, start: Start) -> None:
        markers = {image_id: marker for image_id, (marker, _) in series.unsorted.items()}
        ids, doubt = cut_by_markers(
            markers, start.number_of_images if start.number_of_images <= _MAX_IMAGES else max(markers) + 1
        )
        if doubt and self._given.start_deg is not None:
            series.fault = doubt
        invalid = [series.unsorted.pop(each)[1] for each in ids["invalid"] if each in series.unsorted]
        self._assembly.set_aside(series.label, invalid, "they are marked invalid", is_loss=False)
        series.parts = _parts(series, [(kind, ids[kind]) for kind in FRAME_KINDS if ids[kind]])
        if not self.memory.waiting and may_have_lost_darks(markers, self._given):
            self.memory.lost_darks[self._owner(series).group] = self._given.counts.get("darks", 1)
        for waiting in self.memory.waiting:
            waiting.invalid_after += not series.parts
        if not series.parts:  # It takes no place in the order.
            self.memory.put_off(series.key[0])
        for part in series.parts:
            for image_id in filter(series.unsorted.__contains__, part.ids):
                self._route(series, start, *series.unsorted.pop(image_id), follows=len(series.parts) == 1)

    def _route(self, series: Series, start: Start, kind: Marker | None, frame: Frame, follows: bool = True) -> None:
        """`follows` is false for a series that is a whole scan, with everything to be had before its projections."""
        part, index = _part_of(series, frame.number)
        if series.fault or kind not in (None, part.kind):
            return self._stray(series, frame)
        if not part.begun:
            part.begun = True
            if part.kind == "projections":
                for unseen in (it for it in series.parts or () if it.kind == "darks" and not it.begun):
                    if unseen.ids[0] < part.ids[0]:
                        self.memory.lost_darks[self._owner(series).group] = len(unseen.ids)
                self._begin_scan(series, start, part, frame, follows)
            else:
                self._begin_references(series, part, follows and self._may_close(series, frame))
        waiting = next((other for other in self.memory.waiting[::-1] if other.is_same(part)), None)
        if part.kind and part.first_slot is not None:
            self._assembly.place(part.kind, part.first_slot + index, frame)
        elif waiting is None or index in waiting.frames:
            self._stray(series, frame)
        else:
            waiting.frames[index] = frame
        return None

    def _may_close(self, series: Series, first: Frame) -> bool:
        scan = self._assembly.open
        return scan is not None and (scan.shape, scan.group) == (first.shape, self._owner(series).group)

    def _owner(self, series: Series) -> Owner:
        return series.owner or self._assembly.owner

    def _begin_references(self, series: Series, part: Part, follows: bool) -> None:
        """Marked ones may close a scan in several short series, up to the given count."""
        scan, to_follow, is_alone = self._assembly.open, self.memory.to_follow, len(series.parts or ()) == 1
        for place, (kind, series_id, first_slot) in enumerate(to_follow):
            if not (follows if scan else first_slot == SPARED and series_id == part.series_id):
                continue
            # Where a kind comes both before and after, only the series id tells one from the other.
            in_turn = series_id == part.series_id
            if first_slot is None and scan and kind not in scan.uncounted:  # `deliver` has sent the scan without.
                continue
            room = _room(scan, kind, first_slot) if scan and first_slot is not None and first_slot < SPARED else None
            is_rest = room is not None and room < self._given.counts.get(kind, 0)
            if is_rest and len(part.ids) > (room or 0):
                continue
            is_in_place = part.kind is None and in_turn and len(part.ids) == self._given.counts.get(kind)
            if is_in_place or (part.kind == kind and (in_turn or kind not in self._given.before)):
                del to_follow[: place + 1]
                if scan and not part.kind:
                    self.memory.closed_unmarked = scan.name, kind
                part.kind, part.first_slot = kind, first_slot
                if first_slot is None and scan:
                    scan.uncounted.remove(kind)
                    part.first_slot = self._assembly.expect(kind, len(part.ids))
                elif scan and first_slot is not None and is_alone and len(part.ids) < _room(scan, kind, first_slot):
                    self.memory.put_off(part.series_id + 1)
                    self.memory.closed_in_parts[kind] = scan.name
                    self.memory.to_follow.insert(0, (kind, part.series_id + 1, first_slot + len(part.ids)))
                elif not is_rest and (count := self._given.counts.get(kind)) not in (None, len(part.ids)):
                    text = f"Series {part.series_id} has {len(part.ids)} {kind}, but --{kind} is {count}."
                    self._assembly.remark(text)
                return
        self._end_scan()
        self._doubt_closing(part)
        if part.kind is None and len(part.ids) not in map(self._given.counts.get, self._given.before):
            series.fault = _UNPLACED
            return
        group = self._owner(series).group
        self.memory.waiting.append(Part(part.kind, part.series_id, part.label, part.listed, group=group, run=part.run))
        for earlier in leading.superseded(self.memory.waiting, self._given):
            self._give_up(earlier, "later ones took their place. If they end a scan, see --order")

    def _doubt_closing(self, following: Part) -> None:
        """A scan cannot wait to see whether a rival follows its closing flats, so it is named afterwards."""
        closed, self.memory.closed_unmarked, given = self.memory.closed_unmarked, None, self._given
        leads = [given.counts.get(kind) for kind in given.before[:1]]
        if closed and not following.kind and len(following.ids) == given.counts.get(closed[1]) not in leads:
            name, kind = closed
            text = f"{name}: Series {following.series_id} could be its closing {kind} as well as the one that was used."
            advice = f"If that was a still, re-run the scan with --skip-{kind} or --flats-from."
            self._assembly.remark(f"{text} {advice}", is_loss=True)
            self._assembly.lose_track()

    def _begin_scan(self, series: Series, start: Start, part: Part, first: Frame, follows: bool) -> None:
        self._end_scan()
        self.memory.closed_unmarked = None
        is_series = self._owner(series).takes_as_series(len(part.ids))
        if isinstance(geometry := geometry_of(start, part.ids, self._given, is_series), str):
            series.fault = geometry
            return
        lead, notes = self._take_lead(series)
        source = f"From Dectris series {start.series_id} {start.series_unique_id!r}."
        self._assembly.begin(series.label, source, first.shape, geometry, lead, series.owner)
        self._assembly.scans[-1].notes += notes
        part.first_slot, separate = 0, len(series.parts or ()) == 1
        for distance, kind in enumerate(self._given.after if follows else (), 1):
            count = self._given.counts.get(kind)
            first_slot = self._assembly.expect(kind, count or 0) if count or self._assembly.spares(kind) else None
            self.memory.to_follow.append((kind, start.series_id + distance * separate, first_slot))
            self._assembly.scans[-1].uncounted += [kind] if first_slot is None else []

    def _take_lead(self, series: Series) -> tuple[dict[FrameKind, References], list[str]]:
        """The flats and darks for the projections of this series, and warnings. All others that wait are set aside."""
        group, waiting = self._owner(series).group, self.memory.waiting
        for other in [part for part in waiting if part.group not in (None, group)]:
            self._give_up(other, "they were taken for another group")
        placed = leading.in_place(waiting, series.key[0], self._given)
        if_retaken = leading.in_place(waiting, series.key[0], dataclasses.replace(self._given, has_retakes=True))
        why = _UNPLACED if len(placed) == len(if_retaken) else _RIVALS
        for kind, part in placed.items():
            part.kind = kind
        rivals = {len(part.ids) for part in waiting if not part.kind}
        notes = [
            f"Several unmarked series could be the {kind}, and series {part.series_id} is used, as --retakes says."
            for kind, part in placed.items()
            if len(part.ids) in rivals
        ]
        lead = dict[FrameKind, References]()
        for part in list(waiting):
            if part.kind:
                references = lead.setdefault(part.kind, References(0))
                references.frames |= {references.taken + index: frame for index, frame in part.frames.items()}
                references.taken += len(part.ids)
            else:
                self._give_up(part, why)
                self._assembly.lose_track()
        waiting.clear()
        for kind in self._given.before:
            if kind not in lead:
                self._assembly.remark(f"{series.label}: No {kind} came before the projections.", is_loss=True)
            is_short = kind not in lead or lead[kind].taken < self._given.counts.get(kind, 0)
            if (name := self.memory.closed_in_parts.pop(kind, None)) and is_short:
                text = f"{name}: Its last {kind} may be the next scan's, which has too few."
                self._assembly.remark(f"{text} If so, re-run it with --skip-{kind}.", is_loss=True)
        for kind in FRAME_KINDS[:2]:
            if lost := self.memory.lost(kind).pop(group, 0):
                lead.setdefault(kind, References(lost, were_taken=True))
        self.memory.usual_darks[group] = lead["darks"].taken if "darks" in lead else 0
        return lead, notes

    def _end_scan(self) -> None:
        self._assembly.end()
        self.memory.to_follow = []

    def _give_up(self, part: Part, why: str, is_loss: bool = False) -> None:
        self.memory.waiting.remove(part)
        self._assembly.set_aside(part.label, list(part.frames.values()), why, is_loss)

    def _stray(self, series: Series, frame: Frame) -> None:
        if not series.strays:
            self._assembly.remark(f"Setting aside images of series {series.key[0]}.", is_loss=True)
        series.strays.append(frame.number)
        if series.fault:
            self._assembly.lose_track()
        self._assembly.set_aside(series.label, [frame], None)


def _room(scan: LiveScan, kind: FrameKind, first_slot: int) -> int:
    return scan.counts[kind] + scan.left_out.get(kind, 0) - first_slot


def _parts(series: Series, cut: Cut) -> list[Part]:
    runs = ((kind, ids, len(ids) * isinstance(ids, range)) for kind, ids in cut)
    return [Part(kind, series.key[0], series.label, list(ids[:1] if run else ids), run=run) for kind, ids, run in runs]


def _part_of(series: Series, image_id: int) -> tuple[Part, int]:
    """And the image's index in it. The parts cover the series."""
    places = ((part, bisect.bisect_left(part.ids, image_id)) for part in series.parts or ())
    return next((part, index) for part, index in places if image_id in part.ids[index : index + 1])
