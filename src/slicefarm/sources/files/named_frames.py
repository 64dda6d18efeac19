"""Scans whose frames each have a name: the TIFF files of a folder, or the datasets of an HDF5 file."""

import contextlib
import functools
import itertools
import re
from collections.abc import Callable, Collection, Sequence
from pathlib import PurePath

import numpy as np

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.scan import FrameKind
from slicefarm.sources.files import labels, names, splits
from slicefarm.sources.files.contents import MAX_STORED_FRAMES, Contents, Frame, FrameIds, Frames, NameField, listed
from slicefarm.sources.files.further_axes import several_runs
from slicefarm.sources.files.places import ids_if_even, ids_of_files, places_of

STRAYS = "Left out, as not of the series"
"""The note about what else is in a scan's folder begins so."""
_CHANNELS, _MOST_CHANNELS = ("channel", "axis1"), 4
_HARMLESS = 0.005
"""Darks may differ by this share of a projection's counts."""
_SINOGRAM = re.compile(r"(?<![a-z])sino(gram)?s?(?![a-z])", re.I)


class NamedFrames(Contents):
    """The names tell the kinds apart, except those that the user has `chosen` as projections or `taken` as others.

    `chosen` has the matches of each of the user's patterns, in the order in which those were given.
    """

    def __init__(
        self,
        name: str,
        found: Sequence[PurePath],
        frames_in: Callable[[PurePath], Frames],
        chosen: Sequence[Sequence[PurePath]] = (),
        taken: Collection[PurePath] = (),
        sinograms: bool = False,
    ) -> None:
        super().__init__(name)
        ordered = names.by_kind(names.in_natural_order(found))
        labelled = {*taken, *ordered["flats"], *ordered["darks"]}
        # `scan1_*` matches its flats too.
        chosen = [[one for one in some if one not in labelled] or some for some in chosen]
        self._frames_in, self._taken, named = functools.cache(frames_in), taken, {*itertools.chain(*chosen), *taken}
        self.names = {kind: [name for name in some if name not in named] for kind, some in ordered.items()}
        for kind in "flats", "darks":  # `ref0003_0000` is the fourth flat before projection 0.
            sets = (some for series in names.by_series(self.names[kind]).values() for some in names.in_sets(series))
            self.names[kind] = list(itertools.chain(*sets))
        if sinograms and (called := [one for one in self.names[None] if _SINOGRAM.search(str(one))]):
            self.names["projections"] = called
        unchosen = self.names["projections"] if chosen else []
        self._was_chosen = bool(chosen)
        in_turn = [series for some in chosen for series in self._in_turn(some)]
        self._parts = in_turn or self._main_series(self.names["projections"])
        """The series of names that the projections are in. There is one, unless the scan was split."""
        self.names["projections"] = projections = list(itertools.chain(*self._parts))
        if len(set(projections)) < len(projections):
            raise invalid("The patterns of --projections overlap. Give patterns that match each image only once.")
        self.has_other_scans = any(map(self._is_another_scan, names.by_series(unchosen).values()))
        """Names cannot prove whose the flats, darks and angles then are, so the user must say it."""
        if len(projections) > MAX_STORED_FRAMES:
            raise invalid(f"{name} has {len(projections)} frames, and at most {MAX_STORED_FRAMES} can be looked at.")
        if projections and not chosen and not sinograms and _SINOGRAM.search(str(projections[0])):
            raise invalid(f"{name} seems to hold sinograms. Give --sinograms, or else --projections 'PATTERN'.")
        self._numbers = next(iter(_counters(projections)), None) if len(self._parts) == 1 else None
        self._first, self._period = 0, 0
        if self._numbers and (
            wrap := names.wrap_of(self._numbers) or names.wrap_behind_clock(projections, self._numbers)
        ):
            start, self._period = wrap
            self._first, self._numbers = self._numbers[start], self._numbers[start:] + self._numbers[:start]
            self.notes.append(
                f"The counter wraps from {projections[-1].name} to {projections[0].name}, so the scan is taken to "
                f"begin with {projections[start].name}."
            )
            self.names["projections"] = [*projections[start:], *projections[:start]]

    def frames(self, kind: FrameKind) -> list[Frame | None]:
        if kind == "projections" and not self.names[kind]:
            raise invalid(
                f"The images in {self.name} are all named like flats, darks or results. Give the scan's own folder, "
                "or name the projections with --projections 'PATTERN'. For sinograms, give --sinograms."
            )
        if kind != "projections" and (found := self.names[kind]):
            own = self.names["projections"]
            if self.has_other_scans or (own and labels.name_several_scans(found, own)):
                raise invalid(
                    f"{self.name} holds several scans, and its {kind}, from {found[0]} to {found[-1]}, may not all be "
                    f"this one's. Name only those that are, with --{kind} 'PATTERN'."
                )
            if own:
                labels.require_plain(self.name, kind, found, own[0], self._count(found) == self._count(own))
                if kind == "darks" and not self._are_alike(sets := names.in_sets(found)):
                    raise labels.choice(self.name, kind, "sets of darks with other levels", sets)
        if kind != "projections" and len(series := names.by_series(self.names[kind])) > 1:
            self.notes.append(f"The {kind} are in {len(series)} series, and all are averaged: {listed(series)}.")
        return [frame for name in self.names[kind] for frame in self._frames_in(name)]

    def refuse_a_further_axis(self, axis_of: Callable[[PurePath], str | None], has_range: bool) -> None:
        """Equally long stacks are a table of images. They may follow each other, or differ by channel or repeat.

        A list of angles shows which by its length, but a range fits any. `axis_of` names the axis inside a stack.
        """
        files = self.names["projections"]
        if len(files) < 2 or (pages := self._count(files[:1])) < 2:
            return
        are_equal = self._count(files) == pages * len(files) and min(pages, len(files)) <= _MOST_CHANNELS
        is_open = are_equal and has_range and not self._was_chosen and not splits.is_named_as_a_part(files[-1])
        if pages < len(files) and (axis := axis_of(files[0])) and (is_open or axis in _CHANNELS):
            advice = f" If all are projections, confirm that with --projections '{names.pattern_of(files)}'."
            raise several_runs(self.name, {"file": len(files), axis: pages}, advice * (axis not in _CHANNELS))
        if is_open:
            raise invalid(
                f"{self.name} has equally long stacks, which may be channels or repeats: {listed(files)}. If so, name "
                f"one with --projections. If they are one scan, give --projections '{names.pattern_of(files)}'."
            )

    def projection_names(self) -> list[PurePath]:
        return self.names["projections"]

    def may_lack_projections(self) -> bool:
        """The word that says so would be in every name, and so be ignored."""
        is_alone = not self.names["flats"] and not self.names["darks"] and not self._was_chosen
        return is_alone and len(names.by_kind([self.names["projections"][0], PurePath("0")])["projections"]) < 2

    def references(self) -> Frames:
        found = list[Frame | None]()
        for name in () if self.has_other_scans else (*self.names["flats"], *self.names["darks"]):
            with contextlib.suppress(Problem):  # They may have been replaced because they are broken.
                found += self._frames_in(name)
        return found

    def frame_ids(self, camera: FrameIds | None) -> FrameIds | None:
        if camera:
            return camera
        files = self.names["projections"]
        if len(self._parts) > 1:
            return self._ids_of_parts()
        if self._numbers is None:  # A larger number may be a time, so it shows only whether anything is amiss.
            large = names.counters([PurePath(name.name) for name in files], below=2**53)
            rising = [some for some in large if _rises(some)]
            return ids_if_even(rising[0], [name.name for name in files]) if rising else None
        references = () if self.has_other_scans else (*self.names["flats"], *self.names["darks"])
        ends = map(names.last_number, (*references, *self._taken))
        both = self._numbers, [number for number in ends if number is not None]
        numbers, others = ([number + self._period * (number < self._first) for number in some] for some in both)
        later = _counters(files)[1:]
        if any(names.counts_through(some) and not _rises(some) for some in later):
            return FrameIds((), (), doubt=f"The numbers in names such as {files[0].name} disagree on their order.")
        rising = list(filter(_rises, later))
        sizes = [len(self._frames_in(name)) for name in files]
        return ids_of_files([numbers, *rising], others, [name.name for name in files], sizes)

    def name_fields(self) -> list[NameField]:
        projections = self.names["projections"]
        return (
            names.fields(projections) if len(self._parts) == 1 and len(projections) == self._count(projections) else []
        )

    def _count(self, files: Sequence[PurePath]) -> int:
        return sum(len(self._frames_in(name)) for name in files)

    def _ids_of_parts(self) -> FrameIds:
        """Each part follows the one before it at once, but may have lost files of its own."""
        places = list[int]()
        for part in self._parts:
            sizes, counters = [len(self._frames_in(name)) for name in part], _counters(part)
            ids = ids_of_files(counters, (), [name.name for name in part], sizes) if counters else None
            if (own := places_of(ids, sum(sizes), None)) is None:
                assert ids
                return ids
            places += (own + (places[-1] + 1 if places else 0)).tolist()
        return FrameIds(places, ())

    def _in_turn(self, matches: Sequence[PurePath]) -> list[list[PurePath]]:
        """The series that one pattern matches, if their names show which was taken first."""
        series = sorted(names.by_series(matches).values(), key=lambda some: len(str(some[0])))
        if len(series) == 1 or (self._may_be_split(series) and self._is_stack(series[0][0])):
            return series
        raise invalid(
            f"The order of these images in {self.name} is not known: {names.counted(series)}. {_in_order(series)}"
        )

    def _may_be_split(self, series: Sequence[Sequence[PurePath]]) -> bool:
        if len(series) != 2 or len(series[0]) != 1:
            return False
        return splits.may_lead(series[0][0], series[1]) and splits.follows_at_once(series[0][0], series[1])

    def _main_series(self, candidates: list[PurePath]) -> list[list[PurePath]]:
        """The one series with several frames, or the two parts of a split stack. Lone images beside it are strays."""
        series = names.by_series(candidates)
        long = [pattern for pattern, some in series.items() if len(some) > 1 or self._is_stack(some[0])]
        pairs = (pair for one in long for other in series for pair in ((one, other), (other, one)))
        split = next((pair for pair in pairs if self._may_be_split([series[one] for one in pair])), ())
        patterns = list(dict.fromkeys([*split, *long])) or list(series)
        parts = [series.pop(pattern) for pattern in patterns]
        pages = (len(self._frames_in(name)) for part in parts for name in part)
        if len(parts) > 1 and not (len(parts) == len(split) and splits.are_parts(parts[-1][-1], list(pages))):
            raise invalid(
                f"{self.name} has several series of images: {names.counted(parts)}. If some are flats or darks, "
                f"name them with --flats and --darks. {_in_order(parts)}"
            )
        main = parts[-1] if parts else []
        if len(main) > 1 and all(len(set(field)) < len(main) for field in names.changing_numbers(main)):
            raise invalid(
                f"No one number counts through {patterns[-1]} in {self.name}, so these may be several scans. "
                "Choose the images with --projections 'PATTERN'."
            )
        if series:
            self.notes.append(f"{STRAYS}: {listed(some[0] for some in series.values())}.")
        return parts

    def _are_alike(self, sets: Sequence[Sequence[PurePath]]) -> bool:
        """By the middle frame of each, since a first dark may be lit."""
        if len(sets) < 2:
            return True
        chosen = [self.names["projections"][0], *(some[len(some) // 2] for some in sets)]
        counts, *levels = (np.median(one.read()) for name in chosen for one in self._frames_in(name)[:1] if one)
        return not levels or bool(np.ptp(levels) <= _HARMLESS * counts)

    def _is_another_scan(self, series: Sequence[PurePath]) -> bool:
        """Neither a stray image is one, nor a part of this scan's series that was not chosen."""
        both = [*(own := self.names["projections"]), *series]
        if len(names.by_series(both)) == 1 and len(names.changing_numbers(both)) == len(names.changing_numbers(own)):
            return False
        return len(series) > 1 or self._is_stack(series[0])

    def _is_stack(self, name: PurePath) -> bool:
        with contextlib.suppress(Problem):  # A stray may be anything.
            return len(self._frames_in(name)) > 1
        return False


def _in_order(series: Sequence[Sequence[PurePath]]) -> str:
    may_be_split = len(series) == 2 and splits.may_lead(series[0][0], series[1])
    example = ",".join(names.patterns_of(series)) if may_be_split else "FIRST,SECOND"
    return (
        "If one of them is the whole scan, choose it with --projections 'PATTERN'. If they are all of its parts, name "
        f"them in the order in which they were taken, as in --projections '{example}'."
    )


def in_turn(patterns: str, matching: Callable[[str], Sequence[PurePath]]) -> list[Sequence[PurePath]]:
    """The matches of one pattern, or of several with commas between them. It is empty if any matches nothing."""
    each = [whole] if (whole := matching(patterns)) else [matching(one.strip()) for one in patterns.split(",") if one]
    return each if all(each) else []


def _counters(series: Sequence[PurePath]) -> list[list[int]]:
    return names.counters(list(map(_without_folder, series)))


@names.once_a_name
def _without_folder(name: PurePath) -> PurePath:
    return PurePath(name.name)


def _rises(numbers: Sequence[int]) -> bool:
    return all(before < after for before, after in itertools.pairwise(numbers))
