"""When ended scans are deleted by their age. See journal/expiry-and-usage.md.

Ages are in *service time*: the seconds for which this cluster has served, by its leaders' monotonic clocks. It never
runs ahead of real time, so no wall clock can make a scan go early.
"""

import math
from collections.abc import Mapping

import msgspec

from slicefarm.coordinator.core.writes import Write
from slicefarm.model.accounts import FIRST_EPOCH_KEY, SERVICE_KEY
from slicefarm.model.events import seq_at_loss
from slicefarm.model.records import Header
from slicefarm.model.segments import is_inner

UNKNOWN_EPOCH = -1
"""Of a scan that the ledger had lost."""
_SAVE_EVERY_S = 10.0


class ServiceTime:
    def __init__(self, values: Mapping[str, bytes], epoch: int) -> None:
        """The `epoch` changes whenever the ledger may have lost something, such as a request to keep a scan."""
        self.now_s = self._saved_s = msgspec.msgpack.decode(values[SERVICE_KEY]) if SERVICE_KEY in values else 0.0
        self.epoch, self.is_running = epoch, False
        self._is_first_epoch = values.get(FIRST_EPOCH_KEY) == msgspec.msgpack.encode(epoch)

    def begin(self) -> Write:
        """Scans can be kept from now on."""
        self._is_first_epoch = True
        return Write({FIRST_EPOCH_KEY: msgspec.msgpack.encode(self.epoch)})

    def advance(self, by_s: float) -> None:
        self.now_s += by_s * self.is_running

    def save(self) -> list[Write]:
        if self.now_s - self._saved_s < _SAVE_EVERY_S:
            return []
        self._saved_s = self.now_s
        return [Write({SERVICE_KEY: msgspec.msgpack.encode(self.now_s)})]

    def is_kept(self, header: Header) -> bool:
        """Release 0.10.0 noted no epoch. No `keep` was lost with its ledgers, so a wrong clock here does no harm."""
        is_later = self._is_first_epoch and not header.epoch and seq_at_loss(header.accepted_at or 0) > self.epoch
        return header.kept or not (header.epoch == self.epoch or is_later)

    def left_s(self, header: Header, after_s: float) -> float:
        """Until the scan expires, unless a re-run uses it then. A segment goes only with its series."""
        if not (self.is_running and header.ended) or header.phase == "deleted" or is_inner(header.id):
            return math.inf
        return math.inf if self.is_kept(header) else header.ended_s + after_s - self.now_s
