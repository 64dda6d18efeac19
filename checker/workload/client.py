"""An HTTP client that writes every request and its answer into the history."""

import asyncio
import contextlib
import copy
import io
import random
import re
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from typing import Any, TypeVar

import aiohttp
import msgspec
import numpy as np

from checker.history import Action, Call, History
from checker.workload.scans import Pixels, Remake, Scan, digest
from slicefarm.blobs import format as blob_format
from slicefarm.blobs.batches import LABEL_HEADER, BlobBatch
from slicefarm.blobs.protocol import DRAWS_STREAKS
from slicefarm.blobs.slices import unpack_slice
from slicefarm.model.api import (
    FIRST_SLICE_HEADER,
    Accepted,
    ClusterStatus,
    Overview,
    Publications,
    ScanList,
    ScanStatus,
)
from slicefarm.model.recipe import Recipe
from slicefarm.model.records import blob_slot

TIMEOUT_S = 2.0
RETRY_PAUSE_S = 0.1
OVERVIEW_ROWS = 3
REVOCATION_S = 2.0
"""For how long the answer to a revocation is held back."""
Kind = TypeVar("Kind", bound="Client")
Pool = type[aiohttp.TCPConnector]
_SQUARE_NPY = re.compile(
    rb"\x93NUMPY\x01\x00(..)\{'descr': '<f4', 'fortran_order': False, 'shape': \((\d+), \2\), \} *\n", re.DOTALL
)


class Access(msgspec.Struct, frozen=True):
    """The part of `cluster.json` that a client needs."""

    endpoints: list[str]
    token: str
    authority: str | None = None


