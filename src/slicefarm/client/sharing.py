"""Keeping a sender's frames out of another acquisition's scan.

Senders with equal settings join one scan, and each may send any frames in any order. So two acquisitions show only
where both have a frame for one slot, and the store refuses the second. A sender therefore lets such frames go before
those that would do harm, and adds nothing once one is refused.
"""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping

from slicefarm.model.errors import Problem
from slicefarm.model.joining import MIXES_HEADER, hold_s
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings, slot
from slicefarm.net.loops import Bell

_Send = Callable[[Mapping[str, str]], Awaitable[None]]
"""It takes further headers."""
_WORD_BITS = 1024


class Sender:
    """A client, from one `open` of a scan until the next. The scan then held `saved` frames.

    With `may_meet_another`, it had been opened before, perhaps for another acquisition.
    """

    def __init__(
        self,
        scan: str,
        settings: ScanSettings,
        saved: int,
        is_saved: Callable[[FrameKind, int], Awaitable[bool]],
        may_meet_another: bool = False,
    ) -> None:
        self._scan, self._is_saved = scan, is_saved
        self._acknowledged = Counter[tuple[FrameKind, int]]()
        """A bit for each frame, since a series may have 100 million."""
        self._disputed = set[tuple[FrameKind, int]]()
        """Slots in which another sender has saved other content."""
        self._untried = set(FRAME_KINDS if saved or may_meet_another else ())
        self._trying = asyncio.Lock()
        self._harmless = settings.frames - saved - 1 if 0 < saved < settings.frames else math.inf
        """So many more frames cannot complete the scan."""
        self._hold_s = hold_s(settings)
        self._ahead = set[asyncio.Event]()
        """The calls that a held frame waits for."""
        self._has_added, self._under_way, self._answered = False, 0, Bell()
        """Whether a projection has been acknowledged, and how many frames await their answers."""

    async def put(self, kind: FrameKind, index: int, send: _Send) -> None:
        """A frame that could complete what another sender began is held, in case a later call meets that one's."""
        if self._harmless == math.inf:
            return await self._send_in_turn(kind, index, send)
        self._harmless -= 1
        may_complete = self._harmless < 0
        self._ahead.add(settled := asyncio.Event())
        try:
            if not may_complete or await self._is_repeat(kind, index):
                await self._send_in_turn(kind, index, send)
                if may_complete and kind == "projections":  # Different acquisitions often share flats and darks.
                    self._harmless = math.inf
                return None
        finally:
            self._ahead.remove(settled)
            settled.set()
        await asyncio.sleep(self._hold_s)
        for settled in list(self._ahead):
            await settled.wait()
        self._harmless = math.inf
        return await self._send_in_turn(kind, index, send)

    async def _is_repeat(self, kind: FrameKind, index: int) -> bool:
        try:
            return await self._is_saved(kind, index)
        except Problem:
            return False  # The store gives its own answer, and may take a frame whose copies are lost.

    async def _send_in_turn(self, kind: FrameKind, index: int, send: _Send) -> None:
        """The first of each kind goes alone. A scan that is taken again is usually refused there, and adds nothing."""
        if kind in self._untried or self._trying.locked():
            async with self._trying:
                if kind in self._untried:
                    try:
                        return await self._send(kind, index, send)
                    finally:
                        self._untried.remove(kind)
        return await self._send(kind, index, send)

    async def _send(self, kind: FrameKind, index: int, send: _Send) -> None:
        if self._disputed and (kind, index) not in self._disputed:
            why = f"{self._scan!r} holds another acquisition: its {slot(*min(self._disputed))} is not this sender's."
            raise Problem(409, "conflict", f"{why} Send this one under a new name.")
        word, bit = divmod(int(index), _WORD_BITS)
        mixes = self._has_added and not self._acknowledged[kind, word] >> bit & 1
        try:
            await self._request(send, mixes)
        except Problem as problem:
            if problem.code == "conflict" and not self._acknowledged[kind, word] >> bit & 1:
                self._disputed.add((kind, index))
                if kind == "projections" and not mixes:
                    await self._own_up(send)
            raise
        self._acknowledged[kind, word] |= 1 << bit
        self._has_added |= kind == "projections"
        self._disputed.discard((kind, index))

    async def _request(self, send: _Send, mixes: bool) -> None:
        self._under_way += 1
        try:
            await send({MIXES_HEADER: "1" if mixes else "0"})
        finally:
            self._under_way -= 1
            self._answered.ring()

    async def _own_up(self, send: _Send) -> None:
        """A refused projection is sent again if others got in beside it, so that the cluster knows of the mixture."""
        await self._answered.until(lambda: self._has_added or not self._under_way or None)
        if self._has_added:
            with contextlib.suppress(Problem):
                await self._request(send, mixes=True)
