"""Makes a scan of what a file holds and what the user chose. Every format goes through here."""

import contextlib
import itertools
from collections.abc import Iterable, Mapping
from pathlib import Path, PurePath
from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.model.blanks import skipping_blanks
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.exposures import lent_flats_note, with_other_flats
from slicefarm.model.flips import STORED_UPRIGHT, flipped_sides, upright
from slicefarm.model.helix import NAME as HELICAL
from slicefarm.model.metadata import ScanMetadata, joined
from slicefarm.model.processing import COUNTING, given, merged, require_within
from slicefarm.model.recipe import without_center_doubts
from slicefarm.model.scan import (
    MAX_ANGLES,
    MAX_NOTE_LENGTH,
    MAX_NOTES,
    MAX_REFERENCE_FRAMES,
    MAX_SIDE,
    FrameKind,
    ScanSettings,
    stored_turn,
)
from slicefarm.model.selection import runs
from slicefarm.sources.dxchange import Recorded
from slicefarm.sources.files.angles import Angles
from slicefarm.sources.files.choices import FRAME_RANGES, Choices
from slicefarm.sources.files.contents import AngleList, Contents, Frame, Frames, Stack, listed
from slicefarm.sources.files.evidence import supported
from slicefarm.sources.files.facts import Corrections
from slicefarm.sources.files.file_scan import FileScan, Level
from slicefarm.sources.files.further_axes import WHOLE, Part
from slicefarm.sources.files.hdf5_frames import read_together
from slicefarm.sources.files.motion import Motion, turning_on
from slicefarm.sources.files.names import by_series, lateness
from slicefarm.sources.files.pixels import are_unsigned, pixel_type
from slicefarm.sources.files.readings import choose
from slicefarm.sources.files.series import (
    LONG_FILE,
    as_series,
    chosen_projections,
    counting_invalid_frames,
    in_places,
    one_volume,
    recorded_steps,
    with_recorded_windows,
)
from slicefarm.sources.files.views import as_unsigned, on_other_darks

ZEROS_LAST = "The darks come last and hold nothing but zeros, so the dark level is taken as zero."
SOURCE_FILE = "source_file"
_REFERENCES: tuple[FrameKind, ...] = ("flats", "darks")