class Client:
    def __init__(self, http: aiohttp.ClientSession, access: Access, history: History) -> None:
        self.history, self.access, self.endpoints = history, access, access.endpoints
        self.ingest: dict[str, list[str]] = {}
        self._acquisitions: dict[str, dict[str, str]] = {}
        """What a later `open` of each scan names, as a sender that resumes does."""
        self.links: dict[str, tuple[str, str]] = {}
        """The last link to a slice that each token was given, after its scan."""
        self.saved: dict[str, tuple[str, Pixels]] = {}
        """The last frame of each scan that was acknowledged."""
        self.token = ""
        self._issued: dict[str, str] = {}
        self._http, self._headers = http, {"Authorization": f"Bearer {access.token}"}

    def using(self, token: str) -> "Client":
        """The same client with the token GROUP/ID, or with a forged one if that was never issued."""
        other = copy.copy(self)
        other.token, other._headers = token, {"Authorization": f"Bearer {self._issued.get(token, 'forged')}"}
        return other

    def as_a(self, kind: type[Kind]) -> Kind:
        """Another kind of client, with the same connections and history."""
        return kind(self._http, self.access, self.history)

    async def with_new_token(self, token: str) -> "Client":
        await self.insist(self.issue, token)
        return self.using(token)

    async def open(self, url: str, scan: Scan) -> Call:
        while True:
            body = scan.settings() | self._acquisitions.get(scan.name.partition("/volumes/")[0], {})
            call = await self._call("open", "PUT", url, scan.name, body=msgspec.json.encode(body))
            if not call.ok or scan.name in self.ingest:  # Otherwise a first `open` beside it has chosen the name.
                return call

    async def reopen(self, url: str, scan: Scan) -> Call:
        other = scan.settings() | {"center": scan.center + 1}
        return await self._call("reopen", "PUT", url, scan.name, body=msgspec.json.encode(other))

    async def rerun(self, url: str, remake: Remake, action: Action = "open") -> Call:
        path = f"/v1/scans/{remake.source.name}/reruns/{remake.name.partition('/')[2]}"
        return await self._request(action, "PUT", url, path, scan=remake.name, body=msgspec.json.encode(remake.asked))

    async def put(self, url: str, scan: str, frame: str, pixels: Pixels) -> Call:
        body = pixels.tobytes()
        call = await self._call("put", "PUT", url, scan, f"/{frame}", body=body, frame=frame, pixels=digest(body))
        if call.ok:
            self.saved[scan] = frame, pixels
        return call

    async def frame(self, url: str, scan: str, frame: str) -> Call:
        return await self._call("frame", "GET", url, scan, f"/{frame}", frame=frame)

    async def recipe(self, url: str, scan: str) -> Call:
        return await self._call("recipe", "GET", url, scan, "/recipe")

    async def status(self, url: str, scan: str, is_probe: bool = False) -> Call:
        return await self._call("status", "GET", url, scan, is_probe=is_probe)

    async def held_status(self, url: str, scan: str, wait_s: int) -> Call:
        return await self._call(
            "status", "GET", url, scan, f"?wait={wait_s}", timeout_s=TIMEOUT_S + wait_s, wait_s=wait_s
        )

    async def slice(
        self, url: str, scan: str, row: int, wait_s: int = 0, dawdle_s: float = 0, timeout_s: float = TIMEOUT_S
    ) -> Call:
        path = f"/slices/{row}" + (f"?wait={wait_s}" if wait_s else "")
        limit_s = timeout_s + wait_s + dawdle_s
        return await self._call("slice", "GET", url, scan, path, timeout_s=limit_s, dawdle_s=dawdle_s, row=row)

    async def packed(self, url: str, scan: str, kind: str, numbers: Sequence[int], wait_s: int = 0) -> Call:
        """Each slice or frame that comes is recorded as a read of its own. Returns that of the first."""
        path = f"/packed/{kind}/{','.join(map(str, numbers))}" + (f"?wait={wait_s}" if wait_s else "")
        slots = [f"{kind}/{number}" for number in numbers]
        action: Action = "slice" if kind == "slices" else "frame"
        limit_s = TIMEOUT_S + wait_s
        return await self._call(action, "GET", url, scan, path, timeout_s=limit_s, slots=slots, **_about(slots[0]))

    async def preview(self, url: str, scan: str, row: int) -> Call:
        return await self._call("preview", "GET", url, scan, f"/previews/{row}", row=row)

    async def overview(self, url: str, scan: str) -> None:
        """Each picture that it links to is recorded as a preview, read from the first request to the last answer."""
        start_s, size = self.history.now_s(), 512 if "/wide-" in scan else 256  # A reduced slice could not be judged.
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(2 * TIMEOUT_S):
                async with self._http.get(
                    f"{url}/v1/scans/{scan}/overview?size={size}", headers=self._headers
                ) as reply:
                    rows = msgspec.json.decode(await reply.read(), type=Overview).rows if reply.status == 200 else []
                for each in random.sample(rows, min(len(rows), OVERVIEW_ROWS)):
                    async with self._http.get(each.url, raise_for_status=True) as reply:
                        facts = _image(await reply.read())
                    facts |= {"partial": each.partial, "projections": each.projections}
                    facts |= {"row": each.row, "token": self.token, "start_s": start_s, "end_s": self.history.now_s()}
                    self.history.add(Call(action="preview", scan=scan, url=url, status=200, **facts))

    async def rows_with_parts(self, scan: str) -> set[int]:
        """Nothing is promised of them, so this is not recorded."""
        url = f"{random.choice(self.endpoints)}/v1/scans/{scan}/layers"
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(TIMEOUT_S), self._http.get(url, headers=self._headers) as reply:
                reply.raise_for_status()
                return {part["row"] for part in (await reply.json())["layers"]}
        return set()

    async def publications(self, url: str, scan: str, after: int) -> Call:
        return await self._call("publications", "GET", url, scan, f"/publications?after={after}", after=after)

    async def cancel(self, url: str, scan: str) -> Call:
        return await self._call("cancel", "POST", url, scan, "/cancel")

    async def delete(self, url: str, scan: str) -> Call:
        return await self._call("delete", "DELETE", url, scan)

    async def archive(self, url: str, scan: str) -> Call:
        return await self._call("archive", "POST", url, scan, "/archive")

    async def list_scans(self, url: str, group: str = "") -> Call:
        path = f"/v1/scans/{group}".rstrip("/")
        return await self._request("list", "GET", url, f"{path}?limit=1000", subject=group)

    async def issue(self, url: str, token: str) -> Call:
        return await self._request("issue", "PUT", url, f"/v1/tokens/{token}", subject=token)

    async def revoke(self, url: str, token: str) -> Call:
        limit_s = TIMEOUT_S + REVOCATION_S
        return await self._request("revoke", "DELETE", url, f"/v1/tokens/{token}", timeout_s=limit_s, subject=token)

    async def trespass(self, url: str, method: str, path: str, body: bytes | None = None) -> Call:
        return await self._request("trespass", method, url, path, body=body, subject=f"{method} {path}")

    async def follow(self, scan: str, link: str) -> Call:
        return await self._request("follow", "GET", link, "", scan=scan)

    async def drain(self, url: str, node: str, on: bool) -> Call:
        path = f"/v1/cluster/draining/{node}"
        return await self._request("drain" if on else "undrain", "PUT" if on else "DELETE", url, path, subject=node)

    async def nodes(self, url: str) -> Call:
        return await self._request("cluster", "GET", url, "/v1/cluster")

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

    async def _call(self, action: Action, method: str, url: str, scan: str, path: str = "", **rest: Any) -> Call:
        return await self._request(action, method, url, f"/v1/scans/{scan}{path}", scan=scan, **rest)

    async def _request(
        self,
        action: Action,
        method: str,
        url: str,
        path: str,
        *,
        scan: str = "",
        body: bytes | None = None,
        timeout_s: float = TIMEOUT_S,
        dawdle_s: float = 0,
        slots: Sequence[str] = (),
        **facts: Any,
    ) -> Call:
        start_s, status, headers = self.history.now_s(), None, {} if action == "follow" else self._headers
        facts["token"], others = self.token, list[dict[str, Any]]()
        headers = {**headers, **DRAWS_STREAKS} if slots else headers
        try:
            async with (
                asyncio.timeout(timeout_s),
                self._http.request(method, url + path, data=body, headers=headers) as reply,
            ):
                await asyncio.sleep(dawdle_s)
                content = await reply.read()
            status = reply.status
            try:
                if slots and status < 300:
                    first, *others = _unpacked(slots, reply.headers, content)
                    facts |= first
                else:
                    facts |= self._understand(action, scan or facts.get("subject", ""), reply, content)
            except (ValueError, KeyError, EOFError, msgspec.DecodeError, blob_format.DamagedError) as error:
                facts["malformed"] = f"{error!r} in {content[:80]!r}"
        except (aiohttp.ClientError, TimeoutError) as error:
            facts["code"] = type(error).__name__
        finally:
            # Also when cancelled: a request that was sent may still take effect.
            end_s = self.history.now_s()
            call = Call(action=action, scan=scan, url=url, start_s=start_s, end_s=end_s, status=status, **facts)
            self.history.add(call)
            for other in others:
                self.history.add(msgspec.structs.replace(call, **other))
        return call

    def _understand(self, action: Action, name: str, reply: aiohttp.ClientResponse, content: bytes) -> dict[str, Any]:
        if reply.status >= 300:
            problem, retry_after = msgspec.json.decode(content), "Retry-After" in reply.headers
            facts = {"code": problem["code"], "resource": problem.get("resource", ""), "retry_after": retry_after}
            named = re.search("manifest on (.+?) cannot be read", problem.get("detail", ""))
            return facts | {"holders": named[1].split(" and ") if named else []}
        match action:
            case "open" if "/reruns/" not in reply.url.path:
                accepted = msgspec.json.decode(content, type=Accepted)
                own = {"acquisition": accepted.acquisition} if accepted.acquisition else {}
                if not own or self._acquisitions.setdefault(name.partition("/volumes/")[0], own) == own:
                    self.ingest[name] = accepted.ingest
            case "open" | "status" | "archive":
                return {"report": msgspec.json.decode(content, type=ScanStatus)}
            case "frame":
                return {"pixels": digest(content)}
            case "recipe":
                return _recipe(msgspec.json.decode(content, type=Recipe))
            case "list":
                page = msgspec.json.decode(content, type=ScanList)
                listed, refused = ([entry.name for entry in entries] for entries in (page.scans, page.refusals))
                return {"listed": listed, "refused": refused, "more": page.more}
            case "issue":
                self._issued[name] = msgspec.json.decode(content)["token"]
            case "cluster":
                return _nodes(msgspec.json.decode(content, type=ClusterStatus))
            case "publications":
                return {"publications": msgspec.json.decode(content, type=Publications).publications}
            case "slice":
                if reply.history:
                    self.links[self.token] = name, str(reply.url)
                return _image(content)
            case "preview":
                return _image(content) | {
                    "partial": {"true": True, "false": False}[reply.headers["Slicefarm-Partial"]],
                    "projections": int(reply.headers["Slicefarm-Projections"]),
                }
        return {}


