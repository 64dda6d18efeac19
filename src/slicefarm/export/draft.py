"""Where an export stays until it is whole, so that an unfinished one never passes for the result.

    OUT.unfinished/     or OUT/unfinished/, if OUT is a folder that the user made
        progress.jsonl  whose export this is, then a line for each slab that was written
        draft           the file or folder so far; named `whole` once it is complete and synced

The folder is used only by an equal request. Only files in it that an export writes are ever removed.
"""

import contextlib
import errno
import functools
import os
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from slicefarm.export.formats import format_of
from slicefarm.export.formats.tiff import METADATA_FOLDER
from slicefarm.export.formats.volume import Volume
from slicefarm.export.metadata import GreyRange, Metadata, Request
from slicefarm.export.pieces import Receipt, checksum_of, read_back
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import at_home, exists, is_dir, locked
from slicefarm.model.recipe import SOFTWARE
from slicefarm.sources.companions import remove_recipe
from slicefarm.sources.output import require_room, sync_result, whole_file

_UNFINISHED = "unfinished"
_SYNCS = 16
_PROGRESS = "progress.jsonl"
_METADATA = (".zattrs", "zarr.json", METADATA_FOLDER)
_LITTER = {".DS_Store", ".directory", "Thumbs.db", "desktop.ini", "lost+found"}
"""What systems leave in a folder that people take for empty."""


class _Plan(msgspec.Struct, frozen=True):
    request: Request
    grey_range: GreyRange | None
    software: str = ""
    """Another release may name or lay out the pieces differently."""


class Slab(msgspec.Struct, frozen=True, array_like=True):
    first_row: int
    low: float
    high: float
    clipped: int
    receipts: list[Receipt]


class Draft:
    def __init__(self, out: Path, folder: Path, request: Request, kind: type[Volume]) -> None:
        self._out, self._folder, self._request, self._kind = out, folder, request, kind
        self._progress, self._whole = folder / _PROGRESS, folder / "whole"
        self.root = folder / "draft"
        self.grey_range = request.grey_range
        self.claimed: list[Slab] = []
        """What earlier runs say that they wrote."""

    def take_up(self) -> Metadata | None:
        """Starts the draft, or carries on with it. Gives the metadata if the export turns out to be finished."""
        plan = self._read_progress() if exists(self._progress) else None
        if not plan and any(not name.startswith(f".{_PROGRESS}") for name in contents(self._folder)):
            raise in_the_way(self._folder, "is not an export")
        if stray := next((path for path in self._files() if not self._is_own(path)), None):
            raise Problem(409, "in_the_way", f"{stray} is not a part of the export. Move it away, and export again.")
        if exists(self._whole):
            self._hand_over()
        if metadata := _finished(self._out, self._request, self._kind):
            self._remove()
            return metadata
        if plan and plan.software != SOFTWARE:
            self.clear()
            self.claimed = []
        self.restart(self.grey_range, self.claimed)
        return None

    def restart(self, grey_range: GreyRange | None, kept: list[Slab]) -> None:
        self.grey_range, self.claimed = grey_range, kept
        with whole_file(self._progress) as file:
            file.write(msgspec.json.Encoder().encode_lines([_Plan(self._request, grey_range, SOFTWARE), *kept]))

    def clear(self) -> None:
        """Removes the files that earlier runs left."""
        for path in filter(self._is_own, self._files()):
            if path != self._progress:
                path.unlink()

    def note(self, slab: Slab) -> None:
        """Any thread may call it: each line is one write to the end of the file."""
        with self._progress.open("ab", buffering=0) as file:
            file.write(msgspec.json.encode(slab) + b"\n")

    def require_room(self, size_bytes: int) -> None:
        require_room(self._out, self._folder, size_bytes)

    def drop_if_empty(self) -> None:
        """A draft with nothing to carry on from would only be in the way of the next export."""
        if exists(self._progress) and self._progress.read_bytes().count(b"\n") < 2 and not exists(self._whole):
            self._remove()

    def finish(self) -> None:
        sync_tree(self.root)
        if (metadata := self._kind.beside(self.root)) and (target := self._kind.beside(self._out)):
            _require_no_other(target)
            if not exists(self._out):
                remove_recipe(self._out)
            metadata.replace(target)
        self.root.rename(self._whole)
        self._hand_over()
        self._remove()

    def _files(self) -> list[Path]:
        """Links are not followed."""
        return [path for path in self._folder.rglob("*") if path.is_symlink() or not is_dir(path)]

    def _is_own(self, path: Path) -> bool:
        inside = f"/({self._kind.own_files})" if self._kind.is_folder else ""
        own = rf"(draft|whole){inside}|\.?(progress\.jsonl|draft\.json)(\.[0-9a-f]{{8}}\.partial)?"
        return path.name in _LITTER or bool(re.fullmatch(own, str(path.relative_to(self._folder))))

    def _remove(self) -> None:
        """Whatever else has appeared in the folder stays there."""
        self.clear()
        self._progress.unlink(missing_ok=True)
        for folder, _, _ in os.walk(self._folder, topdown=False):
            if not any(Path(folder).iterdir()):
                Path(folder).rmdir()

    def _read_progress(self) -> _Plan:
        first, _, rest = self._progress.read_bytes().partition(b"\n")
        try:
            plan = msgspec.json.decode(first, type=_Plan)
        except msgspec.DecodeError as error:
            raise in_the_way(self._folder, "is not an export") from error
        if plan.request != self._request:
            raise in_the_way(self._folder, f"is an unfinished export {plan.request.unlike(self._request)}")
        self.grey_range = plan.grey_range
        for line in rest.splitlines():
            with contextlib.suppress(msgspec.DecodeError, UnicodeError):  # A crash can tear a line.
                self.claimed.append(msgspec.json.decode(line, type=Slab))
        return plan

    def _hand_over(self) -> None:
        """A folder that the user made is filled, not replaced: it may be a mount point, or have rights of its own."""
        if filling := self._kind.is_folder and is_dir(self._out):
            metadata_last = sorted(self._whole.iterdir(), key=lambda path: path.name in _METADATA)
            moves = [(path, self._out / path.name) for path in metadata_last]
        else:
            moves = [(self._whole, self._out)]
        for _, target in moves:
            if exists(target, follow_symlinks=False):
                raise in_the_way(target, "appeared during the export")
        for source, target in moves:
            source.rename(target)
        sync_result(self._out if filling else self._out.parent)
        if filling:
            self._whole.rmdir()


