"""Commands that make, send and reconstruct scans."""

import os
import time
from pathlib import Path
from typing import Annotated

import typer

from slicefarm.model.errors import invalid
from slicefarm.model.scan import FilterName, ScanSettings

_SHAPE, _STREAMING = "The scan", "Streaming"

ScanFile = Annotated[Path, typer.Argument(metavar="FILE", help="A DXchange file.")]
Center = Annotated[float | None, typer.Option(help="The rotation axis, as a column. The middle of column k is k.")]
AngleRange = Annotated[
    tuple[float, float] | None,
    typer.Option(metavar="FIRST LAST", help="Use even angles, in degrees with both ends, instead of the file's."),
]
FlatValue = Annotated[float | None, typer.Option(help="Use these counts for the open beam instead of flats.")]
Filter = Annotated[FilterName, typer.Option("--filter", help="The ramp filter's window.")]
PatienceS = Annotated[float, typer.Option(min=0, help="Give up when the cluster is unavailable for this long.")]


def reconstruct(
    file: ScanFile,
    out: Annotated[Path, typer.Option(metavar="OUT.npy", help="Gets all slices, as (row, y, x) float32.")],
    center: Center = None,
    angle_range: AngleRange = None,
    flat_value: FlatValue = None,
    window: Filter = "shepp",
    threads: Annotated[int | None, typer.Option(help="Default: every core. It never changes the result.")] = None,
) -> None:
    """Reconstruct a file on this machine, with the same bytes as a cluster gives."""
    from slicefarm import engine
    from slicefarm.cli.progress import progress_bars
    from slicefarm.sources.dxchange import Choices, open_dxchange
    from slicefarm.sources.output import write_volume

    with (
        open_dxchange(file, Choices(center, angle_range, flat_value, window)) as source,
        engine.Threads(len(os.sched_getaffinity(0)) if threads is None else threads) as pool,
        progress_bars() as bars,
    ):
        if out.exists() and out.samefile(file):
            raise invalid(f"--out is the scan itself, {file}. Give the name of a new .npy file.")
        settings = source.settings
        slices = engine.reconstruct(settings, source.read_band, pool)
        write_volume(bars.track(slices, settings.rows, description="Slices"), settings, out)
    typer.echo(f"Wrote {settings.rows} slices of {settings.columns} x {settings.columns} to {out}.")


def submit(
    file: ScanFile,
    cluster: Annotated[Path, typer.Option(metavar="FILE", help="The cluster.json of a running cluster.")],
    scan: Annotated[str, typer.Option(metavar="GROUP/NAME", help="The name for the scan.")],
    center: Center = None,
    angle_range: AngleRange = None,
    flat_value: FlatValue = None,
    window: Filter = "shepp",
    patience_s: PatienceS = 60,
) -> None:
    """Send a file to a cluster, and wait until every slice is final. If it is interrupted, run it again."""
    import uvloop

    from slicefarm.cli.progress import follow, progress_bars
    from slicefarm.client import AsyncClient
    from slicefarm.detector.submission import send_file
    from slicefarm.sources.dxchange import Choices, open_dxchange
    from slicefarm.sources.source import Source

    async def run(source: Source) -> None:
        async with AsyncClient.from_file(cluster, patience_s) as client:
            with progress_bars() as bars:
                frames = bars.add_task("Frames saved", total=source.settings.frames)
                await send_file(client, scan, source, lambda: bars.advance(frames))
                await follow(client, scan, bars)

    with open_dxchange(file, Choices(center, angle_range, flat_value, window)) as source:
        uvloop.run(run(source))
    typer.echo(f"All {source.settings.rows} slices of {scan} are final.")


def simulate(
    out: Annotated[Path | None, typer.Option(metavar="FILE", help="Write the scan as a DXchange file.")] = None,
    cluster: Annotated[Path | None, typer.Option(metavar="FILE", help="Stream it to this cluster.json.")] = None,
    scan: Annotated[str | None, typer.Option(metavar="GROUP/NAME", help="The name to stream it under.")] = None,
    rows: Annotated[int, typer.Option(rich_help_panel=_SHAPE)] = 128,
    columns: Annotated[int, typer.Option(rich_help_panel=_SHAPE)] = 256,
    angles: Annotated[int, typer.Option(help="Projections over 180 degrees.", rich_help_panel=_SHAPE)] = 400,
    flats: Annotated[int, typer.Option(rich_help_panel=_SHAPE)] = 20,
    darks: Annotated[int, typer.Option(rich_help_panel=_SHAPE)] = 10,
    seed: Annotated[int, typer.Option(min=0, help="Decides the gains and the noise.", rich_help_panel=_SHAPE)] = 0,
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
    from slicefarm.sources.synthetic import synthetic_settings

    settings = synthetic_settings(rows, columns, angles, flats, darks, fps, deadline_s)
    if out is not None and cluster is None and scan is None:
        _write_synthetic(settings, seed, out)
        return
    if out is not None or cluster is None or scan is None:
        raise invalid("Give either --out FILE to write the scan, or --cluster FILE --scan GROUP/NAME to stream it.")
    if sender is not None and start_at is None:
        raise invalid(f"Senders need one clock. Give each the same --start-at, such as {time.time() + 60:.0f}.")

    simulation = Simulation(
        cluster=cluster,
        scan=scan,
        settings=settings,
        seed=seed,
        flats_last=flats_last,
        start_at=start_at,
        patience_s=patience_s,
    )
    shares = [Share(number, senders) for number in (range(senders) if sender is None else [sender])]
    started_at, deliveries = run_senders(simulation, shares)
    typer.echo(summarise(deliveries) if deliveries else "This sender has no frames.")
    if wait:
        _report_tail(cluster, scan, settings, started_at, patience_s)


def _write_synthetic(settings: ScanSettings, seed: int, out: Path) -> None:
    from slicefarm.sources.dxchange import write_dxchange
    from slicefarm.sources.synthetic import SyntheticScan

    write_dxchange(SyntheticScan(settings, seed), out)
    typer.echo(f"Wrote {settings.frames} frames to {out}. The centre, {settings.center:g}, is recorded there.")


def _report_tail(cluster: Path, scan: str, settings: ScanSettings, started_at: float, patience_s: float) -> None:
    import uvloop

    from slicefarm.cli.progress import follow, progress_bars
    from slicefarm.client import AsyncClient
    from slicefarm.detector.schedule import last_due_s

    async def tail_s() -> float:
        async with AsyncClient.from_file(cluster, patience_s) as client:
            with progress_bars() as bars:
                await follow(client, scan, bars)
                return time.time() - started_at - last_due_s(settings)

    typer.echo(f"All {settings.rows} slices of {scan} were final {uvloop.run(tail_s()):.2f} s after the last frame.")


def add_commands(app: typer.Typer) -> None:
    for command in (simulate, submit, reconstruct):
        app.command()(command)
