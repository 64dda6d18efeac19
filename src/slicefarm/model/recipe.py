"""What a reconstruction was made from and how: everything that is recorded with its result."""

import importlib.metadata
import itertools
import math
import numbers
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Literal

import msgspec
from msgspec import UNSET, UnsetType

from slicefarm.model.errors import invalid
from slicefarm.model.helix import NAME as HELICAL
from slicefarm.model.helix import RISES, Helix
from slicefarm.model.metadata import ScanMetadata, checked, joined
from slicefarm.model.output import MAX_SIDE_IN_0_8
from slicefarm.model.phase import check_optics, decay_pixels
from slicefarm.model.processing import (
    CORRECTIONS,
    COUNTING,
    QUANTITIES,
    Changes,
    can_be_swept,
    drop_repeats,
    given,
    merged,
    require_within,
    take_corrections,
    with_number,
)
from slicefarm.model.report import Report
from slicefarm.model.scan import FRAME_KINDS, MAX_SIDE, FrameKind, ScanSettings, slot
from slicefarm.model.selection import Run, numbers_of, runs, runs_of
from slicefarm.model.wedges import missing_wedges, widens_a_gap

SOFTWARE = f"slicefarm {importlib.metadata.version('beamline-slice-dispatcher')}"
MAX_SWEEP_CENTERS, MAX_SWEEP_VALUES = 1000, 50
CHECK_THE_CENTER = "Check it with a sweep."
"""Every doubt about a centre ends so, and is known by it among the notes that carry it on."""
INCOMPLETE = "INCOMPLETE"
_UNSTITCHED, _WIDE_DESPITE_SKIPS = (tuple(f"slicefarm 0.{minor}." for minor in range(stop)) for stop in (5, 8))
_MANY_MENDED = 0.05
_FEW_REPAIRED = 0.001
"""A sound detector has up to this share of bad pixels, so they need no action. The recipe still counts them."""
_NO_BEAM_SHARE = 0.5

Reason = Literal["fill", "no_beam", "no_sample", "lit", "sample"]
_REASONS: dict[Reason, str] = {
    "fill": "holding fill values instead of counts, such as nothing but zeros",
    "no_beam": "having no or almost no beam",
    "no_sample": "showing no sample, like a flat",
    "lit": "being lit, unlike the other darks",
    "sample": "differing from the other flats, as if the sample was in the beam",
}


class CenterSearch(msgspec.Struct, frozen=True, kw_only=True):
    center: float
    spread: float
    """In columns: how far the rows that were believed disagree."""
    by_row: dict[int, float] = {}
    """Each searched row's own answer. Rows with nothing to go by are left out."""
    doubt: str | None = None
    """Why this centre should be checked with a sweep, as a sentence."""
    by_value: tuple[float, ...] = ()
    """For a sweep of the tilt or of a helix's rise: the centre that is found with each of its values."""


class LeftOut(msgspec.Struct, frozen=True):
    """Bad frames of one kind that the engine left out for one reason. It decides for each detector row by itself."""

    kind: FrameKind
    reason: Reason
    runs: tuple[Run, ...]
    """The first and the last number of each run."""
    rows: int = 1
    """How many rows did without one or more of them."""

    @property
    def frames(self) -> list[int]:
        return numbers_of(self.runs)

    def after(self, projections: int) -> "LeftOut":
        """In a scan that has so many more in front."""
        by = projections * (self.kind == "projections")
        return msgspec.structs.replace(self, runs=tuple((first + by, last + by) for first, last in self.runs))

    def as_in_the_original(self, origin: "Origin | None") -> "LeftOut":
        if not origin or not origin.missing_frames.get(self.kind):
            return self
        return msgspec.structs.replace(self, runs=runs_of(origin.numbers(self.kind, self.frames)))

    def sentence(self, rows: int, origin: "Origin | None" = None, is_helical: bool = False) -> str:
        """`rows` is the number of all rows so far. A re-run's frames are called by their numbers in the original."""
        frames = self.as_in_the_original(origin).frames
        named = f"{self.kind} {runs(frames)} were" if len(frames) > 1 else f"{self.kind[:-1]} {frames[0]} was"
        where = f" of {self.rows:,} of {rows:,} slices" if self.rows < rows else ""
        passing = (self.kind, self.reason, is_helical) == ("projections", "fill", True)
        why = "showing those heights on rows that get no beam, or " * passing + _REASONS[self.reason]
        return f"Counting from 0, {named} left out{where} for {why}."


