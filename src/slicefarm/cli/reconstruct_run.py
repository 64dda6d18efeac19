"""`reconstruct`: a file's slices on this machine, and their recipe."""

import contextlib
import uuid
from pathlib import Path

import msgspec
import numpy as np

from slicefarm import engine
from slicefarm.cli.progress import progress_bars
from slicefarm.cli.reports import printable
from slicefarm.export.record import pretty_json
from slicefarm.export.sweep import Pictures
from slicefarm.model.recipe import SOFTWARE, CenterSearch, Flaws, Origin, Recipe, Rerun, Sweep, warnings_about
from slicefarm.model.scan import ScanSettings
from slicefarm.sources.files import FileScan
from slicefarm.sources.files.unpacked import Unpacked, unpacked_once
from slicefarm.sources.output import whole_file, write_volume


def with_center(scan: FileScan, folder: Path) -> tuple[ScanSettings, CenterSearch | None]:
    """Searches for the centre, unless it is known."""
    if scan.settings.center is not None:
        return scan.settings, None
    with _by_bands(scan, range(scan.settings.rows), folder) as source:
        search = engine.find_center(scan.settings, source.read_band)
    return msgspec.structs.replace(scan.settings, center=search.center), search


def write_slices(
    scan: FileScan, settings: ScanSettings, part: range | Sweep, threads: engine.Threads, out: Path
) -> Flaws:
    """Of some rows, or of one row at many centres."""
    rows = range(part.row, part.row + 1) if isinstance(part, Sweep) else part
    count, flaws = len(part.centers if isinstance(part, Sweep) else part), list[Flaws]()
    with _by_bands(scan, rows, out.parent, count * settings.slice_bytes) as source, progress_bars() as bars:
        if isinstance(part, Sweep):
            slices = engine.reconstruct_sweep(settings, source.read_band, threads, part, flaws.append)
        else:
            slices = engine.reconstruct(settings, source.read_band, threads, part, flaws.append)
        write_volume(bars.track(slices, count, description="Slices"), count, settings.columns, out)
    return Flaws.total(flaws[: len(rows)])


def save_pictures(sweep: Path, pictures: Pictures) -> None:
    """The middle one goes first, since it sets the contrast."""
    slices = np.load(sweep, "r")
    for index in sorted(range(len(slices)), key=lambda index: index != len(slices) // 2):
        pictures.save(index, slices[index])


def _by_bands(
    scan: FileScan, rows: range, folder: Path, spare_bytes: int = 0
) -> contextlib.AbstractContextManager[FileScan | Unpacked]:
    if not scan.packed or not folder.is_dir():
        return contextlib.nullcontext(scan)
    return unpacked_once(scan, rows, folder, scan.readers, spare_bytes)


def write_recipe(
    file: Path, settings: ScanSettings, part: range | Sweep, search: CenterSearch | None, flaws: Flaws, out: Path
) -> Recipe:
    """Beside the slices, and in the form that a cluster gives for a re-run of that part."""
    sweep = isinstance(part, Sweep)
    asked = Rerun(sweep=part) if isinstance(part, Sweep) else Rerun(row_range=(part.start, part.stop))
    count = len(part.centers if isinstance(part, Sweep) else part)
    recipe = Recipe(
        id=uuid.uuid4().hex,
        settings=msgspec.structs.replace(settings, rows=count),
        engine=engine.fingerprint(),
        software=SOFTWARE,
        search=search,
        origin=Origin(scan=printable(str(file.absolute())), scan_id="", rows=settings.rows, asked=asked),
        flaws=flaws,
        warnings=warnings_about(settings, search, flaws, 1 if sweep else count) + engine.geometry_warnings(settings),
    )
    with whole_file(out.with_suffix(".recipe.json")) as stream:
        stream.write(pretty_json(recipe))
    return recipe
