"""The callback. It hands each document to its run's threads, so it never holds up or ends a plan."""

import logging
import re
from collections.abc import Mapping
from typing import Any

from slicefarm.bluesky.history import History
from slicefarm.bluesky.runs import STREAMS, Document, Run, planned_angles
from slicefarm.bluesky.sending import Sending
from slicefarm.bluesky.target import KNOWN
from slicefarm.client import Client
from slicefarm.model.api import ScanStatus
from slicefarm.model.errors import invalid
from slicefarm.model.processing import require_known
from slicefarm.model.records import digest_of
from slicefarm.model.scan import FRAME_KINDS, MAX_NAME_LENGTH, FrameKind

log = logging.getLogger(__name__)

_KEY = "slicefarm"
"""Of a run's metadata, for the settings of that run alone."""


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
        require_known(settings, KNOWN, "This call")
        if not set(streams.values()) <= set(FRAME_KINDS):
            raise invalid(f"streams must give each stream's name one of {', '.join(FRAME_KINDS)}.")
        self._client, self._group, self._settings = client, group, settings
        self._detector, self._angle, self._streams = detector, angle, streams
        self._history = History()
        self._sendings: dict[str, Sending | Exception] = {}
        self._running: dict[str, Sending] = {}
        """By the uids of the runs that have not stopped, and of their descriptors."""

    def __call__(self, name: str, document: Document) -> None:
        try:
            self._history.hear(name, document)
            if name == "start":
                self._start(document)
            elif sending := self._running.get(document.get("run_start") or document.get("descriptor", "")):
                if name == "descriptor":
                    self._running[document["uid"]] = sending
                elif name == "stop":
                    self._running = {uid: other for uid, other in self._running.items() if other is not sending}
                sending.hear(name, document)
        except Exception as error:
            log.error("A run's %s document cannot be used. %s", name, error)
            if name == "start":
                self._sendings[str(document.get("uid"))] = error

    def wait(self, uid: str | None = None, quiet_s: float = 120.0) -> ScanStatus:
        """Returns once that run's scan is complete, or the latest run's. Raises whatever kept it from that.

        If no document comes and no frame is saved for `quiet_s`, it raises a 503. The run is still sent after that.
        """
        if not (sending := self._sendings.get(uid or next(reversed(self._sendings), ""))):
            raise invalid("No such run has had planned angles. Scan the motor of `angle`, or give `angles_deg`.")
        if isinstance(sending, Exception):
            raise sending
        return self._client.wait(sending.saved_scan(quiet_s))

    def _start(self, start: Document) -> None:
        if (own := start.get(_KEY, {})) is False or (uid := start["uid"]) in self._sendings:
            return
        planned = planned_angles(start, self._angle)
        if not (own or planned or "angles_deg" in self._settings):
            return
        if not isinstance(own, Mapping):
            raise invalid(f"A run's {_KEY!r} must be False or a dictionary of settings, and not {own!r}.")
        name = re.sub(r"[/\\]", "-", f"scan-{start.get('scan_id', 0)}-{uid[:8]}-{self._detector}")[:MAX_NAME_LENGTH]
        asked = {"name": name, "flats": 0, "measured_angles": bool(self._angle), **self._settings, **own}
        asked["metadata"] = {"bluesky_uid": uid, **asked.get("metadata", {})}
        # One run may have other Streamers, which take other frames or angles from it.
        source = digest_of(repr((self._detector, self._angle, sorted(self._streams.items()))).encode())
        run = Run(self._detector, self._angle, self._streams)
        earlier = [one for one in self._sendings.values() if isinstance(one, Sending)]
        acquisition = f"{uid}/{source[:8]}"
        sending = Sending(self._client, self._group, acquisition, run, asked, planned or (), self._history, earlier)
        self._sendings[uid] = self._running[uid] = sending
