"""The recipe: how frames become slices.

A setting is declared here and nowhere else. That makes it a field of a scan's settings and of a re-run, a flag of the
commands that reconstruct, and a part of what is recorded with results and exported frames.
"""

import difflib
import re
from collections.abc import Collection, Iterable, Mapping
from typing import TYPE_CHECKING, Annotated, Any, Literal, NamedTuple, cast, get_args

import msgspec

from slicefarm.model.errors import invalid
from slicefarm.model.lens import Lens
from slicefarm.model.shifts import Shifts
from slicefarm.model.steps import MOST_STEPS, Step, at_stage

FilterName = Literal["ramlak", "shepp", "hann", "parzen"]

USUAL_TOLERANCE = 1e-4
"""A scan without a `tolerance` is rounded as with this one, unless its noise allows more."""
RECIPE, FRAMES = "How to reconstruct", "Which frames to use, counted from 0"


class About(NamedTuple):
    """What a setting's type does not say."""

    help: str
    within: tuple[float, float] | None = None
    off: str = ""
    """The flag that turns a switch off, or the word for an empty list."""
    metavar: str | None = None
    panel: str = RECIPE

    def allows(self, value: float) -> bool:
        return not self.within or self.within[0] <= value <= self.within[1]


Numbers = tuple[int, ...]


