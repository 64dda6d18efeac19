"""Keeping slices' early parts in drafts on the disk, and making each draft an ordinary slice with the last part.

Early parts are no part of the commit rule, and a restart forgets them. The slice is synced on two machines like any
other, but by then only its index and its last part remain to be written.
"""

import asyncio
import contextlib
import functools
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from aiohttp import web

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.blobs.format import DamagedError, Index, ReadAt
from slicefarm.blobs.parts import KIND, base_of, joint_index, renamed, room_bytes
from slicefarm.blobs.protocol import SCAN_ID_PATTERN
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.net.front import Request, route
from slicefarm.net.server import message_response
from slicefarm.store.joining.drafts import Draft
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.receiving.receiver import Receiver
from slicefarm.store.saving.copies import CopyWriter

_PATH = rf"/{{scan_id:{SCAN_ID_PATTERN}}}/{{label:{KIND}\.[0-9]+\.[0-9a-f]+}}"
_PEER_TIMEOUT_S = 2.0
_UNUSED_S = 30.0
_FREE_DISK_FACTOR = 10
"""Slices in parts take more room than admission has set aside, so a disk that is nearly full takes none."""


@dataclass(eq=False)
class _Stack:
    """One row's parts."""

    draft: Draft | None = None
    indexes: dict[str, Index] = field(default_factory=dict)
    """By name, the lowest first."""
    is_busy: bool = True
    """A part is being added. If that fails, the stack stays so until it expires."""
    touched_s: float = field(default_factory=time.monotonic)

    def part(self, name: str) -> bytes:
        """As it came. It blocks."""
        assert self.draft
        sizes = [index.offsets[-1] - index.offsets[0] for index in list(self.indexes.values())]
        place = list(self.indexes).index(name)
        return b"".join([joint_index(name, [self.indexes[name]]), self.draft.read_at(sizes[place], sum(sizes[:place]))])


class PartService:
    """Workers name a `peer` for the second copy, which may be empty. A store that passes a part on names none."""

    def __init__(self, name: str, disk: Disk, writer: CopyWriter, receiver: Receiver, stores: Stores) -> None:
        self._name, self._disk, self._writer, self._receiver, self._stores = name, disk, writer, receiver, stores
        self._stacks: dict[_Stack, str] = {}
        """Each with its scan's id."""
        self._by_part: dict[tuple[str, str], _Stack] = {}

    def routes(self) -> list[web.RouteDef]:
        return [route("PUT", f"/{KIND}" + _PATH, self._keep), route("PUT", "/joins" + _PATH, self._join)]

    @contextlib.contextmanager
    def reading(self, scan_id: str, name: str) -> Iterator[ReadAt]:
        """Like that of a `BlobSource`, for an early part."""
        if not (stack := self._by_part.get((scan_id, name))):
            raise NoCopyError(name)
        blob = functools.cache(lambda: stack.part(name))
        try:
            yield lambda size, offset: memoryview(blob())[offset : offset + size]
        except (Problem, DamagedError) as error:
            raise NoCopyError(name) from error

    async def keep_expiring(self, is_active: Callable[[str], bool]) -> None:
        """Gives back the room of the parts that no slice has used, once their scan is over."""
        while True:
            await asyncio.sleep(1)
            for stack, scan_id in list(self._stacks.items()):
                if time.monotonic() - stack.touched_s > _UNUSED_S and not is_active(scan_id):
                    self._forget(scan_id, stack)
                    with contextlib.suppress(Problem):
                        await self._writer.on_disk(stack.draft.abandon, 0) if stack.draft else None

    async def _keep(self, request: Request) -> web.Response:
        """Answers with the stores that have this part and all below it."""
        async with self._receiver.receiving(request) as (scan_id, part):
            held_bytes = len(part.body) + sum(stack.draft.size for stack in self._stacks if stack.draft)
            if _FREE_DISK_FACTOR * held_bytes > self._disk.last_free_bytes:
                raise unavailable("This store has no room for early parts.")
            peer, (stack, index) = self._peer(request), self._take(scan_id, part)
            if part.label in stack.indexes:
                raise unavailable(f"{part.label} is in the draft already.")

            def append() -> None:
                stack.draft = stack.draft or Draft(self._disk, scan_id, room_bytes(index))
                stack.draft.append(memoryview(part.body)[index.offsets[0] :])

            await self._writer.on_disk(append, len(part.body))
            stack.indexes[part.label], stack.is_busy, holders = index, False, [self._name]
            self._by_part[scan_id, part.label] = stack
            if peer:
                with contextlib.suppress(Problem, TimeoutError):
                    async with asyncio.timeout(_PEER_TIMEOUT_S):
                        await self._stores.put(peer, request.path, part.body)
                    holders.append(peer)
        return message_response(holders)

    async def _join(self, request: Request) -> web.Response:
        """Answers with the stores that synced the slice. The peer gets the last part, and any other store all."""
        async with self._receiver.receiving(request) as (scan_id, last):
            peer, (stack, index), name = self._peer(request), self._take(scan_id, last), renamed(last.label, "slices")
            if not (draft := stack.draft):
                raise invalid(f"{last.label} lies on no other part.")
            early_bytes, tail = draft.size, memoryview(last.body)[index.offsets[0] :]
            head = joint_index(name, [*stack.indexes.values(), index])

            @functools.cache
            def whole() -> BlobBatch:
                try:
                    return BlobBatch.checked(name, b"".join([head, draft.read_at(early_bytes, 0), tail]))
                except DamagedError as error:
                    raise unavailable(f"An early part was lost: {error}.") from error

            async def write(store: str) -> None:
                if store == self._name:
                    await self._writer.on_disk(lambda: draft.commit(name, head, tail), len(tail))
                    return self._forget(scan_id, stack)
                with contextlib.suppress(Problem):
                    if store == peer:
                        await self._stores.put(peer, request.path, last.body)
                        return None
                return await self._stores.put_copy(store, scan_id, await self._writer.on_disk(whole, 0))

            if "peer" not in request.query:
                await write(self._name)
                return message_response([self._name])
            self._writer.packed.append((scan_id, True, 1, early_bytes))  # A whole slice has about as many.
            return message_response(await self._writer.on_two(write, len(tail), peer))

    def _take(self, scan_id: str, part: BlobBatch) -> tuple[_Stack, Index]:
        """The stack that this part goes on, for this caller alone, and the part's index."""
        try:
            base = base_of(part.label, part.body)
        except DamagedError as error:
            raise invalid(f"{error}.") from error
        if not base:
            stack = _Stack()
        elif (found := self._by_part.get((scan_id, base))) and not found.is_busy and list(found.indexes)[-1] == base:
            stack = found
        else:
            raise unavailable(f"This store has no draft that ends with {base}.")
        stack.is_busy, stack.touched_s, self._stacks[stack] = True, time.monotonic(), scan_id
        return stack, blob_format.read_index(part.label, blob_format.in_memory(part.body))

    def _forget(self, scan_id: str, stack: _Stack) -> None:
        self._stacks.pop(stack, None)
        for name in stack.indexes:
            if self._by_part.get((scan_id, name)) is stack:
                del self._by_part[scan_id, name]

    def _peer(self, request: web.Request) -> str:
        if (peer := request.query.get("peer", "")) and (peer == self._name or peer not in self._stores.members):
            raise invalid(f"{peer!r} is no peer of this store.")
        return peer