def assemble(
    contents: Contents,
    stored: Frames,
    choices: Choices,
    angles: AngleList | None,
    borrowed: Mapping[FrameKind, Frames],
    darks_of_flats: list[Frame],
    part: Part = WHOLE,
) -> FileScan:
    """`stored` are the projections, and that `part` of their stack. `angles` and `borrowed` replace the file's own."""
    recorded = contents.recorded()
    own = recorded or Recorded()
    choices = with_recorded_windows(choices, own.series or {})
    if (spare := _spare(contents, stored, choices)) and _is_picked(len(stored) - spare - 1, len(stored), choices):
        stored, spare = stored[:-spare], 0  # No projection follows the closing flats or darks.
    from_elsewhere = list(itertools.chain(*borrowed.values()))
    picked = _picked(choices, len(stored), contents.notes)
    borrowed = {**borrowed, **{kind: [stored[index] for index in indexes] for kind, indexes in picked.items()}}
    is_projection = ~np.isin(np.arange(len(stored)), list(itertools.chain(*picked.values())))
    stored = list(itertools.compress(stored, is_projection))
    present = _present(contents.name, stored, choices)
    if spare := _unplanned(contents, len(stored), spare, len(is_projection) - len(stored), choices, angles):
        stored, is_projection = stored[:-spare], is_projection[: np.flatnonzero(is_projection)[-spare]]
    filled = _without_blanks(stored)
    written = present if recorded else filled

    def references() -> int:
        return sum(len(_own_or_given(kind, contents, choices, borrowed)) for kind in _REFERENCES)

    def angles_of(some: list[int]) -> Angles:
        return Angles(contents, angles, np.array(some), is_projection, choices, references, part, from_elsewhere)

    pairing = angles_of(written)
    readings = pairing.readings()
    pixel_size_um = _pixel_size_um(contents, own.pixel_size_um, choices.pixel_size_um)
    is_picking = not choices.window and bool(choices.pick_projections or choices.turn is not None)
    first = next(filter(None, stored)).stack
    motion = Motion(contents, given(choices), first.frame_shape[0], pixel_size_um)
    looks_for_motion = not (choices.as_stored or recorded)
    if looks_for_motion and choices.window:
        motion.require_still()

    found = {kind: _own_or_given(kind, contents, choices, borrowed) for kind in _REFERENCES}
    kept = {kind: _references(kind, found[kind], contents, kind in borrowed) for kind in _REFERENCES}
    frames: dict[FrameKind, list[Frame]] = {kind: list(kept[kind].values()) for kind in reversed(_REFERENCES)}
    frames["projections"] = [frame for index in written if (frame := stored[index])]
    _require_alike(first, frames)
    corrections = Corrections(frames, choices.as_stored, contents.notes)
    recipe = upright(given(choices), corrections.flipped_sides, *first.frame_shape)
    if choices.closing_flats:
        recipe["closing_flats"] = _closing(choices.closing_flats, len(found["flats"]), kept["flats"])
    unsigned = are_unsigned(frames, contents.notes)

    def viewed(some: Iterable[Frame]) -> list[Frame]:
        return corrections.alike(as_unsigned(some) if unsigned else some)

    frames = {kind: viewed(some) for kind, some in frames.items()}
    flat_value = None if frames["flats"] else _flat_value(contents, choices)
    if not recorded and not recipe.keys() & {"skip_darks", "keep_bad_frames"}:
        _look_for_unwritten_darks(frames, contents.notes)
    if not frames["darks"] and "darks" not in choices.reused:
        frames["darks"] = _dark_level(contents, corrections, first.frame_shape)
    _require_alike(first, {"darks": darks_of_flats, "projections": []})
    if unsuited := _pair_darks(frames, corrections, viewed(darks_of_flats), contents.notes):
        recipe["skip_darks"] = tuple(sorted({*unsuited, *recipe.get("skip_darks", ())}))
    dtype = pixel_type(frames, contents.notes)
    frames["darks"], unmarked = corrections.masked(frames["darks"], dtype)

    own_notes = own.notes if choices.center is None else without_center_doubts(own.notes)
    if "flats" in borrowed or choices.flat_value is not None:
        own_notes = with_other_flats(own_notes, corrections.exposure_s("flats"))
    elif "flats" in choices.reused and (choices.beam_hardening or choices.steps):
        contents.notes.extend(map(lent_flats_note, filter(None, [corrections.exposure_s("projections")])))
    settings = ScanSettings(
        rows=first.frame_shape[0],
        columns=first.frame_shape[1],
        angles_deg=tuple(np.linspace(0, 90, min(len(written), MAX_ANGLES)).tolist()),  # Until a reading is chosen.
        center=_center(contents, own.center if choices.center is None else choices.center),
        flats=len(frames["flats"]),
        flat_value=flat_value,
        darks=len(frames["darks"]),
        dtype=dtype,
        saturation_value=own.saturation_value,
        pixel_size_um=pixel_size_um,
    )
    reading = choose(readings, lambda candidates: supported(candidates, settings, frames, bool(readings[0].doubt)))
    if unmarked:
        frames["darks"] += unmarked
        recipe["skip_darks"] = (*recipe.get("skip_darks", ()), *range(settings.darks, len(frames["darks"])))
        settings = replace(settings, darks=len(frames["darks"]))
    lost = np.setdiff1d(np.arange(reading.planned), reading.places)
    notes = [*own_notes, *contents.notes, *reading.notes, *_doubts_of_a_lens(contents, choices)]
    notes += [STORED_UPRIGHT] * bool(flipped_sides(own_notes))
    if lost.size:
        notes.append(
            f"Incomplete: {len(lost)} of {reading.planned} projections were lost or never taken "
            f"(counting from 0: {runs(lost)}). The others keep their own angles."
        )
    blank = np.isin(present, filled, invert=True)
    if len(written) < len(present) and len({frame.stack.frame_shape for frame in stored if frame}) == 1:
        # Frames of zeros keep their numbers, as in a stream, unless the file has no angles for them.
        with contextlib.suppress(Problem):
            others = angles_of(present).readings()
            reading = next((one for one in others if np.array_equal(one.degrees[~blank], reading.degrees)), reading)
    as_taken = pairing.as_taken(reading)  # Re-runs and closing flats go by that order.
    if len(shifts := recipe.get("shifts_px", ())) == reading.planned > len(as_taken):  # Lost frames have theirs too.
        recipe["shifts_px"] = tuple(shifts[place] for place in np.sort(reading.places))
    turned_deg = turning_on(reading.degrees[as_taken], reading.places[as_taken])
    series: dict[str, Any] = {}
    chosen = None
    in_the_file = np.flatnonzero(is_projection)[present if len(reading.places) == len(present) else written]
    if choices.window:
        degrees, marked = reading.degrees[as_taken], contents.invalid_before(in_the_file[as_taken])
        leading, trailing = contents.invalid_ends()
        numbers = leading + counting_invalid_frames(degrees, np.sort(reading.places), marked)
        planned = int(reading.planned + numbers[-1] - reading.places.max()) + trailing
        series, places, measured_deg = as_series(degrees, numbers, planned, choices, notes)
        series |= recorded_steps(own.series or {}, choices, places)
    elif is_picking:
        chosen = in_the_file[as_taken[chosen_projections(reading.degrees[as_taken], recipe)]]
        if looks_for_motion and not choices.helical_rows_per_turn:
            motion.require_still(chosen)
        elif looks_for_motion:
            recipe |= motion.settings(in_the_file[as_taken], turned_deg)
        moves = looks_for_motion and not choices.helical_rows_per_turn and motion.moves_at_all()
        if moves or len(as_taken) > LONG_FILE:
            cut = one_volume(reading.degrees[as_taken], frames, recipe, notes)
            as_taken, turned_deg = as_taken[cut], turned_deg[cut]
    elif looks_for_motion:
        recipe |= motion.settings(in_the_file[as_taken], turned_deg)
    notes += motion.notes
    degrees = reading.degrees[as_taken]
    if recipe.get(HELICAL, own.helical_rows_per_turn):  # Its heights count from the stage's first place.
        degrees, chosen = turned_deg, in_the_file[as_taken[:1]]
    blanks = [settings.position("flats", k) for k, flat in enumerate(frames["flats"]) if flat.is_blank()]
    is_blank = np.zeros(len(as_taken), bool)
    if len(reading.places) == len(present):
        frames["projections"] = viewed(filter(None, stored))
        is_blank = blank[as_taken]
    frames["projections"] = [frames["projections"][index] for index in as_taken]
    settings = replace(
        settings,
        **(series or {"angles_deg": tuple(degrees.tolist())}),
        lost_frames=own.lost_frames + len(lost),
        keep_blanks=own.keep_blanks,
        metadata=joined(_source(contents), contents.metadata(chosen), own.metadata, choices.metadata),
        notes=tuple(dict.fromkeys(map(_printable, notes)))[:MAX_NOTES],
    )
    of_others = {name for kind in _REFERENCES if getattr(choices, kind) or not frames[kind] for name in COUNTING[kind]}
    inherited = {name: value for name, value in given(own).items() if name not in of_others}
    if series:
        settings = skipping_blanks(replace(settings, **contents.optics() | merged(inherited, recipe)), blanks)
        scan = in_places(settings, frames, places.tolist(), places[is_blank].tolist())
        scan.measured_deg = measured_deg
        return scan
    blanks += (settings.position("projections", 0) + np.flatnonzero(is_blank)).tolist()
    if not recipe.keys() & {"turn", "pick_projections"}:
        inherited |= stored_turn(settings.angles_deg, own.turn, bool(choices.angles or choices.angle_range))
    if "skip_projections" not in recipe:
        inherited["blank_projections"] = own.blank_projections or UNSET
    settings = settings.changed(contents.optics() | merged(inherited, recipe))
    if recorded and own.blank_projections is UNSET and "skip_projections" not in recipe:
        settings = settings.as_wide_as_in_0_7()
    scan = FileScan(skipping_blanks(settings, blanks), frames)
    scan.jitters = contents.jitters()
    return scan


