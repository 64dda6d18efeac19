"""Reads a few projections in blocks of rows over the detector's height, and matches their opposite views.

A full turn whose halves may overlap only a little is searched again, from many more directions.
A wide one is first searched soon after its first half, so that its centre is known while it runs.
Where a half turn stops short, the views have to be extrapolated. The centre of mass then decides, if it can.
Answers that the turning part of the views contradicts are dropped. One that details do not bear out is doubted.
"""

import functools
import math
import statistics
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.engine.angles import cos_sin
from slicefarm.engine.bad_projections import verdicts_on
from slicefarm.engine.center.detail import tested
from slicefarm.engine.center.helical import level_views
from slicefarm.engine.center.looks import bad_frames, has_opaque_part, looks_of, may_be_blocked, probes, tamed
from slicefarm.engine.center.mass import mass_match
from slicefarm.engine.center.matching import BORNE_OUT, ROW_EVIDENCE, Facing, least_blur
from slicefarm.engine.center.mirror import Match
from slicefarm.engine.center.outline import by_outline
from slicefarm.engine.center.review import Other, Review
from slicefarm.engine.center.sharpness import MOST_PROJECTIONS, sharpest
from slicefarm.engine.center.verdict import SURE_WITHIN, found, no_verdict, rival_of, uncontradicted, verdict
from slicefarm.engine.center.views import Opposites, meeting_directions
from slicefarm.engine.chosen import ReadBand, reading_chosen
from slicefarm.engine.flat_field import SHADED, FlatField, flat_field, least_beam, no_references
from slicefarm.engine.full_turn import check_axis, is_stitched, refuse_if_full_turn
from slicefarm.engine.medians import middle, running_median, scatter
from slicefarm.engine.opening import longest_run
from slicefarm.engine.steps.moving import reading_unmoved
from slicefarm.engine.verdicts import GOOD
from slicefarm.model.engines import AsIn09, AsIn10
from slicefarm.model.recipe import CenterSearch
from slicefarm.model.scan import BLOCK_ROWS, FrameKind, ScanSettings
from slicefarm.model.sectors import CENTRED_WITHIN, late_flats, searched_first

FIRST_BLOCKS, MORE_BLOCKS, ENOUGH_ROWS = 16, (24, 18), 3
"""More blocks are read only if too few rows of the first show anything. A full turn reads its first ones twice."""
FEW_BLOCKS, AGREEING = 5, 0.3
"""So many of the first are enough, if each plainly shows the same centre, to within so many columns.
The outer two and the middle one are, if they agree three times as closely."""
READERS = 3 * FEW_BLOCKS
MOST_RESTARTS, EXACT_RESTARTS = 5, 3
MOST_EXPOSURES: dict[FrameKind, int] = {"darks": 5, "flats": 10}
FRAMES_IN_A_VIEW, MOST_FRAMES = (2, 8, 32), 96
JUDGED_AT_ONCE = 512
FEW_DIRECTIONS, MANY_DIRECTIONS = 4, 48
JOINT_EVIDENCE, AMPLE_EVIDENCE = 11, 200
WIDEST_GAP_DEG, WIDEST_WEIGHED_GAP_DEG = 30, 80
USUAL_GAP_STEPS, WEIGHED_FRAMES = 1.5, 32
DRAWN_ASIDE = 0.6
"""In columns."""
NEAR_EDGE = 0.15
"""Of the width."""
LOPSIDED = 0.05
"""In ln T: the least difference between the detector's two edges that is taken for a sample."""


class _Row(NamedTuple):
    """Some neighbouring rows, averaged against noise."""

    facing: Facing
    beam: float
    by_mass: Match | None
    looks: np.ndarray


def find_center(settings: ScanSettings, read_band: ReadBand) -> CenterSearch:
    """`read_band(kind, frames, rows)` gives (frame, row, column). It is called from several threads at once, with
    ascending frames that need not be consecutive. Refuses a half acquisition whose halves show no overlap."""
    if settings.helix:
        return _in_a_helix(settings, read_band)
    read_band = reading_unmoved(settings, _reading_exposures_once(read_band))
    count = searched_first(settings)
    early, stands = _early(settings, read_band, count) if count < settings.angles else (None, False)
    if early and stands:
        return early
    settings, read_band = settings.chosen, reading_chosen(settings, read_band)
    if not early:
        return _in_whole_scan(settings, read_band)
    if other := _reviewed(settings, read_band, early, is_doubted=False):
        early = _overruled(early, other.center) if other.wins else _with_rival(early, other.center)
    check_axis(settings, early.center)
    return early


