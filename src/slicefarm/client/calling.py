"""What all of a client's calls share: its connections, scans' paths and JSON."""

import re
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import quote

import msgspec
import numpy as np

from slicefarm.client.access import Access, load_access
from slicefarm.client.endpoints import Endpoints
from slicefarm.client.retries import Retrier
from slicefarm.model.errors import invalid
from slicefarm.model.scan import FrameKind, scan_name, slot
from slicefarm.net.connections import Bytes
from slicefarm.net.pool import Pool
from slicefarm.net.tls import trusting

T = TypeVar("T")

PATIENCE_S = 60.0
_VOLUME = re.compile(r"([^/]+/[^/]+)(/volumes/(?:[0-9]+|latest))")
_HELD_S = 0.5  # A long wait is many short ones, since a paused coordinator looks like one that is holding its answer.


class Calling:
    def __init__(
        self, endpoints: Sequence[str], token: str, patience_s: float = PATIENCE_S, authority: str | None = None
    ) -> None:
        if not endpoints or isinstance(endpoints, str):
            raise invalid("Give a list of at least one endpoint URL.")
        try:
            self.access = msgspec.convert(
                {"endpoints": list(endpoints), "token": token, "authority": authority}, Access
            )
        except msgspec.ValidationError as error:
            raise invalid(f"Give endpoints as URLs, and a token without spaces: {error}.") from error
        if authority:
            trusting(authority)  # That refuses a text which is no certificate.
        self._pool = Pool(lambda _: token, authority)
        self._retrier = retrier = Retrier(patience_s)
        self._endpoints = Endpoints(self._pool, endpoints, retrier)
        self._bulk = Endpoints(self._pool, endpoints, retrier, beside=self._endpoints)
        """For pixels, whose slow answers must not make other requests more patient."""

    @classmethod
    def from_file(cls, cluster_json: Path | str | None = None, patience_s: float = PATIENCE_S) -> Self:
        """The file defaults to the one that `SLICEFARM_CLUSTER` names."""
        access = load_access(cluster_json)
        return cls(access.endpoints, access.token, patience_s, access.authority)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._pool.aclose()

    async def _ask(self, answer: type[T], method: str, path: str, **options: Any) -> T:
        return decoded((await self._endpoints.ask(method, path, **options)).body, answer, f"{method} {path}")


def scan_path(scan: str) -> str:
    """Checks a scan's name and gives its place in the interface."""
    if volume := _VOLUME.fullmatch(scan):
        return scan_path(volume[1]) + volume[2]
    group, slash, name = scan.partition("/")
    if not slash:
        raise invalid(f"A scan is named GROUP/NAME, such as g01/tooth, not {scan!r}.")
    return f"/v1/scans/{quote(scan_name(group, name))}"


def frame_path(scan: str, kind: FrameKind, index: int) -> str:
    """A volume's flats and darks are its series'."""
    owner = whole_path(scan, "Reading projections") if kind == "projections" else scan_path(_VOLUME.sub(r"\1", scan))
    return f"{owner}/{slot(kind, index)}"


def whole_path(scan: str, what: str) -> str:
    """As `scan_path`, for a call that no single volume has."""
    if volume := _VOLUME.fullmatch(scan):
        raise invalid(f"{what} is for the whole series. Name {volume[1]!r} in place of its volume.")
    return scan_path(scan)


def decoded(body: Bytes, answer: type[T], request: str) -> T:
    try:
        return msgspec.json.decode(body, type=answer)
    except msgspec.DecodeError as error:
        raise invalid(f"The answer to {request} is not slicefarm's: {error}. Check the endpoints.") from error


def as_json(value: object) -> bytes:
    return msgspec.json.encode(value, enc_hook=_plain)


def _plain(value: object) -> object:
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    if isinstance(value, range):
        return list(value)
    raise invalid(f"A setting cannot be a {type(value).__name__}. Give numbers, text, lists, ranges or arrays.")


def short_waits(wait_s: float) -> Iterator[float]:
    """Splits a wait into at least one short one, and ends when its time is up."""
    deadline = time.monotonic() + wait_s
    while True:
        yield round(max(0.0, min(_HELD_S, deadline - time.monotonic())), 3)
        if time.monotonic() >= deadline:
            return
