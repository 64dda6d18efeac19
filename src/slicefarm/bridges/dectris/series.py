"""Sorting Dectris series into scans. Pure.

`image_id` fixes an image's place in its series, so only its kind is in question. A series is cut into *parts* of one
kind, and most are a single part. Parts of flats and darks wait for the next part of projections, which opens a scan,
unless the user said that they follow the projections.
"""

import bisect
import dataclasses
import math
from collections import defaultdict
from dataclasses import dataclass
from statistics import median

import msgspec

from slicefarm.bridges.assembly import Assembly, Frame, Geometry, Owner, References
from slicefarm.bridges.dectris.brightness import Brightness, dwarfs, is_mixed, may_close
from slicefarm.bridges.dectris.messages import Axis, Image, Marker, Message, Start
from slicefarm.model.scan import FRAME_KINDS, MAX_ANGLES, MAX_REFERENCE_FRAMES, FrameKind

_MAX_IMAGES = MAX_ANGLES + 4 * MAX_REFERENCE_FRAMES
_MEASURED_IMAGES = 8
_MOST_UNMARKED = 16
"""Series that wait for the projections to show their kind."""


@dataclass(frozen=True, kw_only=True)
class SeriesOptions:
    """What the user says about the series, beyond what they say themselves."""

    order: tuple[FrameKind, ...] = ()
    counts: dict[FrameKind, int] = dataclasses.field(default_factory=dict)
    """Of flats and darks, each time that they are taken."""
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
    kind: FrameKind | None
    """None for unmarked flats or darks, until their number, brightness or distance to the projections tells."""
    series_id: int
    label: str
    ids: list[int]
    begun: bool = False
    first_slot: int | None = None
    """In the open scan, if the part belongs to it."""
    frames: dict[int, Frame] = {}
    """While it waits for projections."""
    group: str | None = None
    levels: list[float] = []
    """The mean counts of some images, if it is unmarked. Its kind is then open until the projections come."""
    exposure_s: float | None = None

    @property
    def level(self) -> float | None:
        return median(self.levels) if self.levels else None

    def dwarfs(self, other: "Part", projections: Start) -> bool:
        """Whether it has ten times the counts, and not just by a longer exposure than that and the projections have."""
        level = self.level
        if level and self.exposure_s and other.exposure_s and projections.count_time:
            level *= min(1, max(other.exposure_s, projections.count_time) / self.exposure_s)
        return dwarfs(level, other.level)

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
    levels: list[float] = []
    unrouted: list[tuple[Marker | None, Frame]] = []
    """They wait for an image that looks like the closing flats or darks that are due."""

    @property
    def levels_of_part(self) -> list[float]:
        """Several parts have markers, and the measured images are of only one."""
        return self.levels if len(self.parts or ()) == 1 else []


class Memory(msgspec.Struct):
    """What a restart needs to carry on in the middle of a scan."""

    series: Series | None = None
    waiting: list[Part] = []
    to_follow: list[tuple[FrameKind, int, int | None]] = []
    """Parts that the open scan still expects: kind, the series id that they would have, and first slot if declared."""
    projection_level: float | None = None
    """Of the open scan's brightest projection that was measured."""
    lost_flats: dict[str, int] = {}
    """By group, the length of a series of flats for its next scan, of which no image came."""


