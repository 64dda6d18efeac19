"""Commands that make, send and reconstruct scans."""

import os
import time
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer
from msgspec.structs import replace

from slicefarm.cli.connecting import Cluster, PatienceS, connected
from slicefarm.cli.flags import OF_ONE_SCAN, Rows, metadata_flag, option, recipe_flags, take_list, takes
from slicefarm.cli.reports import tell, warn
from slicefarm.local.limits import raise_open_file_limit
from slicefarm.model.config import CLUSTER_VARIABLE
from slicefarm.model.errors import invalid
from slicefarm.model.metadata import ScanMetadata
from slicefarm.model.paths import is_file
from slicefarm.model.scan import MAX_ANGLES, FrameKind, ScanSettings
from slicefarm.net.cpus import usable_cores

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient, Reuse
    from slicefarm.sources.files import Choices
    from slicefarm.sources.files.growing import GrowingScan

_SHAPE, _STREAMING, _PARTS, _ANGLES = "The scan", "Streaming", "Where the frames are", "Angles"
_SWEEP, _REUSE = "Choosing by eye", "From an earlier scan on the cluster"
_GROWING, _SERIES = "While FILE is being written", "A series of volumes"
_LOCATOR = "a file, a folder, a 'pattern*.tif', a /dataset of FILE, OTHER.h5::/dataset, or frames as 0:4,184:188"

_File = Annotated[
    Path, typer.Argument(metavar="FILE", help="DXchange, NXtomo or other HDF5, a folder of TIFFs, or a TIFF stack.")
]


def file_flags(
    entry: Annotated[
        str | None, option(_PARTS, "Which scan of a NeXus file that holds several.", metavar="NAME")
    ] = None,
    projections: Annotated[
        str | None,
        option(
            _PARTS, "A /dataset or /group of FILE, or 'pattern*' in it. Several, in order: 'a*,b*'.", metavar="WHERE"
        ),
    ] = None,
    image_key: Annotated[
        str | None, option(_PARTS, "Labels its frames: 0 projection, 1 flat, 2 dark.", metavar="/DATASET")
    ] = None,
    select: Annotated[
        str | None, option(_PARTS, "Which images of a stack with further axes, as in channel=1.", metavar="AXIS=N")
    ] = None,
    flats: Annotated[str | None, option(_PARTS, f"Use these flats: {_LOCATOR}.", metavar="WHERE")] = None,
    darks: Annotated[str | None, option(_PARTS, "Use these darks, named as for --flats.", metavar="WHERE")] = None,
    darks_of_flats: Annotated[
        str | None, option(_PARTS, "The flats' own darks, if they had another exposure.", metavar="WHERE")
    ] = None,
    flat_value: Annotated[float | None, option(_PARTS, "Use these counts for the open beam instead of flats.")] = None,
    sinograms: Annotated[
        bool, option(_PARTS, "Each image is one detector row, at every angle.", "--sinograms")
    ] = False,
    as_stored: Annotated[
        bool, option(_PARTS, "Ignore FILE's flips, motion, mask, offset and exposures.", "--as-stored")
    ] = False,
    angles: Annotated[
        str | None, option(_ANGLES, "Use these angles: a text file, or datasets as '/a,/b*'.", metavar="WHERE")
    ] = None,
    angle_range: Annotated[
        tuple[float, float] | None,
        option(
            _ANGLES, "Use even angles, in degrees, from the file's first projection to its last.", metavar="FIRST LAST"
        ),
    ] = None,
    planned: Annotated[
        int | None, option(_ANGLES, "How many projections the whole scan has.", min=2, max=10 * MAX_ANGLES)
    ] = None,
    angle_units: Annotated[Literal["degrees", "radians"] | None, option(_ANGLES, "Whatever the file says.")] = None,
    angles_of: Annotated[
        Literal["frames", "projections"] | None,
        option(_ANGLES, "Whether the list covers all frames, with flats and darks, or only the projections."),
    ] = None,
    trust_angles: Annotated[
        bool, option(_ANGLES, "Go on even if the frames contradict them, or some seem unwritten.", "--trust-angles")
    ] = False,
    stopped_early: Annotated[bool, option(_ANGLES, "The missing frames are the last.", "--stopped-early")] = False,
    window: Annotated[int | None, option(_SERIES, "Make a volume of each so many projections.", min=2)] = None,
    stride: Annotated[int | None, option(_SERIES, "From one window to the next. Default: the window.", min=1)] = None,
    first_projection: Annotated[int | None, option(_SERIES, "Where the first window begins.", min=0)] = None,
    volumes: Annotated[int | None, option(_SERIES, "Make no more than so many.", min=1)] = None,
) -> dict[str, Any]:
    """They have the names of the fields of `Choices`."""
    raise_open_file_limit()  # A virtual dataset may have a file for each frame.
    return locals()