def _in_a_helix(settings: ScanSettings, read_band: ReadBand) -> CenterSearch:
    """The first answer that is sure. Failing that, the first of those with the most rows behind them."""
    doubted = list[CenterSearch]()
    for view in level_views(settings, read_band):
        if not (search := find_center(*view)).doubt:
            return search
        doubted.append(search)
    nothing = no_verdict(settings.columns, "too many projections are skipped")
    return max(doubted, key=lambda search: len(search.by_row), default=nothing)


def _overruled(search: CenterSearch, center: float) -> CenterSearch:
    return found(center, f"a closer look gives it, and the boldest details suggest {search.center:.1f}")


def _with_rival(search: CenterSearch, rival: float) -> CenterSearch:
    reason = f"opposite views also match about column {rival:.1f}, as they may if the sample repeats itself"
    return found(search.center, reason, search.spread, search.by_row)


def _in_whole_scan(settings: ScanSettings, read_band: ReadBand) -> CenterSearch:
    search, lopsided, rival, is_settled = _search(settings, read_band, FEW_DIRECTIONS)
    if settings.is_full_turn and (lopsided or rival is not None or is_stitched(settings, search.center)):
        search, lopsided, rival, is_settled = _search(settings, read_band, MANY_DIRECTIONS)
    elif rival is not None or (search.doubt and not (is_settled or isinstance(settings, AsIn10))):
        # With air on both sides of the sample, its centre of mass can tell. If not, slices may.
        by_mass, _, rival, _ = _search(settings, read_band, FEW_DIRECTIONS, weigh=True)
        if rival is None and (search.doubt or abs(by_mass.center - search.center) > SURE_WITHIN):
            search = by_mass
        elif rival is not None and search.by_row and (center := _by_slices(settings, read_band, search)):
            search, rival = found(center, None), search.center
    is_doubted = bool(search.doubt) or rival is not None
    other = None if is_settled else _reviewed(settings, read_band, search, is_doubted)
    if other and other.wins:
        search, rival = _overruled(search, other.center), None
    elif other:
        rival = other.center
    check_axis(settings, search.center)
    on_that_side = is_stitched(settings, search.center) and lopsided * (2 * search.center - settings.columns) > 0
    if lopsided and not on_that_side and (search.doubt or not search.by_row):
        refuse_if_full_turn(settings, "at every angle the sample runs off one side of the detector only")
    if rival is not None and (search.by_row or not search.doubt):
        return _with_rival(search, rival)
    if not (search.doubt or settings.is_full_turn or NEAR_EDGE < search.center / settings.columns < 1 - NEAR_EDGE):
        reason = "it is so near the edge that the two ends of half a turn may match there by chance"
        return found(search.center, reason, search.spread, search.by_row)
    return search


def _reading_exposures_once(read_band: ReadBand) -> ReadBand:
    once = functools.cache(lambda kind, frames, rows: read_band(kind, list(frames), rows))
    return lambda kind, frames, rows: (
        read_band(kind, frames, rows) if kind == "projections" else once(kind, tuple(frames), rows)
    )


def _early(settings: ScanSettings, read_band: ReadBand, count: int) -> tuple[CenterSearch | None, bool]:
    """The centre, if the first projections leave no doubt of it, and whether their review bears it out.

    Later skips change nothing."""
    skips = tuple(number for number in settings.skip_projections if number < count)
    if (
        4 * len(skips) > count
        or not (settings := replace(settings, skip_projections=skips, blank_projections=UNSET)).is_full_turn
    ):
        return None, False
    settings, read_band, count = settings.chosen, reading_chosen(settings, read_band), count - len(skips)
    for directions in (FEW_DIRECTIONS, MANY_DIRECTIONS):
        search, lopsided, rival, _ = _search(settings, read_band, directions, count=count)
        if not (lopsided or rival is not None or is_stitched(settings, search.center)):
            break
    is_off = abs(search.center - (settings.columns - 1) / 2) > CENTRED_WITHIN * settings.columns
    if search.doubt or rival is not None or not search.by_row:
        return None, False
    if not is_off and (lopsided or isinstance(settings, AsIn10)):
        return None, False
    if _reviewed(settings, read_band, search, False, count):
        return search if is_off else None, False
    check_axis(settings, search.center)
    return search, True


