"""The methods of `Client` on the standard library alone, as a script that follows docs/http.md would have them."""

import io
import urllib.request
from pathlib import Path

import msgspec
import numpy as np

from slicefarm.client.access import load_access
from slicefarm.model.api import ScanStatus
from slicefarm.model.recipe import Rerun
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.sources.source import Pixels


class PlainHttp:
    """Each request has a connection of its own, and none is tried again."""

    def __init__(self, cluster: Path) -> None:
        self._access, self._ingest = load_access(cluster), list[str]()
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def open(self, scan: str, settings: ScanSettings) -> None:
        self._ingest = msgspec.json.decode(self._ask("PUT", scan, msgspec.json.encode(settings)))["ingest"]

    def put_frame(self, scan: str, kind: FrameKind, index: int, pixels: Pixels) -> None:
        self._ask("PUT", f"{scan}/{kind}/{index}", pixels.tobytes(), self._ingest[index % len(self._ingest)])

    def wait(self, scan: str, wait_s: float = 300) -> ScanStatus:
        return msgspec.json.decode(self._ask("GET", f"{scan}?wait={wait_s}"), type=ScanStatus)

    def slice(self, scan: str, row: int) -> np.ndarray:
        return np.load(io.BytesIO(self._ask("GET", f"{scan}/slices/{row}")))

    def preview(self, scan: str, row: int) -> np.ndarray:
        return np.load(io.BytesIO(self._ask("GET", f"{scan}/previews/{row}")))

    def publications(self, scan: str) -> None:
        self._ask("GET", f"{scan}/publications")

    def rerun(self, scan: str, name: str, changes: Rerun) -> None:
        self._ask("PUT", f"{scan}/reruns/{name}", msgspec.json.encode(changes))

    def cancel(self, scan: str) -> None:
        self._ask("POST", f"{scan}/cancel")

    def archive(self, scan: str) -> None:
        self._ask("POST", f"{scan}/archive")

    def delete(self, scan: str) -> None:
        self._ask("DELETE", scan)

    def _ask(self, method: str, path: str, body: bytes | None = None, host: str | None = None) -> bytes:
        url = f"{host or self._access.endpoints[0]}/v1/scans/{path}"
        headers = {"Authorization": f"Bearer {self._access.token}"}
        with self._opener.open(urllib.request.Request(url, body, headers, method=method)) as response:
            return bytes(response.read())
