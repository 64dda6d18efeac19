"""The scan that one take of a run goes to. Its calls block, and outlast any outage of the cluster."""

import contextlib
import functools
import logging
import threading
import time
from collections import Counter
from collections.abc import Callable, Coroutine, Mapping
from typing import Any, TypeVar, get_args

import numpy as np

from slicefarm.bluesky.pairing import Exposure
from slicefarm.client import AsyncClient, Client, Reuse
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.keywords import converted
from slicefarm.model.processing import require_known
from slicefarm.model.scan import FRAME_KINDS, FrameKind, PixelType, ScanSettings
from slicefarm.sources.files.contents import Frame
from slicefarm.sources.files.pixels import are_unsigned, convert

log = logging.getLogger(__name__)

T = TypeVar("T")
REUSE = "center_from", "flats_from", "darks_from"
KNOWN = {"name", *REUSE, *ScanSettings.__struct_fields__} - {"rows", "columns", "measured_angles"}
_PAUSE_S, _LONGEST_PAUSE_S = 0.2, 5.0


def is_exiting() -> bool:
    return not threading.main_thread().is_alive()


class Target:
    def __init__(self, client: Client, scan: str, acquisition: str) -> None:
        self._client, self.scan, self._acquisition = client, scan, acquisition
        self._counting, self.saved, self.reach = threading.Lock(), Counter[FrameKind](), 0
        """`reach` is one past the last projection that is saved."""
        self.obstacle: Problem | None = None
        """Why its calls are waiting."""

    def open(self, asked: Mapping[str, Any], frame: np.ndarray) -> None:
        """Only a frame shows their shape and type for sure."""
        require_known(asked, KNOWN | {"measured_angles"}, "The run's 'slicefarm'")
        self._reuse = reuse = Reuse(**{name: asked.get(name) for name in REUSE})
        dtype = frame.dtype.name if frame.dtype.name in get_args(PixelType) else "float32"
        own = {"dtype": dtype} | {name: value for name, value in asked.items() if name not in ("name", *REUSE)}
        own |= {"rows": frame.shape[0], "columns": frame.shape[1]}
        own |= {"flats": 1} if reuse.flats_from else {}  # Until the lender's take their place.
        self._sender = self._client.run(_apart)
        self.settings = self._call(lambda client: reuse.settings(client, converted(own, ScanSettings, "The run")))
        self._call(lambda client: client.open(self.scan, self.settings, self._acquisition))

    def borrow(self) -> None:
        self._call(lambda client: self._reuse.send_frames(client, self.scan, self.settings))

    def put(self, exposure: Exposure, pixels: np.ndarray) -> Callable[[], np.ndarray] | None:
        """Returns a way to read the frame back, unless the scan has no use for it."""
        (kind, index, _, angle_deg), settings = exposure, self.settings
        if kind in self._reuse.lenders:
            return None
        if index >= settings.count(kind):
            raise invalid(f"It has more than the {settings.count(kind):,} {kind} that were planned.")
        counts = pixels = _as_counts(pixels)
        if pixels.dtype != settings.dtype:
            convert(pixels, counts := np.empty(pixels.shape, settings.dtype))
        if counts is not pixels and settings.dtype != "float32" and not np.array_equal(counts, pixels):
            raise invalid(f"Its {kind} do not fit {settings.dtype}. Give dtype='float32'.")
        self._call(lambda client: client.put_frame(self.scan, kind, index, counts, angle_deg))
        with self._counting:
            self.saved[kind] += 1
            self.reach = max(self.reach, index + 1) if kind == "projections" else self.reach
        return functools.partial(self._call, lambda client: client.frame(self.scan, kind, index, settings))

    def cancel(self) -> None:
        with contextlib.suppress(Problem):  # It may have ended.
            self._call(lambda client: client.cancel(self.scan))

    def finish(self) -> None:
        """A series is as long as its run."""
        if self.settings.is_series and 0 < self.reach < self.settings.count("projections"):
            self._call(lambda client: client.finish(self.scan, self.reach))

    def lacks(self, has_ended: bool) -> str:
        wanted = {kind: self.settings.count(kind) for kind in FRAME_KINDS if kind not in self._reuse.lenders}
        wanted |= {"projections": self.reach} if self.settings.is_series and self.reach and has_ended else {}
        lacking = {kind: count - self.saved[kind] for kind, count in wanted.items()}
        return " and ".join(f"{count:,} {kind}" for kind, count in lacking.items() if count)

    def _call(self, work: Callable[[AsyncClient], Coroutine[Any, Any, T]]) -> T:
        """It gives up only when Python exits, and then after the client's own patience."""
        while not (is_exiting() and self.obstacle):
            try:
                result = self._client.run(lambda _: work(self._sender))
            except Problem as problem:
                if problem.status < 500 and not (problem.status == 429 and problem.extra.get("waiting_may_help")):
                    raise
                if not self.obstacle:
                    log.warning("The frames of %s are waiting. %s", self.scan, problem)
                self.obstacle = problem
                time.sleep(min(problem.extra.get("retry_after_s", _PAUSE_S), _LONGEST_PAUSE_S))
            else:
                self.obstacle = None
                return result
        raise Problem(503, "unavailable", f"Python exits, and frames of {self.scan} are not saved. {self.obstacle}")


class _InMemory:
    """A `Stack` of one frame."""

    name, packed, path = "", False, None

    def __init__(self, pixels: np.ndarray) -> None:
        self._pixels, self.dtype, self.frame_shape = pixels, pixels.dtype, (pixels.shape[0], pixels.shape[1])

    def read(self, index: int, rows: range) -> np.ndarray:
        return self._pixels[rows.start : rows.stop]


def _as_counts(pixels: np.ndarray) -> np.ndarray:
    """Channel Access has no unsigned types. Each frame is judged by itself, since the others may be yet to come."""
    has_wrapped = are_unsigned({"projections": [Frame(_InMemory(pixels), 0)], "flats": [], "darks": []}, [])
    return pixels.view(pixels.dtype.str.replace("i", "u")) if has_wrapped else pixels


async def _apart(client: AsyncClient) -> AsyncClient:
    return client.apart()
