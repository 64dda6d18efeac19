"""Getting a frame to some store, whichever of them are dead, paused or slow.

A store says four times a second that it is still at work on a request. So a frame is sent again after a refusal or
silence, or as a hedge. Workers add frames in order, so one late frame holds up all of them.
"""

import asyncio
import contextlib
import math
import os
import random
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from slicefarm.blobs.format import RowShape
from slicefarm.blobs.sending import (
    AS_STORED,
    DIGESTS_HEADER,
    MOST_FRAMES_A_REQUEST,
    PACKED_BYTES_PER_S,
    SIZES_HEADER,
    Frame,
)
from slicefarm.client.homes import IngestUrls
from slicefarm.client.retries import Retrier
from slicefarm.model.errors import Problem
from slicefarm.model.measured import ANGLES_HEADER
from slicefarm.net.connections import Body, Bytes, size_of
from slicefarm.net.hedging import Hedger
from slicefarm.net.loops import Bell
from slicefarm.net.paths import Paths
from slicefarm.net.pool import KEEP_IDLE_S, Pool
from slicefarm.net.threads import Threads

_ATTEMPT_TIMEOUT_S = 30.0
_SLOWEST_BYTES_PER_S = 1e6
_FIRST_SILENCE_S = 1.0
"""A proxy may drop interim answers. So after a silent attempt this doubles, and the body is sent unasked."""
_GREET_AGAIN_S, _MOST_TRIED = 1.0, 3
_SLOW_S, _WARY_S = 0.5, 10.0
"""After so slow an attempt a refusal may come, so for a while every body waits until it is asked for."""
_UNASKED_BYTES, _QUICK_S, _MOST_UNASKED = 1 << 17, 0.1, 3
"""A larger frame waits until it is asked for, but for a few at a time at a store whose last answer was so quick."""
_SMALL_BYTES, _BATCH_BYTES = 4 << 20, 8 << 20
"""Such frames share requests of that size. Whatever its size, a request costs the cluster as much as 2 MB do."""
_LULL_S, _GATHER_S = 0.008, 0.03
"""While a request is under way, the next one gathers for so long. After a lull, the sender may be waiting for it."""
_PACKED_TOGETHER_BYTES = 1 << 18
"""Such frames are packed when their request leaves. One by one, each would find the processor's caches cold."""

_Encoded = tuple[Bytes, Mapping[str, str]]
"""A frame's body and headers."""


class _Member(NamedTuple):
    number: str
    encoded: Callable[[], _Encoded]
    outcome: asyncio.Future[Problem | None]


@dataclass
class _Batch:
    members: list[_Member] = field(default_factory=list)
    waiters: int = 0
    is_full: Bell = field(default_factory=Bell)
    sending: asyncio.Task[Problem | None] = field(init=False)

    def settle(self, sending: asyncio.Task[Problem | None]) -> None:
        for outcome in [member.outcome for member in self.members if not member.outcome.done()]:
            if sending.cancelled():
                outcome.cancel()
            elif error := sending.exception():
                outcome.set_exception(error)
            else:
                outcome.set_result(sending.result())


