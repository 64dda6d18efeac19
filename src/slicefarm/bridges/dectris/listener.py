"""Reading a Dectris detector's ZeroMQ socket."""

import asyncio
import contextlib
import logging
import math
import os
import struct
import time
from socket import IPPROTO_TCP, SHUT_WR, TCP_INFO
from socket import socket as Connection

import msgspec
import zmq
import zmq.asyncio
from zmq.utils.monitor import parse_monitor_message

from slicefarm.bridges.assembly import Frame
from slicefarm.bridges.bridge import Intake
from slicefarm.bridges.dectris.memory import Memory, SeriesOptions
from slicefarm.bridges.dectris.messages import Image, Start, decode
from slicefarm.bridges.dectris.series import Sorter
from slicefarm.bridges.pixels import UnusableError
from slicefarm.model.errors import invalid

log = logging.getLogger(__name__)

PORT = 31001
_QUEUED_MESSAGES = 16
_LOOK_UP_S = 0.1
_GIVEN_UP_S = 2.0
_HANG_UP_S = _QUIET_S = 1.0
_WIDE_GAP_MS, _WIDE_GAPS = 20, 2
"""Hanging up takes much less. An image that the detector deals out meanwhile is lost."""
_GREETING_BYTES = 512
"""ZeroMQ's handshake takes less."""
_TCP_INFO = struct.Struct("52xI72xQ")
"""Linux's `tcpi_last_data_recv`, in milliseconds, and `tcpi_bytes_received`."""
_EVENTS = zmq.EVENT_CONNECTED | zmq.EVENT_HANDSHAKE_SUCCEEDED | zmq.EVENT_DISCONNECTED | zmq.EVENT_CONNECT_RETRIED
_OPTIONS = {
    zmq.RCVHWM: _QUEUED_MESSAGES,
    zmq.MAXMSGSIZE: 1 << 30,
    zmq.LINGER: 0,
    zmq.IPV6: 1,
    # A detector that loses power closes nothing, and a reader never writes.
    zmq.TCP_KEEPALIVE: 1,
    zmq.TCP_KEEPALIVE_IDLE: 10,
    zmq.TCP_KEEPALIVE_INTVL: 5,
    zmq.TCP_KEEPALIVE_CNT: 3,
}


