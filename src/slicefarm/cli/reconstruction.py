"""`reconstruct`: a file's slices on this machine, and their recipe."""

import contextlib
import itertools
import math
import tempfile
import uuid
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import typer

from slicefarm import engine
from slicefarm.cli.flags import row_range
from slicefarm.cli.progress import progress_bars
from slicefarm.cli.reports import printable, tell, warn
from slicefarm.engine.check import (
    check_scan,
    listing_frames,
    refuse_mixed_up_frames,
    refuse_wrong_angles,
    report_of,
    weigh_all_rows,
)
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.flaws import total_flaws
from slicefarm.model.paths import exists, is_dir, is_file
from slicefarm.model.recipe import (
    SOFTWARE,
    CenterSearch,
    Flaws,
    Origin,
    Recipe,
    Rerun,
    Sweep,
    by_volume,
    incomplete_first,
    pretty_json,
    warnings_about,
)
from slicefarm.model.report import Report
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import with_found_center
from slicefarm.sources.companions import own_recipe, recipe_path, remove_metadata
from slicefarm.sources.files import FileScan
from slicefarm.sources.files.unpacked import Unpacked, unpacked_once
from slicefarm.sources.output import refusing_unwritable, require_room, sync_result, whole_file, write_volume


@dataclass(frozen=True)
class Reconstruction:
    file: Path
    scan: FileScan
    threads: engine.Threads
    out: Path
    require_unchanged: Callable[[], object] = lambda: None
    """Raises if the scan's files have changed since they were opened."""

    def rows(self, text: str, trust_angles: bool) -> None:
        """The frames are checked first, so that wrong angles are refused before any time is spent on them."""
        scan, flaws, count = self.scan.volume(0), list[Flaws](), self.scan.settings.windowing.count
        rows = scan.settings.slices_of(*row_range(text, scan.settings.rows))
        band, size_bytes = scan.settings.with_margins(rows), count * len(rows) * scan.settings.slice_bytes
        with self._npy(for_sweep=False, size_bytes=size_bytes) as npy, self._by_bands(scan, band, size_bytes) as source:
            checks = check_scan(scan.settings, source.read_band, rows, scan.packed)
            refuse_mixed_up_frames(checks, scan.settings)
            if not trust_angles:
                refuse_wrong_angles(report_of(checks, scan.settings, rows))
            self.scan.settings, search = self._with_center(source if len(band) == scan.settings.rows else None)
            settings = self.scan.volume(0).settings
            slices = engine.reconstruct(settings, source.read_band, self.threads, rows, flaws.append)
            of_later = dict[int, list[str]]()
            later = (image for number in range(1, count) for image in self._volume(number, rows, band, of_later))
            _write(itertools.chain(slices, later), len(rows), self.scan.settings, npy)
            report = report_of(checks, settings, rows, lambda: weigh_all_rows(settings, source.read_band, rows))
            total = total_flaws(flaws)
            report = listing_frames(report, total, len(rows))
            made = self._write_recipe(npy, self.scan.settings, rows, search, total, report, by_volume(of_later))
        self._tell(made)

    def _volume(self, number: int, rows: range, band: range, warnings: dict[int, list[str]]) -> Iterator[np.ndarray]:
        """A later one of a series. It adds its own `warnings`."""
        scan, flaws = self.scan.volume(number), list[Flaws]()
        with self._by_bands(scan, band) as source:
            yield from engine.reconstruct(scan.settings, source.read_band, self.threads, rows, flaws.append)
        whole = scan.settings.changed({"skip_projections": ()})
        whole = msgspec.structs.replace(whole, notes=self.scan.settings.notes)
        shared = warnings_about(whole, None, total_flaws([]), len(rows))
        own = warnings_about(scan.settings, None, total_flaws(flaws), len(rows))
        warnings[number] = [warning for warning in own if warning not in shared]

    def sweep(
        self, row: int, listed: tuple[str, tuple[float, ...]] | None, around: float | None, width: float, step: float
    ) -> None:
        from slicefarm.export.sweep import Pictures, listed_sweep, plan_sweep  # With the client, a tenth of a second.

        if self.scan.settings.is_series:
            raise invalid("A sweep is of one volume. Give --pick-projections in place of --window.")
        with self._npy(for_sweep=True) as npy:
            sweep = listed_sweep(row, *listed) if listed else None
            settings, search = self._with_center(sweep=sweep)
            sweep = sweep or plan_sweep(settings, row, around, width, step)
            folder = self.out.with_name(f"{self.out.stem}-row-{row}" + (f"-{sweep.setting}" if sweep.setting else ""))
            pictures = Pictures(folder, printable(str(self.file.resolve())), sweep, msgspec.to_builtins(settings))
            settings, count, flaws = sweep.applied_to(settings), len(sweep.numbers), list[Flaws]()
            band = settings.with_margins(settings.slices_of(row, row + 1))
            with self._by_bands(self.scan, band, count * settings.slice_bytes) as source:
                found = search.by_value if search else ()
                slices = engine.reconstruct_sweep(settings, source.read_band, self.threads, sweep, flaws.append, found)
                _write(slices, count, settings, npy)
            made = self._write_recipe(npy, settings, sweep, search, flaws[0], Report())
            pictures.save_all(npy)
        self._tell(made)
        flag = sweep.name.replace("_", "-")
        typer.echo(f"{folder} has a picture of each. Pick the best, and give its number with --{flag}.")

    @contextlib.contextmanager
    def _npy(self, for_sweep: bool, size_bytes: int = 0) -> Iterator[Path]:
        """Yields where the slices and their recipe go. They are handed over after the block."""
        _require_free(out := self.out, self.scan, for_sweep)
        warn(self.scan.settings.notes)
        with refusing_unwritable(out):
            require_room(out, out.parent, size_bytes)
            scratch = tempfile.TemporaryDirectory(".partial", f".{out.name[:50]}.", out.parent)
        with scratch as folder:
            yield (slices := Path(folder, "slices.npy"))
            self.require_unchanged()
            if out.suffix.lower() == ".npy":
                with refusing_unwritable(out):
                    return _hand_over(slices, out)
            from slicefarm.export.slices import convert

            recipe, whole = own_recipe(slices), Path(folder, f"whole{out.suffix}")
            assert recipe
            convert(np.load(slices, "r"), recipe, printable(self.file.absolute().name), whole)
            _require_new(out)
            whole.rename(out)
        sync_result(out.parent)

    def _with_center(
        self, opened: FileScan | Unpacked | None = None, sweep: Sweep | None = None
    ) -> tuple[ScanSettings, CenterSearch | None]:
        """Searches for the centre, unless it is known. `opened` is a source of all the rows, if there is one."""
        if (settings := self.scan.settings).center is not None:
            return settings, None
        if sweep and sweep.moves_center:
            settings = sweep.applied_to(settings)
        first = self.scan.volume(0)
        with contextlib.nullcontext(opened) if opened else self._by_bands(first, range(settings.rows)) as source:
            search = engine.find_centers(first.settings if settings.is_series else settings, source.read_band, sweep)
        if settings.is_series:
            return msgspec.structs.replace(settings, center=search.center), search
        return with_found_center(settings, search.center), search

    def _by_bands(
        self, scan: FileScan, rows: range, spare_bytes: int = 0
    ) -> contextlib.AbstractContextManager[FileScan | Unpacked]:
        if not scan.packed:
            return contextlib.nullcontext(scan)
        return unpacked_once(scan, rows, self.out.parent, scan.readers, spare_bytes)

    def _write_recipe(
        self,
        npy: Path,
        settings: ScanSettings,
        part: range | Sweep,
        search: CenterSearch | None,
        flaws: Flaws,
        report: Report,
        of_volumes: Iterable[str] = (),
    ) -> Recipe:
        """Beside the slices, and in the form that a cluster gives for a re-run of that part."""
        size, count = settings.bin, len(part.numbers if isinstance(part, Sweep) else part)
        asked = Rerun(sweep=part) if isinstance(part, Sweep) else Rerun(row_range=(part.start * size, part.stop * size))
        found = warnings_about(settings.volume(0), search, flaws, 1 if asked.sweep else count)
        recipe = Recipe(
            id=uuid.uuid4().hex,
            settings=msgspec.structs.replace(settings, rows=count * size),
            engine=engine.fingerprint(),
            software=SOFTWARE,
            search=search,
            origin=Origin(scan=printable(str(self.file.absolute())), scan_id="", rows=settings.rows, asked=asked),
            flaws=flaws.of_pixels,
            left_out=flaws.left_out,
            report=report,
            warnings=incomplete_first(settings, [*report.warnings, *found, *of_volumes]),
        )
        with whole_file(recipe_path(npy)) as stream:
            stream.write(pretty_json(recipe))
        return recipe

    def _tell(self, made: Recipe) -> None:
        tell(made, made.settings.notes)
        side = made.settings.slice_columns
        volumes = f"{made.settings.windowing.count} volumes of " * made.settings.is_series
        typer.echo(f"Wrote {volumes}{made.settings.slices} slices of {side} x {side} to {self.out}.")


