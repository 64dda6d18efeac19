"""The callback. It hands each frame to other threads, so it never holds up or ends a plan."""

import logging
import threading
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any, get_args

import numpy as np

from slicefarm.bluesky.files import read
from slicefarm.bluesky.runs import STREAMS, Document, Exposure, Run, planned_angles
from slicefarm.client import Client, Reuse
from slicefarm.model.api import ScanStatus
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.keywords import converted
from slicefarm.model.processing import require_known
from slicefarm.model.scan import FRAME_KINDS, FrameKind, PixelType, ScanSettings, scan_name

log = logging.getLogger(__name__)

_KEY = "slicefarm"
"""Of a run's metadata, for the settings of that run alone."""
_REUSE = "center_from", "flats_from", "darks_from"
_KNOWN = {"name", *_REUSE, *ScanSettings.__struct_fields__} - {"rows", "columns", "dtype", "measured_angles"}
_SENDERS = 16


class Streamer:
    """Subscribe it to a `RunEngine`. Each run that has planned angles becomes a scan of `group`.

    `detector` and `angle` are the data keys of the frames and of the encoder. `streams` says which streams have
    projections, flats and darks. The other keywords are a scan's settings, and a run's metadata may override them.
    """

    def __init__(
        self,
        client: Client,
        group: str,
        detector: str,
        angle: str | None = None,
        streams: Mapping[str, FrameKind] = STREAMS,
        **settings: Any,
    ) -> None:
        require_known(settings, _KNOWN, "This call")
        if not set(streams.values()) <= set(FRAME_KINDS):
            raise invalid(f"streams must give each stream's name one of {', '.join(FRAME_KINDS)}.")
        self._client, self._group, self._settings = client, group, settings
        self._detector, self._angle, self._streams = detector, angle, streams
        self._running, self._sendings = dict[str, Run](), dict[str, _Sending]()
        self._runs_of: dict[str, str] = {}
        """By the descriptors of the runs that have not stopped."""

    def __call__(self, name: str, document: Document) -> None:
        if name == "start":
            self._start(document)
        uid = document.get("run_start") or self._runs_of.get(document.get("descriptor", ""), "")
        if uid not in self._running:
            return
        if name == "descriptor":
            self._runs_of[document["uid"]] = uid
        sending = self._sendings[uid]
        try:
            for exposure in self._running[uid].take(name, document):
                sending.send(exposure)
            if name == "stop":
                self._running[uid].require_angles()
        except Exception as error:
            sending.fail(error)
        if name == "stop":
            del self._running[uid]
            self._runs_of = {descriptor: run for descriptor, run in self._runs_of.items() if run != uid}
            sending.stop()

    def wait(self, uid: str | None = None) -> ScanStatus:
        """Returns once that run's scan is complete, or the latest run's. Raises whatever kept it from that."""
        if not (sending := self._sendings.get(uid or next(reversed(self._sendings), ""))):
            raise invalid("No such run has had planned angles. Scan the motor of `angle`, or give `angles_deg`.")
        return self._client.wait(sending.saved_scan())

    def _start(self, start: Document) -> None:
        own, planned = start.get(_KEY, {}), planned_angles(start, self._angle)
        if own is not False and (own or planned or "angles_deg" in self._settings):
            self._running[start["uid"]] = Run(self._detector, self._angle, self._streams)
            defaults = {"name": f"scan-{start.get('scan_id', 0)}-{start['uid'][:8]}"}
            settings = [defaults | {"flats": 0, "measured_angles": bool(self._angle)}, self._settings, own]
            self._sendings[start["uid"]] = _Sending(self._client, self._group, start["uid"], settings, planned or [])


