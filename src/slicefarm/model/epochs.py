"""An *epoch* is the ledger's life from one accepted loss to the next.

A scan of an earlier epoch may have acknowledged frames that only the stores know of. Other frames could take their
slots, or bind the scan to another acquisition. So stores take none for it until a rebuild has *caught it up*.
Epochs are only ever compared for equality, since each has its number from another machine's clock.
"""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from slicefarm.model.errors import Problem
from slicefarm.model.events import seq_at_loss
from slicefarm.model.records import LOSS_KEY, REBUILT_KEY, Header, ScanKeys

AWAITS_REBUILD = "awaits_rebuild"
BEING_REVIVED = b"not yet"
"""The value of `caught_up_key` for a scan that the ledger had lost, until it has all its frames again."""


class Epoch(NamedTuple):
    number: int = 0
    """0 before any loss."""
    is_rebuilt: bool = False

    @classmethod
    def found_in(cls, values: Mapping[str, bytes | None]) -> "Epoch":
        number = seq_at_loss(msgspec.msgpack.decode(loss)) if (loss := values.get(LOSS_KEY)) else 0
        return cls(number, values.get(REBUILT_KEY) == cls(number).encode())

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self.number)

    def may_lack_records(self, header: Header) -> bool:
        """That scan is from before a restore, and no rebuild has looked for what the stores got after the backup."""
        return self.number not in (0, header.epoch) and not self.is_rebuilt

    def holds_back(self, header: Header, caught_up: bytes | None) -> bool:
        is_behind = caught_up == BEING_REVIVED or (self.may_lack_records(header) and caught_up != self.encode())
        return is_behind and not header.ended


def caught_up_key(scan_id: str) -> str:
    """It has the epoch in which the scan was last caught up."""
    return ScanKeys(scan_id).everything + "caught-up"


def awaits_rebuild() -> Problem:
    return Problem(
        503,
        AWAITS_REBUILD,
        "The ledger has been restored, and may lack frames that this scan had saved. So it takes no others yet. "
        "Open the scan again, or ask the operator to run `slicefarm rebuild`.",
    )
