"""What a scan is, and its limits.

A *frame* is one detector image, (row, column): a projection, a flat or a dark. A *slice* is the reconstruction of one
detector row, (y, x). A *slot* is the place of one frame or slice in its scan, such as `projections/17`.
"""

import contextlib
import functools
import itertools
import math
from array import array
from bisect import bisect_left
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence, Sized
from typing import Any, Literal, cast, get_args

from msgspec import UNSET, UnsetType
from msgspec.structs import force_setattr, replace

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.geometry import Geometry
from slicefarm.model.helix import RISES, Helix
from slicefarm.model.lens import Lens
from slicefarm.model.metadata import ScanMetadata, checked
from slicefarm.model.output import MAX_SIDE as MAX_SIDE
from slicefarm.model.output import MAX_SIDE_IN_0_8, OutputGeometry
from slicefarm.model.phase import decay_pixels, phase_margin
from slicefarm.model.processing import CORRECTIONS, Numbers, Processing, drop_repeats, merged, require_within
from slicefarm.model.selection import runs, turns, turns_across_pauses
from slicefarm.model.series import MAX_PROJECTIONS as MAX_PROJECTIONS
from slicefarm.model.series import NOT_FOR_SERIES, SERIES_FIELDS, SERIES_NEEDS, counted_within
from slicefarm.model.shifts import Shifts
from slicefarm.model.steps import Sizes, Step, most_margin, rows_for
from slicefarm.model.wedges import arc_deg, missing_wedges
from slicefarm.model.windowing import Windowing

FrameKind = Literal["darks", "flats", "projections"]
PixelType = Literal["uint8", "uint16", "uint32", "float32"]

FRAME_KINDS: tuple[FrameKind, ...] = get_args(FrameKind)
PIXEL_BYTES: dict[PixelType, int] = {"uint8": 1, "uint16": 2, "uint32": 4, "float32": 4}

MAX_ANGLES = 100_000
"""In one volume."""
MAX_REFERENCE_FRAMES = 500
MAX_NAME_LENGTH = 100
USUAL_DEADLINE_S = 60.0
MAX_DEADLINE_S = 86_400
MAX_NOTES = 50
MAX_NOTE_LENGTH = 1000
FULL_TURN_FROM_DEG = 270
LEAST_COLUMNS = 512
"""Narrower slices are quick anyway, and keep the bytes of earlier releases."""

FRAME_PACKING = 0.7
"""About what is left of a noisy frame once it is packed."""

BLOCK_ROWS = 8
"""The search for a centre averages blocks of this many rows."""


