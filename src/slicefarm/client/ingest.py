"""Getting a frame to some store, whichever of them are dead, paused or slow.

A store says four times a second that it is still at work on a request. So a frame is sent again only after a refusal or
silence, and never because it has to wait.
"""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Coroutine, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from slicefarm.blobs.format import RowShape
from slicefarm.blobs.sending import (
    AS_STORED,
    DIGESTS_HEADER,
    MOST_FRAMES_A_REQUEST,
    SIZES_HEADER,
    Frame,
)
from slicefarm.client.homes import IngestUrls
from slicefarm.client.retries import Retrier
from slicefarm.model.errors import Problem
from slicefarm.model.measured import ANGLES_HEADER
from slicefarm.net.connections import Bytes
from slicefarm.net.loops import wait_until_set
from slicefarm.net.pool import KEEP_IDLE_S, Pool
from slicefarm.net.rotation import Rotation

_ATTEMPT_TIMEOUT_S = 30.0
_SLOWEST_BYTES_PER_S = 1e6
_FIRST_SILENCE_S = 1.0
"""A proxy may drop interim answers. So after a silent attempt this doubles, and the body is sent unasked."""
_AVOID_S = 1.0
_SLOW_S, _WARY_S = 0.5, 10.0
"""After so slow an attempt a refusal may come, so for a while every body waits until it is asked for."""
_UNASKED_BYTES = 1 << 17
"""A larger frame always waits until it is asked for."""
_SMALL_BYTES, _BATCH_BYTES = 4 << 20, 8 << 20
"""Such frames share requests of that size. Whatever its size, a request costs the cluster as much as 2 MB do."""
_LULL_S, _GATHER_S = 0.008, 0.03
"""While a request is under way, the next one gathers for so long. After a lull, the sender may be waiting for it."""
_QUICKLY_PACKED_BYTES = 2 << 20
"""A thread would add a good part to the half millisecond that such a frame takes."""


@dataclass
class _Batch:
    bodies: list[tuple[str, Bytes, Mapping[str, str]]] = field(default_factory=list)
    """Each frame's index, body and headers."""
    waiters: int = 0
    is_full: asyncio.Event = field(default_factory=asyncio.Event)
    sending: asyncio.Task[Problem | None] = field(init=False)


