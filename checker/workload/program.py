"""A program that sends and reads one scan with the Python client, which hedges and retries by itself."""

import asyncio
import io
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import msgspec
import numpy as np

from checker.history import Action, Call, History
from checker.workload.client import RETRY_PAUSE_S
from checker.workload.scans import Pixels, Scan, digest
from slicefarm.client import AsyncClient
from slicefarm.model.errors import Problem
from slicefarm.model.scan import ScanSettings

T = TypeVar("T")


class Program:
    def __init__(self, client: AsyncClient, history: History, scan: Scan, measures_angles: bool) -> None:
        self._client, self._history, self._scan, self._measures_angles = client, history, scan, measures_angles

    async def run(self, views: bool) -> None:
        """It asks for the volume before it sends the first frame. If it `views`, it then gets that as a region too."""
        scan, settings = self._scan, self._scan.settings()
        if self._measures_angles:
            settings |= {"measured_angles": True, "angles_deg": [angle + 0.25 for angle in scan.angles_deg]}
        self._history.add(scan.declared())
        await self._insist("open", lambda: self._client.open(scan.name, msgspec.convert(settings, ScanSettings)))
        await asyncio.gather(self._read(self._client.volume), *(self._send(*each) for each in enumerate(scan.frames)))
        if views:
            await self._read(self._client.region)

    async def _send(self, position: int, frame: str) -> None:
        scan = self._scan
        kind: Any = frame.partition("/")[0]
        index, pixels = int(frame.partition("/")[2]), scan.frames[frame]
        angle_deg = scan.angles_deg[index] if self._measures_angles and kind == "projections" else None
        await asyncio.sleep(position / scan.fps)
        facts = {"frame": frame, "pixels": digest(pixels.tobytes())}
        await self._insist("put", lambda: self._client.put_frame(scan.name, kind, index, pixels, angle_deg), **facts)

    async def _read(self, volume_of: Callable[[str], Awaitable[Pixels]]) -> None:
        start_s = self._history.now_s()
        for row, image in enumerate(await self._insist(None, lambda: volume_of(self._scan.name))):
            np.save(file := io.BytesIO(), image)
            self._record("slice", start_s, 200, row=row, pixels=digest(image.tobytes()), file=digest(file.getvalue()))

    async def _insist(self, action: Action | None, ask: Callable[[], Awaitable[T]], **facts: Any) -> T:
        """Any other error than these two is raised, since nobody else touches the scan."""
        while True:
            start_s, status = self._history.now_s(), None
            try:
                answer, status = await ask(), 200
                return answer
            except Problem as problem:
                if problem.status not in (429, 503):
                    raise
            finally:
                if action:
                    self._record(action, start_s, status, **facts)
            await asyncio.sleep(RETRY_PAUSE_S)

    def _record(self, action: Action, start_s: float, status: int | None, **facts: Any) -> None:
        end_s = self._history.now_s()
        self._history.add(
            Call(action=action, scan=self._scan.name, start_s=start_s, end_s=end_s, status=status, **facts)
        )