class ScanSettings(Processing, OutputGeometry, frozen=True, kw_only=True, forbid_unknown_fields=True, dict=True):
    """What a detector declares before it sends frames.

    The fields here say what was acquired. `Processing` has the recipe, and `OutputGeometry` what comes of the two.
    """

    rows: int
    columns: int
    angles_deg: tuple[float, ...] = ()
    """One for each projection. A series has none."""
    flats: int
    darks: int = 0
    dtype: PixelType = "uint16"
    flat_value: float | None = None
    saturation_value: float | None = None
    """The count at which the detector clips, if that is below its type's maximum."""
    flats_last: bool | None = None
    """Whether any flat or dark follows the projections. Without this, admission allows for both."""
    fps: float = 100.0
    deadline_s: float = USUAL_DEADLINE_S
    lost_frames: int = 0
    """Frames that were lost and are left out of the above. Any marks the result as incomplete."""
    notes: tuple[str, ...] = ()
    """What the sender assumed or reused. These two are only recorded with the result."""
    metadata: ScanMetadata | UnsetType = UNSET
    """About the sample and the experiment. It is only recorded too."""
    blank_projections: Numbers | UnsetType = UNSET
    """Those of `skip_projections` that nobody chose, and that were added for holding only zeros."""
    center_guess: float | UnsetType | None = UNSET  # type: ignore[assignment]
    """None becomes unset, and so is left out of answers. Clients of 0.8.0 refuse the field."""
    tolerance: float | UnsetType | None = UNSET  # type: ignore[assignment]
    """Likewise, since earlier releases take only a number. `rms_tolerance` is always one."""
    shifts_px: tuple[tuple[float, float], ...] | UnsetType | None = UNSET  # type: ignore[assignment]
    distortion: Lens | tuple[()] | UnsetType | None = UNSET  # type: ignore[assignment]
    helical_rows_per_turn: float | UnsetType | None = UNSET  # type: ignore[assignment]
    ring_method: Literal["average", "sorting"] | UnsetType | None = UNSET  # type: ignore[assignment]
    beam_hardening: tuple[float, ...] | UnsetType | None = UNSET  # type: ignore[assignment]
    steps: tuple[Step | str, ...] | UnsetType | None = UNSET  # type: ignore[assignment]
    """So do all the `CORRECTIONS`."""
    helical_slices: int | UnsetType = UNSET
    """A re-run has only so many. That of any other scan says so by its `rows`."""
    keep_blanks: bool | UnsetType = UNSET
    """The frames are cut from taller ones, whose blanks are skipped already. Zeros in these rows make no blank."""
    measured_angles: bool | UnsetType = UNSET
    """Each projection brings its angle, and the declared ones only serve for planning."""

    angle_start_deg: float | UnsetType = UNSET
    angle_step_deg: float | UnsetType = UNSET
    max_projections: int | UnsetType = UNSET
    window: int | UnsetType = UNSET
    """These four make it a *series*, with a volume for each window of so many projections."""
    stride: int | UnsetType = UNSET
    """From the start of one window to that of the next. It defaults to the window."""
    first_projection: int | UnsetType = UNSET
    """Of volume 0."""
    volumes: int | UnsetType = UNSET
    """Make no more than so many."""
    earlier_projections: int | UnsetType = UNSET
    """It is cut from a longer series, and `angle_start_deg` is the angle so many steps before its projection 0."""
    absent_projections: Numbers | UnsetType = UNSET
    """Of a series: those that never came. Their frames only keep the places, and every volume skips them."""

    def __post_init__(self) -> None:
        self._take_python_values()
        force_setattr(self, "measured_angles", self.measured_angles or UNSET)
        force_setattr(self, "metadata", checked(self.metadata))
        if self.tolerance is None:
            force_setattr(self, "tolerance", UNSET)
        require_within("rows", self.rows, 1, MAX_SIDE)
        require_within("columns", self.columns, 2, MAX_SIDE)
        if any(getattr(self, name) is not UNSET for name in SERIES_FIELDS):
            _check_series(self)
            return
        require_within("The number of angles", len(self.angles_deg), 1, MAX_ANGLES)
        require_within("flats", self.flats, 0, MAX_REFERENCE_FRAMES)
        require_within("darks", self.darks, 0, MAX_REFERENCE_FRAMES)
        require_within("center", self.center or 0, 0, self.columns - 1)
        if self.center_guess is None:
            force_setattr(self, "center_guess", UNSET)
        require_within("center_guess", self.center_guess or 0, 0, self.columns - 1)
        require_within("fps", self.fps, 0.001, 1e6)
        require_within("deadline_s", self.deadline_s, 1, MAX_DEADLINE_S)
        require_within("lost_frames", self.lost_frames, 0, 1e9)
        require_within("The number of notes", len(self.notes), 0, MAX_NOTES)
        require_within("The length of a note", max(map(len, self.notes), default=0), 0, MAX_NOTE_LENGTH)
        # A takeover loads millions of angles, so this is quick. A NaN fails the first test.
        if not ((size := math.hypot(*self.angles_deg)) <= 1e6 or (size > 0 and max(map(abs, self.angles_deg)) <= 1e6)):
            for index, angle in enumerate(self.angles_deg):
                require_within(f"angles_deg[{index}]", angle, -1e6, 1e6)
        if self.angles > 1 and all(angle == self.angles_deg[0] for angle in self.angles_deg):
            raise invalid(f"Every angle is {self.angles_deg[0]}. Give the angle of each projection, in degrees.")
        if (self.flats == 0) != (self.flat_value is not None):
            raise invalid("Give either flats or, with flats: 0, flat_value (the counts of the open beam).")
        if self.flat_value is not None:
            require_within("flat_value", self.flat_value, 1e-30, 1e30)
        if self.saturation_value is not None:
            require_within("saturation_value", self.saturation_value, 1e-30, 1e30)
        if self.slice_width is not None:
            require_within("slice_width", self.slice_width, self.columns, min(2 * self.columns, MAX_SIDE))
        self.check_processing()
        require_within(
            f"For frames of {self.rows} x {self.columns}, bin", self.bin, 1, min(self.rows, self.columns // 2)
        )
        require_within("closing_flats", self.closing_flats or 0, 0, self.flats)
        if self.shifts_px and (count := len(self.shifts_px)) != self.angles:
            where = (
                f"It ends before line {count + 1:,}"
                if count < self.angles
                else f"It goes on at line {self.angles + 1:,}"
            )
            raise invalid(f"shifts_px has {count:,} lines of numbers for the {self.angles:,} projections. {where}.")
        self._check_helix()
        decay_pixels(self)
        drop_repeats(self)
        self._check_selection()

    def __hash__(self) -> int:
        return hash(tuple(getattr(self, name) for name in self.__struct_fields__ if name != "metadata"))

    def _take_python_values(self) -> None:
        """A program may give a range or an array for the angles, and numpy's own type for the pixels."""
        if not isinstance(self.angles_deg, tuple):
            try:
                force_setattr(self, "angles_deg", tuple(map(float, self.angles_deg)))
            except (TypeError, ValueError) as error:
                raise invalid(f"angles_deg must be one number for each projection: {error}.") from error
        if not isinstance(self.dtype, str):
            force_setattr(self, "dtype", getattr(self.dtype, "__name__", None) or getattr(self.dtype, "name", None))
        if self.dtype not in PIXEL_BYTES:
            raise invalid(f"dtype is {self.dtype!r}, but must be one of {', '.join(PIXEL_BYTES)}.")

    @property
    def is_series(self) -> bool:
        return self.window is not UNSET

    @functools.cached_property
    def windowing(self) -> Windowing:
        """With all the volumes that there are if every projection comes."""
        window = self.window or self.angles
        every = Windowing(window, self.stride or window, self.volumes or MAX_PROJECTIONS, self.first_projection or 0)
        return every.within(self.angles)

    def angle_deg(self, projection: int) -> float:
        if self.is_series:
            step_deg = self.angle_step_deg or 0
            turned_deg = math.fmod((self.earlier_projections or 0) * step_deg, 360)
            return (self.angle_start_deg or 0) + turned_deg + projection * step_deg
        return self.angles_deg[projection]

    def volume(self, number: int) -> "ScanSettings":
        """The ordinary scan of that volume's projections, which has the same slices. It is its own volume 0."""
        return _volume_of(self, number) if self.is_series else self

    @property
    def first_volume(self) -> "ScanSettings":
        return self._first_volume if self.is_series else self

    @functools.cached_property
    def _first_volume(self) -> "ScanSettings":
        return _first_volume_of(self)

    def _check_helix(self) -> None:
        """`check_geometry` has the rest, which a few of a sound scan's projections need not meet."""
        if rise := self.helical_rows_per_turn:
            require_within("The size of helical_rows_per_turn", abs(rise), *RISES)
            others = {"measured_angles": self.measured_angles, "tilt_deg": self.tilt_deg, "turn": self.turn is not None}
            for name in filter(others.get, others):
                raise invalid(f"helical_rows_per_turn does not go with {name}. Leave out one of them.")
        if self.helix and (count := self.helix.slices) * self.bin > MAX_SIDE:
            raise invalid(
                f"With this helical_rows_per_turn, the volume has {count * self.bin:,} rows. The most is {MAX_SIDE:,}."
            )
        if self.helical_slices is not UNSET:
            require_within("helical_slices", self.helical_slices, 1, MAX_SIDE)

    def _check_selection(self) -> None:
        lists = [(f"skip_{kind}", kind) for kind in FRAME_KINDS]
        for field, kind in [*lists, ("pick_projections", FRAME_KINDS[-1])]:
            for index in getattr(self, field):
                if not 0 <= index < self.count(kind):
                    raise invalid(f"{field} has {index}, but the scan has {self.count(kind)} {kind}, counted from 0.")
        if blanks := self.blank_projections or ():
            if not set(blanks) <= set(self.skip_projections):
                raise invalid("blank_projections may only name some of skip_projections.")
            force_setattr(self, "blank_projections", tuple(sorted(set(blanks))))
        if self.turn is not None:
            if self.pick_projections:
                raise invalid("Give only one of turn and pick_projections.")
            if self.turn not in range(len(turns_across_pauses(self.angles_deg))):
                self.require_plain_turn()
        for kind in ("flats", "projections"):
            if self.count(kind) and not self.used(kind):
                raise invalid(f"All the scan's {kind} are skipped, so nothing can be made of it.")
        if len(self.used("projections")) < self.angles:
            _ = self.chosen  # What is left must be a valid scan too.

    def used(self, kind: FrameKind) -> Sequence[int]:
        """The numbers of the frames that are picked and not skipped, ascending."""
        if (name := f"_used_{kind}") not in (kept := vars(self)):
            picked, skipped = self._picked(kind), set(getattr(self, f"skip_{kind}"))
            kept[name] = list(itertools.filterfalse(skipped.__contains__, picked)) if skipped else picked
        return cast("Sequence[int]", kept[name])

    def _picked(self, kind: FrameKind) -> Sequence[int]:
        if kind == "projections" and self.turn is not None:
            return turns_across_pauses(self.angles_deg)[self.turn]
        if kind == "projections" and self.pick_projections:
            return sorted(set(self.pick_projections))
        return range(self.count(kind))

    @functools.cached_property
    def chosen(self) -> "ScanSettings":
        """The scan of only the frames that are used. It has the same slices, unless flats are interpolated."""
        if self.is_series:
            return self.first_volume.chosen
        used = {kind: self.used(kind) for kind in FRAME_KINDS}
        if all(len(some) == self.count(kind) for kind, some in used.items()):
            return self
        return self._with_only(used, None).as_wide_as(self)

    def as_wide_as(self, other: "ScanSettings") -> "ScanSettings":
        width = other.unbinned_slice_columns
        return self if self.unbinned_slice_columns == width else replace(self, slice_width=width)

    def without(self, frames: Mapping[FrameKind, Collection[int]]) -> "ScanSettings":
        """As if these frames had never been taken. The others move up, and stay picked or skipped."""
        if not any(frames.values()):
            return self
        gone = {kind: set(frames.get(kind, ())) for kind in FRAME_KINDS}
        left = {kind: [*itertools.filterfalse(gone[kind].__contains__, range(self.count(kind)))] for kind in gone}
        return self._with_only(left, self._picked("projections"))

    def _with_only(self, left: Mapping[FrameKind, Sequence[int]], picks: Sequence[int] | None) -> "ScanSettings":
        """No `picks` are needed if all that are left are picked."""

        def moved_up(numbers: Iterable[int], kind: FrameKind = "projections") -> Numbers:
            wanted = set(numbers)
            return tuple(itertools.compress(itertools.count(), map(wanted.__contains__, left[kind]))) if wanted else ()

        angles = tuple(map(self.angles_deg.__getitem__, left["projections"]))
        picked = range(len(angles)) if picks is None or len(picks) == self.angles else moved_up(picks)
        if not picked:
            raise invalid("None of the projections that are picked is there, so nothing can be made of the scan.")
        skips = {f"skip_{kind}": moved_up(getattr(self, f"skip_{kind}"), kind) for kind in FRAME_KINDS}
        is_all = len(picked) == len(angles)
        is_turn = not is_all and self.turn is not None and _plain_turn(angles, self.turn) == picked
        return replace(
            self,
            angles_deg=angles,
            shifts_px=self.shifts_of(left["projections"]),
            flats=len(left["flats"]),
            darks=len(left["darks"]),
            closing_flats=self.closing_flats and sum(k >= self.flats - self.closing_flats for k in left["flats"]),
            pick_projections=() if is_all or is_turn else tuple(picked),
            turn=self.turn if is_turn else None,
            blank_projections=moved_up(self.blank_projections or ()) or UNSET,
            **skips,
        )

    def shifts_of(self, projections: Iterable[int]) -> tuple[tuple[float, float], ...]:
        return Shifts(map(self.shifts_px.__getitem__, projections)) if self.shifts_px else ()

    def changed(self, recipe: Mapping[str, Any]) -> "ScanSettings":
        if self.is_series:
            return replace(self, **merged({}, recipe))
        earlier = {"blank_projections": UNSET} if "skip_projections" in recipe else {}
        changes, angles = merged(earlier, recipe), recipe.get("angles_deg", self.angles_deg)
        if "turn" not in changes:
            changes |= stored_turn(angles, self.turn, "angles_deg" in changes)
        turn = changes.get("turn", self.turn)
        if turn is not None and not changes.get("pick_projections") and not _plain_turn(angles, turn):
            changes |= {"turn": None, "pick_projections": tuple(_turn(turns(angles), turn))}
        return replace(self, **changes)

    def require_plain_turn(self) -> None:
        """Of a new scan. `changed` picks the projections of a turn that a pause would confuse."""
        if self.turn is not None and not _plain_turn(self.angles_deg, self.turn):
            meant = runs(_turn(turns(self.angles_deg), self.turn))
            raise invalid(f"The angles skip over half a turn. For turn {self.turn}, give pick_projections {meant}.")

    def lending(self, kind: FrameKind) -> dict[str, Any]:
        """The changes to a scan that takes these flats or darks. It skips what this one skips, and follows no beam."""
        lent = {kind: self.count(kind), f"skip_{kind}": getattr(self, f"skip_{kind}")}
        return lent | ({"flat_value": None, "closing_flats": None} if kind == "flats" else {})

    def as_wide_as_in_0_7(self) -> "ScanSettings":
        """Up to that release no skip changed a slice's width. Applying this twice changes nothing."""
        if not self.skip_projections or self.is_full_turn:
            return self
        wide = replace(self, blank_projections=self.skip_projections)
        return wide if wide.is_full_turn else self

    def as_narrow_as_in_0_8(self) -> "ScanSettings":
        """Up to that release no slice was wider than 8,192."""
        is_cut = self.columns <= MAX_SIDE_IN_0_8 < min(2 * self.columns, self.unbinned_slice_columns)
        return replace(self, slice_width=MAX_SIDE_IN_0_8) if is_cut else self

    @property
    def known_center(self) -> float:
        if self.center is None:
            raise invalid("The centre is not known yet. Give it, or search for it first.")
        return self.center

    @property
    def angles(self) -> int:
        """How many projections there are. Of a series, the most that may come."""
        return self.max_projections or len(self.angles_deg)

    @functools.cached_property
    def wedges(self) -> list[tuple[float, float]]:
        """Those that the angles miss. They are kept, since every status tells them."""
        return missing_wedges(self.chosen.angles_deg)

    @functools.cached_property
    def slices_with_wedges(self) -> list[int]:
        """Of a helix, where each has its own angles."""
        return self.helix.slices_with_wedges(self.used("projections")) if self.helix else []

    @functools.cached_property
    def margin_rows(self) -> int:
        """A slice is made from its own bin of rows, and from up to this many above it and below it."""
        return self.phase_rows + self.geometry.margin_rows + most_margin(self.own_steps)

    @functools.cached_property
    def phase_rows(self) -> int:
        return phase_margin(decay_pixels(self) / self.bin)

    @functools.cached_property
    def geometry(self) -> Geometry:
        return Geometry.of(self, self.rows, self.columns, self.angles_deg)

    @property
    def is_wide(self) -> bool:
        return self.columns // self.bin >= LEAST_COLUMNS

    @property
    def helix(self) -> Helix | None:
        return self.geometry.helix if self.helical_rows_per_turn else None

    @property
    def slices(self) -> int:
        """Rows and columns that do not fill a last bin are left out."""
        return (self.helical_slices or helix.slices) if (helix := self.helix) else self.rows // self.bin

    @property
    def volume_rows(self) -> int:
        """Requests count a volume's rows before binning. They are the detector's, unless the scan is helical."""
        return self.slices * self.bin if self.helix else self.rows

    def with_slices(self, count: int) -> "ScanSettings":
        """Those of a re-run that has so many."""
        if helix := self.helix:
            return replace(self, helical_slices=UNSET if count == helix.slices else count)
        return replace(self, rows=count * self.bin)

    def used_within(self, projections: range) -> Sequence[int]:
        used = self.used("projections")
        return used[bisect_left(used, projections.start) : bisect_left(used, projections.stop)]

    @functools.cached_property
    def usable(self) -> Sequence[int]:
        """The projections that are used, and those that would be if they were not blank."""
        used, blanks = self.used("projections"), self.blank_projections or ()
        return used if isinstance(used, range) else array("q", sorted({*used, *blanks}) if blanks else used)

    def band_rows(self, slices: float) -> float:
        """About how many rows are read for so many slices."""
        return self.bin * (slices + 2 * self.margin_rows)

    def lines_for(self, slices: range) -> range:
        """The binned rows that these slices are made from, as the geometry numbers them."""
        return self.geometry.rows_for(rows_for(self.own_steps, slices, self.slices), self.phase_rows)

    def with_margins(self, slices: range) -> range:
        """The detector's rows that these slices are made from. A helix needs the flats of all, to see which are lit."""
        rows = range(self.helix.rows) if self.helix else self.lines_for(slices)
        return range(self.bin * rows.start, self.bin * rows.stop)

    @property
    def sizes(self) -> Sizes:
        return Sizes(self.chosen.angles, self.columns // self.bin, self.slice_columns)

    def slices_of(self, first: int, stop: int) -> range:
        """Those whose bins hold any of these `volume_rows`."""
        if not (0 <= first < stop <= self.volume_rows and first < self.slices * self.bin):
            raise invalid(f"Cannot use rows {first} to {stop - 1}. Choose rows from 0 to {self.slices * self.bin - 1}.")
        return range(first // self.bin, min(math.ceil(stop / self.bin), self.slices))

    @functools.cached_property
    def is_full_turn(self) -> bool:
        """Blank projections count, since they are skipped as they come and must not change a slice's width."""
        if self.is_series:
            return self.first_volume.is_full_turn
        if helix := self.helix:
            return helix.seen_deg > FULL_TURN_FROM_DEG
        picked = [
            *self.used("projections"),
            *set(self._picked("projections")).intersection(self.blank_projections or ()),
        ]
        angles = self.angles_deg if len(picked) == self.angles else [self.angles_deg[index] for index in picked]
        return max(angles) - min(angles) > 180 and arc_deg(angles) > FULL_TURN_FROM_DEG

    @property
    def frames(self) -> int:
        return self.darks + self.flats + self.angles

    @property
    def row_bytes(self) -> int:
        return self.columns * PIXEL_BYTES[self.dtype]

    @property
    def frame_bytes(self) -> int:
        return self.rows * self.row_bytes

    @property
    def blocks(self) -> int:
        return math.ceil(self.rows / BLOCK_ROWS)

    def count(self, kind: FrameKind) -> int:
        return {"darks": self.darks, "flats": self.flats, "projections": self.angles}[kind]

    def frame_slots(self) -> Iterator[str]:
        """Every frame's slot, in the order that the engine needs them. A frame's place here is its *position*."""
        counts = {kind: self.count(kind) for kind in FRAME_KINDS}
        return itertools.chain(*(_slots(kind, 1 << count.bit_length())[:count] for kind, count in counts.items()))

    def frame_slot(self, kind: str, index: int) -> str:
        """Checks what a client asked for."""
        if kind not in FRAME_KINDS:
            raise invalid(f"A frame is one of {', '.join(FRAME_KINDS)}, not {kind[:40]!r}.")
        if not 0 <= index < self.count(kind):
            raise invalid(f"The scan declared {self.count(kind)} {kind}, counted from 0, so {index} is out of range.")
        return slot(kind, index)

    def position(self, kind: FrameKind, index: int) -> int:
        return index + {"darks": 0, "flats": self.darks, "projections": self.darks + self.flats}[kind]


def _check_series(series: ScanSettings) -> None:
    """While it is being made. It fills in the defaults too."""
    if lacking := [name for name in SERIES_NEEDS if getattr(series, name) is UNSET]:
        raise invalid(f"A series needs {', '.join(SERIES_NEEDS)}. This one lacks {', '.join(lacking)}.")
    if series.angles_deg:
        raise invalid("Give either angles_deg, for one volume, or angle_step_deg and the rest, for a series.")
    if series.turn is not None or any(getattr(series, name) for name in NOT_FOR_SERIES):
        raise invalid(f"A series takes none of turn, {', '.join(NOT_FOR_SERIES)}.")
    if isinstance(series.shifts_px, Sized) and len(series.shifts_px):
        raise invalid("A series takes no shifts_px, since its projections are not counted. Leave out that, or window.")
    if series.helical_rows_per_turn:
        raise invalid("A series takes no helical_rows_per_turn, which makes one volume. Leave out that, or window.")
    require_within("angle_start_deg", series.angle_start_deg or 0, -1e5, 1e5)
    require_within("The size of angle_step_deg", abs(series.angle_step_deg or 0), 1e-6, 360)
    require_within("max_projections", series.max_projections or 0, 1, MAX_PROJECTIONS)
    require_within("window", series.window or 0, 1, min(MAX_ANGLES, series.angles))
    if series.stride is UNSET:
        force_setattr(series, "stride", series.window)
    require_within("stride", series.stride or 0, 1, MAX_PROJECTIONS)
    require_within("first_projection", series.first_projection or 0, 0, series.angles - (series.window or 0))
    require_within("volumes", 1 if series.volumes is UNSET else series.volumes, 1, MAX_PROJECTIONS)
    require_within("earlier_projections", series.earlier_projections or 0, 0, MAX_PROJECTIONS)
    force_setattr(series, "absent_projections", absent := tuple(sorted({*(series.absent_projections or ())})))
    for index in (*absent[:1], *absent[-1:]):
        require_within("Each of absent_projections", index, 0, series.angles - 1)
    for name in ("first_projection", "earlier_projections", "absent_projections"):
        force_setattr(series, name, getattr(series, name) or UNSET)
    for name in ("center_guess", "remove_rings", "skip_darks", "skip_flats", *CORRECTIONS):  # That tidies the rest.
        force_setattr(series, name, getattr(series.first_volume, name))


def _first_volume_of(series: ScanSettings) -> ScanSettings:
    """No volume is summed before the centre is known, so no guess shows in its bytes."""
    guess = series.center_guess if series.center is None else UNSET
    angles = _angles_from(_start_deg(series, 0), series)
    return replace(series, angles_deg=angles, center_guess=guess, **dict.fromkeys(SERIES_FIELDS, UNSET))


def _volume_of(series: ScanSettings, number: int) -> ScanSettings:
    whole = _later_volume_of(series, number) if number else series.first_volume
    if absent := counted_within(series.absent_projections or (), series.windowing.projections_of(number)):
        notes = (*whole.notes, f"Counting from 0, these projections never came: {runs(absent)}.")
        for changes in ({"notes": notes}, {}):  # There may be no room for a note.
            with contextlib.suppress(Problem):  # With too few left, the engine warns of no beam.
                return replace(whole, skip_projections=absent, blank_projections=absent, **changes)
    return whole


def _later_volume_of(series: ScanSettings, number: int) -> ScanSettings:
    first, start_deg = series.first_volume, _start_deg(series, number)
    if start_deg == first.angles_deg[0]:
        return first
    return replace(first, angles_deg=_angles_from(start_deg, series)).as_wide_as(first)


def _start_deg(series: ScanSettings, volume: int) -> float:
    """Whole turns are left out, so the angles keep their precision, and volumes can share the engine's tables."""
    steps = (series.earlier_projections or 0) + series.windowing.projections_of(volume).start
    turned_deg = steps * (series.angle_step_deg or 0)
    return (series.angle_start_deg or 0) + math.fmod(round(math.fmod(turned_deg, 360), 7), 360)


def _angles_from(start_deg: float, series: ScanSettings) -> tuple[float, ...]:
    step_deg = series.angle_step_deg or 0
    return tuple(start_deg + index * step_deg for index in range(series.window or 0))


def stored_turn(angles_deg: Sequence[float], turn: int | None, angles_are_new: bool) -> dict[str, Any]:
    """The changes that keep a stored scan's projections, if a pause makes its `turn` mean others today."""
    if turn is None or _plain_turn(angles_deg, turn):
        return {}
    if angles_are_new and len(turns(angles_deg)) > 1:
        raise invalid(f"With these angles, the scan's turn {turn} may be other projections. Give the turn or the pick.")
    return {"turn": None, "pick_projections": tuple(_turn(turns_across_pauses(angles_deg), turn))}


def _turn(every: list[range], turn: int) -> range:
    if turn not in range(len(every)):
        raise invalid(f"turn is {turn}, but the scan's turns are numbered from 0 to {len(every) - 1}.")
    return every[turn]


def _plain_turn(angles_deg: Sequence[float], turn: int) -> Numbers:
    """Its projections, or none if there is no such turn, or if they depend on whether pauses count."""
    own, stored = (every[turn:][: turn >= 0] for every in (turns(angles_deg), turns_across_pauses(angles_deg)))
    return tuple(*own) if own == stored else ()


def slot(kind: FrameKind | Literal["slices", "previews", "layers"], index: int) -> str:
    return f"{kind}/{index}"


@functools.cache
def _slots(kind: FrameKind, count: int) -> list[str]:
    """All scans share these strings."""
    return [slot(kind, index) for index in range(count)]


def scan_name(group: str, name: str) -> str:
    """Checks both parts and joins them as `GROUP/NAME`."""
    for part in (group, name):
        if not 0 < len(part) <= MAX_NAME_LENGTH or not part.isprintable() or part[0] == "." or set(part) & set("/\\"):
            raise invalid(
                f"{part[: MAX_NAME_LENGTH + 1]!r} cannot be a group or scan name. Use 1 to {MAX_NAME_LENGTH} printable "
                "characters, with no slash or backslash and no dot at the start."
            )
    return f"{group}/{name}"


def volume_name(series: str, volume: int | Literal["latest"]) -> str:
    """The client takes this in place of a scan's name, wherever it reads slices, previews or a status."""
    return f"{series}/volumes/{volume}"


def series_name(name: str) -> str:
    """That of a volume's series. Any other name stays as it is."""
    return "/".join(name.split("/")[:2])


def group_of(name: str) -> str:
    return name.partition("/")[0]


def name_if_taken(name: str, scan_id: str) -> str:
    """The one under which a rebuild brings a scan back, if another has its name by then."""
    group, _, own = name.partition("/")
    return f"{group}/{own[: MAX_NAME_LENGTH - len(scan_id) - 1]}~{scan_id}"