class Processing(msgspec.Struct, frozen=True, kw_only=True):
    center: Annotated[float | None, About("The rotation axis, as a column. The middle of column k is k.")] = None
    """Without one, the centre is searched for once every frame is there."""
    center_guess: Annotated[
        float | None, About("Roughly where the axis is, if it is far from the middle. It is still searched for.")
    ] = None
    """A large scan is summed about this, or else the middle, until the search ends. The recipe then keeps it."""
    tilt_deg: Annotated[
        float, About("Corrects an axis that is tilted so far, as the report gives it. Usually 0.", (-10, 10))
    ] = 0.0
    """It cut a phantom's error from 0.21 to 0.03 at 5 degrees. It is off because tasks must fetch margins, and a wrong
    value blurs. Turn it on when the report finds a tilt. See journal/binning-and-tilt.md."""
    shifts_px: Annotated[
        tuple[tuple[float, float], ...] | None,
        About("How far each projection's picture has moved: in columns, and in rows.", off="none", metavar="FILE"),
    ] = None
    distortion: Annotated[
        Lens | tuple[()] | None, About("A lens's radial distortion, as Discorpy saves it.", off="none", metavar="FILE")
    ] = None
    """These two cut a phantom's error from 0.4 and 0.2 to 0.1. Give them if you have them. See journal/geometry.md."""
    helical_rows_per_turn: Annotated[
        float | None,
        About("The picture moves so far towards higher rows in each 360 degrees. 0 is none.", (-1e5, 1e5), metavar="R"),
    ] = None
    """Give it for a helical scan, unless its file records it. See journal/helix.md."""
    bin: Annotated[int, About("Join so many rows and columns into one, for a quick trial. Usually 1.", (1, 8))] = 1
    """At 2, the sums take a third of the time and slices an eighth of the room. It is off because it loses detail. Turn
    it on for trials, and for noisy scans. See journal/binning-and-tilt.md."""
    filter: Annotated[FilterName, About("The ramp filter's window. Usually shepp.")] = "shepp"
    sharp: Annotated[
        bool, About("Keep the finest detail, as gridrec does, with more noise and ringing. Usually off.", off="--soft")
    ] = False
    """It doubles the response at 0.4 cycles a pixel. It is off because it adds 36% of noise and a tenth of packed size.
    Turn it on for details of two or three pixels in data with little noise. See journal/half-acquisition.md."""
    remove_rings: Annotated[bool, About("Ring removal. Usually off.", off="--keep-rings")] = False
    """With gains off by 1%, it cuts the error from 0.18 to 0.05. It is off because it doubles a slice's computing, and
    can change true rings about the axis. Turn it on when slices show rings. See journal/rings.md."""
    ring_strength: Annotated[
        float | None, About("Ring removal, up to 8. Over 1, it also takes wide, partial and dead stripes.", (1, 8))
    ] = None
    """It turns `remove_rings` on, which alone means 1. At 3 it leaves a quarter of the tooth's wide rings. It is off
    because it computes more and can change a centred sample. Turn it on if rings are left. See journal/rings.md."""
    ring_method: Annotated[
        Literal["average", "sorting"] | None,
        About("Ring removal. Sorting also takes stripes that change with the brightness. Usually average."),
    ] = None
    """It turns `remove_rings` on. For columns with a wrong gain curve, sorting cuts the error from 0.23 to 0.08. It is
    off because no sum can begin before the last frame. Turn it on if rings are left. See journal/steps.md."""
    remove_zingers: Annotated[
        bool, About("Take out bright spots of single projections. Usually off.", off="--keep-zingers")
    ] = False
    """It takes nine tenths of their streaks or more. It is off because it computes more, and may dim a crack that is
    edge-on in one projection. Turn it on when slices show thin, straight lines. See journal/zingers-and-flats.md."""
    tolerance: Annotated[
        float | None,
        About("Rounding may change a slice by this share of its RMS; 0 is none. Usually it follows the noise.", (0, 1)),
    ] = None
    """docs/engine.md has the bounds."""
    slice_width: Annotated[
        int | None, About("A slice's side, from the detector's width to twice that. Usually what the turn shows.")
    ] = None
    pixel_size_um: Annotated[float | None, About("A pixel's size at the sample.", (1e-6, 1e6))] = None
    paganin: Annotated[
        float | None, About("Phase retrieval, with this delta/beta. 0 is none.", (0, 1e6), metavar="DELTA_BETA")
    ] = None
    energy_kev: Annotated[float | None, About("The beam's energy, for phase retrieval.", (0.01, 1e4))] = None
    distance_mm: Annotated[
        float | None, About("From the sample to the detector, for phase retrieval.", (1e-6, 1e6))
    ] = None
    beam_hardening: Annotated[
        tuple[float, ...] | None,
        About("Each line integral p becomes C1 p + C2 p^2 + ...", off="none", metavar="C1,C2,..."),
    ] = None
    """It cut a phantom's error from 0.99 to 0.09. Turn it on with a calibration of your beam. See journal/steps.md."""
    steps: Annotated[
        tuple[Step | str, ...] | None,
        About("A step that the operator has installed. Repeat for more.", off="none", metavar="NAME[:KEY=VALUE,...]"),
    ] = None
    """They become `Step`s, which `own_steps` gives."""

    closing_flats: Annotated[
        int | None,
        About("So many of the flats came last. Interpolate from the others to them.", (0, 500), panel=FRAMES),
    ] = None
    """It follows a beam whose stripes move. It is off because it doubles the computing after the closing flats. Turn it
    on if the two series differ. See journal/zingers-and-flats.md."""
    skip_darks: Annotated[Numbers, About("Do without these darks.", off="none", panel=FRAMES)] = ()
    skip_flats: Annotated[Numbers, About("Do without these flats.", off="none", panel=FRAMES)] = ()
    skip_projections: Annotated[Numbers, About("Do without these projections.", off="none", panel=FRAMES)] = ()
    """Skipped frames are sent and kept, but not used."""
    pick_projections: Annotated[Numbers, About("Use only these projections.", off="all", panel=FRAMES)] = ()
    turn: Annotated[int | None, About("Use only this turn of a time series.", panel=FRAMES)] = None
    keep_bad_frames: Annotated[
        bool, About("Usually bad frames are left out.", off="--leave-out-bad-frames", panel=FRAMES)
    ] = False
    """It keeps good frames that were misjudged. It is off because one lit dark in 20 raised the error from 0.03 to
    0.66. Turn it on if the warnings name frames that you know to be good. See journal/bad-frames.md."""

    def check_processing(self) -> None:
        if self.ring_strength or self.ring_method:
            msgspec.structs.force_setattr(self, "remove_rings", True)
        for name, (_, about) in SETTINGS.items():
            if about.within and (value := getattr(self, name)) not in (None, msgspec.UNSET):
                require_within(name, value, *about.within)
        if self.ring_method == "average":
            msgspec.structs.force_setattr(self, "ring_method", None)
        take_corrections(self)
        for name in CORRECTIONS:  # Unset ones are left out of answers and records, so earlier releases can read those.
            msgspec.structs.force_setattr(self, name, getattr(self, name) or msgspec.UNSET)

    @property
    def own_steps(self) -> tuple[Step, ...]:
        return cast("tuple[Step, ...]", self.steps or ())

    @property
    def lens(self) -> Lens | None:
        return self.distortion or None

    @property
    def is_mapped(self) -> bool:
        """Its slices' lines do not keep to the detector's pixels."""
        return bool(self.shifts_px or self.distortion or self.helical_rows_per_turn)

    @property
    def corrections(self) -> list[str]:
        """The names of those that are asked for. With any, the frames pass through engine/steps."""
        return [name for name in CORRECTIONS if getattr(self, name)]

    @property
    def is_wide(self) -> bool:
        """Other scans are quick anyway."""
        return False

    @property
    def needs_own_flats(self) -> bool:
        """What a flat does to a projection cannot be made up for behind a sample's moves, or behind a polynomial."""
        return bool(self.shifts_px or self.helical_rows_per_turn or self.beam_hardening)

    @property
    def can_steady_stripes(self) -> bool:
        """Halfway through the scan, only a centre that was given can tell them from true rings."""
        return self.center is not None and not isinstance(self.center_guess, float | int)

    @property
    def removes_rings_first(self) -> bool:
        """In front of the other corrections, and not in the sum behind them."""
        can_wait = self.is_wide and (self.ring_strength or 1) <= 1 and self.can_steady_stripes
        is_needed = (self.shifts_px and not can_wait) or (self.paganin and self.corrections)
        return bool(self.ring_method or (self.remove_rings and is_needed))

    @property
    def steadies_stripes(self) -> bool:
        """For the sum to remove them. It begins halfway through the scan."""
        return bool(self.remove_rings and self.shifts_px) and not self.removes_rings_first

    @property
    def holds_sinograms(self) -> bool:
        """So nothing is summed before the last projection."""
        return self.removes_rings_first or bool(self.steps and at_stage(self.own_steps, "sinogram"))

    @property
    def has_late_steps(self) -> bool:
        """So no part of a slice is known before the last projection."""
        return self.holds_sinograms or bool(self.steps and at_stage(self.own_steps, "slice"))


