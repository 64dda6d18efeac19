"""Commands that make, send and reconstruct scans."""

import contextlib
import os
import re
import time
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer
from msgspec.structs import replace

from slicefarm.cli.connecting import Cluster
from slicefarm.cli.processing import OF_ONE_SCAN, take_list, with_recipe_flags
from slicefarm.model.config import CLUSTER_VARIABLE
from slicefarm.model.errors import invalid
from slicefarm.model.paths import is_file
from slicefarm.model.phase import optics_of
from slicefarm.model.recipe import Recipe, Sweep
from slicefarm.model.report import Report
from slicefarm.model.scan import ScanSettings

if TYPE_CHECKING:
    from slicefarm.sources.files import Choices

_SHAPE, _STREAMING, _PARTS, _ANGLES = "The scan", "Streaming", "Where the frames are", "Angles"
_SWEEP, _REUSE = "Choosing by eye", "From an earlier scan on the cluster"
_LOCATOR = "a file, a folder, a 'pattern*.tif', a /dataset of FILE, OTHER.h5::/dataset, or frames as 0:4,184:188"


def _option(panel: str, metavar: str | None, text: str) -> Any:
    return typer.Option(metavar=metavar, help=text, rich_help_panel=panel)


ScanFile = Annotated[
    Path, typer.Argument(metavar="FILE", help="DXchange, NXtomo or other HDF5, a folder of TIFFs, or a TIFF stack.")
]
Rows = Annotated[
    str | None, typer.Option(metavar="FIRST:STOP", help="Only these detector rows, from FIRST to before STOP.")
]
PatienceS = Annotated[float, typer.Option(min=0, help="Give up when the cluster is unavailable for this long.")]
_Entry = Annotated[str | None, _option(_PARTS, "NAME", "Which scan of a NeXus file that holds several.")]
_Projections = Annotated[str | None, _option(_PARTS, "WHERE", "A /dataset or /group of FILE, or a 'pattern*' in it.")]
_ImageKey = Annotated[str | None, _option(_PARTS, "/DATASET", "Labels its frames: 0 projection, 1 flat, 2 dark.")]
_Flats = Annotated[str | None, _option(_PARTS, "WHERE", f"Use these flats: {_LOCATOR}.")]
_Darks = Annotated[str | None, _option(_PARTS, "WHERE", "Use these darks, named as for --flats.")]
_FlatValue = Annotated[float | None, _option(_PARTS, None, "Use these counts for the open beam instead of flats.")]
_Angles = Annotated[str | None, _option(_ANGLES, "WHERE", "Use these angles: a text file, or a dataset.")]
_AngleRange = Annotated[
    tuple[float, float] | None,
    _option(_ANGLES, "FIRST LAST", "Use even angles, in degrees, from the file's first projection to its last."),
]
_AngleUnits = Annotated[Literal["degrees", "radians"] | None, _option(_ANGLES, None, "Whatever the file says.")]
_TrustAngles = Annotated[
    bool, typer.Option("--trust-angles", help="Go on even if the frames contradict them.", rich_help_panel=_ANGLES)
]
_StoppedEarly = Annotated[
    bool, typer.Option("--stopped-early", help="The frames that are missing are the last.", rich_help_panel=_ANGLES)
]
_Sinograms = Annotated[
    bool, typer.Option("--sinograms", help="Each image is one detector row, at every angle.", rich_help_panel=_PARTS)
]
_AsStored = Annotated[
    bool, typer.Option("--as-stored", help="Ignore the flips and the motion that FILE records.", rich_help_panel=_PARTS)
]