class Ingest:
    def __init__(self, pool: Pool, retrier: Retrier) -> None:
        self._pool, self._retrier = pool, retrier
        self._gathering: dict[tuple[str, str], _Batch] = {}
        self._silent: set[str] = set()
        self._hedger = Hedger(Paths(self._silent.__contains__), 0.2, first_guess_bytes_per_s=None, is_eager=True)
        self._under_way = self._hedger.paths.under_way
        self._packers = Threads(len(os.sched_getaffinity(0)))
        self._waiters = self._most_waiters = 0
        self._quick: set[str] = set()
        self._greetings: dict[str, asyncio.Task[None]] = {}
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

        def encoded() -> _Encoded:
            frame = Frame.of(slot, pixels, shape)
            return frame.blob, {"Content-Encoding": AS_STORED, DIGESTS_HEADER: frame.digest, **headers}

        if (size_bytes := len(pixels)) <= _PACKED_TOGETHER_BYTES:
            await self._put(urls, f"{scan_path}/{slot}", encoded, AS_STORED, size_bytes)
        else:
            packed = await self._packers.run_briefly(encoded, size_bytes / PACKED_BYTES_PER_S, to_its_end=True)
            await self.put(urls, f"{scan_path}/{slot}", *packed, size_bytes)

    async def put(
        self, urls: Sequence[str], path: str, body: Bytes, headers: Mapping[str, str], frame_bytes: int
    ) -> None:
        """A request may outlive this call, if it is cancelled. So nothing may ever change the body."""
        await self._put(urls, path, lambda: (body, headers), headers.get("Content-Encoding", ""), frame_bytes)

    async def _put(
        self, urls: Sequence[str], path: str, encoded: Callable[[], _Encoded], encoding: str, frame_bytes: int
    ) -> None:
        """Small frames of one kind that are put at about the same time share a request."""
        idle_s, self._last_put_at = time.monotonic() - self._last_put_at, time.monotonic()
        for url in urls if idle_s > KEEP_IDLE_S else ():
            self._quick.discard(url)
            if url.startswith("https:"):  # So that only this frame waits for a handshake.
                self._greet(url)
        is_large = frame_bytes > _UNASKED_BYTES
        if frame_bytes <= _SMALL_BYTES:
            stem, _, index = path.rpartition("/")
            if not (batch := self._gathering.get(key := (stem, encoding))):
                batch = self._gathering[key] = _Batch()
                batch.sending = self._start(self._send_together(urls, key, batch, is_large))
                batch.sending.add_done_callback(batch.settle)
            batch.members.append(member := _Member(index, encoded, asyncio.Future()))
            batch.waiters += 1
            self._waiters += 1
            all_wait = self._waiters == self._most_waiters > 1  # So no more will come until one is answered.
            self._most_waiters = max(self._waiters, self._most_waiters * (idle_s < _SLOW_S))
            if all_wait or len(batch.members) >= min(MOST_FRAMES_A_REQUEST, _BATCH_BYTES // frame_bytes):
                del self._gathering[key]
                batch.is_full.ring()
            try:
                if not (problem := await member.outcome):
                    return
            finally:
                self._waiters -= 1
                batch.waiters -= 1
                if not batch.waiters:
                    self._close_batch(key, batch)
                    batch.sending.cancel()
            if problem.status == 503 or len(batch.members) == 1:
                raise problem
            # Alone, it shows whether this frame was the one at fault.
        await self._send(urls, path, *encoded(), is_large)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        self._packers.close()

    async def _send_together(
        self, urls: Sequence[str], key: tuple[str, str], batch: _Batch, is_large: bool
    ) -> Problem | None:
        until, gathered = time.monotonic() + _GATHER_S * bool(self._under_way.total()), 0
        await asyncio.sleep(0)
        while gathered < len(batch.members) and self._gathering.get(key) is batch and time.monotonic() < until:
            gathered = len(batch.members)
            await batch.is_full.wait(min(_LULL_S, until - time.monotonic()))
        self._close_batch(key, batch)
        # The pixels of a call that was cancelled may have changed.
        if not (wanted := [(each.number, *each.encoded()) for each in batch.members if not each.outcome.done()]):
            return None
        indexes, bodies, each = zip(*wanted, strict=True)
        headers = {**each[0], SIZES_HEADER: ",".join(str(len(body)) for body in bodies)}
        for name in {DIGESTS_HEADER, ANGLES_HEADER} & set[str]().union(*each):
            headers[name] = ",".join(own.get(name, "") for own in each)
        try:
            await self._send(urls, f"{key[0]}/{','.join(indexes)}", list(bodies), headers, is_large)
        except Problem as problem:
            return problem
        return None

    def _close_batch(self, key: tuple[str, str], batch: _Batch) -> None:
        if self._gathering.get(key) is batch:
            del self._gathering[key]

    async def _send(
        self, urls: Sequence[str], path: str, body: Body, headers: Mapping[str, str], is_large: bool = False
    ) -> None:
        size_bytes = size_of(body)
        silence_s, timeout_s = _FIRST_SILENCE_S, _ATTEMPT_TIMEOUT_S + size_bytes / _SLOWEST_BYTES_PER_S

        async def attempt(url: str) -> None:
            nonlocal silence_s
            began, is_welcome = time.monotonic(), url in self._quick and self._under_way[url] <= _MOST_UNASKED
            waits = silence_s == _FIRST_SILENCE_S and ((is_large and not is_welcome) or began < self._wary_until)
            limits, took_s = {"timeout_s": timeout_s, "silence_s": silence_s, "may_trickle": True}, math.inf
            try:
                await self._pool.request("PUT", url, path, body, headers, awaits_turn=waits, **limits)
                self._silent.discard(url)
                took_s = time.monotonic() - began
            except Problem as problem:
                if isinstance(problem.__cause__, TimeoutError):
                    silence_s = min(2 * silence_s, _ATTEMPT_TIMEOUT_S)
                if problem.__cause__:  # It did not answer.
                    self._silent.add(url)
                    self._greet(url)
                raise
            except asyncio.CancelledError:
                if self._hedger.paths.strikes(url):  # It was outrun before its silence could show.
                    self._greet(url, silent_after_s=_SLOW_S)
                raise
            finally:
                (self._quick.add if took_s < _QUICK_S else self._quick.discard)(url)
                if time.monotonic() - began > _SLOW_S:
                    self._wary_until = time.monotonic() + _WARY_S

        await self._retrier.persist(lambda: self._hedger.ask(self._in_turn(urls, size_bytes), attempt, size_bytes))

    def _keeps_up(self, url: str) -> bool:
        return url in self._quick and self._under_way[url] < _MOST_UNASKED

    def _in_turn(self, urls: Sequence[str], size_bytes: int) -> list[str]:
        """Only a few, so that stores which all refuse get a pause."""
        ranked = self._hedger.best_first(urls)
        if isinstance(urls, IngestUrls):
            if urls.begin_renewal(some_are_silent=not self._silent.isdisjoint(urls)):
                self._start(urls.renew())
            if sound := [url for url in ranked if not self._hedger.suspects(url)]:
                ranked[: len(sound)] = urls.in_turn(sound, size_bytes, self._keeps_up)
        return ranked[:_MOST_TRIED]

    def _greet(self, url: str, silent_after_s: float = _ATTEMPT_TIMEOUT_S) -> None:
        """Until the store answers, so that no frame is spent on finding out whether it is back."""

        async def greet() -> None:
            overdue = asyncio.get_running_loop().call_later(silent_after_s, self._silent.add, url)
            while True:
                with contextlib.suppress(Problem):
                    await self._pool.exchange("HEAD", url, "/v1/")
                    overdue.cancel()
                    return self._silent.discard(url)
                await asyncio.sleep(_GREET_AGAIN_S * random.uniform(0.5, 1))

        if url not in self._greetings or self._greetings[url].done():
            self._greetings[url] = self._start(greet())

    def _start(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
        return task