def _doubts_of_a_lens(contents: Contents, choices: Choices) -> list[str]:
    """Nothing records which part of the sensor a lens was measured on."""
    column, row = contents.region_corner()
    return [
        f"The frames begin at column {column:g} and row {row:g} of the sensor. The lens's centre is counted from their "
        "corner, so if it was measured on the whole sensor, take those from its xcenter and ycenter."
    ] * bool(choices.distortion and (column or row))


def _present(name: str, stored: Frames, choices: Choices) -> list[int]:
    """The projections that were written, if they are within a scan's limits."""
    if not (present := [index for index, frame in enumerate(stored) if frame]):
        raise invalid(f"{name} has no projections" + (": none was ever written." if stored else "."))
    if len(present) > MAX_ANGLES and not (choices.window or choices.pick_projections or choices.turn is not None):
        raise invalid(
            f"{name} has {len(present)} projections, but a scan can have at most {MAX_ANGLES}. For a series of "
            "volumes, give --window. For one of them, give --turn or --pick-projections."
        )
    if max((first := next(filter(None, stored)).stack).frame_shape) > MAX_SIDE:
        raise invalid(f"{first.name} has frames of {_size(first)}, but each side can be at most {MAX_SIDE}.")
    return present


def _spare(contents: Contents, stored: Frames, choices: Choices) -> int:
    spare = 0 if not stored or stored[-1] or choices.sinograms else contents.spare_places()
    return 0 if any(stored[-spare:]) else spare