@dataclass(frozen=True)
class Sending:
    reuse: "Reuse"
    references: dict[FrameKind, int | None]
    quiet_s: float

    def choices(self, flags: dict[str, Any], recipe: dict[str, Any], metadata: ScanMetadata) -> "Choices":
        from slicefarm.detector.submitting import with_reuse
        from slicefarm.sources.files import Choices

        return with_reuse(Choices(**recipe, **flags, metadata=metadata), self.reuse)

    def plan(self, choices: "Choices") -> dict[FrameKind, int]:
        numbers: dict[FrameKind, int | None] = {"projections": choices.planned, **self.references}
        return {kind: number for kind, number in numbers.items() if number is not None}


def sending_flags(
    center_from: Annotated[str | None, option(_REUSE, "Use that scan's centre.", metavar="GROUP/NAME")] = None,
    flats_from: Annotated[str | None, option(_REUSE, "Use that scan's flats.", metavar="GROUP/NAME")] = None,
    darks_from: Annotated[str | None, option(_REUSE, "Use that scan's darks.", metavar="GROUP/NAME")] = None,
    planned_flats: Annotated[int | None, option(_GROWING, "How many flats in all.", min=0, max=MAX_ANGLES)] = None,
    planned_darks: Annotated[int | None, option(_GROWING, "How many darks in all.", min=0, max=MAX_ANGLES)] = None,
    quiet_s: Annotated[float, option(_GROWING, "A writer that is silent for this long has ended.", min=1)] = 60,
) -> Sending:
    from slicefarm.client import Reuse

    reuse = Reuse(center_from=center_from, flats_from=flats_from, darks_from=darks_from)
    return Sending(reuse, {"flats": planned_flats, "darks": planned_darks}, quiet_s)


def demo(
    picture: Annotated[Path, typer.Option(help="Where to save the picture.")] = Path("slicefarm-demo.png"),
) -> None:
    """Start a cluster, stream a scan through it, check every slice, save a picture and stop."""
    from slicefarm.cli.demo import run_demo

    run_demo(picture)


@takes(flags=file_flags, metadata=metadata_flag, recipe=recipe_flags(lists=True))
def reconstruct(
    flags: dict[str, Any],
    metadata: ScanMetadata,
    recipe: dict[str, Any],
    file: _File,
    out: Annotated[
        Path, typer.Option("--out", metavar="OUT", help="Ends in .npy, .h5 or .zarr, or is a new folder for TIFFs.")
    ],
    rows: Rows = None,
    sweep: Annotated[
        int | None,
        option(
            _SWEEP, "Only this row, with pictures: at many centres, or as listed in --paganin 100,300.", metavar="ROW"
        ),
    ] = None,
    sweep_width: Annotated[float, option(_SWEEP, "How far to go to each side of the centre, in columns.")] = 10,
    sweep_step: Annotated[float, option(_SWEEP, "From one centre to the next.")] = 0.5,
    threads: Annotated[int | None, typer.Option(help="Default: every core. It never changes the result.")] = None,
) -> None:
    """Reconstruct a file on this machine, with the same bytes as a cluster gives.

    Without --center, the centre is searched for. The recipe goes with the slices; beside OUT.npy as OUT.recipe.json.
    """
    from slicefarm import engine
    from slicefarm.cli.reconstruction import Reconstruction
    from slicefarm.sources.files import Choices
    from slicefarm.sources.files.comparison import Guard

    if sweep is not None and rows is not None:
        raise invalid("Give only one of --rows and --sweep.")
    if listed := take_list(recipe):
        if sweep is None:
            raise invalid(f"{listed[0]} has several numbers. Give one, or add --sweep ROW to try them all.")
        recipe |= {} if "." in listed[0] else {listed[0]: listed[1][0]}
    with (
        Guard(file, Choices(**recipe, **flags, metadata=metadata), by_bands=True) as guard,
        engine.Threads(usable_cores() if threads is None else threads) as pool,
    ):
        # A file that only records its windows is swept in the volume that gives it its centre.
        scan = guard.source if sweep is None or flags.get("window") else guard.source.volume(0)
        reconstruction = Reconstruction(file, scan, pool, out, guard.confirm)
        if sweep is None:
            reconstruction.rows(rows or ":", flags["trust_angles"])
        else:
            reconstruction.sweep(sweep, listed, recipe.get("center"), sweep_width, sweep_step)


