"""Commands that bridge live detectors."""

import contextlib
import dataclasses
import functools
import logging
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal, cast

import typer

from slicefarm.cli.connecting import Cluster
from slicefarm.cli.flags import OF_ONE_SCAN, option, recipe_flags, takes
from slicefarm.model.errors import invalid
from slicefarm.model.processing import RECIPE
from slicefarm.model.scan import FRAME_KINDS, MAX_PROJECTIONS, MAX_REFERENCE_FRAMES, FrameKind
from slicefarm.net.event_loop import run_loop

if TYPE_CHECKING:
    from slicefarm.bridges.bridge import Detector, Intake

    Connect = Callable[[Intake], Detector] | None

_HOLDING = "Holding frames"
_EXTRA_MODULES = ("cbor2", "p4p", "zmq")

Mode = Literal["start", "end", "both", "none"]
RotationStart = Annotated[float | None, typer.Option(help="The first projection's angle, in degrees.")]
RotationStep = Annotated[float | None, typer.Option(help="Degrees from one projection to the next.")]
Count = Annotated[int | None, typer.Option(min=0, max=MAX_REFERENCE_FRAMES, help="How many are taken at a time.")]


def _lender(text: str) -> Any:
    return option(RECIPE, text, metavar="GROUP/NAME|previous")


def _new_scans(
    group: Annotated[str, typer.Option(help="The group that gets the scans.")],
    prefix: Annotated[str, typer.Option(help="Scans are named PREFIX-DATE-TIME-ID.")] = "scan",
    scans: Annotated[int | None, typer.Option(min=1, help="Stop after this many scans.")] = None,
    silence_s: Annotated[float, option(_HOLDING, "Stop waiting for a scan's frames after this.", min=0.1)] = 60,
) -> dict[str, Any]:
    return locals()


@takes(recipe=recipe_flags(without=OF_ONE_SCAN))
def _run(
    connect: "Connect",
    new_scans: dict[str, Any],
    recipe: dict[str, Any],
    cluster: Cluster,
    center_from: Annotated[str | None, _lender("Reuse this scan's centre.")] = None,
    flats_from: Annotated[str | None, _lender("Use this scan's flats. `previous`: if a scan has none.")] = None,
    darks_from: Annotated[str | None, _lender("Use this scan's darks. `previous`: if a scan has none.")] = None,
    flat_value: Annotated[float | None, option(RECIPE, "The open beam's counts, if a scan has no flats.")] = None,
    fps: Annotated[float | None, option(RECIPE, "Frames a second. Default: as the detector shows.")] = None,
    deadline_s: Annotated[float, option(RECIPE, "The tail to ask for.")] = 60,
    window: Annotated[int | None, option(RECIPE, "Longer scans are series, with so many in a volume.", min=2)] = None,
    stride: Annotated[int | None, option(RECIPE, "From one window to the next. Default: the window.", min=1)] = None,
    spool: Annotated[Path, option(_HOLDING, "Frames wait here.", metavar="FOLDER")] = Path("slicefarm-spool"),
    memory_mb: Annotated[int | None, option(_HOLDING, "For frames. Default: half of what is free.", min=1)] = None,
    drain_s: Annotated[float, option(_HOLDING, "After a signal, deliver for this long.", min=0, max=1e6)] = 10,
) -> None:
    given = locals()
    from slicefarm.blobs.heap import keep_freed_memory
    from slicefarm.net.memory_limit import allowed_bytes, free_bytes

    with _needing("dectris"):
        from slicefarm.bridges.bridge import RunOptions, run_bridge
        from slicefarm.bridges.choices import Choices

    choices = Choices(**{field.name: given[field.name] for field in dataclasses.fields(Choices)})
    memory_bytes = int(min(memory_mb * 1e6, 0.75 * allowed_bytes()) if memory_mb else free_bytes() / 2)
    options = RunOptions(cluster, spool, memory_bytes, drain_s=drain_s, **new_scans)
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%Y-%m-%d %H:%M:%S", force=True)
    logging.getLogger("slicefarm.bridges").setLevel(logging.INFO)
    keep_freed_memory()  # Or each thread's arena keeps its own peak.
    sys.exit(run_loop(run_bridge(connect, choices, options)))


def dectris(
    address: Annotated[str, typer.Argument(metavar="HOST[:PORT]", help="The detector. Its port is 31001.")],
    order: Annotated[
        str | None, typer.Option(metavar="KIND,KIND,...", help="As taken, such as darks,flats,projections,flats.")
    ] = None,
    flats: Count = None,
    darks: Count = None,
    retakes: Annotated[
        bool, typer.Option("--retakes", help="Of several unmarked series as long as the flats or darks, use the last.")
    ] = False,
    axis: Annotated[str | None, typer.Option(help="The goniometer's axis. Default: the one that moves.")] = None,
    rotation_start: RotationStart = None,
    rotation_step: RotationStep = None,
    channel: Annotated[str | None, typer.Option(help="Such as threshold_2. Default: the first.")] = None,
) -> "Connect":
    """Stream a Dectris detector's series (Stream V2) to a cluster, scan after scan."""
    with _needing("dectris"):
        from slicefarm.bridges.dectris.listener import Listener
        from slicefarm.bridges.dectris.memory import SeriesOptions

    counts: dict[FrameKind, int | None] = {"darks": darks, "flats": flats}
    options = SeriesOptions(
        order=_kinds(order) if order else (),
        counts={kind: count for kind, count in counts.items() if count},
        has_retakes=retakes,
        axis=axis,
        start_deg=rotation_start,
        step_deg=rotation_step,
    )
    return functools.partial(Listener, address, channel, options)


