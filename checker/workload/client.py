"""An HTTP client that writes every request and its answer into the history."""

import asyncio
import contextlib
import io
import random
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

import aiohttp
import msgspec
import numpy as np

from checker.history import Action, Call, History
from checker.workload.scans import Pixels, Scan, digest
from slicefarm.model.api import Accepted, ClusterStatus, Publications, ScanStatus

TIMEOUT_S = 2.0
RETRY_PAUSE_S = 0.1


class Access(msgspec.Struct, frozen=True):
    """The part of `cluster.json` that a client needs."""

    endpoints: list[str]
    token: str
    authority: str | None = None


class Client:
    def __init__(self, http: aiohttp.ClientSession, access: Access, history: History) -> None:
        self.history, self.endpoints = history, access.endpoints
        self.ingest: dict[str, list[str]] = {}
        self._http, self._headers = http, {"Authorization": f"Bearer {access.token}"}

    async def open(self, url: str, scan: Scan) -> Call:
        return await self._call("open", "PUT", url, scan.name, body=msgspec.json.encode(scan.settings()))

    async def reopen(self, url: str, scan: Scan) -> Call:
        other = scan.settings() | {"center": scan.center + 1}
        return await self._call("reopen", "PUT", url, scan.name, body=msgspec.json.encode(other))

    async def put(self, url: str, scan: str, frame: str, pixels: Pixels) -> Call:
        body = pixels.tobytes()
        return await self._call("put", "PUT", url, scan, f"/{frame}", body=body, frame=frame, pixels=digest(body))

    async def status(self, url: str, scan: str) -> Call:
        return await self._call("status", "GET", url, scan)

    async def slice(
        self, url: str, scan: str, row: int, wait_s: int = 0, dawdle_s: float = 0, timeout_s: float = TIMEOUT_S
    ) -> Call:
        path = f"/slices/{row}" + (f"?wait={wait_s}" if wait_s else "")
        limit_s = timeout_s + wait_s + dawdle_s
        return await self._call("slice", "GET", url, scan, path, timeout_s=limit_s, dawdle_s=dawdle_s, row=row)

    async def preview(self, url: str, scan: str, row: int) -> Call:
        return await self._call("preview", "GET", url, scan, f"/previews/{row}", row=row)

    async def publications(self, url: str, scan: str, after: int) -> Call:
        return await self._call("publications", "GET", url, scan, f"/publications?after={after}", after=after)

    async def cancel(self, url: str, scan: str) -> Call:
        return await self._call("cancel", "POST", url, scan, "/cancel")

    async def delete(self, url: str, scan: str) -> Call:
        return await self._call("delete", "DELETE", url, scan)

    async def insist(self, request: Callable[..., Awaitable[Call]], *args: Any, urls: list[str] | None = None) -> Call:
        """Repeats a request at one address after another until its outcome is known."""
        while (call := await request(random.choice(urls or self.endpoints), *args)).unknown:
            await asyncio.sleep(RETRY_PAUSE_S)
        return call

    async def cluster(self) -> ClusterStatus | None:
        """Steers the faults, and is not judged."""
        for url in random.sample(self.endpoints, len(self.endpoints)):
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with asyncio.timeout(1), self._http.get(f"{url}/v1/cluster", headers=self._headers) as reply:
                    if reply.status == 200:
                        return msgspec.json.decode(await reply.read(), type=ClusterStatus)
        return None

    async def _call(
        self,
        action: Action,
        method: str,
        url: str,
        scan: str,
        path: str = "",
        *,
        body: bytes | None = None,
        timeout_s: float = TIMEOUT_S,
        dawdle_s: float = 0,
        **facts: Any,
    ) -> Call:
        start_s, status = self.history.now_s(), None
        try:
            async with (
                asyncio.timeout(timeout_s),
                self._http.request(method, f"{url}/v1/scans/{scan}{path}", data=body, headers=self._headers) as reply,
            ):
                await asyncio.sleep(dawdle_s)
                content = await reply.read()
            status = reply.status
            try:
                facts |= self._understand(action, scan, reply, content)
            except (ValueError, KeyError, EOFError, msgspec.DecodeError) as error:
                facts["malformed"] = f"{error!r} in {content[:80]!r}"
        except (aiohttp.ClientError, TimeoutError) as error:
            facts["code"] = type(error).__name__
        finally:
            # Also when cancelled: a request that was sent may still take effect.
            end_s = self.history.now_s()
            call = Call(action=action, scan=scan, url=url, start_s=start_s, end_s=end_s, status=status, **facts)
            self.history.add(call)
        return call

    def _understand(self, action: Action, scan: str, reply: aiohttp.ClientResponse, content: bytes) -> dict[str, Any]:
        if reply.status >= 300:
            return {"code": msgspec.json.decode(content)["code"], "retry_after": "Retry-After" in reply.headers}
        match action:
            case "open":
                self.ingest[scan] = msgspec.json.decode(content, type=Accepted).ingest
            case "status":
                return {"report": msgspec.json.decode(content, type=ScanStatus)}
            case "publications":
                return {"publications": msgspec.json.decode(content, type=Publications).publications}
            case "slice":
                return _image(content)
            case "preview":
                return _image(content) | {
                    "partial": {"true": True, "false": False}[reply.headers["Slicefarm-Partial"]],
                    "projections": int(reply.headers["Slicefarm-Projections"]),
                }
        return {}


def _image(content: bytes) -> dict[str, Any]:
    image = np.load(io.BytesIO(content))
    if image.dtype != np.float32 or image.ndim != 2 or image.shape[0] != image.shape[1]:
        raise ValueError(f"An image of {image.shape} {image.dtype}")
    return {"pixels": digest(image.tobytes()), "file": digest(content)}


@contextlib.asynccontextmanager
async def connect(access: Access, history: History) -> AsyncIterator[Client]:
    verifying = ssl.create_default_context(cadata=access.authority)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, ssl=verifying)) as http:
        yield Client(http, access, history)
