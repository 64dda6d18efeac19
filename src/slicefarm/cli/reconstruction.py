"""`reconstruct`: a file's slices on this machine, and their recipe."""

import contextlib
import functools
import math
import tempfile
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import typer

from slicefarm import engine
from slicefarm.cli.flags import flags_for, row_range
from slicefarm.cli.progress import progress_bars
from slicefarm.cli.reports import printable, tell, warn
from slicefarm.local.computation import Computation, shape_of
from slicefarm.model.bands import Bands
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import exists, is_dir, is_file
from slicefarm.model.recipe import (
    Flaws,
    Recipe,
    pretty_json,
)
from slicefarm.model.report import Report
from slicefarm.model.steps import Step
from slicefarm.sources.companions import own_recipe, recipe_path, remove_metadata
from slicefarm.sources.files import FileScan
from slicefarm.sources.output import refusing_unwritable, require_room, sync_result, whole_file, write_volume


@dataclass(frozen=True)
class Reconstruction:
    file: Path
    scan: FileScan
    threads: engine.Threads
    out: Path
    require_unchanged: Callable[[], object] = lambda: None
    """Raises if the scan's files have changed since they were opened."""

    @functools.cached_property
    def _here(self) -> Computation:
        return Computation(printable(str(self.file.absolute())), self.scan, self.threads, self.out.parent)

    def rows(self, text: str, trust_angles: bool) -> None:
        first = self.scan.volume(0).settings
        rows = first.slices_of(*row_range(text, first.volume_rows))
        size_bytes = self.scan.settings.windowing.count * len(rows) * first.slice_bytes
        with self._npy(for_sweep=False, size_bytes=size_bytes) as npy:
            made = self._here.rows(rows, trust_angles, functools.partial(_write, npy), size_bytes)
            _write_recipe(npy, made)
        self._tell(made)

    def sweep(
        self, row: int, listed: tuple[str, tuple[float, ...]] | None, around: float | None, width: float, step: float
    ) -> None:
        from slicefarm.export.sweep import Pictures, listed_sweep, plan_sweep  # With the client, a tenth of a second.

        if self.scan.settings.is_series:
            raise invalid("A sweep is of one volume. Give --pick-projections in place of --window.")
        with self._npy(for_sweep=True) as npy:
            sweep = listed_sweep(row, *listed) if listed else None
            settings, search = self._here.with_center(sweep=sweep)
            sweep = sweep or plan_sweep(settings, row, around, width, step)
            folder = self.out.with_name(f"{self.out.stem}-row-{row}" + (f"-{sweep.setting}" if sweep.setting else ""))
            untimed = msgspec.structs.replace(settings, steps=[Step(it.name, it.values) for it in settings.own_steps])
            pictures = Pictures(folder, printable(str(self.file.resolve())), sweep, msgspec.to_builtins(untimed))
            settings, count, flaws = sweep.applied_to(settings), len(sweep.numbers), list[Flaws]()
            band = Bands.of(settings, settings.slices_of(row, row + 1), sweep).rows
            with self._here.by_bands(self.scan, band, count * settings.slice_bytes) as source:
                found = search.by_value if search else ()
                slices = engine.reconstruct_sweep(settings, source.read_band, self.threads, sweep, flaws.append, found)
                _write(npy, slices, shape_of(settings, count))
            _write_recipe(npy, made := self._here.recipe(settings, sweep, search, flaws[0], Report()))
            pictures.save_all(npy)
        self._tell(made)
        flags = flags_for(settings, sweep.name)
        typer.echo(f"{folder} has a picture of each. Pick the best, and put its number in `{flags}`.")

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

    def _tell(self, made: Recipe) -> None:
        tell(made, made.settings.notes)
        side = made.settings.slice_columns
        volumes = f"{made.settings.windowing.count} volumes of " * made.settings.is_series
        typer.echo(f"Wrote {volumes}{made.settings.slices} slices of {side} x {side} to {self.out}.")


def _write(out: Path, slices: Iterable[np.ndarray], shape: tuple[int, ...]) -> None:
    with progress_bars() as bars:
        write_volume(bars.track(slices, math.prod(shape[:-2]), description="Slices"), shape, out)


def _write_recipe(npy: Path, recipe: Recipe) -> None:
    with whole_file(recipe_path(npy)) as stream:
        stream.write(pretty_json(recipe))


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
        return bool(slices.shape == shape_of(recipe.settings, recipe.settings.slices) and slices.dtype == "<f4")
    return False


def _left_alone(path: Path, why: str) -> Problem:
    return invalid(f"{path} {why}, and was left as it is. Give --out another name, or remove the file.")