def _write(slices: Iterable[np.ndarray], count: int, settings: ScanSettings, out: Path) -> None:
    with progress_bars() as bars:
        shape = _shape(settings, count)
        write_volume(bars.track(slices, math.prod(shape[:-2]), description="Slices"), shape, out)


def _shape(settings: ScanSettings, slices: int) -> tuple[int, ...]:
    return *[settings.windowing.count] * settings.is_series, slices, settings.slice_columns, settings.slice_columns


def _require_free(out: Path, scan: FileScan, for_sweep: bool) -> None:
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
        if exists(out) and not is_file(out):
            raise _left_alone(out, "is a folder or a device")
        recipe, beside = own_recipe(out), recipe_path(out)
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


def _hand_over(slices: Path, out: Path) -> None:
    """An empty file stands for the old slices meanwhile, so a crash leaves none beside another run's recipe."""
    (empty := slices.with_name("empty")).touch()
    moves = [(empty, out)] * exists(out) + [(recipe_path(slices), recipe_path(out)), (slices, out)]
    remove_metadata(out)
    try:
        for source, target in moves:
            source.replace(target)
            sync_result(out.parent)
    except KeyboardInterrupt:
        for source, target in moves:
            if exists(source):
                source.replace(target)
        raise


def _describes(recipe: Recipe, out: Path) -> bool:
    """A recipe may have outlived its slices."""
    with contextlib.suppress(FileNotFoundError, ValueError):
        slices = np.lib.format.open_memmap(out, "r")
        return bool(slices.shape == _shape(recipe.settings, recipe.settings.slices) and slices.dtype == "<f4")
    return False


def _left_alone(path: Path, why: str) -> Problem:
    return invalid(f"{path} {why}, and was left as it is. Give --out another name, or remove the file.")