SETTINGS: dict[str, tuple[Any, About]] = {name: get_args(kind) for name, kind in Processing.__annotations__.items()}
"""The type of each, and what else is known of it."""
QUANTITIES = [name for name, (kind, _) in SETTINGS.items() if kind in (float, float | None) and name != "center_guess"]
"""The settings that are real numbers."""
CORRECTIONS = ("shifts_px", "distortion", "helical_rows_per_turn", "ring_method", "beam_hardening", "steps")
_MOST_COEFFICIENTS = 10
COUNTING = {"flats": ("skip_flats", "closing_flats"), "darks": ("skip_darks",)}
"""The settings that count one kind of frame, and so mean nothing once other frames take its place."""

if TYPE_CHECKING:
    Changes = Processing
else:
    Changes = msgspec.defstruct(
        "Changes", [(name, kind | None, None) for name, (kind, _) in SETTINGS.items()], frozen=True, kw_only=True
    )
    """The same settings, of which each may be None, to leave it as it was."""


def drop_repeats(settings: Changes) -> None:
    """From the lists of frames, as soon as they are decoded. No list that is kept is then longer than its scan."""
    for name, (kind, _) in SETTINGS.items():
        if kind == Numbers and (numbers := getattr(settings, name)) is not None:
            msgspec.structs.force_setattr(settings, name, tuple(dict.fromkeys(numbers)))


