"""Fetching slices or frames as the stores keep them, many to a request, and unpacking them in threads.

The event loop only receives. Checking and unpacking give up the interpreter's lock.
"""

import asyncio
import logging
import os
from collections.abc import Awaitable, Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from slicefarm.blobs.batches import LABEL_HEADER, BlobBatch, blobs_a_read
from slicefarm.blobs.format import HUGE_BYTES, Bytes, DamagedError
from slicefarm.blobs.parts import BASE_HEADER, KIND, rest_of
from slicefarm.blobs.protocol import DRAWS_STREAKS
from slicefarm.blobs.slices import Parts, unpack_slice
from slicefarm.blobs.slices import slice_digest as slice_digest
from slicefarm.blobs.strips import Image
from slicefarm.model.api import FIRST_SLICE_HEADER
from slicefarm.model.errors import Problem
from slicefarm.model.records import blob_slot
from slicefarm.net.memory_limit import free_bytes
from slicefarm.net.pool import Answer
from slicefarm.net.tasks import all_of

T = TypeVar("T")
Unpack = Callable[[int, str, Bytes], object]
"""Takes a row or an index, with the name and the bytes of its blob, in a thread. It may raise `DamagedError`."""

log = logging.getLogger(__name__)

STREAMS, _MOST_THREADS = 16, 32
_TRIES = 3
_RESTS_A_REQUEST = 16
"""A slice's last parts are small, and a store that is still saving others serves one request at a time."""
_ROOM_A_STREAM = 8
"""Unpacking a slice takes up to four times its size, and half of the free memory is left to the caller."""


class Fetcher:
    """For one kind of blob of one scan. Close it before using what it unpacked into."""

    def __init__(self, ask: Callable[..., Awaitable[Answer]], scan: str, kind: str, unpacked_bytes: int) -> None:
        """`ask` gets what is at a path below the scan's, and takes `headers` and `size_bytes`."""
        self.bases: dict[int, str] = {}
        """By row, the digest of the last part that the caller has. `unpack` may then get only those after it."""
        self.published: dict[int, str] = {}
        """By row, the slice's digest. With it, a store can add what follows that row's base to another's answer."""
        self._ask, self._scan, self._kind, self._unpacked_bytes = ask, scan, kind, unpacked_bytes
        fitting = free_bytes() / (_ROOM_A_STREAM * unpacked_bytes) if unpacked_bytes > HUGE_BYTES else STREAMS
        streams = max(1, min(STREAMS, int(fitting)))
        self._a_request, self._streams = blobs_a_read(unpacked_bytes), asyncio.Semaphore(streams)
        self.threads = min(streams if unpacked_bytes > HUGE_BYTES else _MOST_THREADS, len(os.sched_getaffinity(0)))
        self._answers = asyncio.Semaphore(streams + self.threads * (unpacked_bytes <= HUGE_BYTES))
        """On their way, or being unpacked. So no thread has to wait for a round trip."""
        self._pool = ThreadPoolExecutor(self.threads, "slicefarm-unpack")

    def close(self) -> None:
        """Returns once no thread is at work, so that nothing is written afterwards."""
        self._pool.shutdown(cancel_futures=True)

    async def in_thread(self, work: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._pool, work, *arguments)

    async def fetch(
        self, numbers: Collection[int], unpack: Unpack, after_each: Callable[[], object] = lambda: None
    ) -> None:
        """They must all be final, or saved."""

        async def fetch_few(wanted: list[int]) -> None:
            async with self._answers:
                while wanted:  # A store sends the first, and those of the others that it has.
                    for number in await self._fetch_some(wanted, unpack):
                        wanted.remove(number)
                        after_each()

        begun = sorted(number for number in numbers if self.bases.get(number))
        kinds = (begun, _RESTS_A_REQUEST), (sorted({*numbers}.difference(begun)), self._a_request)
        await all_of(fetch_few(some[at : at + step]) for some, step in kinds for at in range(0, len(some), step))

    async def _fetch_some(self, wanted: list[int], unpack: Unpack) -> list[int]:
        for _ in range(_TRIES):
            named, headers = wanted[: self._a_request], {}
            if base := self.bases.pop(wanted[0], ""):  # A retry gets it whole.
                rests = (rest_of(row, self.published[row], self.bases[row]) for row in wanted[1:] if row in self.bases)
                named, headers = wanted[:1], {BASE_HEADER: base, LABEL_HEADER: ",".join(rests)}
            path = f"packed/{self._kind}/{','.join(map(str, named))}"
            async with self._streams:
                answer = await self._ask(
                    path, headers=headers | DRAWS_STREAKS, size_bytes=len(named) * self._unpacked_bytes
                )
            try:
                return await self._unpack_answer(answer, wanted, unpack)
            except DamagedError as error:
                log.warning("An answer about %s came with other bytes than were stored: %s.", self._scan, error)
                wanted = wanted[:1]  # So the blame falls on the right one.
        one = f"{self._kind[:-1].capitalize()} {wanted[0]} of {self._scan}"
        detail = f"{one} differed from its published digest {_TRIES} times, and was not kept."
        code = "wrong_slice" if self._kind == "slices" else "wrong_frame"
        raise Problem(502, code, f"{detail} Something between the stores and this machine alters data.")

    async def _unpack_answer(self, answer: Answer, wanted: list[int], unpack: Unpack) -> list[int]:
        def unpack_some(numbers: list[int]) -> None:
            for number in numbers:
                self.bases.pop(number, None)
                unpack(number, came[number], blobs[came[number]])

        blobs = (await self.in_thread(BlobBatch.checked, answer.headers.get(LABEL_HEADER, ""), answer.body)).blobs
        names = {blob_slot(name).replace(KIND, "slices"): name for name in blobs}
        first = int(text) if (text := answer.headers.get(FIRST_SLICE_HEADER, "")).isdecimal() else 0
        came = {number: name for number in wanted if (name := names.get(f"{self._kind}/{first + number}"))}
        if not came:
            raise DamagedError("It has nothing that was asked for")
        lots = ([*came][at : at + self._a_request] for at in range(0, len(came), self._a_request))
        # All must have ended before a retry, which writes to the same memory.
        outcomes = await asyncio.gather(*(self.in_thread(unpack_some, lot) for lot in lots), return_exceptions=True)
        for error in filter(None, outcomes):
            raise error
        return list(came)


def checked_slice(
    name: str, blob: Bytes, out: Image | None = None, digest: str | None = None, earlier: Parts = ()
) -> Image:
    """Like `unpack_slice`. The digest defaults to the one in the blob's name."""
    try:
        image = unpack_slice(name, blob, out, earlier)
    except ValueError as error:
        raise DamagedError(f"{name} has another shape than the scan's slices") from error
    if slice_digest(image) != (digest or name.rpartition(".")[2]):
        raise DamagedError(f"{name} is not the published slice")
    return image