def _recipe(recipe: Recipe) -> dict[str, Any]:
    missing = recipe.origin.missing_frames if recipe.origin else {}
    return {"center": recipe.settings.center, "lacks": [f"{kind}/{i}" for kind in missing for i in missing[kind]]}


def _nodes(cluster: ClusterStatus) -> dict[str, Any]:
    draining = {store.name: store.draining for store in cluster.stores}
    return {
        "draining": draining | {worker.name: worker.draining for worker in cluster.workers},
        "health": cluster.health.level,
        "alarms": [alarm.detail for alarm in cluster.health.alarms if alarm.code != "taking_over"],
        "leases": {worker.name: sorted({lease.scan for lease in worker.leases}) for worker in cluster.workers},
    }


def _about(slot: str) -> dict[str, Any]:
    kind, _, number = slot.partition("/")
    return {"row": int(number)} if kind == "slices" else {"frame": slot}


def _unpacked(slots: Sequence[str], headers: Mapping[str, str], content: bytes) -> list[dict[str, Any]]:
    label, first = headers[LABEL_HEADER], int(headers.get(FIRST_SLICE_HEADER, 0))
    blobs = BlobBatch.checked(label, content).blobs
    stored = (blob_slot(name).split("/") for name in label.split(","))
    came = [f"{kind}/{int(number) - first}" for kind, number in stored]
    if came[0] != slots[0] or not set(came) <= set(slots) or len(set(came)) < len(came):
        raise ValueError(f"{came} came for {slots}")
    found = []
    for slot, (name, blob) in zip(came, blobs.items(), strict=True):
        if slot.startswith("slices/"):
            np.save(file := io.BytesIO(), unpack_slice(name, blob))
            found.append(_about(slot) | _image(file.getvalue()))
        else:
            read_at = blob_format.in_memory(blob)
            pixels = b"".join(blob_format.unpack(name, read_at, blob_format.read_index(name, read_at)))
            found.append(_about(slot) | {"pixels": digest(pixels)})
    return found


def _image(content: bytes) -> dict[str, Any]:
    """Not with `np.load`: it uses `ast`, which Python 3.11 can fail if the probes' thread is there too."""
    header = _SQUARE_NPY.match(content)
    if not header or header.end() != 10 + int.from_bytes(header[1], "little"):
        raise ValueError("No square image of float32")
    if len(pixels := content[header.end() :]) != 4 * int(header[2]) ** 2:
        raise ValueError(f"An image of {len(pixels)} bytes")
    return {"pixels": digest(pixels), "file": digest(content)}


@contextlib.asynccontextmanager
async def connect(access: Access, history: History, pool: Pool = aiohttp.TCPConnector) -> AsyncIterator[Client]:
    verifying = ssl.create_default_context(cadata=access.authority)
    async with aiohttp.ClientSession(connector=pool(limit=0, ssl=verifying)) as http:
        yield Client(http, access, history)
