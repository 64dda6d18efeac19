"""TCP between machines, and what can go wrong with it.

Each end of a connection has one segment on its way at a time. A segment that is lost is sent again after TCP's doubling
wait, so a connection that has outlived a cut stays silent for a while, as real ones do. Acknowledgements take no time,
but they need the way back.
"""

import errno
import math
from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass

from checker.sim.kernel import Machine, kernel

Address = tuple[str, int]

_FIRST_RETRY_S, _LONGEST_RETRY_S, _GIVING_UP_S = 0.2, 120.0, 900.0
_FIRST_REDIAL_S, _MOST_DIALS = 1.0, 7
_BYTES_PER_S = 2e9
_TRICKLE_S = 0.02
"""On a slow path, a segment has the bytes of so long."""
_SPLIT = 0.02
"""So many segments end at a random byte."""
_FIRST_OWN_PORT = 32768


@dataclass(eq=False)
class Fault:
    """It hits what machines among `sources` send to those among `targets`, and only that way. None stands for all.

    With a `port`, it hits only connections that were dialled to that port. Traffic within one machine is never hit.
    """

    sources: Collection[str] | None = None
    targets: Collection[str] | None = None
    port: int | None = None
    is_cut: bool = False
    loss: float = 0.0
    most_bytes: float = math.inf
    """Larger segments are lost, as behind a port with too small an MTU."""
    delay_s: float = 0.0
    bytes_per_s: float = math.inf
    """For all its connections together."""
    _busy_until: float = 0.0

    def hits(self, source: Machine, target: Machine, port: int) -> bool:
        return (
            source is not target
            and (self.sources is None or source.name in self.sources)
            and (self.targets is None or target.name in self.targets)
            and self.port in (None, port)
        )

    def carry(self, count: int) -> float:
        """Returns the time that it adds to so many bytes."""
        self._busy_until = max(self._busy_until, kernel.now) + count / self.bytes_per_s
        return self._busy_until - kernel.now + self.delay_s


class Watched:
    """Something that a descriptor stands for."""

    def __init__(self) -> None:
        self.descriptors = 0
        self.watchers: dict[object, Callable[[], None]] = {}

    def changed(self) -> None:
        for tell in self.watchers.values():
            tell()

    def is_readable(self) -> bool:
        return False

    def is_writable(self) -> bool:
        return False

    def has_hung_up(self) -> bool:
        return False

    def close(self) -> None:
        """Once its last descriptor is closed."""


class Listener(Watched):
    def __init__(self, machine: Machine, port: int) -> None:
        super().__init__()
        self.machine, self.port, self.defers, self.waiting = machine, port, False, deque[End]()
        self._silent: list[End] = []
        if network.listeners.setdefault((machine.host, port), self) is not self:
            raise OSError(errno.EADDRINUSE, "Address already in use")

    def take(self, end: "End") -> None:
        def hear() -> None:
            if end in self._silent and (end.is_readable() or not self.defers):
                self._silent.remove(end)
                self.waiting.append(end)
                self.changed()

        self._silent.append(end)
        end.watchers[self] = hear
        hear()

    def accept(self) -> "End":
        if not self.waiting:
            raise BlockingIOError(errno.EAGAIN, "Resource temporarily unavailable")
        del (end := self.waiting.popleft()).watchers[self]
        return end

    def is_readable(self) -> bool:
        return bool(self.waiting)

    def close(self) -> None:
        del network.listeners[self.machine.host, self.port]
        for end in (*self.waiting, *self._silent):
            end.watchers.clear()
            end.resets_on_close = True
            end.close()


class Connection:
    def __init__(self, caller: "End", server: "End") -> None:
        self.ends, self.port, self.is_clogged = (caller, server), server.address[1], False

    def clog(self) -> None:
        """Its bytes wait, both ways. TCP notices nothing, as when a proxy hangs."""
        self.is_clogged = True

    def free(self) -> None:
        self.is_clogged = False
        for end in self.ends:
            end.send_more()

    def reset(self) -> None:
        for end in self.ends:
            end.fail(errno.ECONNRESET)