def _unplanned(
    contents: Contents, stored: int, spare: int, picked: int, choices: Choices, angles: AngleList | None
) -> int:
    """How many of the spare places at the end were never planned. Only the number of angles shows where a scan ends."""
    missing, planned = None if choices.stopped_early else contents.missing_end(), None
    if not spare and not missing:
        return 0
    with contextlib.suppress(Problem):  # A range may replace a broken list.
        if own := angles or contents.angles():
            planned = len(own.values)
        elif rotation := contents.rotation():
            planned = rotation.count
    if planned == stored - spare or (planned == stored - spare + picked != stored and not choices.angle_range):
        return spare
    if missing:
        raise missing
    if choices.angle_range and (planned != stored or spare == picked):  # The list may count the picked frames.
        raise invalid(
            f"The last source of {contents.name} is {spare} frames short, so the range may be meant for "
            f"{stored - spare} projections or for {stored}. Give all planned angles with --angles."
        )
    return 0


def _pixel_size_um(contents: Contents, recorded: float | None, chosen: float | None) -> float | None:
    size_um = (recorded or contents.pixel_size_um()) if chosen is None else chosen
    if (times := contents.magnification()) > 1:
        contents.notes.append(
            f"The beam spreads from its source and magnifies {times:.3g} times, so the file's distance and its "
            "detector's pixel size are divided by that. The rays are taken as parallel, which suits only a narrow cone."
        )
    return size_um


def _own_or_given(kind: FrameKind, contents: Contents, choices: Choices, given: Mapping[FrameKind, Frames]) -> Frames:
    if kind in choices.reused or (kind == "flats" and choices.flat_value is not None):
        return []
    return given[kind] if kind in given else contents.frames(kind)


def _require_alike(first: Stack, frames: Mapping[FrameKind, list[Frame]]) -> None:
    for stack in (frame.stack for frame in itertools.chain(*frames.values())):
        if stack.frame_shape != first.frame_shape:
            raise invalid(f"{_place(stack)} has frames of {_size(stack)}, but {_place(first)} of {_size(first)}.")
    for stack in (frame.stack for frame in frames["projections"]):
        if stack is not first and stack.dtype.name != first.dtype.name:
            raise invalid(f"{stack.name} has {stack.dtype.name} pixels, but {first.name} {first.dtype.name}.")