@takes(flags=file_flags, sending=sending_flags, metadata=metadata_flag, recipe=recipe_flags())
def submit(
    flags: dict[str, Any],
    sending: Sending,
    metadata: ScanMetadata,
    recipe: dict[str, Any],
    file: _File,
    cluster: Cluster,
    scan: Annotated[str, typer.Option(metavar="GROUP/NAME", help="The name for the scan.")],
    patience_s: PatienceS = 60,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only ask whether it would be accepted now.")] = False,
    following: Annotated[bool, option(_GROWING, "Send each frame as soon as it is written.", "--follow")] = False,
) -> None:
    """Send a file to a cluster, and wait until every slice is final. If it is interrupted, run it again.

    Without --center, the cluster searches for the centre.
    """
    from slicefarm.cli.progress import follow, progress_bars
    from slicefarm.detector.submission import declared_settings, send_file
    from slicefarm.detector.submitting import vetted
    from slicefarm.sources.files.comparison import Guard
    from slicefarm.sources.files.growing import GrowingScan

    choices, asked = sending.choices(flags, recipe, metadata), sending.reuse
    if following and (dry_run or choices.stopped_early):
        raise invalid("--dry-run and --stopped-early are for finished files. Leave out --follow.")
    if following:
        _follow_file(
            cluster=cluster,
            patience_s=patience_s,
            scan=scan,
            growing=GrowingScan(file, choices, sending.plan(choices)),
            reuse=asked,
            quiet_s=sending.quiet_s,
        )
        return
    if sending.plan(choices).keys() - {"projections"}:
        raise invalid("A plan is for a file that is still being written. Add --follow.")

    @connected
    async def send(client: "AsyncClient") -> None:
        warn(source.settings.notes)
        reuse = await vetted(client, scan, source, asked, choices.trust_angles)
        if dry_run:
            settings = await declared_settings(client, scan, source, reuse, choices)
            if (tail_s := await client.dry_run(scan, settings)) is None:
                typer.echo(f"{scan} exists with these settings. Nothing was sent.")
            else:
                typer.echo(f"{scan} would be accepted, with an expected tail of {tail_s:g} s. Nothing was sent.")
            return
        with progress_bars() as bars:
            frames = bars.add_task("Frames saved", total=source.settings.frames)
            await send_file(client, scan, source, lambda: bars.advance(frames), source.readers, reuse, guard)
            await follow(client, scan, bars)
        tell(await client.recipe(scan), source.settings.notes)
        _tell_final(scan, source.settings)

    with Guard(file, choices) as guard:
        source = guard.source
        send(cluster=cluster, patience_s=patience_s)


@connected
async def _follow_file(
    client: "AsyncClient", scan: str, growing: "GrowingScan", reuse: "Reuse", quiet_s: float
) -> None:
    from slicefarm.cli.progress import counter, follow, progress_bars
    from slicefarm.detector.following import Follower
    from slicefarm.detector.submission import reuse_for

    reuse = await reuse_for(client, scan, reuse)
    with progress_bars() as bars:
        settings = await Follower(client, scan, growing, reuse, quiet_s, counter(bars, "Frames saved")).run()
        await follow(client, scan, bars)
    tell(await client.recipe(scan), (), is_fresh=True)
    _tell_final(scan, settings)


