"""The command that takes results home."""

import gc
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from slicefarm.cli.batches import NAME, Batch, filled, matching, own_name, say
from slicefarm.cli.connecting import connected
from slicefarm.cli.export_flags import AS_SAVED, NEEDS_LEVELS, Form, export_flags
from slicefarm.cli.flags import option, takes
from slicefarm.cli.reports import warn
from slicefarm.model.errors import invalid

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient
    from slicefarm.export.metadata import Metadata

_STACK = "Scans of one sample at several heights"


@takes(form=export_flags())
@connected
async def export(
    client: "AsyncClient",
    form: Form,
    scans: Annotated[
        list[str], typer.Argument(metavar="GROUP/NAME", help="The scan, a pattern, or with --stack several.")
    ],
    out: Annotated[
        Path, typer.Argument(metavar="OUT", help="Ends in .h5, .zarr or .npy, or is a new or empty folder for TIFFs.")
    ],
    same_range: Annotated[bool, typer.Option("--same-range", help="One grey range for all that match.")] = False,
    stack: Annotated[bool, option(_STACK, "Join these scans into one volume.", "--stack")] = False,
    heights_mm: Annotated[
        str | None, option(_STACK, "The stage's, if the metadata lacks them.", metavar="0,1.5,3")
    ] = None,
    offsets: Annotated[
        str | None, option(_STACK, "Or each scan's first slice in the whole.", metavar="0,900,1800")
    ] = None,
    as_given: Annotated[bool, option(_STACK, "Neither refine nor check the offsets.", "--as-given")] = False,
) -> None:
    """Write a scan's slices to disk, with its recipe. It follows a running scan. If it is interrupted, run it again.

    With {name} in OUT, it writes every scan that matches a pattern, as in: export 'g01/rock*' 'out/{name}.h5'
    """
    gc.disable()  # Imports leave no garbage, and looking for it takes a fifth of their time.
    from slicefarm.blobs.heap import keep_freed_memory
    from slicefarm.cli.progress import passing_counter, progress_bars, telling_of_stalls
    from slicefarm.export import Stack
    from slicefarm.export.ranges import EVERY_VALUE, Values

    gc.enable()
    keep_freed_memory()
    if same_range and (form.bits == 32 or form.grey_range):
        raise invalid(NEEDS_LEVELS)
    if stack and NAME in str(out):
        raise invalid(f"--stack makes one volume, so leave {NAME} out of OUT.")
    if stack and form.frames:
        raise invalid(AS_SAVED)
    if not stack and ((len(scans) > 1 and NAME not in str(out)) or heights_mm or offsets or as_given):
        raise invalid("To join several scans, give --stack.")
    joined = Stack(scans, _numbers("--heights-mm", heights_mm), _numbers("--offsets", offsets), as_given)
    shared, outs = Values(form.percentiles or EVERY_VALUE), await _outs(client, scans, out)

    async def measure(scan: str) -> None:
        await shared.add(client, *await form.plan(client, joined if stack else scan, outs[scan]))

    async def write(scan: str) -> None:
        async with telling_of_stalls(client, scan):
            with passing_counter(bars, f"{'Frames' if form.frames else 'Slices'} of {scan} written") as show:
                what, values = joined if stack else scan, shared if same_range else None
                metadata = await form.write(client, what, outs[scan], show, values)
        _tell(metadata, outs[scan], f"{scan}: " * (NAME in str(out)))

    with progress_bars() as bars:
        batch = Batch(client, list(outs), bars if NAME in str(out) else None)
        if same_range:
            await batch.each("Scans measured", measure)
        await batch.each("Scans written", write)
    batch.end()


async def _outs(client: "AsyncClient", scans: list[str], out: Path) -> dict[str, Path]:
    if NAME not in str(out):
        return {scans[0]: out}
    outs, owners = dict[str, Path](), dict[Path, str]()
    for scan in [scan for pattern in scans for scan in await matching(client, pattern)]:
        outs[scan] = Path(filled(str(out), own_name(scan)))
        if (owner := owners.setdefault(outs[scan], scan)) != scan:
            raise invalid(f"Both {owner} and {scan} would be written to {outs[scan]}.")
    return outs


def _tell(metadata: "Metadata", out: Path, whose: str) -> None:
    bits, stack, frames = metadata.request.bits or 0, bool(metadata.request.stack), metadata.request.content == "frames"
    warn(whose + text for text in metadata.warnings)
    what = "the frames" if frames else f"all {metadata.recipe.settings.slices:,} slices"
    what = f"{' x '.join(map(str, region.shape))} voxels" if (region := metadata.request.region) else what
    what = f"{len(range(*some)):,} volumes with {what}" if (some := metadata.request.volumes) else what
    for layer in metadata.request.stack:
        say("{} begins at z {:g}, y {:g}, x {:g}.".format(layer.scan, *layer.offset))
    span = metadata.grey_range
    grey = f" Grey levels 0 to {2**bits - 1} stand for {span[0]:.6g} to {span[1]:.6g}." if span else ""
    say(f"{out} holds {what} of {metadata.request.title}{' and the scans below it' * stack}.{grey}")


def _numbers(flag: str, text: str | None) -> list[float]:
    try:
        return [] if text is None else list(map(float, text.split(",")))
    except ValueError:
        raise invalid(f"{flag} is {text!r}. Give a number for each scan, with commas between them.") from None