class Sorter:
    def __init__(self, assembly: Assembly, options: SeriesOptions, memory: Memory) -> None:
        self._assembly, self._options, self.memory = assembly, options, memory
        if assembly.owner.group != "None":  # Up to 0.7.0, only the assembly knew the owner, and `deliver` erased that.
            for part in memory.waiting:
                part.group = part.group or assembly.owner.group
            if memory.series and not memory.series.owner:
                memory.series.owner = assembly.owner

    @property
    def _given(self) -> SeriesOptions:
        return (self.memory.series and self.memory.series.given) or self._options

    def held(self) -> list[Frame]:
        series = self.memory.series
        unsorted = [*series.unsorted.values(), *series.unrouted] if series else []
        return [*(frame for _, frame in unsorted), *(f for part in self.memory.waiting for f in part.frames.values())]

    def started(self, start: Start, when: str) -> None:
        self.ended()
        self.memory.series = series = Series(start.series, f"{when}-{start.series_id}", start)
        series.owner, series.given = self._assembly.owner, self._options
        if start.number_of_images > _MAX_IMAGES:
            series.fault = f"their series has more than {_MAX_IMAGES} images"

    def needs_level(self, image: Image) -> bool:
        """Whether to measure it. A shutter or the beam can spoil any one image, so several are."""
        series = self.memory.series
        if not (series and series.start and self._given.order):
            return False
        if (image.marker or series.start.marker) not in (None, "projections"):
            return False
        if not series.levels:
            return not series.unsorted and all(part.first_slot is None for part in series.parts or ())
        total = series.start.number_of_images
        if series.parts is None or any(part.kind == "projections" for part in series.parts):
            return image.image_id == total // 2
        return len(series.levels) < _MEASURED_IMAGES and image.image_id % math.ceil(total / _MEASURED_IMAGES) == 0

    def image(self, image: Image, frame: Frame, when: str, level: float | None = None) -> None:
        if (series := self.memory.series) is None or series.key != image.series:
            self.ended()
            self.memory.series = series = Series(image.series, f"{when}-{image.series_id}", None)
            series.fault = "the start of their series never came: the bridge was late, or is not the only reader"
        if series.start is None or series.fault or image.image_id >= series.start.number_of_images:
            return self._stray(series, frame)
        marker = image.marker or ("invalid" if series.start.marker == "invalid" else None)
        series.levels += [] if level is None else [level]
        if series.last_id < 0:
            series.parts = self._cut_at_once(series, series.start, image)
        series.last_id = max(series.last_id, image.image_id)
        if series.parts is not None and marker not in (None, kind := _part_of(series, image.image_id)[0].kind):
            is_spoilt_reference = marker == "invalid" and kind != "projections" and len(series.parts) == 1
            if not is_spoilt_reference:
                self._route_all(series, series.start)
                self._doubt_cut(series)
        if series.parts is not None:
            series.unrouted.append((marker, frame))
            if not self._awaits_closing_image(series):
                self._route_all(series, series.start)
        elif image.image_id in series.unsorted:
            self._stray(series, frame)
        else:
            series.unsorted[image.image_id] = image.marker or series.start.marker or "projections", frame
        return None

    def ended(self, end: Message | None = None) -> None:
        """The series is over: by its own word, or since another began, or since the detector is gone."""
        if (series := self.memory.series) is None or (end and end.series != series.key):
            return
        if series.start:
            self._route_all(series, series.start)
        if series.start and series.unsorted:
            self._sort_by_markers(series, series.start)
        if not self.report_strays() and series.start and series.last_id < 0 and not series.fault:
            text = f"Series {series.key[0]} ended, and none of its {series.start.number_of_images} images came."
            self._assembly.remark(text, is_loss=series.start.number_of_images > 0)
            self._note_lost_flats(series, series.start)
        self.memory.series = None
        if any(part.kind == "projections" and part.ids[-1] > series.last_id for part in series.parts or ()):
            # It may have been aborted. Then what looks like its trailing flats would be the next scan's leading ones.
            self.memory.to_follow = [due for due in self.memory.to_follow if due[0] not in self._given.before]
        if not self.memory.to_follow or len(series.parts or ()) > 1:
            self._end_scan()

    def _note_lost_flats(self, series: Series, start: Start) -> None:
        """Of a series without images. If it may have been flats, older ones must not be lent on."""
        kind = start.marker
        if not kind and "flats" in self._given.order and self._looks_like_references(start):
            kind = self._kind_by_count(start.number_of_images) or "flats"
        if kind != "flats" or not start.number_of_images:
            return
        if (scan := self._assembly.open) and any(due[:2] == (kind, start.series_id) for due in self.memory.to_follow):
            scan.has_lost_flats = scan.has_lost_flats or not scan.placed[kind]
        else:
            self.memory.lost_flats[self._owner(series).group] = start.number_of_images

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

    def _cut_at_once(self, series: Series, start: Start, first: Image) -> list[Part] | None:
        def part(kind: FrameKind | None, ids: range) -> Part:
            return Part(kind, start.series_id, series.label, list(ids))

        given, total = self._given, start.number_of_images
        kind = start.marker or (None if self._looks_like_references(start) else "projections")
        if kind == "invalid" or (first.marker == "invalid" and kind == "projections"):
            return None
        if first.marker in (None, start.marker) or first.marker == "invalid":
            return [part(kind or self._kind_by_count(total), range(total))]
        if first.marker == "projections":
            has_flats = any(waiting.kind != "darks" for waiting in self.memory.waiting)
            if has_flats and first.image_id == 0 and given.order and not given.after:
                return [part("projections", range(total))]
        elif total == given.counts.get(first.marker):
            return [part(first.marker, range(total))]
        # The images' own markers may change within this series.
        counts = [given.counts.get(kind, 0) for kind in given.order]
        if first.marker in given.before and counts.count(0) == 1 and sum(counts) < total:
            counts[len(given.before)] = total - sum(counts)
            ends = [sum(counts[: place + 1]) for place in range(len(counts))]
            return [part(k, range(end - n, end)) for k, n, end in zip(given.order, counts, ends, strict=True)]
        return None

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

    def _kind_by_count(self, images: int) -> FrameKind | None:
        """Of an unmarked series, if --darks and --flats tell them apart. A count that is not given may be any."""
        kinds = [kind for kind in FRAME_KINDS[:2] if kind in self._given.order]
        fitting = [kind for kind in kinds if self._given.counts.get(kind, images) == images]
        return fitting[0] if len(fitting) == 1 and (len(kinds) > 1 or fitting[0] in self._given.counts) else None

    def _looks_like_references(self, start: Start) -> bool:
        """The goniometer's settings often stay as they were while flats are taken, so a length that was given wins."""
        if self._given.order and start.number_of_images in self._given.counts.values():
            return True
        return self._given.step_deg is None and not any(axis.increment for axis in start.goniometer.values())

    def _sort_by_markers(self, series: Series, start: Start) -> None:
        """A lost image counts as a projection unless it lies among flats and darks, so that no angle is left out."""
        seen, ids = sorted(series.unsorted), defaultdict[Marker, list[int]](list)
        projections = [each for each in seen if series.unsorted[each][0] == "projections"] or [-1]
        for image_id in range(start.number_of_images):
            after = bisect.bisect_left(seen, image_id)
            around = [image_id] if image_id in series.unsorted else seen[max(after - 1, 0) : after + 1]
            kinds = [series.unsorted[neighbour][0] for neighbour in around]
            ids["projections" if "projections" in kinds else kinds[0]].append(image_id)
            is_on_edge = "projections" in kinds and len(set(kinds)) > 1
            if self._given.start_deg is not None and is_on_edge and image_id < projections[-1]:
                series.fault = "an image was lost where projections begin or pause, so the later angles are not certain"
        if self._given.start_deg is not None and any(projections[0] < i < projections[-1] for i in ids["invalid"]):
            series.fault = "an invalid image lies among the projections, so the later angles are not certain"
        invalid = [series.unsorted.pop(each)[1] for each in ids["invalid"] if each in series.unsorted]
        self._assembly.set_aside(series.label, invalid, "they are marked invalid", is_loss=False)
        series.parts = [Part(kind, start.series_id, series.label, ids[kind]) for kind in FRAME_KINDS if ids[kind]]
        for part in series.parts:
            for image_id in filter(series.unsorted.__contains__, part.ids):
                self._route(series, start, *series.unsorted.pop(image_id), follows=len(series.parts) == 1)

    def _awaits_closing_image(self, series: Series) -> bool:
        if not self.memory.to_follow or any(part.begun or part.kind == "projections" for part in series.parts or ()):
            return False
        return not may_close(self.memory.to_follow[0][0], series.levels_of_part, self.memory.projection_level)

    def _route_all(self, series: Series, start: Start) -> None:
        while series.unrouted:
            self._route(series, start, *series.unrouted.pop(0))

    def _route(self, series: Series, start: Start, kind: Marker | None, frame: Frame, follows: bool = True) -> None:
        """`follows` is false for a series that is a whole scan, with everything to be had before its projections."""
        part, index = _part_of(series, frame.number)
        if series.fault or kind not in (None, part.kind):
            return self._stray(series, frame)
        if not part.begun:
            part.begun = True
            if part.kind == "projections":
                self._begin_scan(series, start, part, frame, follows)
            else:
                self._begin_references(series, start, part, follows and self._may_close(series, frame))
        waiting = next((other for other in self.memory.waiting[::-1] if other.is_same(part)), None)
        if part.kind == "projections" and series.levels:
            self.memory.projection_level = max(series.levels)
        if part.kind and part.first_slot is not None:
            self._assembly.place(part.kind, part.first_slot + index, frame)
        elif waiting is None or index in waiting.frames:
            self._stray(series, frame)
        else:
            waiting.frames[index], waiting.levels = frame, series.levels_of_part
        return None

    def _may_close(self, series: Series, first: Frame) -> bool:
        scan = self._assembly.open
        return scan is not None and (scan.shape, scan.group) == (first.shape, self._owner(series).group)

    def _owner(self, series: Series) -> Owner:
        return series.owner or self._assembly.owner

    def _begin_references(self, series: Series, start: Start, part: Part, follows: bool) -> None:
        scan, to_follow = self._assembly.open, self.memory.to_follow
        for place, (kind, series_id, first_slot) in enumerate(to_follow if scan and follows else ()):
            # Where a kind comes both before and after, only the series id tells one from the other.
            in_turn = series_id == part.series_id
            if first_slot is None and scan and kind not in scan.uncounted:  # `deliver` has sent the scan without.
                continue
            if not may_close(kind, series.levels_of_part, self.memory.projection_level):
                continue
            if (part.kind is None and in_turn) or (part.kind == kind and (in_turn or kind not in self._given.before)):
                del to_follow[: place + 1]
                part.kind, part.first_slot = kind, first_slot
                if first_slot is None and scan:
                    scan.uncounted.remove(kind)
                    part.first_slot = self._assembly.expect(kind, len(part.ids))
                elif len(part.ids) != (count := self._given.counts.get(kind)):
                    self._assembly.remark(f"Series {series_id} has {len(part.ids)} {kind}, but --{kind} is {count}.")
                return
        self._end_scan()
        if part.kind is None and not self._given.order:
            series.fault = "their series has neither a marker nor a moving axis. See --order and --rotation-step"
            return
        waiting = Part(part.kind, part.series_id, part.label, part.ids, exposure_s=start.count_time)
        waiting.group, waiting.levels = self._owner(series).group, series.levels_of_part
        self.memory.waiting.append(waiting)
        self._forget_superseded(_MOST_UNMARKED)

    def _forget_superseded(self, undecided: int = 0) -> None:
        """Keeps the latest series of each kind, and earlier ones only as far as they make up the given count."""
        room = {kind: self._given.counts.get(kind, 1) for kind in FRAME_KINDS}
        unmarked, kept = len(self._given.before), list[Part]()
        spared = self._latest_of_each_look() if undecided else []
        for part in reversed(self.memory.waiting):
            if part.level is not None and (undecided or part in spared):
                undecided, is_wanted = max(undecided - 1, 0), True
            elif part.kind is None:
                unmarked -= 1
                is_wanted = unmarked >= 0 or not kept
            else:
                is_wanted = room[part.kind] > 0
                room[part.kind] -= len(part.ids)
            if is_wanted:
                kept.insert(0, part)
            else:
                self._unused(part, "later ones took their place. If they end a scan, see --order")
        self.memory.waiting = kept

    def _latest_of_each_look(self) -> list[Part]:
        """Unmarked series that stay: dark or bright, with a given count or another. And the brightest."""
        measured, counts = [part for part in self.memory.waiting if part.levels], self._given.counts.values()
        brightness = Brightness([part.level or 0 for part in measured], None)
        latest = {(brightness.allows("darks", p.level), len(p.ids) if len(p.ids) in counts else 0): p for p in measured}
        return [*latest.values(), *sorted(measured, key=lambda part: part.level or 0)[-1:]]

    def _begin_scan(self, series: Series, start: Start, part: Part, first: Frame, follows: bool) -> None:
        self._end_scan()
        if isinstance(geometry := self._geometry(start, part.ids), str):
            series.fault = geometry
            return
        lead, before, flats = dict[FrameKind, References](), self._given.before, list[Part]()
        for other in [each for each in self.memory.waiting if each.group not in (None, self._owner(series).group)]:
            self._give_up(other, "they were taken for another group")
        guessed = [each for each in self.memory.waiting if each.levels or not each.kind]
        brightest = max([*series.levels, *(each.level or 0 for each in self.memory.waiting)], default=0)
        for each in self.memory.waiting:
            each.levels = [] if is_mixed(each.levels, brightest) else each.levels
        levels = [each.level for each in self.memory.waiting if each.level is not None]
        brightness = Brightness(levels, max(series.levels, default=None), "darks" in self._given.order)
        if brightness.is_clear:
            self._tell_by_brightness(brightness, start)
        self._forget_superseded()
        known = {waiting.kind for waiting in self.memory.waiting}
        unmarked, lacking = [each for each in self.memory.waiting if not each.kind], set(before) - known
        if len(before) > len(lacking) == len(unmarked) == 1:  # The other kind has a series, so the count tells now.
            (kind_left,) = lacking
            unmarked[0].kind = kind_left if self._given.counts.get(kind_left) == len(unmarked[0].ids) else None
        is_still = False
        for waiting in self.memory.waiting:
            by_order = self._kind_by_order(waiting, start)
            kind = waiting.kind or (None if by_order in known else by_order)
            if kind and not brightness.allows(kind, waiting.level):
                self._unused(waiting, f"they are too {'bright' if kind == 'darks' else 'dark'} to be the {kind}")
            elif kind == "flats" and self._may_be_a_still(waiting, guessed, brightness, start):
                self._unused(waiting, "they are dimmer than another series, and may show the sample")
                is_still = True
            elif kind:
                references = lead.setdefault(kind, References(0))
                references.frames |= {references.taken + index: frame for index, frame in waiting.frames.items()}
                references.taken += len(waiting.ids)
                flats += [waiting] if kind == "flats" and waiting in guessed else []
            else:
                self._unused(waiting, "their series is not where --order puts flats or darks")
        self.memory.waiting = []
        for kind in before:
            if kind not in lead:
                self._assembly.remark(f"{series.label}: No {kind} came before the projections.", is_loss=True)
        if lost := self.memory.lost_flats.pop(self._owner(series).group, 0):
            lead.setdefault("flats", References(lost, were_taken=True))
        source = f"From Dectris series {start.series_id} {start.series_unique_id!r}."
        self._assembly.begin(series.label, source, first.shape, geometry, lead, series.owner)
        if is_still:
            self._assembly.scans[-1].has_lost_flats = not self._assembly.scans[-1].placed["flats"]
            self._assembly.scans[-1].notes.append(
                "Several unmarked series could be the flats, and none is used, since the last may show the sample."
            )
        elif flats and any(self._could_replace(flats[-1], each, brightness) for each in guessed if each not in flats):
            self._assembly.scans[-1].notes.append(
                f"Several unmarked series could be the flats, and series {flats[-1].series_id} is used. "
                "If it shows the sample, the slices are wrong."
            )
        part.first_slot, separate = 0, len(series.parts or ()) == 1
        for distance, kind in enumerate(self._given.after if follows else (), 1):
            count = self._given.counts.get(kind)
            first_slot = self._assembly.expect(kind, count) if count else None
            self.memory.to_follow.append((kind, start.series_id + distance * separate, first_slot))
            self._assembly.scans[-1].uncounted += [] if count else [kind]

    def _may_be_a_still(self, last: Part, unmarked: list[Part], brightness: Brightness, start: Start) -> bool:
        """The brighter series before it need not be the flats either: it may be a test with a longer exposure."""
        brighter = (each for each in unmarked if brightness.outshines_the_sample(each.level))
        is_dim = last.level is not None and not brightness.outshines_the_sample(last.level)
        return any(
            is_dim or (each.dwarfs(last, start) and not len(each.ids) == 1 < len(last.ids))
            for each in brighter
            if self._could_replace(last, each, brightness)
        )

    def _could_replace(self, flats: Part, other: Part, brightness: Brightness) -> bool:
        """Nothing tells a still image of the sample from flats in a weaker beam, but for a count that was given."""
        if len(flats.ids) == self._given.counts.get("flats") != len(other.ids):
            return False
        is_dark = "darks" in self._given.order and other.level is not None and brightness.allows("darks", other.level)
        return brightness.allows("flats", other.level) and not is_dark

    def _tell_by_brightness(self, brightness: Brightness, start: Start) -> None:
        """Of the series that look like a kind, the latest is used. A bright one may show the sample, so counts hold."""
        measured = [part for part in self.memory.waiting if part.level is not None]
        marked = {part.kind for part in self.memory.waiting if part.level is None}
        chosen = list[Part]()
        for kind in (kind for kind in FRAME_KINDS[:2] if kind in self._given.order):
            count, alike = self._given.counts.get(kind), [p for p in measured if brightness.allows(kind, p.level)]
            fitting = [part for part in alike if len(part.ids) == count]
            if not fitting and kind in self._given.before and kind not in marked:
                fitting = [part for part in alike if not count or self._kind_by_order(part, start) == kind]
            if kind == "flats" and not count:
                fitting = _without_lone_stills(fitting, brightness, start)
            for part in fitting[-1:]:
                part.kind = kind
                chosen.append(part)
        for part in measured:
            if part not in chosen:
                self._give_up(part, "later ones took their place, or their number or brightness does not fit --order")

    def _kind_by_order(self, part: Part, projections: Start) -> FrameKind | None:
        distance, before = projections.series_id - part.series_id, self._given.before
        return before[-distance] if 0 < distance <= len(before) else None

    def _geometry(self, start: Start, ids: list[int]) -> Geometry | str:
        """Or why there is none."""
        given, axes = self._given, start.goniometer
        names = [given.axis] if given.axis else [name for name, axis in axes.items() if axis.increment]
        if given.step_deg is None and (len(names) != 1 or names[0] not in axes):
            return "their series has no single moving axis. Give --axis or --rotation-step"
        axis = axes.get(names[0], Axis()) if len(names) == 1 else Axis()
        step = axis.increment if given.step_deg is None else given.step_deg
        if given.start_deg is None:
            angles = tuple(axis.start + image_id * step for image_id in ids)
        else:
            angles = tuple(given.start_deg + index * step for index in range(len(ids)))
        if not step or not all(map(math.isfinite, angles)):
            return "their series has no usable angles. Give --rotation-start and --rotation-step"
        fps, pixel_size_um = start.frame_time and 1 / start.frame_time, start.pixel_size_x and start.pixel_size_x * 1e6
        return Geometry(
            angles_deg=angles, fps=fps, pixel_size_um=pixel_size_um, saturation_value=start.saturation_value
        )

    def _end_scan(self) -> None:
        self._assembly.end()
        self.memory.to_follow, self.memory.projection_level = [], None

    def _give_up(self, part: Part, why: str) -> None:
        self.memory.waiting.remove(part)
        self._unused(part, why)

    def _unused(self, part: Part, why: str) -> None:
        self._assembly.set_aside(part.label, list(part.frames.values()), why, is_loss=False)

    def _stray(self, series: Series, frame: Frame) -> None:
        if not series.strays:
            self._assembly.remark(f"Setting aside images of series {series.key[0]}.", is_loss=True)
        series.strays.append(frame.number)
        self._assembly.set_aside(series.label, [frame], None)


def _without_lone_stills(parts: list[Part], brightness: Brightness, start: Start) -> list[Part]:
    """Single images that are as dark as the sample, if they follow a series of several with ten times the counts."""
    rest = [part for part in parts if len(part.ids) > 1 or not brightness.is_darkest(part.level)]
    return rest if rest and len(rest[-1].ids) > 1 and rest[-1].dwarfs(parts[-1], start) else parts


def _part_of(series: Series, image_id: int) -> tuple[Part, int]:
    """And the image's index in it. The parts cover the series."""
    places = ((part, bisect.bisect_left(part.ids, image_id)) for part in series.parts or ())
    return next((part, index) for part, index in places if part.ids[index : index + 1] == [image_id])
