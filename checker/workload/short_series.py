"""Series that are cancelled while their flats are on the way."""

import asyncio
import random
from typing import Any

from checker.history import Declared
from checker.workload.client import Client
from checker.workload.detector import Detector
from checker.workload.scans import Scan, noisy_scan

_WINDOW, _FLATS, _FPS = 12, 64, 300


class _FlatsOnly(Scan):
    """Its one projection gives its shape, and is never sent."""

    def settings(self) -> dict[str, Any]:
        settings = {key: value for key, value in super().settings().items() if key != "angles_deg"}
        settings |= {"angle_start_deg": 0, "angle_step_deg": 180 / _WINDOW}
        return settings | {"window": _WINDOW, "max_projections": 100 * _WINDOW}


async def cancel_amid_flats(client: Client, name: str, rng: random.Random) -> Scan:
    """Returns its flats and darks, for a reader."""
    plain = noisy_scan(name, rng.getrandbits(32), (_WINDOW, 3, 16), seconds=1)
    frames = {f"flats/{index}": plain.frames["flats/0"] + index for index in range(_FLATS)}
    frames["darks/0"] = plain.frames["darks/0"]
    series = _FlatsOnly(name, [], plain.center, _FPS, frames | {"projections/0": plain.frames["projections/0"]})
    client.history.add(Declared(scan=name, rows=series.rows, frames=list(frames)))
    while not (await client.insist(client.open, series)).ok:
        await asyncio.sleep(0.5)

    async def cancel(after_frames: int) -> None:
        while len(detector.winners) < after_frames:
            await asyncio.sleep(0.001)
        await asyncio.gather(client.insist(client.status, name), client.insist(client.cancel, name))

    detector = Detector(client, series, rng)
    await asyncio.gather(detector.stream(list(frames), untidy=False), cancel(rng.randrange(1, _FLATS)))
    await client.insist(client.status, name)
    return Scan(name, [], plain.center, _FPS, frames)
