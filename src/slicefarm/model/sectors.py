"""Which scans are summed in sectors. That follows from the recipe alone. See engine/README.md."""

import functools
import itertools
import math
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.model.engines import AsIn08, AsIn10
from slicefarm.model.scan import LEAST_COLUMNS as LEAST_COLUMNS
from slicefarm.model.scan import ScanSettings
from slicefarm.model.wedges import arc_deg

LEAST_ANGLES, LEAST_TOLERANCE = 128, 5e-5
"""A finer tolerance is lost in single precision."""
LEAST_FLATS = 2
"""Late corrections go by the noise. It takes so many opening flats to tell that from a sample's fine grain."""
MOST_PASSES = 4.5
"""Cells are finished only in the last pass over their direction, and that pass must be long enough to return them."""
MOST_SHIFT = 0.025
"""Of a slice's width: how far the centre may turn out to be from the one that was assumed."""
CENTRED_WITHIN = 0.02
"""Of the width, from the middle. What a full turn sees only once is then the slice's outermost rim."""
OVERLAP_FROM_ARC_DEG = 190
HARMLESS_GAP_DEG = 5
"""In a turn with no wider gap, every projection has an opposite."""
MOST_OVERRUN = 0.02
"""A steady turn may end this share short of a half or a whole turn, or beyond it."""
_STEADY_STEPS = 1 / 3, 2.5
"""Its steps are between these shares of their mean."""
BUNDLE = 16
"""So many rows are summed side by side, as in native/sectors.h. Fewer cost more for each."""
SECTORS_FACTOR = 1.5
"""About the bytes of a slice's sectors, over those of its whole pixels."""
LAST_PART = 0.27
"""What is usually left to send of a row that has early parts, as a share of its pixels' bytes."""


def least_columns(settings: ScanSettings) -> float:
    """From this width on, the scan counts as wide."""
    return math.inf if isinstance(settings, AsIn08) else LEAST_COLUMNS


def in_sectors(settings: ScanSettings) -> bool:
    """Such a scan can be summed without its centre and its `late_flats`. A centre far from the guess means new sums."""
    if settings.has_late_steps:
        return False
    if settings.measured_angles and (settings.turn is not None or not _about(settings).is_steady):
        return False  # Not until they have all come.
    if settings.columns // settings.bin < least_columns(settings) or settings.rms_tolerance < LEAST_TOLERANCE:
        return False
    if _about(settings).fewest < LEAST_ANGLES or (settings.ring_strength or 1) > 1:
        return False
    if (guess := assumed_center(settings)) is None and passes(settings) > MOST_PASSES:
        return False
    flats, closing = settings.chosen.flats, settings.chosen.closing_flats or 0
    if (flats - closing or flats) < LEAST_FLATS and (guess is not None or settings.remove_rings or 0 < closing < flats):
        return False
    if guess is not None:
        return can_shift(settings, guess if settings.center is None else settings.center)
    can_be_one_sided = _about(settings).is_round and not isinstance(settings, AsIn10)
    return can_be_one_sided or not is_off_middle(settings, settings.center)


def is_off_middle(settings: ScanSettings, center: float | None) -> bool:
    """Whether, about this centre, some rays are seen from both sides and others from only one."""
    is_off = center is not None and abs(center - (settings.columns - 1) / 2) > CENTRED_WITHIN * settings.columns
    return is_off and has_opposite_views(settings)


def in_order(angles_deg: tuple[float, ...]) -> bool:
    """Other angles, such as golden ones, finish no cell early. Sectors then only spare them the wait for a centre."""
    return _about_angles(angles_deg).passes <= MOST_PASSES


@functools.lru_cache(64)
def half_turns(angles_deg: tuple[float, ...]) -> int:
    """1 or 2 if the angles turn steadily, and negative if that is backwards. Otherwise 0."""
    if len(angles_deg) < LEAST_ANGLES:
        return 0
    step = (angles_deg[-1] - angles_deg[0]) / (len(angles_deg) - 1)
    count = round((travel_deg := step * (len(angles_deg) - 0.5)) / 180)
    if abs(count) not in (1, 2) or abs(travel_deg - 180 * count) > MOST_OVERRUN * 180 * abs(count) + abs(step) / 2:
        return 0
    shares = [(b - a) / step for a, b in itertools.pairwise(angles_deg)]
    return count if _STEADY_STEPS[0] <= min(shares) and max(shares) <= _STEADY_STEPS[1] else 0


def searched_first(settings: ScanSettings) -> int:
    """So many projections may be enough to find the centre. For a wide, steady turn that is not all of them."""
    is_plain = (
        not (settings.measured_angles or settings.is_series or settings.pick_projections or settings.helix)
        and settings.turn is None
    )
    kept: dict[str, int] = vars(settings)  # Skips do not count, since blank frames may yet add some.
    if "_searched_first" not in kept:
        is_turn = is_plain and settings.columns >= least_columns(settings) and abs(half_turns(settings.angles_deg)) == 2
        kept["_searched_first"] = settings.angles * 5 // 8 if is_turn else settings.angles
    return kept["_searched_first"]