def _search(
    settings: ScanSettings,
    read_band: ReadBand,
    most_directions: int,
    restarts: int = 0,
    weigh: bool = False,
    count: int = 0,
    tame: bool = False,
) -> tuple[CenterSearch, int, float | None, bool]:
    """Also gives the side that the sample runs off, as `_lopsidedness` does, a centre that may be right instead, and
    whether a review would be wasted: if what turns in half a turn mirrors clearly, or if many rows show nothing.

    With a `count`, it goes by only so many of the first projections.
    """
    angles_deg = settings.angles_deg[: count or None]
    directions, gap_deg = meeting_directions(angles_deg, most_directions)
    match_of = Facing.best_match if most_directions == FEW_DIRECTIONS else Facing.clearest_match
    too_short = no_verdict(settings.columns, f"the angles are {gap_deg:.0f} degrees short of half a turn")
    if gap_deg > WIDEST_WEIGHED_GAP_DEG:
        return too_short, 0, None, False
    choices = view_choices(angles_deg, directions, settings.columns)
    first = spread_over(range(settings.blocks), FIRST_BLOCKS)
    more = spread_over(
        sorted(set(range(settings.blocks)) - set(first)), 0 if count else MORE_BLOCKS[settings.is_full_turn]
    )
    seen, shifts = dict[int, _Row](), dict[int, float]()
    rows, turning, by_mass = (dict[int, Match]() for _ in range(3))
    weigh |= (is_short := gap_deg > USUAL_GAP_STEPS * 180 / settings.angles)
    weighed = spread_over(range(len(angles_deg)), WEIGHED_FRAMES * weigh)
    looks, opaque, widely = list[np.ndarray](), list[bool](), EXACT_RESTARTS <= restarts < MOST_RESTARTS
    screened = sorted(probes(len(angles_deg), widely).union(*(choice.frames for choice in choices)))
    frames = sorted({*screened, *weighed})
    by_block, by_row = dict[int, dict[int, _Row]](), dict[int, tuple[Match | None, Match | None]]()
    as_in_10 = isinstance(settings, AsIn10)
    may_jump, shaded = not (settings.keep_bad_frames or as_in_10) and longest_run(settings), dict[int, FlatField]()
    unblocked, is_a_glance = None, settings.is_full_turn and most_directions == FEW_DIRECTIONS and not as_in_10

    def read(blocks: list[int]) -> dict[int, _Row]:
        """Only the reading is shared out. Threads that computed would mostly wait for the interpreter."""
        while some := [block for block in blocks if block not in by_block][:FEW_BLOCKS]:
            wanted: list[tuple[FrameKind, list[int]]] = [*exposures_of(settings).items(), ("projections", frames)]
            bands = {block: _rows_of(settings, block) for block in some}
            coming = {
                (kind, k): readers.submit(read_band, kind, numbers, bands[k]) for kind, numbers in wanted for k in some
            }
            fields = {  # All of them first, since the last projections may still be on their way.
                k: field_of(settings, {kind: coming.pop((kind, k)).result() for kind, _ in wanted[:-1]}, bands[k])
                for k in some
            }
            for block in some:
                lines = fields[block].logarithms(coming.pop(("projections", block)).result())
                opaque.append(has_opaque_part(lines))
                if may_jump and may_be_blocked(lines):
                    shaded[block] = fields[block]
                lines = tamed(lines) if tame else lines
                by_block[block] = _averaged_rows(
                    settings, fields[block], lines, choices, screened, weighed, bands[block]
                )
        return {row: own for block in blocks for row, own in by_block[block].items()}

    def matches_of(row: int, own: _Row) -> tuple[Match | None, Match | None]:
        """Of the views, and of what turns."""
        if row not in by_row:
            usual = match_of(own.facing, ROW_EVIDENCE)
            by_row[row] = usual, own.facing.turning_match(*(usual.centers if usual else ()))
        return by_row[row]

    with ThreadPoolExecutor(READERS) as readers:
        if len(first) == FIRST_BLOCKS and (most_directions == FEW_DIRECTIONS or not as_in_10) and not weigh:
            few = spread_over(first, FEW_BLOCKS)
            for some, within in [(few[::2], AGREEING / 3), (few, AGREEING)][as_in_10:]:
                pairs = {row: matches_of(row, own) for row, own in read(some).items()}
                if _agree(settings, pairs, within) or (is_a_glance and _are_stitched(settings, pairs.values())):
                    first = some
                    break
        for blocks in (first, more):
            if len(rows | by_mass) >= ENOUGH_ROWS:
                break
            new = read(blocks)
            least = least_beam(own.beam for own in (seen | new).values())
            for row, own in ((row, own) for row, own in new.items() if own.beam >= least):
                seen[row], (usual, of_turning) = own, matches_of(row, own)
                shift = shifts[row] = _shift(settings, row)
                for matches, match in ((rows, usual), (turning, of_turning), (by_mass, own.by_mass)):
                    matches.update({row: match._replace(center=match.center - shift)} if match else {})
            looks += (own.looks for own in new.values())
            bad = bad_frames(len(angles_deg), screened, looks, widely) * (not settings.keep_bad_frames)
            is_plain = bool(bad)
            if not bad and (lit := [block for block, field in shaded.items() if field.beams().max() >= least]):
                block, may_jump = statistics.median_low(lit), False
                bad = _left_out(settings, read_band, shaded[block], block, frames, len(angles_deg))
                shaded.clear()
            if bad and restarts < MOST_RESTARTS and len(set(np.delete(settings.angles_deg, bad))) > 1:
                fewer = replace(settings, skip_projections=bad)
                how = most_directions, restarts + 1, weigh, count and max(2, count - len(bad)), tame
                unblocked = _search(fewer.chosen, reading_chosen(fewer, read_band), *how)
                if is_plain or not unblocked[0].doubt:  # Otherwise the open part of those views may show more.
                    return unblocked

    together = Facing.joined([own.facing for own in seen.values()])
    if len(turning) < min(ENOUGH_ROWS, len(seen)):  # A few may have matched by chance.
        joint = together.turning_match(verdict(list(rows.values()), rows).center if rows else None)
        turning = {settings.rows // 2: joint} if joint else {}
    slack = settings.columns / 2 * math.radians(gap_deg) / 2
    rival = rival_of((turning or rows).values())
    if rival is not None and turning and rows and rival_of(rows.values()) is None:  # It cannot overrule a clear answer.
        rival = None if uncontradicted(rows, turning, slack) else verdict(list(turning.values()), turning).center
        turning = {}
    if rows or as_in_10:  # Where no view mirrors, what turns may be a shadow on some of them.
        rows, by_mass = (
            rows and (uncontradicted(rows, turning, slack) or turning),
            uncontradicted(by_mass, turning, slack),
        )
    nothing = no_verdict(settings.columns, "no row shows a sample that looks the same from opposite sides")
    if is_weighed := 2 * len(by_mass) > len(rows):
        search = verdict(list(by_mass.values()), by_mass)
        named = any(abs(other - search.center) <= SURE_WITHIN + slack for row in rows.values() for other in row.rivals)
        disputed = rows and not named and gap_deg <= WIDEST_GAP_DEG and not uncontradicted(by_mass, rows, slack)
        rival = verdict(list(rows.values()), rows).center if disputed else None
        if not search.doubt and rival_of(by_mass.values()) is not None:
            reason = "it rests on the centre of mass, and the beam beside the sample has changed since the flats"
            search = found(search.center, reason, search.spread, search.by_row)
    elif gap_deg > WIDEST_GAP_DEG:
        return too_short, 0, None, False
    elif rows:
        search = verdict(list(rows.values()), rows, gap_deg, settings.columns)
    elif joint := match_of(together, JOINT_EVIDENCE):
        rival = rival if turning else rival_of([joint])
        search = verdict(
            list((uncontradicted({0: joint}, turning, slack) or turning).values()), rows, gap_deg, settings.columns
        )
    else:
        search = nothing
    alike = (own.facing.are_alike(search.center + shifts[row], closely=True) for row, own in seen.items())
    turns_clearly = most_directions == FEW_DIRECTIONS and any(one.correlation > BORNE_OUT for one in turning.values())
    if settings.is_full_turn and search.by_row and not (search.doubt or turns_clearly or any(alike)):
        search = found(search.center, "opposite views are hardly alike about it", search.spread, search.by_row)
    inner = None if turning or settings.is_full_turn else together.innermost_match(search.center)
    if inner and abs(inner.center - search.center) > SURE_WITHIN:
        reason = f"nothing is seen to turn, and a stripe or a tube that stands still suggests {search.center:.2f}"
        search = found(inner.center, reason)
    if not search.doubt and (reason := _drawn_aside(search.center, seen, shifts, turning)):
        search = found(search.center, reason, search.spread, search.by_row)
    is_vague = is_weighed and 3 * min(one.error for one in by_mass.values()) > SURE_WITHIN * math.sqrt(len(by_mass))
    if is_vague and not (search.doubt or isinstance(settings, AsIn09)):
        reason = "it rests on the centre of mass, which strays from its path"
        search = found(search.center, reason, search.spread, search.by_row)
    is_drawn = is_short and rows and 2 * statistics.median(one.error for one in rows.values()) > SURE_WITHIN
    if is_drawn and not (search.doubt or is_weighed or as_in_10):  # Then all rows err alike.
        reason = "the half turn stops short, and the sample shows little sharp detail above the noise"
        search = found(search.center, reason, search.spread, search.by_row)
    is_open = rival is not None and not (is_short or settings.is_full_turn)
    if is_open and (center := by_outline(together, search.center)):
        search = found(center, f"the sample's outline gives it, and its details also match about {search.center:.1f}")
    if is_open or not (search.doubt or is_weighed):
        search, other = tested(search, *_witnesses(search.center, seen, shifts, rows), is_open)
        rival = other if rival is None else rival
    if unblocked and not settings.is_full_turn:
        if not search.doubt and rival is None:
            search = found(search.center, "it rests on views that are partly blocked", search.spread, search.by_row)
        elif not _found_nothing(settings, unblocked[0]):
            return unblocked
    lopsided = _lopsidedness(together.views[choices[-1]][..., together.lit.start : together.lit.stop])
    is_clear = turns_clearly and rival is None and not (search.doubt or settings.is_full_turn or any(opaque))
    is_empty = search is nothing and len(seen) > FIRST_BLOCKS and (not turning or as_in_10)
    return search, lopsided, rival, is_clear or is_empty


def _left_out(
    settings: ScanSettings, read_band: ReadBand, field: FlatField, block: int, used: list[int], count: int
) -> tuple[int, ...]:
    """Those of the first `count` projections that most lit rows of this block leave out of their sums for a jump, if
    the search has `used` any of them. That takes all projections, so it first looks at some."""
    rows, frames = _rows_of(settings, block), list(range(count))
    some = sorted({*used, *spread_over(frames, MOST_FRAMES)})
    if not may_be_blocked(field.logarithms(read_band("projections", some, rows))):
        return ()
    pieces = (read_band("projections", frames[first:][:JUDGED_AT_ONCE], rows) for first in frames[::JUDGED_AT_ONCE])
    readings = np.concatenate([field.readings(piece) for piece in pieces])
    plain, all_rules = (verdicts_on(readings, longest) != GOOD for longest in (0, longest_run(settings)))
    lit, _ = _lit_part(field, np.arange(len(rows)))
    gone = tuple(np.flatnonzero(2 * (all_rules & ~plain)[:, lit].sum(axis=1) >= len(lit)).tolist())
    return () if set(gone).isdisjoint(used) else gone


def _witnesses(
    center: float, seen: dict[int, _Row], shifts: dict[int, float], rows: dict[int, Match]
) -> tuple[Facing, float]:
    """A few of the rows that show this centre best, side by side, and their common shift."""
    best = [row for row in sorted(rows, key=lambda row: (rows[row].error, row)) if row in seen]
    first, *others = [row for row in best if abs(rows[row].center - center) <= SURE_WITHIN] or best or list(seen)
    is_ample = best and rows[first].evidence > AMPLE_EVIDENCE * seen[first].facing.directions
    beside = [] if is_ample else [row for row in others if abs(shifts[row] - shifts[first]) <= AGREEING]
    return Facing.joined([seen[row].facing for row in [first, *beside][:FEW_BLOCKS]]), shifts[first]


@np.errstate(all="ignore")
def _by_slices(settings: ScanSettings, read_band: ReadBand, search: CenterSearch) -> float | None:
    """Another centre, if that gives a plainly sharper slice of a row that agreed with the search's."""
    row = min(search.by_row, key=lambda row: (abs(search.by_row[row] - search.center), row))
    rows = _rows_of(settings, row // BLOCK_ROWS)
    stacks = {kind: read_band(kind, numbers, rows) for kind, numbers in exposures_of(settings).items()}
    field, frames = field_of(settings, stacks, rows), spread_over(range(settings.angles), MOST_PROJECTIONS)
    beams, own = field.beams(), row - rows.start
    near = [k for k in range(len(rows)) if k == own or (abs(k - own) <= 1 and beams[k] >= beams[own] / 2)]
    lines = []
    for start in range(0, len(frames), MOST_FRAMES):
        counts = read_band("projections", frames[start : start + MOST_FRAMES], rows)
        lines.append(_mean((counts[:, k].astype(np.float32) - field.dark[k]) * field.gain[k] for k in near))
    shift, angles_deg = _shift(settings, row), [settings.angles_deg[frame] for frame in frames]
    best = sharpest(angles_deg, np.concatenate(lines), search.center + shift)
    return None if best is None else best - shift


def _reviewed(
    settings: ScanSettings, read_band: ReadBand, search: CenterSearch, is_doubted: bool, count: int = 0
) -> Other | None:
    """Another centre, if a block of rows that agreed with the search's plainly shows it all through the scan."""
    if isinstance(settings, AsIn09):
        return None
    angles_deg = settings.angles_deg[: count or None]
    by_row = search.by_row or {settings.rows // 2: search.center}
    rows = _rows_of(settings, min(by_row, key=lambda row: (abs(by_row[row] - search.center), row)) // BLOCK_ROWS)
    review = Review(angles_deg, settings.is_full_turn, isinstance(settings, AsIn10))
    field = field_of(
        settings, {kind: read_band(kind, some, rows) for kind, some in exposures_of(settings).items()}, rows
    )
    group, lit = _lit_part(field, np.arange(len(rows)))
    logarithms = field.logarithms(read_band("projections", review.frames, rows))[:, group, lit.start : lit.stop]
    shift = _shift(settings, rows.start + int(group.sum()) / len(group)) - lit.start
    lines = _mean((tamed(logarithms) if settings.is_full_turn else logarithms).transpose(1, 0, 2))
    if other := review.of(lines, search.center + shift, is_doubted):
        return other._replace(center=other.center - shift)
    return _by_outlines(settings, read_band, search, count) if has_opaque_part(logarithms) else None


def _by_outlines(settings: ScanSettings, read_band: ReadBand, first: CenterSearch, count: int) -> Other | None:
    """Another centre, if a search that ignores the inside of what is opaque is sure of it. In half a turn it wins.

    Views that lack the opaque part may pass for flats. So in a second try, every frame is kept."""
    directions = MANY_DIRECTIONS if settings.is_full_turn else FEW_DIRECTIONS
    for own in (settings, replace(settings, keep_bad_frames=True)):
        search, _, rival, _ = _search(own, read_band, directions, count=count, tame=True)
        if not search.doubt and rival is None:
            is_inner = NEAR_EDGE < search.center / settings.columns < 1 - NEAR_EDGE
            wins = _found_nothing(settings, first) or not (settings.is_full_turn or isinstance(settings, AsIn10))
            return Other(search.center, wins) if is_inner and abs(search.center - first.center) > SURE_WITHIN else None
    return None


def _found_nothing(settings: ScanSettings, search: CenterSearch) -> bool:
    return not search.by_row and search.center == (settings.columns - 1) / 2


def _shift(settings: ScanSettings, row: float) -> float:
    """How far a tilted axis is from its centre in this row."""
    cos, sin = map(float, cos_sin(np.array(float(settings.tilt_deg))))
    return (row - (settings.rows - 1) / 2) * sin / cos


def _agree(settings: ScanSettings, rows: dict[int, tuple[Match | None, Match | None]], within: float) -> bool:
    matches = [(row, match) for row, both in rows.items() for match in both]
    centers = [one.center - _shift(settings, row) for row, one in matches if one and not one.rivals]
    return len(centers) == len(matches) and max(centers) - min(centers) <= within


def _are_stitched(settings: ScanSettings, rows: Iterable[tuple[Match | None, Match | None]]) -> bool:
    """A half acquisition is searched again from many directions, so more blocks would be wasted on a few."""
    return all(match and is_stitched(settings, match.center) for match, _ in rows)


def _rows_of(settings: ScanSettings, block: int) -> range:
    return range(settings.rows)[block * BLOCK_ROWS :][:BLOCK_ROWS]


def exposures_of(settings: ScanSettings) -> dict[FrameKind, list[int]]:
    """It does without the closing flats, and so can begin before them."""
    counts = {"darks": settings.darks, "flats": settings.flats - late_flats(settings)}
    return {kind: spread_over(range(counts[kind]), most) for kind, most in MOST_EXPOSURES.items() if counts[kind]}


def field_of(settings: ScanSettings, stacks: dict[FrameKind, np.ndarray], rows: range) -> FlatField:
    references = no_references(len(rows), settings.columns)
    for kind in filter(settings.count, references):
        references[kind].append(stacks[kind])
    return flat_field(settings, *map(np.concatenate, references.values()))[0]


def _drawn_aside(center: float, seen: dict[int, _Row], shifts: dict[int, float], turning: dict[int, Match]) -> str:
    """Why something that stands still may have moved this centre, if it may."""
    if not turning:
        uneven = sum(own.facing.is_still_and_uneven(center + shifts[row]) for row, own in seen.items())
        return "nothing is seen to turn, and a stripe or a tube may have drawn it aside" * (2 * uneven > len(seen))
    if abs((other := verdict(list(turning.values()), turning).center) - center) <= DRAWN_ASIDE:
        return ""
    own = {row: match._replace(center=match.center + shifts[row]) for row, match in turning.items() if row in seen}
    still = sum(seen[row].facing.has_still_part(match) for row, match in own.items())
    return f"something in view stands still, and what turns suggests {other:.2f}" * (2 * still >= len(own))


def view_choices(angles_deg: Sequence[float], directions: list[float], columns: int) -> list[Opposites]:
    """Views fitted through few projections, and through more where the steps are fine enough."""
    counts = [count for count in FRAMES_IN_A_VIEW if 2 * count * len(directions) <= MOST_FRAMES] or [2]
    first, *others = (Opposites(angles_deg, directions, count) for count in counts)
    return [first, *(choice for choice in others if least_blur(choice, columns) <= columns / 16)]


def _averaged_rows(
    settings: ScanSettings,
    field: FlatField,
    lines: np.ndarray,
    choices: list[Opposites],
    screened: list[int],
    weighed: list[int],
    rows: range,
) -> dict[int, _Row]:
    """By the middle row of each group."""
    viewed, frames = sorted({frame for choice in choices for frame in choice.frames}), sorted({*screened, *weighed})
    groups, beams = {}, field.beams()
    for group in np.array_split(np.arange(len(rows)), math.ceil(len(rows) / math.ceil(settings.rows / 4))):
        group, lit = _lit_part(field, group)
        # The median drops narrow stripes, each of which is its own mirror image.
        averages = running_median(_mean(lines[:, row] for row in group), min(2, settings.columns // 32))
        looks = looks_of(averages[np.searchsorted(frames, screened)])
        facing = Facing.of(choices, settings.angles_deg, viewed, averages[np.searchsorted(frames, viewed)], lit)
        by_mass = mass_match(np.take(settings.angles_deg, weighed), averages[np.searchsorted(frames, weighed)], lit)
        groups[rows[group[len(group) // 2]]] = _Row(facing, beams[group].max(), by_mass, looks)
    return groups


def _lit_part(field: FlatField, group: np.ndarray) -> tuple[np.ndarray, range]:
    """Those of these rows that get the beam, and their common columns."""
    spans, beams = field.lit(), field.beams()
    group = group[beams[group] >= SHADED * beams[group].max()]
    lit = range(max(spans[row].start for row in group), min(spans[row].stop for row in group))
    return group, lit if 2 * len(lit) > len(spans[group[0]]) else spans[group[0]]


def _lopsidedness(views: np.ndarray) -> int:
    """Opposite views add up to a profile that is symmetric about the axis. So the axis is near an edge if
    the profile's two ends differ by most of its range. Gives -1 for the first column's edge, 1 for the other, or 0."""
    profile = _mean(views.reshape(-1, views.shape[-1]))
    edge = max(1, len(profile) // 32)
    difference = (middle(profile[:edge]) - middle(profile[-edge:])).item()
    least = max(LOPSIDED, np.ptp(profile) / 2, 10 * scatter(np.diff(profile)).item())
    return int(difference > least) - int(difference < -least)


def _mean(arrays: Iterable[np.ndarray]) -> np.ndarray:
    """In order, because numpy chooses its own order for a sum."""
    terms = list(arrays)
    return np.asarray(functools.reduce(np.add, terms) / len(terms))


def spread_over(items: Sequence[int], most: int) -> list[int]:
    count = min(most, len(items))
    return [items[(2 * index + 1) * len(items) // (2 * count)] for index in range(count)]