@with_recipe_flags(lists=True)
def reconstruct(
    recipe: dict[str, Any],
    file: ScanFile,
    out: Annotated[
        Path, typer.Option("--out", metavar="OUT", help="Ends in .npy, .h5 or .zarr, or is a new folder for TIFFs.")
    ],
    rows: Rows = None,
    sweep: Annotated[
        int | None,
        _option(_SWEEP, "ROW", "Only this row, with pictures: at many centres, or as listed in --paganin 100,300."),
    ] = None,
    sweep_width: Annotated[float, _option(_SWEEP, None, "How far to go to each side of the centre, in columns.")] = 10,
    sweep_step: Annotated[float, _option(_SWEEP, None, "From one centre to the next.")] = 0.5,
    threads: Annotated[int | None, typer.Option(help="Default: every core. It never changes the result.")] = None,
    entry: _Entry = None,
    projections: _Projections = None,
    image_key: _ImageKey = None,
    flats: _Flats = None,
    darks: _Darks = None,
    flat_value: _FlatValue = None,
    angles: _Angles = None,
    angle_range: _AngleRange = None,
    angle_units: _AngleUnits = None,
    stopped_early: _StoppedEarly = False,
    sinograms: _Sinograms = False,
    as_stored: _AsStored = False,
    trust_angles: _TrustAngles = False,
) -> None:
    """Reconstruct a file on this machine, with the same bytes as a cluster gives.

    Without --center, the centre is searched for. The recipe goes with the slices; beside OUT.npy as OUT.recipe.json.
    """
    from slicefarm import engine
    from slicefarm.cli.reconstruct_run import (
        as_npy,
        require_free,
        with_center,
        write_recipe,
        write_rows,
        write_sweep,
    )
    from slicefarm.cli.reports import printable
    from slicefarm.sources.files import open_scan

    if sweep is not None and rows is not None:
        raise invalid("Give only one of --rows and --sweep.")
    if listed := take_list(recipe):
        if sweep is None:
            raise invalid(f"{listed[0]} has several numbers. Give one, or add --sweep ROW to try them all.")
        recipe[listed[0]] = listed[1][0]
    with (
        open_scan(file, _choices(locals())) as source,
        engine.Threads(len(os.sched_getaffinity(0)) if threads is None else threads) as pool,
        contextlib.ExitStack() as converting,
    ):
        require_free(out, source, for_sweep=sweep is not None)
        npy = converting.enter_context(as_npy(out))
        part: range | Sweep
        part = chosen = range(*row_range(rows or ":", 0, source.settings.rows))
        warn(source.settings.notes)
        folder, pictures = out.parent / f"{out.stem}-row-{sweep}", None
        if sweep is None:
            settings, search, flaws, report = write_rows(source, chosen, pool, npy, trust_angles)
        else:
            from slicefarm.export.sweep import (
                Pictures,
                listed_sweep,
                plan_sweep,
            )  # With the client, a tenth of a second.

            settings, search = with_center(source, out.parent)
            around = recipe.get("center")
            part = (
                listed_sweep(sweep, *listed) if listed else plan_sweep(settings, sweep, around, sweep_width, sweep_step)
            )
            folder = folder.with_name(f"{folder.name}-{part.setting}") if part.setting else folder
            settings = part.applied_to(settings)
            pictures = Pictures(folder, printable(str(file.resolve())), part)
            flaws, report = write_sweep(source, settings, part, pool, npy), Report()
        made = write_recipe(file, settings, part, search, flaws, report, npy)
        if pictures:
            pictures.save_all(npy)
    _tell(made)
    warn(warning for warning in made.warnings if warning not in settings.notes)
    typer.echo(f"Wrote {made.settings.rows} slices of {settings.slice_columns} x {settings.slice_columns} to {out}.")
    if pictures:
        flag = (listed[0] if listed else "center").replace("_", "-")
        typer.echo(f"{folder} has a picture of each. Pick the best, and give its number with --{flag}.")


@with_recipe_flags()
def submit(
    recipe: dict[str, Any],
    file: ScanFile,
    cluster: Cluster,
    scan: Annotated[str, typer.Option(metavar="GROUP/NAME", help="The name for the scan.")],
    patience_s: PatienceS = 60,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only ask whether it would be accepted now.")] = False,
    center_from: Annotated[str | None, _option(_REUSE, "GROUP/NAME", "Use that scan's centre.")] = None,
    flats_from: Annotated[str | None, _option(_REUSE, "GROUP/NAME", "Use that scan's flats.")] = None,
    darks_from: Annotated[str | None, _option(_REUSE, "GROUP/NAME", "Use that scan's darks.")] = None,
    entry: _Entry = None,
    projections: _Projections = None,
    image_key: _ImageKey = None,
    flats: _Flats = None,
    darks: _Darks = None,
    flat_value: _FlatValue = None,
    angles: _Angles = None,
    angle_range: _AngleRange = None,
    angle_units: _AngleUnits = None,
    stopped_early: _StoppedEarly = False,
    sinograms: _Sinograms = False,
    as_stored: _AsStored = False,
    trust_angles: _TrustAngles = False,
) -> None:
    """Send a file to a cluster, and wait until every slice is final. If it is interrupted, run it again.

    Without --center, the cluster searches for the centre.
    """
    from slicefarm.cli.progress import follow, progress_bars
    from slicefarm.client import AsyncClient
    from slicefarm.client.reuse import Reuse
    from slicefarm.detector.submission import declared_settings, send_file, vet_angles
    from slicefarm.net.event_loop import run_loop
    from slicefarm.sources.files import FileScan, open_scan

    if "center" in recipe and center_from:
        raise invalid("Give only one of --center and --center-from.")
    reuse = Reuse(center_from=center_from, flats_from=flats_from, darks_from=darks_from)

    async def run(source: FileScan) -> Recipe:
        async with AsyncClient.from_file(cluster, patience_s) as client:
            warn(source.settings.notes)
            if not trust_angles:
                await vet_angles(client, source, source.packed, reuse)
            if dry_run:
                tail_s = await client.dry_run(scan, await declared_settings(client, source, reuse))
                outcome = (
                    "exists with these settings"
                    if tail_s is None
                    else f"would be accepted, with an expected tail of {tail_s:g} s"
                )
                typer.echo(f"{scan} {outcome}. Nothing was sent.")
                raise typer.Exit
            with progress_bars() as bars:
                frames = bars.add_task("Frames saved", total=source.settings.frames)
                await send_file(client, scan, source, lambda: bars.advance(frames), source.readers, reuse)
                await follow(client, scan, bars)
            return await client.recipe(scan)

    with open_scan(file, _choices(locals() | {"reused": frozenset(reuse.lenders)})) as source:
        made = run_loop(run(source))
    _tell(made)
    warn(warning for warning in made.warnings if warning not in source.settings.notes)
    typer.echo(f"All {source.settings.rows} slices of {scan} are final.")