class End(Watched):
    """One machine's side of a connection."""

    connection: Connection
    peer: "End"

    def __init__(self, machine: Machine, port: int | None = None) -> None:
        super().__init__()
        self.machine = machine
        self.address = machine.host, port or _FIRST_OWN_PORT + kernel.count(f"ports of {machine.name}")
        self.inbox, self.outbox, self.unacknowledged = bytearray(), bytearray(), 0
        self.error, self.waking_bytes, self.buffer_bytes = 0, 1, network.buffer_bytes
        self.patience_s, self.resets_on_close = _GIVING_UP_S, False
        self.is_connected = self.has_heard_end = self.has_said_end = self.is_closed = self.is_lost = False
        self._owes_end = self._is_sending = False
        self._retry_s, self._unanswered_since = _FIRST_RETRY_S, math.inf

    def is_readable(self) -> bool:
        return len(self.inbox) >= self.waking_bytes or self.has_heard_end or self.is_lost

    def is_writable(self) -> bool:
        return self.is_lost or (self.is_connected and 3 * self.queued_bytes < 2 * self.buffer_bytes)

    def has_hung_up(self) -> bool:
        return self.has_heard_end or self.is_lost

    @property
    def queued_bytes(self) -> int:
        return len(self.outbox) + self.unacknowledged

    def join(self, server: "End") -> None:
        self.peer, server.peer, self.is_connected, server.is_connected = server, self, True, True
        self.connection = server.connection = Connection(self, server)
        names = [f"{end.machine.name}:{end.address[1]}" for end in (self, server)]
        self._way, server._way = " to ".join(names), " to ".join(reversed(names))

    def dial(self, address: Address, tries: int = 0) -> None:
        target, port = network.machines.get(address[0]), address[1]

        def arrive(_: None) -> None:
            if self.is_closed:
                return
            if not (
                target and network.passes(self.machine, target, port) and network.passes(target, self.machine, port)
            ):
                if tries < _MOST_DIALS:
                    kernel.after(_FIRST_REDIAL_S * 2**tries, lambda: self.dial(address, tries + 1))
                else:
                    self.fail(errno.ETIMEDOUT)
            elif listener := network.listeners.get(address):
                self.join(server := End(target, port))
                network.open[self.connection] = None
                listener.take(server)
                self.changed()
            else:
                self.fail(errno.ECONNREFUSED)

        ways = [(self.machine, target), (target, self.machine)] if target else []
        kernel.at(kernel.now + sum(network.carry(*way, port, 1)[1] for way in ways), arrive, None)

    def read(self, most_bytes: int, peeks: bool = False) -> bytes:
        if not self.inbox:
            self._raise_any_error()
            if self.has_hung_up():
                return b""
            raise BlockingIOError(errno.EAGAIN, "Resource temporarily unavailable")
        taken = bytes(self.inbox[:most_bytes] if most_bytes < len(self.inbox) else self.inbox)
        if not peeks:
            del self.inbox[:most_bytes]
            self.peer.send_more()
        return taken

    def write(self, data: memoryview) -> int:
        self._raise_any_error()
        if self.is_lost or self.has_said_end:
            raise BrokenPipeError(errno.EPIPE, "Broken pipe")
        if (room := self.buffer_bytes - self.queued_bytes) <= 0:
            raise BlockingIOError(errno.EAGAIN, "Resource temporarily unavailable")
        self.outbox += data[:room]
        self.send_more()
        return min(room, len(data))

    def say_end(self) -> None:
        if not self.has_said_end:
            self.has_said_end = self._owes_end = True
            self.send_more()

    def close(self) -> None:
        self.is_closed = True
        if self.is_connected and not self.is_lost and self.machine.is_on:
            if not (self.inbox or self.resets_on_close):
                self.say_end()
                return
            delay_s = network.carry(self.machine, self.peer.machine, self.connection.port, 1)[1]
            kernel.at(kernel.now + delay_s, self._reset_peer, None)
        self.fail(0)

    def fail(self, error: int) -> None:
        """It forgets the connection. What it has received can still be read."""
        if not self.is_lost:
            self.is_lost, self.error, self._owes_end, self.unacknowledged = True, error, False, 0
            self.outbox.clear()
            self.changed()
            if self.is_connected:
                self.peer.send_more()

    def send_more(self) -> None:
        if self._is_sending or not (self.outbox or self._owes_end or self.unacknowledged) or self.is_lost:
            return
        peer = self.peer
        window = network.buffer_bytes - (0 if peer.is_lost else len(peer.inbox))
        if not self.connection.is_clogged and (window > 0 or not self.outbox):
            wanted = min(len(self.outbox), window)
            count, delay_s = network.carry(self.machine, peer.machine, self.connection.port, wanted)
            self._is_sending = True
            kernel.at(kernel.now + delay_s, self._arrive, count)

    def _arrive(self, count: int) -> None:
        self._is_sending, peer, port = False, self.peer, self.connection.port
        if self.is_lost or self.connection.is_clogged:
            return
        has_come = self.machine.is_on and network.passes(self.machine, peer.machine, port, count)
        is_refused = peer.is_lost or (peer.is_closed and count > 0)
        if has_come and not is_refused:
            self._hand_over(count)
        if not self.machine.is_on:
            self.fail(0)
        elif not (has_come and network.passes(peer.machine, self.machine, port)):
            self._retry()
        elif is_refused:
            peer.fail(0)
            self.fail(errno.ECONNRESET)
        else:
            self.unacknowledged, self._retry_s, self._unanswered_since = 0, _FIRST_RETRY_S, math.inf
            self.changed()
            self.send_more()

    def _hand_over(self, count: int) -> None:
        segment, peer = self.outbox[:count], self.peer
        del self.outbox[:count]
        peer.inbox += segment
        self.unacknowledged += count
        if self._owes_end and not self.outbox:
            self._owes_end, peer.has_heard_end = False, True
        kernel.trace(self._way, segment)
        peer.changed()

    def _retry(self) -> None:
        def again(_: None) -> None:
            self._is_sending = False
            if kernel.now >= self._unanswered_since + self.patience_s:
                self.fail(errno.ETIMEDOUT)
            self.send_more()

        self._is_sending, self._unanswered_since = True, min(self._unanswered_since, kernel.now)
        kernel.at(min(kernel.now + self._retry_s, self._unanswered_since + self.patience_s), again, None)
        self._retry_s = min(2 * self._retry_s, _LONGEST_RETRY_S)

    def _reset_peer(self, _: None) -> None:
        if network.passes(self.machine, self.peer.machine, self.connection.port):
            self.peer.fail(errno.ECONNRESET)

    def _raise_any_error(self) -> None:
        if error := self.error:
            self.error = 0
            raise OSError(error, errno.errorcode[error])