class Listener:
    def __init__(self, address: str, channel: str | None, options: SeriesOptions, intake: Intake) -> None:
        self._url, self._channel, self._intake = _url(address), channel, intake
        self._sorter = Sorter(intake.assembly, options, intake.recall(Memory) or Memory())
        self._sorter.was_away()
        self._connected, self._descriptor = False, -1
        self._taken_bytes = 0
        """Of this connection's whole messages, with their headers."""
        self._changes: zmq.Socket[bytes] | None = None
        self._given_up_s = math.inf
        self._before_break = 0
        """How many of the queued messages may have come before the connection broke."""
        self._is_mixed = False
        """Those of a later connection may be among them, so the break could lie before any."""

    def memory(self) -> tuple[bytes, list[Frame]]:
        memory = self._sorter.memory
        return b"" if memory == Memory() else msgspec.msgpack.encode(memory), self._sorter.held()

    async def listen(self) -> None:
        with zmq.asyncio.Context() as context, context.socket(zmq.PULL) as socket:
            for option, value in _OPTIONS.items():
                socket.setsockopt(option, value)
            with socket.get_monitor_socket(_EVENTS) as events:
                try:
                    socket.connect(self._url)
                except zmq.ZMQError as error:
                    raise invalid(
                        f"Cannot connect to {self._url}: {error.strerror}. Give HOST or HOST:PORT."
                    ) from error
                log.info("Waiting for the detector at %s.", self._url)
                self._changes = zmq.Socket.shadow(events.underlying)
                watcher = asyncio.create_task(self._watch(socket, events))
                try:
                    await self._read(socket)
                    last_messages = self._hang_up(socket, events)
                finally:
                    watcher.cancel()
                    self._changes = None
                    socket.disable_monitor()
        for encoded in last_messages:
            await self._take(encoded)
        self._pass_break()
        self._sorter.stop()

    async def _read(self, socket: zmq.asyncio.Socket) -> None:
        """After a stop it reads on, however long, to a gap in the stream: the detector drops what it has dealt to us.

        The safest moment is just after an image, if wide gaps came before that. The pauses round a series' end and
        start say nothing of its images' pace.
        """
        direct: zmq.Socket[bytes] = zmq.Socket.shadow(socket.underlying)
        heard_s, intake = time.monotonic(), self._intake
        wide_gaps, was_image, is_overdue = 0, False, False
        while not (intake.is_past_last_call and intake.is_hurried):
            if intake.is_past_last_call and intake.out_of_time.is_set() and not is_overdue:
                is_overdue = True
                log.info("Reading on until the detector leaves a gap. A second signal stops now, and may lose images.")
            self._hear_changes()
            with contextlib.suppress(zmq.Again):
                was_image = await self._take(direct.recv(zmq.NOBLOCK, copy=False).buffer)
                heard_s, wide_gaps = time.monotonic(), wide_gaps if was_image else 0
                await asyncio.sleep(0)
                continue
            self._pass_break()
            intake.caught_up()
            is_after_message = time.monotonic() - heard_s < _LOOK_UP_S
            if intake.is_past_last_call and is_after_message:
                is_gap = not self._is_receiving()
                if is_gap and wide_gaps >= _WIDE_GAPS:
                    return
                is_wide = is_gap and not await socket.poll(_WIDE_GAP_MS) and not self._is_receiving()
                wide_gaps = wide_gaps + 1 if is_wide and was_image else 0
            if await socket.poll(int(_LOOK_UP_S * 1000)):
                continue
            is_quiet = self._sorter.memory.series is None or time.monotonic() - heard_s > _QUIET_S
            if intake.stopping.is_set() and is_quiet and not self._is_receiving():
                return
            if time.monotonic() - heard_s > intake.silence_s:
                self._sorter.fell_silent(self._connected or bool(self._before_break))
                intake.settle()
        if self._sorter.memory.series:
            log.warning("The detector has left no gap, and may drop images. The next start lists them.")

    def _is_receiving(self) -> bool:
        """Whether a message has begun to come. ZeroMQ shows only whole ones, so the kernel is asked."""
        with contextlib.suppress(OSError), self._connection() as connection:
            idle_ms, came_bytes = _TCP_INFO.unpack(connection.getsockopt(IPPROTO_TCP, TCP_INFO, _TCP_INFO.size))
            return bool(came_bytes - self._taken_bytes > _GREETING_BYTES and idle_ms < _QUIET_S * 1000)
        return False

    def _connection(self) -> Connection:
        """ZeroMQ's own. Without one, this raises `OSError`."""
        return Connection(fileno=os.dup(self._descriptor if self._connected else -1))

    def _hang_up(self, socket: zmq.asyncio.Socket, events: zmq.asyncio.Socket) -> list[memoryview]:
        """Returns what is still on its way. Closing would discard that, so the detector is made to close first.

        It blocks, so that the socket is closed before ZeroMQ connects again.
        """
        direct: zmq.Socket[bytes] = zmq.Socket.shadow(socket.underlying)
        changes: zmq.Socket[bytes] = zmq.Socket.shadow(events.underlying)
        messages, deadline_s = [], time.monotonic()
        if not changes.poll(0):
            with contextlib.suppress(OSError), self._connection() as connection:
                connection.shutdown(SHUT_WR)
                deadline_s += _HANG_UP_S
        while time.monotonic() < deadline_s and not changes.poll(0):
            if direct.poll(1):
                messages.append(direct.recv(copy=False).buffer)
        for _ in range(2 * _QUEUED_MESSAGES):
            if direct.poll(0):
                messages.append(direct.recv(copy=False).buffer)
        return messages

    async def _take(self, encoded: memoryview) -> bool:
        """Says whether it was an image."""
        self._hear_changes()
        if self._before_break and self._is_mixed:
            self._before_break -= 1
            self._sorter.was_cut_off()
        self._taken_bytes += len(encoded) + (2 if len(encoded) < 256 else 9)
        try:
            message, pixels = decode(encoded, self._channel)
        except UnusableError as error:
            self._intake.report.refused(str(error))
            return False
        if isinstance(message, Start):
            self._sorter.started(message, self._intake.now())
        elif isinstance(message, Image) and pixels:
            # While this waits for room, the detector keeps the rest.
            frame = await self._intake.hold(pixels, message.image_id, message=msgspec.msgpack.encode(message))
            self._sorter.image(message, frame, self._intake.now())
        else:
            self._sorter.ended(message)
        self._intake.settle()
        if not isinstance(message, Image):
            await self._intake.note()
        return isinstance(message, Image)

    def _pass_break(self) -> None:
        """The queue is empty. ZeroMQ tells of a break at once, ahead of the messages that came before it."""
        if self._before_break:
            self._before_break = 0
            self._sorter.was_cut_off()

    async def _watch(self, socket: zmq.asyncio.Socket, events: zmq.asyncio.Socket) -> None:
        while True:
            await events.poll(int(_LOOK_UP_S * 1000))
            self._hear_changes()
            if time.monotonic() > self._given_up_s:
                self._given_up_s = math.inf
                self._intake.report.refused("The detector broke ZeroMQ's rules, or announced a message of over 1 GiB.")
                socket.disconnect(self._url)  # After that, ZeroMQ does not try again by itself.
                socket.connect(self._url)

    def _hear_changes(self) -> None:
        while self._changes is not None and self._changes.poll(0):
            change = parse_monitor_message(self._changes.recv_multipart())
            if (event := change["event"]) == zmq.EVENT_CONNECTED:
                self._descriptor = change["value"]
            elif event in (zmq.EVENT_DISCONNECTED, zmq.EVENT_CONNECT_RETRIED):
                self._taken_bytes = 0
            was_connected, self._connected = self._connected, event == zmq.EVENT_HANDSHAKE_SUCCEEDED
            if was_connected and not self._connected:
                self._is_mixed, self._before_break = bool(self._before_break), 2 * _QUEUED_MESSAGES
            self._is_mixed |= self._connected
            if self._connected != was_connected:
                log.info("Connected to %s." if self._connected else "Lost %s, and trying again.", self._url)
            self._given_up_s = time.monotonic() + _GIVEN_UP_S if event == zmq.EVENT_DISCONNECTED else math.inf


def _url(address: str) -> str:
    host = address.removeprefix("tcp://")
    return f"tcp://{host}" if host.rpartition(":")[2].isdecimal() else f"tcp://{host}:{PORT}"