def row_range(text: str, first: int, stop: int) -> tuple[int, int]:
    """Reads --rows for a scan with rows from `first` to before `stop`. An end that is left out is the scan's own."""
    if not (ends := re.fullmatch(r"\s*([0-9]{0,9})\s*:\s*([0-9]{0,9})\s*", text)):
        raise invalid(f"--rows is {text!r}. Give FIRST:STOP, such as 60:80 for rows 60 to 79.")
    chosen = int(ends[1] or first), int(ends[2] or stop)
    if not first <= chosen[0] < chosen[1] <= stop:
        raise invalid(f"--rows is {text}, but must hold at least one row, and be within {first}:{stop}.")
    return chosen


def warn(warnings: Iterable[str]) -> None:
    from slicefarm.cli.reports import printable

    for warning in warnings:
        typer.echo(f"Warning: {printable(warning)}", err=True)


def _tell(made: Recipe) -> None:
    from slicefarm.cli.reports import printable

    if made.settings.paganin and not (made.origin and made.origin.asked.sweep and made.origin.asked.sweep.setting):
        typer.echo(f"Phase retrieval used {optics_of(made.settings)}.")
    for note in made.report.notes:
        typer.echo(f"Note: {printable(note)}")
    for advice in made.report.advice:
        typer.echo(printable(advice))
    if (search := made.search) and search.by_row:
        typer.echo(
            f"Found the centre at {search.center:g}, with a spread of {search.spread:g} over {len(search.by_row)} rows."
        )


def _choices(flags: dict[str, Any]) -> "Choices":
    """From a command's arguments, which have the names of the fields."""
    from slicefarm.local.limits import raise_open_file_limit
    from slicefarm.sources.files import Choices

    raise_open_file_limit()  # A virtual dataset may have a file for each frame.
    return Choices(**flags["recipe"], **{name: flags[name] for name in flags.keys() & Choices.__annotations__})


