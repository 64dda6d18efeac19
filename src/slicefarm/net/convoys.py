"""Handling a sender's small plain requests together, as if it had put their frames in one.

Such requests differ only in their body and in the number that ends their path. Their checks, their turn and their
bookkeeping cost several times as much as their bytes. A convoy passes the same guard and handler as any request.
"""

import asyncio
import re
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from slicefarm.net.connections import Body, Bytes, Connection

Pattern = tuple[bytes, bytes]
"""A request's head, before and after its number."""

_NUMBERED = re.compile(rb"(PUT [!-~]+/)([0-9]{1,12})(?= )")
_MOST_PATTERNS, _LONGEST_HEAD_BYTES = 256, 2048
_MOST_MEMBERS, _MEMBER_BYTES, _CONVOY_BYTES = 64, 1 << 20, 4 << 20
_ALL_BYTES = 64 << 20
"""Members' bodies are read before their turn. Beyond this, requests go alone, and wait unread."""
_GATHER_S = 0.01
"""While a convoy is under way, the next one waits for its end, or for so long."""


class Member(NamedTuple):
    number: bytes
    body: Bytes
    connection: Connection
    answer: asyncio.Future[Body | None]
    """None if the request must be handled alone."""


@dataclass(eq=False)
class _Line:
    pattern: Pattern
    size_bytes: int
    members: list[Member] = field(default_factory=list)
    leaving: asyncio.Handle | None = None
    under_way: int = 0


class Convoys:
    def __init__(self, handle: Callable[[bytes, list[Member]], Coroutine[Any, Any, None]]) -> None:
        """`handle` takes the head of the joint request, and gives the members their answers."""
        self._handle, self._lines, self._held_bytes = handle, dict[Pattern, _Line](), 0
        self.tasks: set[asyncio.Task[None]] = set()

    def welcome(self, head: Bytes, size_bytes: int) -> None:
        """Requests like this one may go together from now on."""
        if size_bytes <= _MEMBER_BYTES and len(head) <= _LONGEST_HEAD_BYTES and (found := _NUMBERED.match(head)):
            pattern = bytes(found[1]), bytes(head[found.end() :])
            self._lines.setdefault(pattern, _Line(pattern, size_bytes))
            if len(self._lines) > _MOST_PATTERNS:
                del self._lines[next(iter(self._lines))]

    async def answer(self, connection: Connection, head: bytes, silence_s: float) -> Body | None:
        """None if the request must be handled alone. Its body is then still to be read."""
        if not (found := _NUMBERED.match(head)) or not (line := self._lines.get((found[1], head[found.end() :]))):
            return None
        if self._held_bytes > _ALL_BYTES:
            return None
        self._held_bytes += line.size_bytes
        try:
            if len(connection.unread) < line.size_bytes:
                connection.allow(silence_s)
                connection.expect(len(head) + line.size_bytes)
            body, loop = await connection.read_exactly(line.size_bytes), asyncio.get_running_loop()
            line.members.append(member := Member(found[2], body, connection, loop.create_future()))
            if len(line.members) >= min(_MOST_MEMBERS, _CONVOY_BYTES // line.size_bytes):
                self._send_off(line)
            elif not line.leaving:
                line.leaving = loop.call_later(_GATHER_S * bool(line.under_way), self._send_off, line)
            if (answer := await member.answer) is None:
                self._lines.pop(line.pattern, None)
                connection.unread[:0] = body
            return answer
        finally:
            self._held_bytes -= line.size_bytes

    def _send_off(self, line: _Line) -> None:
        def end(task: asyncio.Task[None]) -> None:
            self.tasks.discard(task)
            line.under_way -= 1
            for member in members:
                if not member.answer.done():
                    member.answer.set_result(None)
            if not line.under_way:
                self._send_off(line)

        if line.leaving:
            line.leaving.cancel()
        members, line.members, line.leaving = [each for each in line.members if not each.answer.done()], [], None
        if members:
            line.under_way += 1
            head = b",".join([member.number for member in members]).join(line.pattern)
            self.tasks.add(task := asyncio.create_task(self._handle(head, members)))
            task.add_done_callback(end)
