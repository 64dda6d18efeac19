"""From a file's path to a complete scan."""

import asyncio
import contextlib
import logging
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from slicefarm.client import AsyncClient
from slicefarm.client.reuse import Reuse
from slicefarm.detector.submission import reuse_for, send_file, vet_frames
from slicefarm.model.api import ScanStatus
from slicefarm.model.errors import invalid
from slicefarm.sources.files.choices import Choices, choices_of
from slicefarm.sources.files.comparison import Guard
from slicefarm.sources.files.file_scan import FileScan

log = logging.getLogger(__name__)
_REUSE = "center_from", "flats_from", "darks_from"


def with_reuse(choices: Choices, reuse: Reuse) -> Choices:
    if choices.center is not None and reuse.center_from:
        raise invalid("Give only one of --center and --center-from.")
    for kind in reuse.lenders:
        if getattr(choices, f"skip_{kind}"):
            raise invalid(f"--{kind}-from skips the {kind} that its scan skips. Skip any others in a re-run.")
    return replace(choices, reused=frozenset(reuse.lenders))


async def vetted(client: AsyncClient, scan: str, source: FileScan, asked: Reuse, trust_angles: bool) -> Reuse:
    """Refuses what is wrong with the frames, lent ones included. Returns where the lent ones are to be had."""
    reuse = await reuse_for(client, scan, asked)
    await vet_frames(client, source, source.packed, reuse, trust_angles)
    return reuse


async def submit(client: AsyncClient, path: Path, scan: str, keywords: dict[str, Any]) -> ScanStatus:
    client = client.apart()
    asked = Reuse(**{name: keywords.get(name) for name in _REUSE})
    choices = with_reuse(choices_of(keywords, _REUSE), asked)
    with contextlib.ExitStack() as opened:
        guard = await asyncio.to_thread(lambda: opened.enter_context(Guard(path, choices)))
        reuse = await vetted(client, scan, source := guard.source, asked, choices.trust_angles)
        await send_file(client, scan, source, readers=source.readers, reuse=reuse, guard=guard)
    for warning in (status := await client.wait(scan)).warnings:
        log.warning("%s: %s", scan, warning)
    return status
