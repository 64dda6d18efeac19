"""`reconstruct`: a file's slices on this machine, and their recipe."""

import asyncio
import contextlib
import tempfile
import uuid
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
import numpy as np

from slicefarm import engine
from slicefarm.cli.progress import progress_bars
from slicefarm.cli.reports import printable
from slicefarm.engine.check import check_scan, listing_frames, refuse_wrong_angles, report_of
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import exists, is_dir, is_file
from slicefarm.model.recipe import (
    SOFTWARE,
    CenterSearch,
    Flaws,
    Origin,
    Recipe,
    Rerun,
    Sweep,
    pretty_json,
    warnings_about,
)
from slicefarm.model.report import Report
from slicefarm.model.scan import ScanSettings
from slicefarm.sources.files import FileScan
from slicefarm.sources.files.unpacked import Unpacked, unpacked_once
from slicefarm.sources.output import refusing_unwritable, sync_result, whole_file, write_volume


def require_free(out: Path, scan: FileScan, for_sweep: bool) -> None:
    """Only an earlier result of `reconstruct` may be replaced, and a sweep replaces only a sweep."""
    with refusing_unwritable(out):
        if is_file(out) and any(map(out.samefile, scan.files)):
            raise invalid(f"--out is the scan itself, or a part of it: {out}. Give the name of a new .npy file.")
        if not is_dir(out.parent):
            raise invalid(f"Cannot write {out}: there is no folder {out.parent}.")
        if out.suffix.lower() != ".npy":
            from slicefarm.export.formats import format_of  # With the client, a tenth of a second.

            format_of(out)
            return _require_new(out)
        recipe = _own_recipe(beside := _recipe_path(out))
        if exists(beside) and not recipe:
            raise _left_alone(beside, "is not a recipe that `reconstruct` wrote")
        if not is_file(out) or not out.stat().st_size:  # Scripts reserve a name with an empty file.
            return None
    if not recipe or not _describes(recipe, out):
        raise _left_alone(out, f"is not a result of `reconstruct` with its recipe in {beside.name}")
    if for_sweep and recipe.origin and not recipe.origin.asked.sweep:
        raise _left_alone(out, "holds a volume, which a sweep does not replace")
    return None


def _require_new(out: Path) -> None:
    if exists(out, follow_symlinks=False):
        raise _left_alone(out, "exists")


@contextlib.contextmanager
def as_npy(out: Path) -> Iterator[Path]:
    """Yields where the slices and their recipe go. For another format, they are converted once the block has ended."""
    if out.suffix.lower() == ".npy":
        yield out
        return
    from slicefarm.export.slices import export_file

    with refusing_unwritable(out):
        scratch = tempfile.TemporaryDirectory(".partial", f".{out.name[:50]}.", out.parent)
    with scratch as folder:
        yield (slices := Path(folder, "slices.npy"))
        recipe, whole = _own_recipe(_recipe_path(slices)), Path(folder, f"whole{out.suffix}")
        assert recipe and recipe.origin
        asyncio.run(export_file(slices, recipe, Path(recipe.origin.scan).name, whole))
        _require_new(out)
        whole.rename(out)
    sync_result(out.parent)


def _recipe_path(out: Path) -> Path:
    return out.with_suffix(".recipe.json")


def _own_recipe(path: Path) -> Recipe | None:
    """Unlike a cluster's, its origin is a file, which has no id."""
    with contextlib.suppress(msgspec.DecodeError, UnicodeError, Problem):
        recipe = msgspec.json.decode(path.read_bytes() if is_file(path) else b"", type=Recipe)
        return recipe if recipe.origin and not recipe.origin.scan_id else None
    return None


def _describes(recipe: Recipe, out: Path) -> bool:
    """A recipe may have outlived its slices."""
    with contextlib.suppress(FileNotFoundError, ValueError):
        slices, side = np.lib.format.open_memmap(out, "r"), recipe.settings.slice_columns
        return bool(slices.shape == (recipe.settings.rows, side, side) and slices.dtype == "<f4")
    return False


