"""The third stage: packing slices and previews, and putting them on stores."""

import time
from collections.abc import Sequence

from slicefarm.blobs.client import Stores
from slicefarm.blobs.parcels import Parcel
from slicefarm.blobs.slices import Packed
from slicefarm.model.config import Placement
from slicefarm.model.messages import Usage
from slicefarm.model.records import Record
from slicefarm.net.hedging import Hedger

MOST_AT_ONCE = 8
_LEAST_AT_ONCE = 2
_FIRST_GUESS_BYTES_PER_S = {"tier": 1e6, "nodes": 5e6}
"""A slice's share of the link may be thin, and a hedge would only make it thinner."""
_QUICK_S, _QUEUEING_S = 0.8, 2.0


class Returner:
    def __init__(self, machine: str, placement: Placement, stores: Stores, usage: Usage) -> None:
        self._machine, self._placement, self._stores, self._usage = machine, placement, stores, usage
        first_guess = _FIRST_GUESS_BYTES_PER_S[placement]
        self._hedger = Hedger(least_patience_s=1.0, is_down=stores.is_down, first_guess_bytes_per_s=first_guess)
        self.at_once = 0
        """How many parcels may be on their way. More than the link can take would only delay each of them."""
        self.start_afresh()

    def start_afresh(self) -> None:
        self.at_once = _LEAST_AT_ONCE + 1 if self._placement == "tier" else MOST_AT_ONCE

    async def store_slices(self, scan_id: str, slices: Sequence[Packed], awaited: bool) -> list[Record]:
        """The bytes leave this worker once. Raises a 503 if no two machines could sync them.

        An awaited slice must cross the link to its reader anyway, so it goes to the tier whatever the placement.
        """
        began, parcel = time.monotonic(), Parcel.of({packed.name: packed.blob for packed in slices})
        answers = await self._hedger.ask(
            self._candidates("tier" if awaited else self._placement),
            lambda store: self._stores.put_two_copies(store, scan_id, parcel),
            len(parcel.body),
        )
        took_s = time.monotonic() - began
        self._usage.returned_bytes += len(parcel.body)
        change = (took_s < _QUICK_S) - (took_s > _QUEUEING_S)
        self.at_once = min(MOST_AT_ONCE, max(_LEAST_AT_ONCE, self.at_once + change))
        _, holders = answers.popitem()
        return [Record(packed.digest, holders) for packed in slices]

    async def store_preview(self, scan_id: str, packed: Packed) -> str:
        """Returns the store that holds it."""

        async def put(store: str) -> None:
            await self._stores.put_preview(store, scan_id, packed.name, packed.blob)

        return (await self._hedger.ask(self._candidates("tier"), put, len(packed.blob))).popitem()[0]

    def _candidates(self, zone: Placement) -> list[str]:
        """The store on this machine, then others in the zone, then the tier; but suspects after all of those."""

        def rank(name: str) -> tuple[bool, bool, bool]:
            store = self._stores.nodes[name]
            return (
                self._hedger.suspects(name),
                store.zone != zone,
                zone == "tier" or store.failure_domain != self._machine,
            )

        names = [name for name, store in self._stores.nodes.items() if store.zone in (zone, "tier")]
        return sorted(self._hedger.best_first(names), key=rank)