def can_be_swept(name: str) -> bool:
    return name in QUANTITIES or bool(re.fullmatch(r"beam_hardening\.[1-9]|steps\.[\w.-]{1,100}\.[\w-]{1,100}", name))


def with_number(settings: Processing, name: str, number: float) -> dict[str, Any]:
    """The changes that give it to a setting, or to a place within one. The name `can_be_swept`."""
    setting, _, place = name.partition(".")
    if setting == "beam_hardening":
        factors = dict(enumerate(settings.beam_hardening or (1.0,), 1)) | {int(place): number}
        return {setting: tuple(factors.get(power, 0.0) for power in range(1, max(factors) + 1))}
    if setting != "steps":
        return {name: number}
    own, _, key = place.rpartition(".")
    if len(steps := [step for step in settings.own_steps if step.name == own]) != 1 or key not in steps[0].values:
        raise invalid(f"To sweep {name}, the scan needs the step {own} just once, and with some value for {key}.")
    is_whole = isinstance(steps[0].values[key], int) and float(number).is_integer()
    changed = msgspec.structs.replace(steps[0], values=steps[0].values | {key: int(number) if is_whole else number})
    return {setting: tuple(changed if step.name == own else step for step in settings.own_steps)}


def take_corrections(settings: Changes) -> None:
    """Checks them. A program may give any sequences, and steps as text."""
    if isinstance(lens := settings.distortion, Mapping | Lens):
        fields = lens if isinstance(lens, Mapping) else msgspec.structs.asdict(lens)
        msgspec.structs.force_setattr(settings, "distortion", Lens(**fields))
    if isinstance(shifts := settings.shifts_px, Iterable):
        msgspec.structs.force_setattr(settings, "shifts_px", Shifts.of(shifts))
    if settings.steps:
        if isinstance(settings.steps, str):
            raise invalid(f"steps is a list, such as [{settings.steps[:100]!r}].")
        require_within("The number of steps", len(settings.steps), 1, MOST_STEPS)
        msgspec.structs.force_setattr(settings, "steps", tuple(map(Step.of, settings.steps)))
    if isinstance(given := settings.beam_hardening, Iterable) and (factors := tuple(map(float, given))):
        require_within("The number of coefficients in beam_hardening", len(factors), 1, _MOST_COEFFICIENTS)
        for factor in factors:
            require_within("A coefficient of beam_hardening", factor, -1e6, 1e6)
        if not any(factors):
            raise invalid("beam_hardening has only zeros, which would leave nothing of the sample. 1 changes nothing.")
        msgspec.structs.force_setattr(settings, "beam_hardening", factors)


def given(settings: Changes) -> dict[str, Any]:
    return {
        name: value
        for name in SETTINGS
        if (value := getattr(settings, name)) is not None and value is not msgspec.UNSET
    }


def merged(earlier: Mapping[str, Any], later: Mapping[str, Any]) -> dict[str, Any]:
    """A turn and picked projections replace each other. Keeping rings drops how they go, and a centre its guess."""
    replaced: dict[str, Any] = dict.fromkeys(("ring_strength", "ring_method") * (later.get("remove_rings") is False))
    replaced |= {"turn": None, "pick_projections": ()} if later.keys() & {"turn", "pick_projections"} else {}
    replaced |= {"center_guess": None} if later.get("center") is not None else {}
    return {**earlier, **replaced, **later}


def share_of_rms(tolerance: float | msgspec.UnsetType | None) -> float:
    """By which rounding may change a slice, whatever its noise."""
    return USUAL_TOLERANCE if tolerance is None or tolerance is msgspec.UNSET else tolerance


def require_known(names: Iterable[str], known: Collection[str], where: str) -> None:
    for name in (name for name in names if name not in known):
        nearest = difflib.get_close_matches(name[:80].lower(), known, 1, 0)[0]
        raise invalid(f"{where} has {name[:80]!r}, which is no setting. The nearest is {nearest}.")


def require_within(what: str, value: float, low: float, high: float) -> None:
    if not low <= value <= high:  # Also refuses NaN.
        raise invalid(f"{what} is {value}, but must be from {low:g} to {high:g}.")