def _tell_final(scan: str, settings: ScanSettings) -> None:
    what = f"{settings.windowing.count} volumes" if settings.is_series else f"{settings.slices} slices"
    typer.echo(f"All {what} of {scan} are final.")


@takes(metadata=metadata_flag, recipe=recipe_flags(without=["center", *OF_ONE_SCAN]))
def simulate(
    metadata: ScanMetadata,
    recipe: dict[str, Any],
    out: Annotated[Path | None, typer.Option(metavar="FILE", help="Write the scan as a DXchange file.")] = None,
    cluster: Annotated[Path | None, typer.Option(metavar="FILE", help="Stream it to this cluster.json.")] = None,
    scan: Annotated[str | None, typer.Option(metavar="GROUP/NAME", help="The name to stream it under.")] = None,
    rows: Annotated[int, typer.Option(rich_help_panel=_SHAPE)] = 128,
    columns: Annotated[int, typer.Option(rich_help_panel=_SHAPE)] = 256,
    angles: Annotated[int, typer.Option(help="Projections over 180 degrees.", rich_help_panel=_SHAPE)] = 400,
    projections: Annotated[int | None, option(_SHAPE, "Make a series: keep turning for so many in all.")] = None,
    window: Annotated[int | None, option(_SHAPE, "Projections in each of its volumes. Usually --angles.")] = None,
    stride: Annotated[int | None, option(_SHAPE, "From one volume to the next. Usually the window.")] = None,
    flats: Annotated[int, typer.Option(rich_help_panel=_SHAPE)] = 20,
    darks: Annotated[int, typer.Option(rich_help_panel=_SHAPE)] = 10,
    seed: Annotated[int, typer.Option(min=0, help="Decides the gains and the noise.", rich_help_panel=_SHAPE)] = 0,
    half_acquisition: Annotated[
        bool, option(_SHAPE, "Turn by 360 degrees near one edge.", "--half-acquisition")
    ] = False,
    stage_um: Annotated[
        tuple[float, float], option(_SHAPE, "Move the sample on its stage. Needs --out.", metavar="X Y")
    ] = (0, 0),
    find_center: Annotated[
        bool, typer.Option("--find-center", help="Keep the centre secret, so that it must be searched for.")
    ] = False,
    fps: Annotated[float, option(_STREAMING, "Frames a second.")] = 100,
    flats_last: Annotated[bool, option(_STREAMING, "Flats follow the projections.")] = False,
    deadline_s: Annotated[float, option(_STREAMING, "The tail to ask for.")] = 60,
    senders: Annotated[int, option(_STREAMING, "Sender processes.", min=1, max=256)] = 1,
    sender: Annotated[int | None, option(_STREAMING, "Be only this one of them, from 0. Needs --start-at.")] = None,
    start_at: Annotated[float | None, option(_STREAMING, "When the first frame is due, as Unix time.")] = None,
    wait: Annotated[bool, option(_STREAMING, "Wait for the slices.")] = True,
    patience_s: PatienceS = 60,
) -> None:
    """Run the synthetic detector: stream a scan to a cluster on the detector's own clock, or write it to a file."""
    from slicefarm.detector.report import summarise
    from slicefarm.detector.schedule import Share, last_due_s
    from slicefarm.detector.simulation import Simulation, run_senders
    from slicefarm.sources.synthetic import as_half_acquisition, as_series, synthetic_settings

    settings = synthetic_settings(rows, columns, angles, flats, darks, fps, deadline_s).changed(
        {**recipe, "metadata": metadata}
    )
    settings = as_half_acquisition(settings) if half_acquisition else settings
    if projections is not None:
        settings = as_series(settings, projections, window, stride)
    elif window is not None or stride is not None:
        raise invalid("--window and --stride are for a series. Give its length with --projections.")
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
        _report_tail(cluster=cluster, patience_s=patience_s, scan=scan, ended_at=started_at + last_due_s(settings))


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


@connected
async def _report_tail(client: "AsyncClient", scan: str, ended_at: float) -> None:
    from slicefarm.cli.progress import follow, progress_bars

    with progress_bars() as bars:
        rows, tail_s = (await follow(client, scan, bars)).final_slices, time.time() - ended_at
    typer.echo(f"All {rows} slices of {scan} were final {tail_s:.2f} s after the last frame.")