def pva(
    channel: Annotated[str, typer.Argument(help="The image channel, such as 2bmb:Pva1:Image.")],
    tomoscan: Annotated[
        str | None, typer.Option(metavar="PREFIX", help="Follow tomoscan's variables for whatever is not given here.")
    ] = None,
    live_view: Annotated[
        str | None,
        typer.Option(metavar="NAME=VALUE", help="Drop the frames with this attribute, such as ImageMode=Continuous."),
    ] = None,
    no_live_view: Annotated[
        bool, typer.Option("--no-live-view", help="For frames without ImageMode: the camera publishes only scans.")
    ] = False,
    angles: Annotated[int | None, typer.Option(min=1, max=MAX_PROJECTIONS, help="Projections in a scan.")] = None,
    rotation_start: RotationStart = None,
    rotation_step: RotationStep = None,
    motor_resolution: Annotated[
        float | None, typer.Option(help="Degrees a step of the motor, where an MCS triggers. Default: its MRES.")
    ] = None,
    flats: Count = None,
    darks: Count = None,
    flat_mode: Annotated[Mode | None, typer.Option(case_sensitive=False, help="Default: start.")] = None,
    dark_mode: Annotated[Mode | None, typer.Option(case_sensitive=False, help="Default: start.")] = None,
    attribute: Annotated[
        str | None, typer.Option(help="What labels a frame. Default: HDF5FrameLocation, SaveDest or FrameType.")
    ] = None,
    pause_s: Annotated[
        float | None, typer.Option(min=0.01, help="Without tomoscan: a longer pause always ends an acquisition.")
    ] = None,
) -> "Connect":
    """Stream an areaDetector's frames (pvAccess) to a cluster, scan after scan."""
    with _needing("pva"):
        from slicefarm.bridges.pixels import UnusableError
        from slicefarm.bridges.pva.marks import Marking
        from slicefarm.bridges.pva.monitor import Monitor
        from slicefarm.bridges.pva.plan import RESOLUTION, plan_from

    variables: dict[str, object] = {
        "NumAngles": angles,
        "RotationStart": rotation_start,
        "RotationStep": rotation_step,
        RESOLUTION: motor_resolution,
        "NumFlatFields": flats,
        "NumDarkFields": darks,
        "FlatFieldMode": flat_mode and flat_mode.title(),
        "DarkFieldMode": dark_mode and dark_mode.title(),
    }
    given = {name: value for name, value in variables.items() if value is not None}
    if not tomoscan and (angles is None or rotation_step is None or (flats is None and flat_mode != "none")):
        raise invalid("Frames carry no angles or counts. Give --tomoscan, or --angles, --rotation-step and --flats.")
    name, _, value = (part.strip() for part in (live_view or "").partition("="))
    if live_view is not None and (no_live_view or not (name and value)):
        raise invalid("Give either --live-view NAME=VALUE, such as ImageMode=Continuous, or --no-live-view.")
    marking = Marking(label=attribute, live_view=(name, value) if name else None, has_live_view=not no_live_view)
    try:
        plan_from({"NumAngles": 1, "RotationStep": 1} | given)
    except UnusableError as error:
        raise invalid(str(error)) from error
    return functools.partial(Monitor, channel, marking, tomoscan, given, pause_s)


def _kinds(order: str) -> tuple[FrameKind, ...]:
    kinds = [word.strip().lower().removesuffix("s") + "s" for word in order.split(",")]
    if set(kinds) <= set(FRAME_KINDS) and kinds.count("projections") == 1:
        middle = kinds.index("projections")
        if all(len(set(side)) == len(side) for side in (kinds[:middle], kinds[middle:])):
            return cast("tuple[FrameKind, ...]", tuple(kinds))
    raise invalid("--order must list projections once, with darks and flats at most once before and once after.")


@contextlib.contextmanager
def _needing(extra: str) -> Iterator[None]:
    try:
        yield
    except ModuleNotFoundError as error:
        if (error.name or "").partition(".")[0] not in _EXTRA_MODULES:
            raise
        install = f"In slicefarm's source folder, run: pip install '.[{extra}]'"
        raise invalid(f"This command needs the extra {extra}, and {error.name} is missing. {install}") from error


app = typer.Typer(
    help="Stream a live detector to a cluster. Exits 3 if frames were lost, and 4 if some wait in the spool.",
    no_args_is_help=True,
)
for protocol in (dectris, pva):
    app.command(protocol.__name__, help=protocol.__doc__)(takes(connect=protocol, new_scans=_new_scans)(_run))
_deliver = takes(connect=lambda: None, new_scans=lambda: {"group": None})(_run)
app.command("deliver", help="Deliver what a bridge has kept in its spool, without a detector.")(_deliver)