def _is_picked(index: int, count: int, choices: Choices) -> bool:
    return any(index in some for some in _picked(choices, count, []).values())


def _picked(choices: Choices, count: int, notes: list[str]) -> dict[FrameKind, list[int]]:
    """The file's projections that the user calls flats or darks."""
    picked: dict[FrameKind, list[int]] = {}
    for kind in ("flats", "darks"):
        if FRAME_RANGES.fullmatch(text := getattr(choices, kind) or ""):
            ends = [part.strip().split(":") for part in text.split(",")]
            ranges = [range(int(first or 0), int(stop or count)) for first, stop in ends]
            if not all(some and some.stop <= count for some in ranges):
                raise invalid(f"--{kind} is {text}, but each FIRST:STOP must hold a frame, and be within 0:{count}.")
            picked[kind] = sorted(set(itertools.chain(*ranges)))
            notes.append(f"The {kind} are these of the stack's frames, from 0: {runs(picked[kind])}.")
    if both := sorted(set(picked.get("flats", ())) & set(picked.get("darks", ()))):
        raise invalid(f"--flats and --darks both name the frames {runs(both)}.")
    return picked


def _without_blanks(stored: Frames) -> list[int]:
    """A projection of zeros is a place that was set aside and never filled. If all are so, there was no beam.

    Zeros shrink to almost nothing, so a compressed frame is unpacked only if it is small, or none is smaller.
    """
    present = {index: frame for index, frame in enumerate(stored) if frame}
    sizes = [frame.packed_bytes for frame in present.values()]
    small = max(1024, max(sizes) // 4, min(sizes))
    middle = next(iter(present.values())).stack.frame_shape[0] // 2
    rows = read_together(list(present.values()), range(middle, middle + 1))
    filled = [size > small for size in sizes] if rows is None else map(np.any, rows)
    kept = [index for index, known in zip(present, filled, strict=True) if known or not present[index].is_blank()]
    return kept or list(present)


def _references(kind: FrameKind, found: Frames, contents: Contents, were_given: bool) -> dict[int, Frame]:
    """Those that the scan gets, by their places among those that were found."""
    frames = {index: frame for index, frame in enumerate(found) if frame}
    frames = frames if contents.recorded() else _usable(kind, frames, len(found), contents.notes)
    if were_given and not frames:
        raise invalid(f"The {kind} that were given are empty.")
    return frames


def _usable(kind: FrameKind, frames: dict[int, Frame], found: int, notes: list[str]) -> dict[int, Frame]:
    if len(frames) == 1 and next(iter(frames.values())).is_blank():  # A placeholder.
        return {}
    if kind == "flats" and len(frames) > MAX_REFERENCE_FRAMES:
        frames = {index: frame for index, frame in frames.items() if not frame.is_blank()} or frames
    if 0 < len(frames) < found:
        notes.append(f"{found - len(frames)} of {found} {kind} were never written, and are left out.")
    if len(pairs := list(frames.items())) > MAX_REFERENCE_FRAMES:
        notes.append(f"Of {len(frames)} {kind}, {MAX_REFERENCE_FRAMES} are used, evenly spread.")
        return dict(pairs[index * len(pairs) // MAX_REFERENCE_FRAMES] for index in range(MAX_REFERENCE_FRAMES))
    return frames


def _look_for_unwritten_darks(frames: Mapping[FrameKind, list[Frame]], notes: list[str]) -> None:
    """A stack that was laid out for the whole plan ends in zeros if the scan stopped. A photon counter's darks are
    zeros too, so the engine takes them for the true ones wherever they are in the majority."""
    darks, last = frames["darks"], frames["projections"][-1]
    blank = len(list(itertools.takewhile(Frame.is_blank, reversed(darks))))
    if 1 < blank == len(darks) and darks[0].stack.name == last.stack.name and darks[0].number > last.number:
        notes.append(ZEROS_LAST)
    if not 1 < (written := len(darks) - blank) < blank:
        return
    first, other, sample = (np.median(one.read()) for one in (darks[0], darks[written - 1], frames["projections"][0]))
    if abs(float(first) - float(other)) < first / 10 and first < 0.9 * sample:
        raise invalid(
            f"Counting from 0, darks {written} to {len(darks) - 1} hold nothing but zeros, and the others about "
            f"{first:g} counts. If those were never written, add --skip-darks {written}-{len(darks) - 1}. If the "
            f"detector counts photons and the first ones are lit, add --skip-darks 0-{written - 1}."
        )


def _closing(count: int, found: int, flats: Mapping[int, Frame]) -> int:
    """How many of the scan's flats are among the last `count` that were found."""
    require_within("closing_flats", count, 0, found)
    series = by_series([PurePath(frame.stack.name) for frame in flats.values()])
    if len({lateness(some[0]) for some in series.values()}) < len(series):
        raise invalid(
            f"The flats are in several series, whose names do not say which came last: {listed(series)}. For "
            "--closing-flats, number the series, or put `before` and `after` in their names."
        )
    return sum(index >= found - count for index in flats)


def _flat_value(contents: Contents, choices: Choices) -> float:
    if choices.flat_value is not None:
        return choices.flat_value
    if "flats" in choices.reused:
        return 1.0  # Until the caller puts them in.
    if not (level := contents.level("flats")):
        raise invalid(
            f"{contents.name} has no flats. Say where they are with --flats, or give the counts of the open beam "
            "with --flat-value (1 if the projections are already normalised). Flats that are among the projections are "
            "named by ranges of frames, FIRST:STOP, as in --flats 0:4,184:188."
        )
    if not contents.recorded():
        contents.notes.append(f"There are no flats, so the file's flat_field_value of {level:g} stands in for them.")
    return level


def _dark_level(contents: Contents, corrections: Corrections, shape: tuple[int, int]) -> list[Frame]:
    level, name = corrections.dark_level() or (value := contents.level("darks") or 0, f"dark_field_value of {value:g}")
    if level:
        contents.notes.append(f"There are no darks, so the file's {name} stands in for them.")
    elif not contents.recorded():
        contents.notes.append("There are no darks, so the dark level is taken as zero.")
    return [Frame(Level(level, shape), 0)] if level or corrections.has_a_mask else []


def _pair_darks(
    frames: dict[FrameKind, list[Frame]], corrections: Corrections, of_flats: list[Frame], notes: list[str]
) -> list[int]:
    """Gives the flats their own darks, if they have any. Returns those that do not suit the projections."""
    darks, (others, found) = frames["darks"], corrections.darks_by_exposure(bool(of_flats))
    if frames["flats"] and (of_flats := of_flats or [darks[index] for index in found]):
        own = [dark for index, dark in enumerate(darks) if index not in others]
        frames["flats"] = on_other_darks(frames["flats"], of_flats, own)
        notes.append("The flats had darks of their own, so they are moved to the projections' dark level.")
    return others


def _source(contents: Contents) -> ScanMetadata:
    """A file that we wrote stands for the scan that it records, and gives that scan's settings again."""
    return {} if contents.recorded() else {SOURCE_FILE: _printable(str(Path(contents.name).absolute()))}


def _center(contents: Contents, center: float | None) -> float | None:
    if center is None and (hint := contents.foreign_center()) is not None:
        contents.notes.append(
            f"The file puts the rotation axis at {hint:g}. Programs count from different origins, so that is not used."
        )
    return center


def _place(stack: Stack) -> str:
    return stack.name if stack.name == str(stack.path) else f"{stack.path}::{stack.name}"


def _size(stack: Stack) -> str:
    return "{} x {}".format(*stack.frame_shape)


def _printable(note: str) -> str:
    """Notes quote names from the file, which may hold anything."""
    return "".join(letter if letter.isprintable() else "?" for letter in note[:MAX_NOTE_LENGTH])
