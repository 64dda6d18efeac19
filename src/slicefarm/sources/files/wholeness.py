"""Whether a stack is one whole scan. A list of angles shows that by its length, but not every range does.

Then, if anything hints that a stack is only a part, or holds two scans, the user must give its number of projections.
"""

import contextlib
import math
import re
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path, PurePath

import numpy as np

from slicefarm.model.errors import Problem, invalid
from slicefarm.sources.files import splits
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import Contents, Frame
from slicefarm.sources.files.file_scan import FileScan
from slicefarm.sources.files.further_axes import Selection
from slicefarm.sources.files.places import planned_by
from slicefarm.sources.files.tiff import is_tiff
from slicefarm.sources.files.tiff_pages import described_images, frames_in

_COUNT = re.compile(r"([0-9]+|(?<![A-Za-z])a?[a-z]$|(?<![A-Z])[A-Z]$)")
_BLOCKS = 32
_SEAM = 5
"""A seam changes the picture this many times as much as the steps around it do."""
_AROUND = 4


def require_one_scan(scan: FileScan, contents: Contents, stored: int, choices: Choices) -> None:
    """`stored` also counts the flats and darks that are picked from the projections' stack."""
    count = scan.settings.angles + scan.settings.lost_frames
    if (choices.pick_projections or choices.turn is not None) and choices.planned != count:  # It may be cut short.
        count = stored + scan.settings.lost_frames
    if choices.planned not in (None, count, stored):
        raise invalid(
            f"{contents.name} has {count} projections, but --planned is {choices.planned}. If it is a part of the "
            "scan, give the folder that has all parts. If the scan stopped early, leave out --planned, and give the "
            "angles that it reached."
        )
    if choices.planned or not choices.angle_range or choices.sinograms or contents.recorded():
        return
    if (meant := planned_by(choices.angle_range)) == count:
        return
    frames = [scan.frame("projections", index) for index in range(scan.settings.angles)]
    is_one_file = len({frame.stack.path for frame in frames}) == 1
    if is_one_file and (doubt := next(_doubts(Path(contents.name), scan, frames, choices), None)):
        raise invalid(f"{doubt} Only if its {count} projections are one whole scan, add --planned {count}.")
    has_round_steps = abs(math.remainder(np.ptp(choices.angle_range) / max(1, count - 1), 0.05)) < 1e-6
    if meant > count and not has_round_steps and not choices.window:
        raise invalid(
            f"--angle-range ends where {meant} projections would, but {contents.name} has {count}. If the scan stopped "
            f"early or lost its last frames, give the last angle that it reached. Only if these {count} do cover the "
            f"range, add --planned {count}."
        )


def _doubts(named: Path, scan: FileScan, frames: Sequence[Frame], choices: Choices) -> Iterator[str]:
    path = frames[0].stack.path
    assert path
    if not is_tiff(path):  # One that has its own flats was written as a scan.
        has_flats = scan.settings.flats and scan.frame("flats", 0).stack.path == path
        is_plain = named == path and choices.projections and not has_flats
        if is_plain and (splits.is_named_as_a_part(path.with_suffix("")) or any(_next_to(path, scan.files))):
            yield f"{path} may be one part of a split scan. If so, give the master file that links all parts."
        return
    selection = Selection(choices.select)
    pages = len(frames_in(path, selection))
    if not choices.projections:
        advice = "If so, give the folder that has all parts, and choose them with --projections 'FIRST,SECOND'."
        for side, other in enumerate(_next_to(path, scan.files)):
            with contextlib.suppress(Problem):  # A neighbour may be anything.
                theirs = frames_in(other, selection) if other else []
                is_alike = theirs and theirs[0].stack.frame_shape == frames[0].stack.frame_shape
                if is_alike and splits.may_be_parts([pages, len(theirs)] if side else [len(theirs), pages]):
                    yield f"{path} and {other} may be parts of one split stack. {advice}"
        if splits.is_named_as_a_part(path):
            yield f"{path} is named like one part of a split stack. {advice}"
    advice = "If it holds several scans, give an angle for each page with --angles, and use --pick-projections."
    described, found = described_images(path)
    if 1 < described != found:
        yield f"{path} describes a stack of {described} images, but has {found}. {advice * (described < found)}".strip()
    if seam := _seam(frames, scan.readers):
        yield (
            f"In {path}, the picture jumps at projection {seam}, as if another scan began there. {advice} If some "
            "frames are flats, name them with --flats FIRST:STOP."
        )


def _next_to(path: Path, used: Collection[Path]) -> tuple[Path | None, Path | None]:
    """The files before and after it, of those whose names differ from its own only by numbers or a last letter."""

    def pieces(name: PurePath) -> list[str]:
        return _COUNT.split(name.stem.removesuffix(".ome"))

    def is_kin(other: Path) -> bool:
        is_numbered_on = splits.may_lead(path, [other]) or splits.may_lead(other, [path])
        return other.suffix == path.suffix and (is_numbered_on or pieces(other)[::2] == pieces(path)[::2])

    kin, taken = [path], {one.absolute() for one in used}
    with contextlib.suppress(OSError):
        kin += (other for other in path.parent.iterdir() if is_kin(other) and other.absolute() not in taken)
    row = [None, *sorted(kin, key=lambda name: [piece.zfill(255) for piece in pieces(name)]), None]
    return row[row.index(path) - 1], row[row.index(path) + 1]


def _seam(frames: Sequence[Frame], threads: int) -> int | None:
    """The first projection after a lasting jump in the middle row's pattern. Frames with no beam show nothing."""
    rows, columns = frames[0].stack.frame_shape
    starts = np.arange(0, columns, max(1, columns // _BLOCKS))

    def profile(frame: Frame) -> object:
        row = np.nan_to_num(frame.read(range(rows // 2, rows // 2 + 1))[0].astype(float), posinf=0, neginf=0)
        return np.add.reduceat(row, starts)

    with ThreadPoolExecutor(threads) as pool:
        profiles = np.array(list(pool.map(profile, frames)))
    levels = np.abs(profiles).mean(axis=1)
    is_lit = levels > np.median(levels) / 4
    patterns = profiles / np.where(is_lit, levels, 1)[:, None]
    steps = np.linalg.norm(np.diff(patterns, axis=0), axis=1)
    for k in range(_AROUND, len(steps) - _AROUND):  # A few bad frames make two jumps, and a repeat makes many.
        near = np.delete(steps[k - _AROUND : k + _AROUND + 1], _AROUND).max()
        if is_lit[k : k + 2].all() and steps[k] > _SEAM * near and steps[k] > _SEAM * np.quantile(steps, 0.95):
            return k + 1
    return None