def _left_alone(path: Path, why: str) -> Problem:
    return invalid(f"{path} {why}, and was left as it is. Give --out another name, or remove the file.")


def with_center(
    scan: FileScan, folder: Path, opened: FileScan | Unpacked | None = None
) -> tuple[ScanSettings, CenterSearch | None]:
    """Searches for the centre, unless it is known. `opened` is a source of all the rows, if there is one already."""
    if scan.settings.center is not None:
        return scan.settings, None
    with contextlib.nullcontext(opened) if opened else _by_bands(scan, range(scan.settings.rows), folder) as source:
        search = engine.find_center(scan.settings, source.read_band)
    return msgspec.structs.replace(scan.settings, center=search.center), search


def write_rows(
    scan: FileScan, rows: range, threads: engine.Threads, out: Path, trust_angles: bool
) -> tuple[ScanSettings, CenterSearch | None, Flaws, Report]:
    """The frames are checked first, so that wrong angles are refused before any time is spent on them."""
    flaws = list[Flaws]()
    with _by_bands(scan, rows, out.parent, len(rows) * scan.settings.slice_bytes) as source:
        checks = check_scan(scan.settings, source.read_band, rows, scan.packed)
        if not trust_angles:
            refuse_wrong_angles(report_of(checks, len(rows), None))
        settings, search = with_center(scan, out.parent, source if len(rows) == scan.settings.rows else None)
        _write(engine.reconstruct(settings, source.read_band, threads, rows, flaws.append), len(rows), settings, out)
    total = Flaws.total(flaws)
    report = report_of(checks, len(rows), settings.center, settings.pixel_size_um)
    return settings, search, total, listing_frames(report, total, len(rows))


def write_sweep(scan: FileScan, settings: ScanSettings, sweep: Sweep, threads: engine.Threads, out: Path) -> Flaws:
    count, flaws = len(sweep.numbers), list[Flaws]()
    with _by_bands(scan, range(sweep.row, sweep.row + 1), out.parent, count * settings.slice_bytes) as source:
        _write(engine.reconstruct_sweep(settings, source.read_band, threads, sweep, flaws.append), count, settings, out)
    return flaws[0]


def _write(slices: Iterable[np.ndarray], count: int, settings: ScanSettings, out: Path) -> None:
    with progress_bars() as bars:
        write_volume(bars.track(slices, count, description="Slices"), count, settings.slice_columns, out)


def _by_bands(
    scan: FileScan, rows: range, folder: Path, spare_bytes: int = 0
) -> contextlib.AbstractContextManager[FileScan | Unpacked]:
    rows = scan.settings.with_margins(rows)
    if not scan.packed or not is_dir(folder):
        return contextlib.nullcontext(scan)
    return unpacked_once(scan, rows, folder, scan.readers, spare_bytes)


def write_recipe(
    file: Path,
    settings: ScanSettings,
    part: range | Sweep,
    search: CenterSearch | None,
    flaws: Flaws,
    report: Report,
    out: Path,
) -> Recipe:
    """Beside the slices, and in the form that a cluster gives for a re-run of that part."""
    sweep = isinstance(part, Sweep)
    asked = Rerun(sweep=part) if isinstance(part, Sweep) else Rerun(row_range=(part.start, part.stop))
    count = len(part.numbers if isinstance(part, Sweep) else part)
    recipe = Recipe(
        id=uuid.uuid4().hex,
        settings=msgspec.structs.replace(settings, rows=count),
        engine=engine.fingerprint(),
        software=SOFTWARE,
        search=search,
        origin=Origin(scan=printable(str(file.absolute())), scan_id="", rows=settings.rows, asked=asked),
        flaws=flaws.of_pixels,
        left_out=flaws.left_out,
        report=report,
        warnings=report.warnings + warnings_about(settings, search, flaws, 1 if sweep else count),
    )
    with whole_file(_recipe_path(out)) as stream:
        stream.write(pretty_json(recipe))
    return recipe
