"""The command that takes scans from a folder to their exports, unattended."""

import fnmatch
import glob
import hashlib
import itertools
from dataclasses import dataclass, replace
from os.path import realpath  # Unlike `Path.resolve`, it takes a link that leads in a circle.
from pathlib import Path, PurePath
from typing import TYPE_CHECKING, Annotated, Any

import typer

from slicefarm.cli.batches import NAME, filled
from slicefarm.cli.connecting import Cluster, PatienceS, connected
from slicefarm.cli.export_flags import Form, export_flags
from slicefarm.cli.flags import metadata_flag, recipe_flags, takes
from slicefarm.cli.reports import printable
from slicefarm.cli.scans import Sending, file_flags, sending_flags
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.metadata import ScanMetadata
from slicefarm.model.paths import at_home, is_dir
from slicefarm.model.scan import MAX_NAME_LENGTH, scan_name
from slicefarm.net.event_loop import run_loop

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient
    from slicefarm.detector.watching import Needs, Phase

_LONGEST_NAME = MAX_NAME_LENGTH - len("~999")


@dataclass(frozen=True)
class _Exports:
    folder: Path
    templates: list[str]
    form: Form

    def check(self) -> None:
        from slicefarm.export.formats import format_of

        if self.form.ngff and not any(self._form_for(Path(template)).ngff for template in self.templates):
            raise invalid("--ngff is for an --export that ends in .zarr.")
        for template in self.templates:
            if NAME not in template:
                raise invalid(f"--export {template} would be the same for all scans. Put {NAME} in it.")
            format_of(Path(template))
            if self.form.frames and self._inside(template):
                raise invalid(f"--export {template} would be taken for a scan. Put frames outside {self.folder}.")
            if self._inside(template)[:1] in [(NAME + suffix,) for suffix in ("", ".h5", ".hdf5", ".hdf")]:
                raise invalid(f"--export {template} could be taken for a scan. Give the exports a folder of their own.")

    def hold(self, path: Path) -> bool:
        """Whether its name shows that it is a draft, is inside one, or is the folder for all exports."""
        own = path.relative_to(self.folder).parts
        is_draft = any(part.endswith(".unfinished") for part in own)
        return any(is_draft or parts[: len(own)] == own for parts in self._fitting(path))

    def have_written(self, path: Path) -> bool:
        """Whether it is an export, is inside one, or is one's own folder. A scan may have such a name too."""
        from slicefarm.export.draft import is_export
        from slicefarm.sources.files.settling import own_stamps

        own = path.relative_to(self.folder).parts
        exports = list[Path]()
        for parts in self._fitting(path):
            if rest := parts[len(own) :]:
                exports += path.glob(f"{_pattern('/'.join(rest))}.unfinished")
            named = path.glob(_pattern("/".join(rest))) if rest else [self.folder.joinpath(*own[: len(parts)])]
            exports += filter(is_export, named)
        return bool(exports) and all(any(map(Path(name).is_relative_to, exports)) for name in own_stamps(path))

    def _fitting(self, path: Path) -> list[tuple[str, ...]]:
        """The templates that agree with it as far as both go."""
        own = [part.removesuffix(".unfinished") for part in path.relative_to(self.folder).parts]
        inside = filter(None, map(self._inside, self.templates))
        return [parts for parts in inside if all(map(fnmatch.fnmatch, own, map(_pattern, parts)))]

    def _inside(self, template: str) -> tuple[str, ...]:
        """Its path from the watched folder, if it is in there."""
        out, folder = at_home(template).resolve(), self.folder.resolve()
        return out.relative_to(folder).parts if out.is_relative_to(folder) else ()

    def _form_for(self, out: Path) -> Form:
        from slicefarm.export.formats import format_of
        from slicefarm.export.formats.ome_zarr import OmeZarr

        return self.form if format_of(out) is OmeZarr else replace(self.form, ngff=None)

    async def write(self, client: "AsyncClient", scan: str, unasked: list[str]) -> dict[str, list[str]]:
        """Each with its warnings. One that is there stays. No new one is made of a scan with something `unasked`."""
        from slicefarm.export.draft import is_export
        from slicefarm.export.metadata import unwatched

        warnings = {}
        for path in (filled(template, scan.partition("/")[2]) for template in self.templates):
            form = self._form_for(out := Path(path))
            if not (metadata := await form.written(client, scan, out)):
                if unasked and not is_export(at_home(out)):
                    raise invalid(
                        f"{scan} was sent with other flags, and has {' and '.join(unasked)}, so {out} is not written. "
                        "Use `slicefarm export` for the scan as it is, or `slicefarm rerun` first to change it."
                    )
                metadata = await form.write(client, scan, out, unwatched)
            warnings[path] = metadata.warnings
        return warnings