class Network:
    def __init__(self) -> None:
        self.machines: dict[str, Machine] = {}
        """By their addresses."""
        self.listeners: dict[Address, Listener] = {}
        self.open: dict[Connection, None] = {}
        self.faults: list[Fault] = []
        self.lay_out()

    def lay_out(self) -> None:
        """Draws what is the same for all of a seed's connections."""
        self._chance = chance = kernel.chance("network")
        self.latency_s = chance.choice([20e-6, 100e-6, 500e-6])
        self.buffer_bytes = chance.choice([1 << 16, 1 << 19, 1 << 22])

    def machine(self, name: str) -> Machine:
        """It is plugged in when it is first named."""
        if not (known := next((each for each in self.machines.values() if each.name == name), None)):
            high, low = divmod(len(self.machines), 250)
            known = Machine(name, f"10.0.{high}.{low + 1}")
            self.machines[known.host] = known
        return known

    def add(self, fault: Fault) -> Fault:
        self.faults.append(fault)
        return fault

    def remove(self, fault: Fault) -> None:
        self.faults = [each for each in self.faults if each is not fault]

    def heal(self) -> None:
        self.faults = []
        for connection in self.open:
            connection.free()

    def connections(self, machine: str) -> list[Connection]:
        """Those that are still open at one end or both, the oldest first."""
        self.open = {it: None for it in self.open if not all(end.is_closed and not end.outbox for end in it.ends)}
        return [it for it in self.open if any(end.machine.name == machine for end in it.ends)]

    def is_cut(self, source: Machine, target: Machine, port: int) -> bool:
        return not target.is_on or any(fault.is_cut and fault.hits(source, target, port) for fault in self.faults)

    def passes(self, source: Machine, target: Machine, port: int, count: int = 0) -> bool:
        """Draws the fate of one packet."""
        for fault in self.faults:
            is_stopped = fault.is_cut or count > fault.most_bytes
            if fault.hits(source, target, port) and (is_stopped or self._chance.random() < fault.loss):
                return False
        return target.is_on

    def carry(self, source: Machine, target: Machine, port: int, wanted: int) -> tuple[int, float]:
        """How many of the wanted bytes the next segment has, and how long it takes."""
        draw, count = self._chance.random(), wanted
        if draw < _SPLIT:
            count = math.ceil(wanted * draw / _SPLIT)
        delay_s = self.latency_s * (1 + draw) + count / _BYTES_PER_S
        if self.faults and (hitting := [fault for fault in self.faults if fault.hits(source, target, port)]):
            count = math.ceil(min(count, *(fault.bytes_per_s * _TRICKLE_S for fault in hitting)))
            delay_s += sum(fault.carry(count) for fault in hitting)
        return count, delay_s


network = Network()
