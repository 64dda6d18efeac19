"""Scans whose frames each have a name: the TIFF files of a folder, or the datasets of an HDF5 file."""

import contextlib
import functools
import itertools
import re
from collections.abc import Callable, Collection, Sequence
from pathlib import PurePath

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.scan import MAX_ANGLES, FrameKind
from slicefarm.sources.files import names
from slicefarm.sources.files.contents import Contents, Frame, FrameIds, Frames, NameField, listed
from slicefarm.sources.files.neighbours import SHARED, STRAYS, Neighbours
from slicefarm.sources.files.places import ids_if_even, ids_of_files
from slicefarm.sources.files.takings import are_one_taking

_SINOGRAM = re.compile(r"(?<![a-z])sino(gram)?s?(?![a-z])", re.I)


class NamedFrames(Contents):
    """The names tell the kinds apart, except those that the user has `chosen` as projections or `taken` as others."""

    def __init__(
        self,
        name: str,
        found: Sequence[PurePath],
        frames_in: Callable[[PurePath], Frames],
        chosen: Sequence[PurePath] = (),
        taken: Collection[PurePath] = (),
        sinograms: bool = False,
    ) -> None:
        super().__init__(name)
        ordered = names.by_kind(names.in_natural_order(found))
        labelled = {*taken, *ordered["flats"], *ordered["darks"]}
        chosen = [one for one in chosen if one not in labelled] or chosen  # `scan1_*` matches its flats too.
        self._frames_in, self._taken, named = functools.cache(frames_in), taken, {*chosen, *taken}
        self.names = {kind: [name for name in some if name not in named] for kind, some in ordered.items()}
        if sinograms and (called := [one for one in self.names[None] if _SINOGRAM.search(str(one))]):
            self.names["projections"] = called
        unchosen = self.names["projections"] if chosen else []
        self.names["projections"] = projections = list(chosen) or self._main_series(self.names["projections"])
        self._neighbours = Neighbours(projections, unchosen, self._is_stack)
        if len(projections) > MAX_ANGLES:
            raise invalid(f"{name} has {len(projections)} projections, but a scan can have at most {MAX_ANGLES}.")
        if projections and not chosen and not sinograms and _SINOGRAM.search(str(projections[0])):
            raise invalid(f"{name} seems to hold sinograms. Give --sinograms, or else --projections 'PATTERN'.")
        self._numbers = next(iter(_counters(projections)), None)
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
            if self._neighbours.may_own_some(found, self._is_one_taking):
                raise invalid(
                    f"{self.name} holds several scans, and its {kind}, from {found[0]} to {found[-1]}, may not all be "
                    f"this one's. Name only those that are, with --{kind} 'PATTERN'."
                )
            if others := self._neighbours.projections:
                self.notes.append(f"All {kind} {SHARED} {others[0]}.")
        if kind != "projections" and len(series := names.by_series(self.names[kind])) > 1:
            self.notes.append(f"The {kind} are in {len(series)} series, and all are averaged: {listed(series)}.")
        return [frame for name in self.names[kind] for frame in self._frames_in(name)]

    def frame_ids(self) -> FrameIds | None:
        files = self.names["projections"]
        if self._numbers is None:  # A larger number may be a time, so it shows only whether anything is amiss.
            large = names.counters([PurePath(name.name) for name in files], below=2**53)
            rising = [some for some in large if _rises(some)]
            return ids_if_even(rising[0], [name.name for name in files]) if rising else None
        references = itertools.filterfalse(self._neighbours.claim, (*self.names["flats"], *self.names["darks"]))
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
        return names.fields(projections) if len(projections) == len(self.frames("projections")) else []

    def _main_series(self, candidates: list[PurePath]) -> list[PurePath]:
        """The one series with several frames. Lone images beside it are strays."""
        series = names.by_series(candidates)
        long = [pattern for pattern, some in series.items() if len(some) > 1 or self._is_stack(some[0])]
        if len(patterns := long or list(series)) > 1:
            found = listed(f"{pattern} ({len(series[pattern])})" for pattern in patterns)
            raise invalid(
                f"{self.name} has several series of images: {found}. Choose one with --projections 'PATTERN'. "
                "If the others are flats or darks, name them with --flats and --darks."
            )
        main = series.pop(patterns[0]) if patterns else []
        if len(main) > 1 and all(len(set(field)) < len(main) for field in names.changing_numbers(main)):
            raise invalid(
                f"No one number counts through {patterns[0]} in {self.name}, so these may be several scans. "
                "Choose the images with --projections 'PATTERN'."
            )
        if series:
            self.notes.append(f"{STRAYS}: {listed(some[0] for some in series.values())}.")
        return main

    def _is_one_taking(self, series: Sequence[PurePath]) -> bool:
        projection = next((frame for name in self.names["projections"] for frame in self._frames_in(name)), None)
        return are_one_taking([frame for name in series for frame in self._frames_in(name)], projection)

    def _is_stack(self, name: PurePath) -> bool:
        with contextlib.suppress(Problem):  # A stray may be anything.
            return len(self._frames_in(name)) > 1
        return False


def _counters(series: Sequence[PurePath]) -> list[list[int]]:
    return names.counters([PurePath(name.name) for name in series])


def _rises(numbers: Sequence[int]) -> bool:
    return all(before < after for before, after in itertools.pairwise(numbers))