class Ingest:
    def __init__(self, pool: Pool, retrier: Retrier) -> None:
        self._pool, self._retrier = pool, retrier
        self._gathering: dict[tuple[str, str], _Batch] = {}
        self._rotation = Rotation()
        self._refused_at: dict[str, float] = {}
        self._greetings: dict[str, asyncio.Task[None]] = {}
        self._silent: set[str] = set()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._last_put_at = self._wary_until = -math.inf

    async def put_pixels(
        self,
        urls: Sequence[str],
        scan_path: str,
        slot: str,
        pixels: Bytes,
        shape: RowShape,
        headers: Mapping[str, str] = {},
    ) -> None:
        """They are packed here, so that fewer bytes are encrypted and sent, and the store only has to check them."""
        if len(pixels) <= _QUICKLY_PACKED_BYTES:
            frame = Frame.of(slot, pixels, shape)
        else:
            frame = await asyncio.to_thread(Frame.of, slot, pixels, shape)
        headers = {"Content-Encoding": AS_STORED, DIGESTS_HEADER: frame.digest, **headers}
        await self.put(urls, f"{scan_path}/{slot}", frame.blob, headers, len(pixels))

    async def put(
        self, urls: Sequence[str], path: str, body: Bytes, headers: Mapping[str, str], frame_bytes: int
    ) -> None:
        """Small frames of one kind that are put at about the same time share a request.

        That may outlive this call, if it is cancelled. So nothing may ever change the body.
        """
        idle_s, self._last_put_at = time.monotonic() - self._last_put_at, time.monotonic()
        for url in urls if idle_s > KEEP_IDLE_S else ():
            if url.startswith("https:"):  # So that only this frame waits for a handshake.
                self._greet(url)
        is_large = frame_bytes > _UNASKED_BYTES
        if frame_bytes <= _SMALL_BYTES:
            stem, _, index = path.rpartition("/")
            if not (batch := self._gathering.get(key := (stem, headers.get("Content-Encoding", "")))):
                batch = self._gathering[key] = _Batch()
                batch.sending = self._start(self._send_together(urls, key, batch, is_large))
            batch.bodies.append((index, body, headers))
            batch.waiters += 1
            if batch.waiters >= min(MOST_FRAMES_A_REQUEST, _BATCH_BYTES // frame_bytes):
                del self._gathering[key]
                batch.is_full.set()
            try:
                if not (problem := await asyncio.shield(batch.sending)):
                    return
            finally:
                batch.waiters -= 1
                if not batch.waiters:
                    self._close_batch(key, batch)
                    batch.sending.cancel()
            if problem.status == 503 or len(batch.bodies) == 1:
                raise problem
            # Alone, it shows whether this frame was the one at fault.
        await self._send(urls, path, body, headers, is_large)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _send_together(
        self, urls: Sequence[str], key: tuple[str, str], batch: _Batch, is_large: bool
    ) -> Problem | None:
        until, gathered = time.monotonic() + _GATHER_S * bool(self._rotation.under_way.total()), 0
        await asyncio.sleep(0)
        while gathered < len(batch.bodies) and (left_s := until - time.monotonic()) > 0:
            gathered = len(batch.bodies)
            await wait_until_set(batch.is_full, min(_LULL_S, left_s))
        self._close_batch(key, batch)
        indexes, bodies, each = zip(*batch.bodies, strict=True)
        headers = {**each[0], SIZES_HEADER: ",".join(str(len(body)) for body in bodies)}
        for name in {DIGESTS_HEADER, ANGLES_HEADER} & set[str]().union(*each):
            headers[name] = ",".join(own.get(name, "") for own in each)
        try:
            await self._send(
                urls, f"{key[0]}/{','.join(indexes)}", b"".join(bodies) if bodies[1:] else bodies[0], headers, is_large
            )
        except Problem as problem:
            return problem
        return None

    def _close_batch(self, key: tuple[str, str], batch: _Batch) -> None:
        if self._gathering.get(key) is batch:
            del self._gathering[key]

    async def _send(
        self, urls: Sequence[str], path: str, body: Bytes, headers: Mapping[str, str], is_large: bool = False
    ) -> None:
        silence_s, timeout_s = _FIRST_SILENCE_S, _ATTEMPT_TIMEOUT_S + len(body) / _SLOWEST_BYTES_PER_S

        async def attempt() -> None:
            nonlocal silence_s
            url, began = self._choose(urls, len(body)), time.monotonic()
            waits = silence_s == _FIRST_SILENCE_S and (is_large or began < self._wary_until)
            self._rotation.begin(url)
            limits = {"timeout_s": timeout_s, "silence_s": silence_s, "may_trickle": True}
            try:
                await self._pool.request("PUT", url, path, body, headers, awaits_turn=waits, **limits)
                self._silent.discard(url)
                self._rotation.learn(url, len(body), time.monotonic() - began)
            except Problem as problem:
                if isinstance(problem.__cause__, TimeoutError):
                    silence_s = min(2 * silence_s, _ATTEMPT_TIMEOUT_S)
                if problem.__cause__:  # It did not answer.
                    self._silent.add(url)
                    self._greet(url)
                elif problem.status == 503:
                    self._refused_at[url] = time.monotonic()
                raise
            finally:
                self._rotation.end(url)
                if time.monotonic() - began > _SLOW_S:
                    self._wary_until = time.monotonic() + _WARY_S

        await self._retrier.persist(attempt)

    def _choose(self, urls: Sequence[str], size_bytes: int) -> str:
        """Whose turn it is, unless it is silent or has just refused."""
        lately, ranked = time.monotonic() - _AVOID_S, self._rotation.order(urls)
        faults = {url: (url in self._silent, self._refused_at.get(url, lately) > lately) for url in ranked}
        fewest = min(faults.values())
        sound = [url for url in ranked if faults[url] == fewest]
        return urls.next_among(sound, size_bytes) if isinstance(urls, IngestUrls) else sound[0]

    def _greet(self, url: str) -> None:
        """Until the store answers, so that no frame is spent on finding out whether it is back."""

        async def greet() -> None:
            while True:
                with contextlib.suppress(Problem):
                    await self._pool.exchange("HEAD", url, "/v1/")
                    return self._silent.discard(url)
                await asyncio.sleep(_AVOID_S * random.uniform(0.5, 1))

        if url not in self._greetings or self._greetings[url].done():
            self._greetings[url] = self._start(greet())

    def _start(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
        return task