class PixelFlaws(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The pixels that the engine had to mend, in one row or in many."""

    bad_pixels: int = 0
    """Detector pixels that measure nothing in any projection, and were filled from their neighbours."""
    mended_samples: int = 0
    """Other pixels of single projections that were clamped or filled: at or below the dark, saturated, not finite."""


class Flaws(PixelFlaws, frozen=True):
    """All that the engine had to mend or do without. Older records end after the pixels."""

    saturated_pixels: int = 0
    """Detector pixels at which the open beam is clipped."""
    left_out: tuple[LeftOut, ...] = ()
    continued_lines: int = 0
    """Rows of projections in which the sample left the view, with no opposite projection to show the rest of it."""

    @property
    def of_pixels(self) -> PixelFlaws:
        return PixelFlaws(self.bad_pixels, self.mended_samples)


class Sweep(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """One detector row at many centres, or at many values of another setting. Slice k of the result has the k-th."""

    row: int
    centers: tuple[float, ...] = ()
    setting: str | None = None
    values: tuple[float, ...] = ()

    @property
    def name(self) -> str:
        return self.setting or "center"

    @property
    def numbers(self) -> tuple[float, ...]:
        return self.values if self.setting else self.centers

    @property
    def moves_center(self) -> bool:
        """Whether the search gives another centre for each value."""
        return self.setting in ("tilt_deg", HELICAL)

    def has_separate_sums(self, settings: ScanSettings) -> bool:
        """Centres share their lines, unless each has its own say in which stripes are taken out of those."""
        return (
            bool(self.setting)
            or settings.steadies_stripes
            or (settings.removes_rings_first and not settings.ring_method)
        )

    def at(self, settings: ScanSettings, number: float) -> ScanSettings:
        return settings.changed(with_number(settings, self.name, number))

    def applied_to(self, settings: ScanSettings) -> ScanSettings:
        """Checks it. The middle centre decides the width of all its slices, and the widest margins what is read."""
        if self.setting != HELICAL:
            settings.slices_of(self.row, self.row + 1)
        others = [name for name in QUANTITIES if name != "center"]
        others += ["beam_hardening.POWER", "steps.NAME.KEY"]
        is_other = self.setting != "center" and can_be_swept(self.setting or "")
        if (not is_other or self.centers) if self.setting is not None else self.values:
            raise invalid(
                f"A sweep has either centers, or a setting and its values. The settings are {', '.join(others)}."
            )
        if not (self.setting or (self.centers and all(0 <= center <= settings.columns - 1 for center in self.centers))):
            raise invalid(f"A sweep needs one or more centres, each from 0 to {settings.columns - 1}.")
        most, what = (MAX_SWEEP_VALUES, "values") if self.setting else (MAX_SWEEP_CENTERS, "centres")
        if not 1 <= len(self.numbers) <= most:
            raise invalid(f"A sweep has 1 to {most:,} {what}, not {len(self.numbers):,}.")
        if not self.setting:
            return settings.changed({"center": self.centers[len(self.centers) // 2]})
        if self.setting == HELICAL:
            return self._with_first_rise(settings)
        # No other checks or margins depend on the angles, and going through 30,000 for each would take seconds.
        few = {"angles_deg": (0.0,), "turn": None, "skip_projections": (), "shifts_px": settings.shifts_of([0])}
        one_view = settings.first_volume.changed(few)
        each = {value: self.at(one_view, value) for value in self.values}
        for one in each.values():
            check_optics(one, one.columns)
        if self.setting in ("energy_kev", "distance_mm", "pixel_size_um") and not settings.paganin:
            raise invalid(f"{self.setting} changes no slice without phase retrieval. Give paganin too.")
        # Margins that are equal here may differ in the re-run's engine, or in some rows.
        reaches = {value: (one.margin_rows, one.geometry.climb, decay_pixels(one)) for value, one in each.items()}
        return self.at(settings, max(reaches, key=reaches.__getitem__))

    def _with_first_rise(self, settings: ScanSettings) -> ScanSettings:
        """Settings for each value would take seconds, so the others are checked by their helices."""
        if not all(self.values):
            raise invalid(f"A sweep of {HELICAL} cannot have 0, since that scan has another volume.")
        first = self.at(settings, self.values[0])
        assert first.helix
        for value in self.values:
            require_within(f"The size of {HELICAL}", abs(value), *RISES)
            (helix := first.helix.with_rise(value / first.bin)).require_volume(first.bin)
            if not 0 <= self.row < (rows := helix.slices * first.bin):
                raise invalid(f"Cannot use row {self.row} with each of these rises. Choose rows from 0 to {rows - 1}.")
            require_within(f"With {HELICAL} {value:g}, the number of rows", rows, 1, MAX_SIDE)
            helix.require_two_angles(first.usable, range(row := self.row // first.bin, row + 1))
        check_optics(first, first.columns)
        return first


class Rerun(Changes, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """The body of `PUT S/reruns/{name}`. Whatever is left out is as in the scan S."""

    row_range: tuple[int, int] | None = None
    """The first detector row, and the one after the last. The result's slices count from 0."""
    sweep: Sweep | None = None
    incomplete: bool = False
    """Allows doing without frames that never came or are lost."""
    at_once: bool = False
    """With `incomplete`: the sender knows that they will not come, so the scan need not have stalled."""
    deadline_s: float | None = None
    angles_deg: tuple[float, ...] | None = None
    """One for each of the original's projections, in place of its own."""
    flats_from: str | None = None
    """`GROUP/NAME` of a scan whose flats and darks take the place of the original's."""
    metadata: ScanMetadata | UnsetType = UNSET
    """Its keys are added to the original's, or replace them."""
    window: int | None = None
    stride: int | None = None
    first_projection: int | None = None
    volumes: int | None = None
    """These four choose other windows of a series. Another window alone is its own stride too."""

    def __post_init__(self) -> None:
        drop_repeats(self)
        take_corrections(self)
        msgspec.structs.force_setattr(self, "metadata", checked(self.metadata))
        for name in (*QUANTITIES, "center_guess", "deadline_s"):  # JSON would make these null, which changes nothing.
            if isinstance(value := getattr(self, name), numbers.Real) and not math.isfinite(value):
                raise invalid(f"{name} is {value}, but must be a finite number.")

    @property
    def windows(self) -> dict[str, int]:
        """Those of the four that it changes."""
        asked = {name: getattr(self, name) for name in ("window", "stride", "first_projection", "volumes")}
        asked["stride"] = self.window if self.stride is None else self.stride
        return {name: value for name, value in asked.items() if value is not None}

    def require_one_sweep(self) -> None:
        """Of a single request. After `then`, a sweep may stand in front of an earlier value."""
        if (sweep := self.sweep) and (sweep.name in given(self) or self.row_range):
            raise invalid(f"This sweep has its own row and {sweep.name}. Leave out {sweep.name} and row_range.")

    def as_in_0_10(self) -> "Rerun":
        """Without turning corrections off. No scan had any, and nodes of that release could not read it."""
        off: dict[str, object] = {name: None for name in CORRECTIONS if getattr(self, name) in ((), "average", 0)}
        return msgspec.structs.replace(self, **off | ({"remove_rings": True} if "ring_method" in off else {}))

    @property
    def searches_anew(self) -> bool:
        """A guess alone takes away any earlier centre."""
        return self.center_guess is not None and self.center is None

    def then(self, later: "Rerun") -> "Rerun":
        """What a re-run of this re-run asks of the original. Rows and frames keep the original's numbers."""
        recipe, sweep, row_range = given(self), later.sweep, later.row_range
        if not sweep and self.sweep and self.sweep.name.partition(".")[0] not in given(later) and not later.row_range:
            sweep = self.sweep
        if not row_range and self.row_range and (not sweep or sweep.row in range(*self.row_range)):
            row_range = self.row_range  # A sweep of one of these rows keeps them for the re-run that ends it.
        if later.flats_from not in (None, self.flats_from):
            recipe = {
                name: value for name, value in recipe.items() if name not in COUNTING["flats"] + COUNTING["darks"]
            }
        if later.searches_anew:
            recipe.pop("center", None)
        if self.remove_rings is False and not self.ring_strength and later.remove_rings:
            recipe["ring_strength"] = 1.0  # The original's was dropped, but leaving it out would bring it back.
        if self.remove_rings is False and not self.ring_method and (later.remove_rings or later.ring_strength):
            recipe["ring_method"] = "average"
        windows = {name: value for name, value in self.windows.items() if not (later.sweep and name == "volumes")}
        return Rerun(
            **merged(recipe | windows, given(later) | later.windows),
            row_range=row_range,
            sweep=sweep,
            incomplete=self.incomplete or later.incomplete,
            at_once=self.at_once or later.at_once,
            deadline_s=self.deadline_s if later.deadline_s is None else later.deadline_s,
            angles_deg=self.angles_deg if later.angles_deg is None else later.angles_deg,
            flats_from=self.flats_from if later.flats_from is None else later.flats_from,
            metadata=joined(self.metadata, later.metadata),
        )


class KeptCenter(msgspec.Struct, frozen=True):
    center: float
    doubts: tuple[str, ...]
    guess: float | None = None


class Origin(msgspec.Struct, frozen=True, kw_only=True):
    """Where a re-run's frames are."""

    scan: str
    scan_id: str
    rows: int
    """Of that scan's frames."""
    asked: Rerun
    missing_frames: dict[FrameKind, list[int]] = {}
    """Indexes in that scan which this reconstruction does without. Any makes it incomplete."""
    lender_id: str = ""
    """The id of `asked.flats_from`, if that is another scan."""
    before_sweep: KeptCenter | msgspec.UnsetType = msgspec.UNSET
    """An earlier re-run's centre, if this sweep tries others. A re-run that ends the sweep goes back to it."""
    volumes_before_sweep: int | msgspec.UnsetType = msgspec.UNSET
    """So it does to that one's number of volumes."""
    had_center: bool | msgspec.UnsetType = msgspec.UNSET
    """Whether that scan was declared with one. Re-runs of 0.11.0 and earlier do not say."""

    @property
    def volumes(self) -> int | None:
        return self.asked.volumes or self.volumes_before_sweep or None

    def then(self, later: Rerun) -> Rerun:
        asked = self.asked.then(later)
        return (
            asked if asked.sweep or asked.volumes is not None else msgspec.structs.replace(asked, volumes=self.volumes)
        )

    @property
    def lender(self) -> str | None:
        return self.asked.flats_from if self.lender_id else None

    @property
    def first_row(self) -> int:
        return self.asked.sweep.row if self.asked.sweep else (self.asked.row_range or [0])[0]

    def whole_slices(self, settings: ScanSettings, slices: range) -> range:
        """What these slices of a re-run with these settings are numbered in the whole volume."""
        first = self.first_row // settings.bin
        return range(first, first + 1) if self.asked.sweep else range(first + slices.start, first + slices.stop)

    def numbers(self, kind: FrameKind, indexes: Sequence[int]) -> list[int]:
        """What these frames of the re-run are numbered in the original scan."""
        missing = set(self.missing_frames.get(kind, ()))
        present = [i for i in range(max(indexes, default=0) + 1 + len(missing)) if i not in missing]
        return [present[index] for index in indexes]

    def frame_slots(self, settings: ScanSettings) -> Iterator[str]:
        """For each frame of the re-run with these settings, by position, its slot in the scan that has it."""
        if not any(self.missing_frames.values()):
            return settings.frame_slots()
        return (slot(kind, i) for kind in FRAME_KINDS for i in self.numbers(kind, range(settings.count(kind))))


class Recipe(msgspec.Struct, frozen=True, kw_only=True):
    """The answer to `GET S/recipe`."""

    id: str
    """Differs between any two scans, of any clusters."""
    settings: ScanSettings
    """As the engine gets them: with the centre once it is found, and only the rows and frames that are used."""
    engine: str
    software: str
    search: CenterSearch | None = None
    origin: Origin | None = None
    flaws: PixelFlaws = PixelFlaws()
    left_out: tuple[LeftOut, ...] = ()
    """Both are of the slices that are final so far."""
    report: Report = msgspec.field(default_factory=Report)
    warnings: list[str] = []
    helical_first_row: int | UnsetType = UNSET
    """Of a helical scan: the row of the first projection that slice 0 is. It may be beyond the detector."""

    def __post_init__(self) -> None:
        """Results of earlier releases keep their recipes, and their widths."""
        if helix := self.settings.helix:
            first_row = (helix.first_row + self.first_slice) * self.settings.bin
            msgspec.structs.force_setattr(self, "helical_first_row", first_row)
        if self.software.startswith(_WIDE_DESPITE_SKIPS):
            msgspec.structs.force_setattr(self, "settings", self.settings.as_wide_as_in_0_7())
        if self.software.startswith((*_WIDE_DESPITE_SKIPS, "slicefarm 0.8.")) and self.settings.center is not None:
            msgspec.structs.force_setattr(self, "settings", self.settings.as_narrow_as_in_0_8())
        settings = self.settings
        if self.software.startswith(_UNSTITCHED) and settings.center and settings.slice_columns > settings.columns:
            msgspec.structs.force_setattr(self, "settings", settings.changed({"slice_width": settings.columns}))

    @property
    def detector(self) -> ScanSettings:
        return detector_of(self.settings, self.origin)

    @property
    def missing_frames(self) -> dict[FrameKind, list[int]]:
        """Those of the original that an incomplete re-run does without."""
        return self.origin.missing_frames if self.origin else {}

    @property
    def first_slice(self) -> int:
        """Its number in the whole volume."""
        return self.origin.first_row // self.settings.bin if self.origin else 0

    @property
    def center_doubts(self) -> list[str]:
        """About a centre that was only guessed, for this scan or for the one that it was taken from."""
        own = [self.search.doubt] if self.search and self.search.doubt else []
        return own + [note for note in self.settings.notes if note.endswith(CHECK_THE_CENTER)]


def detector_of(settings: ScanSettings, origin: Origin | None) -> ScanSettings:
    """The settings with all the rows of the frames, of which a re-run may have only some."""
    if origin and (origin.rows != settings.rows or settings.helical_slices):
        return msgspec.structs.replace(settings, rows=origin.rows, helical_slices=UNSET)
    return settings


def pretty_json(value: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(value)) + b"\n"


def without_center_doubts(notes: Iterable[str]) -> tuple[str, ...]:
    """For when another centre is given. The note of where the old one came from goes too."""
    return tuple(
        note for note in notes if not (note.endswith(CHECK_THE_CENTER) or note.startswith(lent_note("centre")))
    )


def lent_note(what: FrameKind | Literal["centre"]) -> str:
    """How the note begins that names the scan from which this was taken."""
    return "The centre is that of " if what == "centre" else f"The {what} are those of "


def by_volume(warnings: Mapping[int, Iterable[str]]) -> list[str]:
    """Those of a series' volumes. Each is told once, with the numbers of the volumes that have it."""
    volumes = dict[str, list[int]]()
    for number in sorted(warnings):
        for text in warnings[number]:
            volumes.setdefault(text, []).append(number)
    return [f"Volume{'s' * (len(numbers) > 1)} {runs(numbers)}: {text}" for text, numbers in volumes.items()]


def incomplete_first(settings: ScanSettings, warnings: Iterable[str]) -> list[str]:
    """What a result lacks is told before all else, and also if no note tells it."""
    marks, others = list[str](), list[str]()
    for warning in warnings:
        (marks if warning.upper().startswith(f"{INCOMPLETE}:") else others).append(warning)
    if settings.lost_frames and not marks:
        marks.append(f"{INCOMPLETE}: {settings.lost_frames:,} of the scan's frames were lost.")
    return marks + others


def warnings_about(
    settings: ScanSettings, search: CenterSearch | None, flaws: Flaws, rows: int, origin: Origin | None = None
) -> list[str]:
    """`flaws` are those of this many rows."""
    pixels, angles, found = rows * (settings.columns // settings.bin), settings.chosen.angles, list[str]()
    found += _of_a_helix(settings, settings.helix, flaws) if settings.helix else _of_gaps(settings, flaws, rows)
    angles = max(1, round(angles * settings.helix.seen_share)) if settings.helix else angles
    if search and search.doubt:
        found.append(search.doubt)
    view, side = settings.view_columns_about(settings.center), settings.unbinned_slice_columns
    if view > side and settings.center is not None and side in (MAX_SIDE, MAX_SIDE_IN_0_8):
        found.append(f"The turn shows {view:,} columns, but slices hold only the inner {side:,}.")
    if flaws.bad_pixels + flaws.mended_samples / angles - flaws.saturated_pixels > _NO_BEAM_SHARE * pixels:
        found.append("Most of the detector measured nothing. Was the beam on, and are flats and darks the right ones?")
    found += (some.sentence(rows, origin, bool(settings.helix)) for some in flaws.left_out)
    if flaws.continued_lines:
        found.append(
            "The axis is off the middle and the turn has a gap, so some rays through the sample were never measured. "
            f"They were estimated in {flaws.continued_lines / (rows * angles):.1%} of the projections' rows, which "
            "blurs what is farther from the axis than the detector's nearer edge. A whole turn avoids that."
        )
    if flaws.saturated_pixels:
        found.append(
            f"The open beam saturates {flaws.saturated_pixels:,} of {pixels:,} detector pixels. "
            "Values are wrong wherever the sample was seen through them. Shorten the exposure."
        )
    if flaws.bad_pixels > _FEW_REPAIRED * pixels:
        found.append(f"{flaws.bad_pixels:,} of {pixels:,} detector pixels are bad, and were filled from neighbours.")
    if flaws.mended_samples > _FEW_REPAIRED * pixels * angles:
        many = flaws.mended_samples > _MANY_MENDED * pixels * angles and not flaws.saturated_pixels
        found.append(
            f"{flaws.mended_samples:,} of {pixels * angles:,} counts were at or below the dark, saturated or "
            "not finite, and were clamped or filled." + " Were the darks taken with the beam on?" * many
        )
    return [*settings.notes, *found]


def _of_gaps(settings: ScanSettings, flaws: Flaws, rows: int) -> Iterator[str]:
    gone = {k for some in flaws.left_out if some.kind == "projections" and 2 * some.rows >= rows for k in some.frames}
    left = [settings.angles_deg[k] for k in settings.used("projections") if k not in gone] if gone else []
    if wedges := missing_wedges(left) if gone else settings.wedges:
        missing = " and ".join(f"{end - start:.4g} degrees from {start:g} to {end:g}" for start, end in wedges)
        yield (
            f"The angles do not cover a half turn. Modulo 180, they miss a wedge of {missing}. "
            "Expect streaks, smeared edges and wrong values."
        )
    elif gone and widens_a_gap(settings.chosen.angles_deg, left):
        yield (
            "The projections that were left out make a wide gap in the turn, so expect streaks. Name them with "
            "--skip-projections, and the views from the opposite side will be weighted to fill it."
        )


def _of_a_helix(settings: ScanSettings, helix: Helix, flaws: Flaws) -> Iterator[str]:
    """A bad projection is lost to every slice that it shows. Unlit rows count as fill, and cost each slice others."""
    bad = (some for some in flaws.left_out if some.kind == "projections" and some.reason != "fill")
    gone = {number for some in bad for number in some.frames}
    left = [*itertools.filterfalse(gone.__contains__, settings.used("projections"))] if gone else None
    if lacking := settings.slices_with_wedges if left is None else helix.slices_with_wedges(left):
        yield (
            f"For slices {runs(lacking)} of the helix, the angles miss a wedge of the half turn. "
            "Expect streaks, smeared edges and wrong values in those."
        )
    if beyond := helix.slices_out_of_view:
        yield (
            f"With the shifts, slices {runs(beyond)} of the helix are in view for under half a turn. The detector's "
            "edge stands in for the rest, so they are true only for a sample that changes little with height."
        )
