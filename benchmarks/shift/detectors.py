"""Detectors. Each frame is due on the scan's own clock, whatever became of those before it."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import uvloop

from benchmarks.shift.http import Http, connected, sleep_until
from benchmarks.shift.traffic import Offer
from slicefarm.detector.schedule import Exposure, Share, schedule
from slicefarm.model.errors import Problem
from slicefarm.sources.synthetic import SyntheticScan

OPENS_EARLY_S = 0.3
_CONNECTIONS = 512
"""Of one detector. Frames that wait for one count as waiting for their acknowledgement."""


@dataclass
class Opening:
    """What the cluster said to an offer."""

    answer_s: float
    refused_for: str | None = None
    acknowledgements_s: list[float] = field(default_factory=list)
    """From when each frame was due."""
    saved_bytes: int = 0
    bytes_in_vain: int = 0
    """Of the tries that were refused or given up."""


async def offer_scan(http: Http, path: str, body: object) -> tuple[Opening, list[str]]:
    began = time.monotonic()
    answer = await http.ask("PUT", f"scans/{path}", body=msgspec.json.encode(body))
    opening, said = Opening(time.monotonic() - began), answer.json()
    if answer.status == 429:
        opening.refused_for = said["resource"]
    elif answer.status not in (200, 201):
        raise Problem(answer.status, said["code"], f"{path}: {said['detail']}")
    return opening, said.get("ingest", [])


def detect(cluster: Path, offers: list[Offer], limit_s: float, agree_start: Callable[[], float]) -> dict[str, Opening]:
    """Prepares the frames of these scans, and streams them until `limit_s` after the start at the latest."""
    frames = {offer.name: _prepare(offer) for offer in offers}
    start_at, openings = agree_start(), dict[str, Opening]()

    async def stream(http: Http, offer: Offer) -> None:
        await sleep_until(start_at + offer.start_s - OPENS_EARLY_S)
        openings[offer.name], ingest = opening, _ = await offer_scan(http, offer.name, offer.declared)
        connections = asyncio.Semaphore(_CONNECTIONS)

        def count_in_vain() -> None:
            opening.bytes_in_vain += offer.settings.frame_bytes

        async def send(exposure: Exposure, pixels: bytes, due_at: float) -> None:
            first, path = exposure.frame % len(ingest), f"scans/{offer.name}/{exposure.kind}/{exposure.frame}"
            try:
                async with connections:
                    answer = await http.ask("PUT", path, ingest[first:] + ingest[:first], pixels, failed=count_in_vain)
            finally:
                opening.acknowledgements_s.append(time.time() - due_at)
            opening.saved_bytes += len(pixels)
            if answer.status not in (200, 201):
                raise Problem(answer.status, answer.json()["code"], f"{path}: {answer.json()['detail']}")

        async with asyncio.TaskGroup() as sending:
            for exposure, pixels in () if opening.refused_for else frames.pop(offer.name):
                await sleep_until(due_at := start_at + offer.start_s + exposure.due_s)
                sending.create_task(send(exposure, pixels, due_at))

    async def stream_all() -> None:
        with contextlib.suppress(TimeoutError):
            async with connected(cluster) as http, asyncio.timeout(start_at + limit_s - time.time()):
                await asyncio.gather(*(stream(http, offer) for offer in offers))

    uvloop.run(stream_all())
    return openings


def _prepare(offer: Offer) -> list[tuple[Exposure, bytes]]:
    source, rows = SyntheticScan(offer.settings, offer.seed), range(offer.settings.rows)
    exposures = schedule(offer.settings, Share(), offer.flats_last)
    return [
        (exposure, source.read_band(exposure.kind, range(exposure.frame, exposure.frame + 1), rows).tobytes())
        for exposure in exposures[: round(len(exposures) * offer.sent_share)]
    ]