def can_go_on(begun: ScanSettings, known: ScanSettings) -> bool:
    """Whether sectors that were begun without the centre or the measured angles can become the slices."""
    is_as_planned = not begun.measured_angles or len({half_turns(one.chosen.angles_deg) for one in (begun, known)}) == 1
    return is_as_planned and in_sectors(known) and assumed_center(begun) == assumed_center(known)


def has_linear_flats(settings: ScanSettings) -> bool:
    """Whether even the exact pass adds what closing flats show at the end. Narrow scans keep their earlier bytes."""
    is_wide = settings.columns // settings.bin >= least_columns(settings)
    return is_wide and not settings.paganin and (settings.ring_strength or 1) <= 1


def can_shift(settings: ScanSettings, center: float | None) -> bool:
    """Whether sums about the guess can be moved to this centre. The columns' shares of a turn cannot."""
    if center is None or (guess := _guess(settings)) is None:
        return True
    is_off = is_off_middle(settings, center) or is_off_middle(settings, guess)
    return abs(center - guess) <= MOST_SHIFT * settings.columns and not is_off


def has_opposite_views(settings: ScanSettings) -> bool:
    return _about(settings).has_opposite_views


def has_dense_angles(settings: ScanSettings) -> bool:
    """A direction for each column. With fewer, even coarse detail leaves streaks, which a narrow kernel would wrap."""
    return settings.chosen.angles >= (1 + has_opposite_views(settings)) * (settings.columns // settings.bin)


def passes(settings: ScanSettings) -> float:
    return _about(settings).passes


def is_corrected_late(settings: ScanSettings) -> bool:
    """Some of its rows may then turn out to need a second pass over the frames."""
    is_late = assumed_center(settings) is not None or settings.remove_rings
    return bool(late_flats(settings)) or (is_late and in_sectors(settings))


def assumed_center(settings: ScanSettings) -> float | None:
    """The centre that sectors are summed about, if that is not the true one. They do without a guess that is no use."""
    return _guess(settings) if isinstance(settings, AsIn10) or can_shift(settings, settings.center) else None


def _guess(settings: ScanSettings) -> float | None:
    if settings.center_guess is not UNSET:
        return settings.center_guess
    return (settings.columns - 1) / 2 if settings.center is None else None


def with_found_center(settings: ScanSettings, center: float | None) -> ScanSettings:
    """The recipe keeps what was assumed until the search, since the slices' last bits depend on it."""
    is_assumed = center is not None and settings.columns >= least_columns(settings)
    return replace(settings, center=center, center_guess=_guess(settings) if is_assumed else settings.center_guess)


def as_summed(settings: ScanSettings) -> ScanSettings:
    """With the width of its sums. Until its centre is found, sectors assume that a full turn is centred."""
    is_assumed = not settings.knows_slice_columns and in_sectors(settings)
    return replace(settings, slice_width=settings.columns) if is_assumed else settings


def late_flats(settings: ScanSettings) -> int:
    """So many of the last flats are needed only to close a slice. Of the corrections, only a lens allows that."""
    needs_all = settings.steps or settings.holds_sinograms or settings.needs_own_flats
    if settings.corrections and (needs_all or not has_linear_flats(settings)):
        return 0
    has_both = 0 < (settings.chosen.closing_flats or 0) < settings.chosen.flats
    return (settings.closing_flats or 0) if has_both and (has_linear_flats(settings) or in_sectors(settings)) else 0


class _About(NamedTuple):
    passes: float
    """How often the angles pass over each direction."""
    has_opposite_views: bool
    is_steady: bool
    is_round: bool
    """They go all round, with no gap."""
    fewest: int
    """Projections in any slice."""


def _about(settings: ScanSettings) -> _About:
    """It is kept as a cached property would be, since even hashing the angles is too slow for the scheduler."""
    kept: dict[str, _About] = vars(settings)
    if "_about" not in kept and (helix := settings.helix):  # What holds for all its storeys.
        fewest, has_opposites = (
            int(helix.windows.among(settings.used("projections")).lengths.min()),
            helix.seen_deg > 180,
        )
        kept["_about"] = _About(helix.seen_deg / 180, has_opposites, False, False, fewest)
    return kept.get("_about") or kept.setdefault("_about", _about_angles(settings.chosen.angles_deg))


@functools.lru_cache(64)
def _about_angles(angles_deg: tuple[float, ...]) -> _About:
    is_round = (arc := arc_deg(angles_deg)) >= 360 - HARMLESS_GAP_DEG
    if count := abs(half_turns(angles_deg)):
        return _About(count, count > 1, True, is_round, len(angles_deg))
    travel_deg = math.fsum(abs((b - a + 90) % 180 - 90) for a, b in itertools.pairwise(angles_deg))
    return _About(travel_deg / 180, arc >= OVERLAP_FROM_ARC_DEG, False, is_round, len(angles_deg))