class _Sending:
    """One run's. Its first frame opens the scan, since only that shows the frames' shape and type for sure."""

    def __init__(
        self, client: Client, group: str, uid: str, settings: list[Mapping[str, Any]], planned: list[float]
    ) -> None:
        self._client, self._group, self._uid, self._asked = client, group, uid, settings
        self._threads, self._has_stopped = ThreadPoolExecutor(_SENDERS, "slicefarm-bluesky"), threading.Event()
        self._opening, self._scan = threading.Lock(), ""
        self._settings: ScanSettings | None = None
        self._lacking: dict[FrameKind, set[int]] = {}
        self._error: Exception | None = None
        self._planned, self._held = planned, list[Exposure]()
        """The plan's angles are in the motor's unit, so frames are held until a projection shows that."""

    def send(self, exposure: Exposure) -> None:
        self._held.append(exposure)
        if self._planned and exposure.kind == "projections":
            self._asked.insert(0, {"angles_deg": [angle * exposure.degrees for angle in self._planned]})
            self._planned = []
        while self._held and not self._planned:
            self._threads.submit(self._put, self._held.pop(0))

    def fail(self, error: Exception) -> None:
        """An open scan still gets the other frames, so a re-run can do without the one that failed."""
        if not self._error:
            self._error = error
            log.error("Run %s cannot be streamed whole. %s", self._uid, error)

    def stop(self) -> None:
        self._held.clear()
        self._threads.shutdown(wait=False)
        self._has_stopped.set()

    def saved_scan(self) -> str:
        self._has_stopped.wait()
        self._threads.shutdown()
        if self._error:
            raise self._error
        if not self._settings:
            raise invalid(f"Run {self._uid} had no projections of this detector in the streams that are looked at.")
        if lacks := " and ".join(f"{len(some):,} {kind}" for kind, some in self._lacking.items() if some):
            advice = "`slicefarm rerun --incomplete` does without them."
            raise Problem(409, "frames_missing", f"The run has ended, and {self._scan} lacks {lacks}. {advice}")
        return self._scan

    def _put(self, exposure: Exposure) -> None:
        kind, number = exposure[:2]
        if self._error and not self._settings:
            return
        try:
            pixels = read(exposure.pixels)
            pixels = pixels.reshape(pixels.shape[-2:])
            angle_deg = None if exposure.angle is None else read(exposure.angle).item() * exposure.degrees
            if (settings := self._opened(pixels)) and kind in self._lacking:
                if number >= settings.count(kind):
                    raise invalid(f"It has more than the {settings.count(kind):,} {kind} that were planned.")
                pixels = pixels.astype(settings.dtype, casting="safe" if settings.dtype != "float32" else "same_kind")
                self._client.put_frame(self._scan, kind, number, pixels, angle_deg)
                self._lacking[kind].discard(number)
        except Exception as error:
            self.fail(error)

    def _opened(self, frame: np.ndarray) -> ScanSettings | None:
        """None if that has failed. It is tried once, so an overloaded cluster gets no scan that lacks its start."""
        with self._opening:
            try:
                self._settings = self._settings or (None if self._error else self._open(frame))
            except Exception as error:
                self.fail(error)
        return self._settings

    def _open(self, frame: np.ndarray) -> ScanSettings:
        asked = {name: value for settings in self._asked for name, value in settings.items()}
        require_known(asked, _KNOWN | {"measured_angles"}, f"The run's {_KEY!r}")
        self._scan = scan_name(self._group, asked.pop("name"))
        reuse = Reuse(**{name: asked.pop(name, None) for name in _REUSE})
        asked |= {"rows": frame.shape[0], "columns": frame.shape[1]}
        asked["dtype"] = frame.dtype.name if frame.dtype.name in get_args(PixelType) else "float32"
        asked["metadata"] = {"bluesky_uid": self._uid, **asked.get("metadata", {})}
        asked |= {"flats": 1} if reuse.flats_from else {}  # Until the lender's take their place.
        own = converted(asked, ScanSettings, "The run")
        settings = self._client.run(lambda client: reuse.settings(client, own))
        self._client.open(self._scan, settings, self._uid)
        self._client.run(lambda client: reuse.send_frames(client, self._scan, settings))
        self._lacking = {kind: set(range(settings.count(kind))) for kind in FRAME_KINDS if kind not in reuse.lenders}
        return settings