@with_recipe_flags(without=["center", *OF_ONE_SCAN])
def simulate(
    recipe: dict[str, Any],
    out: Annotated[Path | None, typer.Option(metavar="FILE", help="Write the scan as a DXchange file.")] = None,
    cluster: Annotated[Path | None, typer.Option(metavar="FILE", help="Stream it to this cluster.json.")] = None,
    scan: Annotated[str | None, typer.Option(metavar="GROUP/NAME", help="The name to stream it under.")] = None,
    rows: Annotated[int, typer.Option(rich_help_panel=_SHAPE)] = 128,
    columns: Annotated[int, typer.Option(rich_help_panel=_SHAPE)] = 256,
    angles: Annotated[int, typer.Option(help="Projections over 180 degrees.", rich_help_panel=_SHAPE)] = 400,
    flats: Annotated[int, typer.Option(rich_help_panel=_SHAPE)] = 20,
    darks: Annotated[int, typer.Option(rich_help_panel=_SHAPE)] = 10,
    seed: Annotated[int, typer.Option(min=0, help="Decides the gains and the noise.", rich_help_panel=_SHAPE)] = 0,
    half_acquisition: Annotated[
        bool, typer.Option("--half-acquisition", help="Turn by 360 degrees near one edge.", rich_help_panel=_SHAPE)
    ] = False,
    stage_um: Annotated[
        tuple[float, float],
        typer.Option(metavar="X Y", help="Move the sample on its stage. Needs --out.", rich_help_panel=_SHAPE),
    ] = (0, 0),
    find_center: Annotated[
        bool, typer.Option("--find-center", help="Keep the centre secret, so that it must be searched for.")
    ] = False,
    fps: Annotated[float, typer.Option(help="Frames a second.", rich_help_panel=_STREAMING)] = 100,
    flats_last: Annotated[bool, typer.Option(help="Flats follow the projections.", rich_help_panel=_STREAMING)] = False,
    deadline_s: Annotated[float, typer.Option(help="The tail to ask for.", rich_help_panel=_STREAMING)] = 60,
    senders: Annotated[int, typer.Option(min=1, max=256, help="Sender processes.", rich_help_panel=_STREAMING)] = 1,
    sender: Annotated[
        int | None, typer.Option(help="Be only this one of them, from 0. Needs --start-at.", rich_help_panel=_STREAMING)
    ] = None,
    start_at: Annotated[
        float | None, typer.Option(help="When the first frame is due, as Unix time.", rich_help_panel=_STREAMING)
    ] = None,
    wait: Annotated[bool, typer.Option(help="Wait for the slices.", rich_help_panel=_STREAMING)] = True,
    patience_s: PatienceS = 60,
) -> None:
    """Run the synthetic detector: stream a scan to a cluster on the detector's own clock, or write it to a file."""
    from slicefarm.detector.report import summarise
    from slicefarm.detector.schedule import Share
    from slicefarm.detector.simulation import Simulation, run_senders
    from slicefarm.sources.synthetic import as_half_acquisition, synthetic_settings

    settings = synthetic_settings(rows, columns, angles, flats, darks, fps, deadline_s).changed(recipe)
    settings = as_half_acquisition(settings) if half_acquisition else settings
    if any(stage_um) and not (out and settings.pixel_size_um and all(abs(um) < 1e9 for um in stage_um)):
        raise invalid("--stage-um needs two distances in micrometres, --pixel-size-um and --out.")
    if out is not None and cluster is None and scan is None:
        _write_synthetic(settings, seed, complex(*stage_um) / (settings.pixel_size_um or 1), find_center, out)
        return
    cluster = cluster or (Path(named) if (named := os.environ.get(CLUSTER_VARIABLE)) else None)
    if out is not None or cluster is None or scan is None:
        raise invalid("Give either --out FILE to write the scan, or --cluster FILE --scan GROUP/NAME to stream it.")
    if sender is not None and start_at is None:
        raise invalid(f"Senders need one clock. Give each the same --start-at, such as {time.time() + 60:.0f}.")

    simulation = Simulation(
        cluster=cluster,
        scan=scan,
        settings=replace(settings, flats_last=flats_last),
        seed=seed,
        flats_last=flats_last,
        hides_center=find_center,
        start_at=start_at,
        patience_s=patience_s,
    )
    shares = [Share(number, senders) for number in (range(senders) if sender is None else [sender])]
    started_at, deliveries = run_senders(simulation, shares)
    typer.echo(summarise(deliveries) if deliveries else "This sender has no frames.")
    if wait:
        _report_tail(cluster, scan, settings, started_at, patience_s)


def _write_synthetic(settings: ScanSettings, seed: int, stage_px: complex, hides_center: bool, out: Path) -> None:
    from slicefarm.sources.dxchange import is_simulated, write_dxchange
    from slicefarm.sources.output import refusing_unwritable
    from slicefarm.sources.synthetic import SyntheticScan

    with refusing_unwritable(out):
        if is_file(out) and not is_simulated(out):
            raise invalid(f"{out} is not a file that `simulate` wrote, and was left as it is. Give another name.")
    source = SyntheticScan(settings, seed, stage_px)
    if hides_center:
        source.settings = replace(settings, center=None)
    write_dxchange(source, out)
    recorded = "is not recorded" if hides_center else "is recorded"
    typer.echo(f"Wrote {settings.frames} frames to {out}. The centre, {settings.center:g}, {recorded} there.")


def _report_tail(cluster: Path, scan: str, settings: ScanSettings, started_at: float, patience_s: float) -> None:
    from slicefarm.cli.progress import follow, progress_bars
    from slicefarm.client import AsyncClient
    from slicefarm.detector.schedule import last_due_s
    from slicefarm.net.event_loop import run_loop

    async def tail_s() -> float:
        async with AsyncClient.from_file(cluster, patience_s) as client:
            with progress_bars() as bars:
                await follow(client, scan, bars)
                return time.time() - started_at - last_due_s(settings)

    typer.echo(f"All {settings.rows} slices of {scan} were final {run_loop(tail_s()):.2f} s after the last frame.")


def add_commands(app: typer.Typer) -> None:
    for command in (simulate, submit, reconstruct):
        app.command()(command)