@takes(
    flags=file_flags,
    sending=sending_flags,
    metadata=metadata_flag,
    recipe=recipe_flags(),
    form=export_flags("--export-"),
)
def watch(
    form: Form,
    flags: dict[str, Any],
    sending: Sending,
    metadata: ScanMetadata,
    recipe: dict[str, Any],
    folder: Annotated[Path, typer.Argument(metavar="DIR", help="Where the detector writes its scans.")],
    cluster: Cluster,
    group: Annotated[str, typer.Option(help="The scans' group. Each is named after its file or folder.")],
    export: Annotated[
        list[str] | None,
        typer.Option(metavar="OUT", help="Export each result, as in 'out/{name}.h5'. Repeat for more."),
    ] = None,
    match: Annotated[str, typer.Option(metavar="PATTERN", help="Only these, such as 'rock_*' or '*/*.nx'.")] = "*",
    jobs: Annotated[int, typer.Option(min=1, max=64, help="How many finished scans to send at once.")] = 4,
    once: Annotated[bool, typer.Option("--once", help="Stop when no scan is left. Exit with 1 if any failed.")] = False,
    patience_s: PatienceS = 60,
) -> None:
    """Send each scan that is or appears in DIR, while it is being written if that can be done, and export its result.

    It runs until it is stopped. Start it again at any time: no scan is lost or sent twice.
    """
    import slicefarm.export  # noqa: F401  (Once, and not in every child.)
    from slicefarm.client import AsyncClient
    from slicefarm.detector.unattended import Unattended
    from slicefarm.detector.watching import Watcher
    from slicefarm.sources.files.contents import reading
    from slicefarm.sources.files.growing import GrowingScan

    choices, exports = sending.choices(flags, recipe, metadata), _Exports(folder, export or [], form)
    if not is_dir(folder):
        raise invalid(f"There is no folder {folder}.")
    if choices.angle_range and not choices.planned:
        raise invalid("A range fits any number of projections. Say how many each scan has, as in --planned 1800.")
    parts = PurePath(match).parts
    if not parts or match.startswith("/") or any(part == ".." or "**" in part for part in parts):
        raise invalid(f"--match is {match!r}. Give a pattern for names inside DIR, such as 'rock_*' or '*/*.nx'.")
    exports.check()
    _require_group(cluster=cluster, patience_s=patience_s, group=group)
    shared = {realpath(name.partition("::")[0]) for name in flags.values() if isinstance(name, str)}

    async def attempt(path: Path, phase: "Phase", needs: "Needs") -> "str | Needs":
        with reading(path):
            if exports.have_written(path):
                return ""
            name = scan_name(group, _name_of(path, folder))
        growing = GrowingScan(path, choices, sending.plan(choices))
        async with AsyncClient.from_file(cluster, patience_s) as client:
            sender = Unattended(client, name, growing, sending.reuse, sending.quiet_s)
            scan = await sender.send(phase, needs)
            return await _finish(client, scan, exports, sender.unasked) if isinstance(scan, str) else scan

    typer.echo(f"Watching {printable(str(folder))}.", err=True)
    watcher = Watcher(
        folder,
        match,
        lambda path, phase, needs: run_loop(attempt(path, phase, needs)),
        _tell,
        lambda path: realpath(path) in shared or exports.hold(path),
        sending.quiet_s,
        jobs,
    )
    if failures := watcher.run(once):
        raise invalid(f"{failures} of the scans in {folder} failed.")


@connected
async def _require_group(client: "AsyncClient", group: str) -> None:
    scan_name(group, "any")
    await client.scans(group, limit=1)


async def _finish(client: "AsyncClient", scan: str, exports: _Exports, unasked: list[str]) -> str:
    try:
        status = await client.wait(scan)
    except Problem as problem:
        if problem.code not in ("deleted", "cancelled"):
            raise
        return f"{scan} was {problem.code}, and is not sent again."
    paths = await exports.write(client, scan, unasked)
    lines = [f"{scan} is complete, and exported to {' and '.join(paths)}." if paths else f"{scan} is complete."]
    lines += [f"It was sent with other flags, and has {' and '.join(unasked)}."] * bool(unasked)
    warnings = dict.fromkeys(itertools.chain(status.warnings, *paths.values()))
    return "\n  Warning: ".join(map(printable, [*lines, *warnings]))


def _pattern(template: str) -> str:
    return glob.escape(template).replace(NAME, "*")


def _name_of(path: Path, folder: Path) -> str:
    """A name that must be cut gets a digest of the whole, so that it stays its own."""
    inside = path.relative_to(folder)
    name = "-".join((inside if is_dir(path) else inside.with_suffix("")).parts).removesuffix("_master")
    plain = "".join(letter if letter.isprintable() and letter != "\\" else "_" for letter in name) or "_"
    digest = hashlib.sha256(name.encode(errors="replace")).hexdigest()[:8]
    return plain if len(plain) <= _LONGEST_NAME else f"{plain[: _LONGEST_NAME - 9]}-{digest}"


def _tell(path: Path, outcome: str | Problem) -> None:
    has_failed = isinstance(outcome, Problem)
    text = f"Error: {printable(f'{path}: {outcome}')}" if has_failed else f"{printable(str(path))}: {outcome}"
    typer.echo(text, err=has_failed)