@contextlib.contextmanager
def drafting(out: Path, request: Request, kind: type[Volume]) -> Iterator[Draft | Metadata]:
    """Yields the draft, which no other export can use meanwhile, or the metadata if OUT already is this very export."""
    with writing_to(out):
        out = at_home(out).resolve()
        folder = out.parent / f"{out.name}.{_UNFINISHED}"
        if kind.is_folder and is_dir(out) and not exists(folder):
            folder = out / _UNFINISHED
        if not exists(folder) and (metadata := _finished(out, request, kind)):
            yield metadata
            return
        folder.mkdir(parents=True, exist_ok=True)
        with locked(folder, Problem(409, "in_the_way", f"Another export is writing {folder} just now.")):
            draft = Draft(out, folder, request, kind)
            metadata = draft.take_up()
            try:
                yield metadata or draft
            except BaseException:
                if not metadata:
                    draft.drop_if_empty()
                raise


@contextlib.contextmanager
def writing_to(out: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        advice = "Once that is put right, the same command carries on."
        raise invalid(f"Cannot write {out}: {error.strerror or error}. {advice}") from error


def _finished(out: Path, request: Request, kind: type[Volume]) -> Metadata | None:
    """None if OUT is free. Raises if it holds anything but this export."""
    if not exists(out) and (metadata_file := kind.beside(out)):
        _require_no_other(metadata_file)
    if not exists(out) or (kind.is_folder and is_dir(out) and contents(out) <= {_UNFINISHED}):
        return None
    try:
        metadata = kind.read_metadata(out)
    except (OSError, LookupError, TypeError, msgspec.DecodeError) as error:
        if isinstance(error, OSError) and error.errno in (errno.EACCES, errno.EIO, errno.ESTALE):
            raise  # It may well be a whole export.
        raise in_the_way(out, "holds something other than a whole export") from error
    if metadata.request != request:
        raise in_the_way(out, f"is an export {metadata.request.unlike(request)}")
    if metadata.is_outdated:
        raise in_the_way(out, "is an export by slicefarm 0.10.0 or earlier, which may be wrong")
    return metadata


def finished_export(out: Path, request: Request, percentiles: tuple[float, float] | None) -> Metadata | None:
    """If OUT is whole, has no draft left, and is what an export with these would write. Its pixels are not read."""
    out = at_home(out)
    with contextlib.suppress(OSError, LookupError, TypeError, msgspec.DecodeError):
        found = format_of(out).read_metadata(out)
        if percentiles and found.percentiles == percentiles:
            request = msgspec.structs.replace(request, grey_range=found.request.grey_range)
        elif percentiles:
            return None
        return found if found.request == request and not (found.is_outdated or _has_draft(out)) else None
    return None


def is_export(out: Path) -> bool:
    """Of any scan, whole or not."""
    with contextlib.suppress(OSError, LookupError, TypeError, msgspec.DecodeError):
        return _has_draft(out) or format_of(out).read_metadata(out).request.content == "slices"
    return False


def _has_draft(out: Path) -> bool:
    return exists(out.with_name(f"{out.name}.{_UNFINISHED}")) or exists(out / _UNFINISHED)


def unchanged(out: Path, metadata: Metadata, kind: type[Volume]) -> Metadata:
    """Reads back the pixels of an export that was found finished."""
    if metadata.checksum:
        out = at_home(out).resolve()
        places = kind(metadata.request, metadata.recipe, metadata.grey_range).places(out)
        with ThreadPoolExecutor(_SYNCS) as pool:
            if checksum_of(pool.map(functools.partial(read_back, out), places)) != metadata.checksum:
                raise in_the_way(out, "no longer holds the pixels that were exported")
    return metadata


def _require_no_other(metadata_file: Path) -> None:
    """Only metadata that has outlived its export may be replaced."""
    try:
        if exists(metadata_file):
            msgspec.json.decode(metadata_file.read_bytes(), type=Metadata)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise in_the_way(metadata_file, "is not an export's metadata") from error


def contents(folder: Path) -> set[str]:
    return {path.name for path in folder.iterdir()} - _LITTER


def in_the_way(path: Path, why: str) -> Problem:
    return Problem(409, "in_the_way", f"{path} {why}, and was left as it is. Export somewhere else.")


def sync_tree(root: Path) -> None:
    """Many at once, so that they share their waits for the disk."""
    with ThreadPoolExecutor(_SYNCS) as pool:
        list(pool.map(sync_result, [*root.rglob("*"), root]))
