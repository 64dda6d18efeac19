"""Handling a sender's small requests together, as if it had put their frames in one.

Such requests differ only in their body, in the number that ends their path, and in the few headers that describe a
frame. Their checks, their turn and their bookkeeping cost several times as much as their bytes. A convoy passes the
same guard and handler as any request.
"""

import asyncio
import re
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from slicefarm.net.connections import CONTINUE, Body, Bytes, Connection
from slicefarm.net.crowd import Caller

Pattern = tuple[bytes, ...]
"""A request's head, between the values that are its own."""

_NUMBERED = re.compile(rb"(PUT [!-~]+/)([0-9]{1,12})(?= )")
_OWN = re.compile(rb"\r\n(?i:content-length|slicefarm-angles|slicefarm-digests): ([-+.\w]{1,40})(?=\r\n)")
_MOST_PATTERNS, _LONGEST_HEAD_BYTES = 256, 2048
_MOST_MEMBERS, _MEMBER_BYTES, _CONVOY_BYTES = 64, 1 << 20, 8 << 20
_ASKED_BYTES = 128_000
"""A larger body whose sender says `Expect` is not asked for before its turn."""
_ALL_BYTES = 64 << 20
"""Members' bodies are read before their turn. Beyond this, requests go alone, and wait unread."""
_LULL_S, _GATHER_S = 0.01, 0.03
"""While a convoy is under way, the next one waits for its end, for such a lull, or for so long."""


class Sharing(NamedTuple):
    """What a handler takes as the body of each member."""

    most_bytes: int
    is_exact: bool = True


class Manner(NamedTuple):
    """What follows from a pattern."""

    sharing: Sharing
    owner: str | None
    awaits_continue: bool
    keeps_alive: bool


class Outcome(NamedTuple):
    answer: Body | None
    """None if the request must be handled alone. Its body has come, and is unread again."""
    keeps_alive: bool


class Member(NamedTuple):
    values: list[bytes]
    body: Bytes
    connection: Connection
    answer: asyncio.Future[Body | None]


@dataclass(eq=False)
class _Line:
    pattern: Pattern
    manner: Manner
    length_at: int
    """Among the values."""
    members: list[Member] = field(default_factory=list)
    leaving: asyncio.Handle | None = None
    under_way: int = 0
    joined_s: float = 0

    def joint_head(self, members: list[Member]) -> bytes:
        values = [b",".join(each) for each in zip(*[member.values for member in members], strict=True)]
        size_bytes = sum([len(member.body) for member in members])
        values[self.length_at] = b"%d\r\nSlicefarm-Sizes: %b" % (size_bytes, values[self.length_at])
        return b"".join([before + value for before, value in zip(self.pattern, [*values, b""], strict=True)])


class Convoys:
    def __init__(self, handle: Callable[[bytes, list[Member]], Coroutine[Any, Any, None]]) -> None:
        """`handle` takes the head of the joint request, and gives the members their answers."""
        self._handle, self._lines, self._held_bytes = handle, dict[Pattern, _Line](), 0
        self.tasks: set[asyncio.Task[None]] = set()

    def welcome(self, head: bytes, manner: Manner) -> None:
        """Requests like this one may go together from now on. The pattern has their token."""
        pattern, most_bytes = tuple(_parts(head)[::2]), _ASKED_BYTES if manner.awaits_continue else _MEMBER_BYTES
        for at, before in enumerate(pattern if manner.sharing.most_bytes <= most_bytes else ()):
            if before.lower().endswith(b"\r\ncontent-length: "):
                self._lines.setdefault(pattern, _Line(pattern, manner, at))
        if len(self._lines) > _MOST_PATTERNS:
            del self._lines[next(iter(self._lines))]

    async def answer(self, connection: Connection, caller: Caller, head: bytes, silence_s: float) -> Outcome | None:
        """None if the request joins no convoy."""
        if not (self._lines and (line := self._lines.get(tuple((parts := _parts(head))[::2])))):
            return None
        (most_bytes, is_exact), values = line.manner.sharing, parts[1::2]
        size_bytes = int(text) if (text := values[line.length_at]).isdigit() else 0
        if self._held_bytes > _ALL_BYTES or not (most_bytes if is_exact else 1) <= size_bytes <= most_bytes:
            return None
        caller.owner = line.manner.owner
        self._held_bytes += size_bytes
        try:
            if len(connection.unread) < size_bytes:
                connection.allow(silence_s)
                connection.expect(len(head) + size_bytes)
            if line.manner.awaits_continue:
                await connection.send(CONTINUE)
            body, loop = await connection.read_exactly(size_bytes), asyncio.get_running_loop()
            line.members.append(member := Member(values, body, connection, loop.create_future()))
            line.joined_s = loop.time()
            if len(line.members) >= min(_MOST_MEMBERS, _CONVOY_BYTES // most_bytes):
                self._send_off(line)
            elif not line.leaving:
                line.leaving = loop.call_soon(self._gather, line, line.joined_s + _GATHER_S * bool(line.under_way))
            if (answer := await member.answer) is None:
                self._lines.pop(line.pattern, None)
                connection.unread[:0] = body
            return Outcome(answer, line.manner.keeps_alive)
        finally:
            self._held_bytes -= size_bytes

    def _gather(self, line: _Line, until_s: float) -> None:
        loop = asyncio.get_running_loop()
        if (left_s := min(until_s, line.joined_s + _LULL_S) - loop.time()) > 0.001:  # The loop counts whole ms.
            line.leaving = loop.call_later(left_s, self._gather, line, until_s)
        else:
            self._send_off(line)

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
            self.tasks.add(task := asyncio.create_task(self._handle(line.joint_head(members), members)))
            task.add_done_callback(end)


def _parts(head: bytes) -> list[bytes]:
    """Those of its pattern, with its own values between them. Empty unless it could be a member."""
    if len(head) > _LONGEST_HEAD_BYTES or not (found := _NUMBERED.match(head)):
        return []
    parts, end = [*found.groups()], found.end()
    for own in _OWN.finditer(head, end):
        parts += head[end : own.start(1)], own[1]
        end = own.end()
    return [*parts, head[end:]]
