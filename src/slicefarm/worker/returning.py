"""The third stage: packing slices and previews, and putting them on stores."""

from collections.abc import Sequence

from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import Priority
from slicefarm.blobs.slices import Packed
from slicefarm.model.messages.workers import Usage
from slicefarm.model.nodes import Placement
from slicefarm.model.records import Record
from slicefarm.net.hedging import Hedger
from slicefarm.net.pool import SILENCE_S

_FIRST_GUESS_BYTES_PER_S = {"tier": 1e6, "nodes": 5e6}
"""A slice's share of the link may be thin, and a hedge would only make it thinner."""


class Returner:
    def __init__(self, machine: str, placement: Placement, stores: Stores, usage: Usage) -> None:
        self._machine, self._placement, self._stores, self._usage = machine, placement, stores, usage
        first_guess = _FIRST_GUESS_BYTES_PER_S[placement]
        self._hedger = Hedger(stores.paths, 2.0, first_guess, shares_a_link=True)

    async def store_slices(self, scan_id: str, slices: Sequence[Packed], priority: Priority) -> list[Record]:
        """The bytes leave this worker once. Raises a 503 if no two machines could sync them.

        An awaited slice must cross the link to its reader anyway, so it goes to the tier whatever the placement.
        """
        batch = BlobBatch.of({packed.name: packed.blob for packed in slices})
        answers = await self._hedger.ask(
            self._candidates(scan_id, "tier" if priority is Priority.AWAITED else self._placement),
            lambda store: self._stores.put_two_copies(store, scan_id, batch, priority),
            batch.size_bytes,
            patience_s=SILENCE_S,
        )
        self._usage.returned_bytes += batch.size_bytes
        _, holders = answers.popitem()
        return [Record(packed.digest, holders) for packed in slices]

    async def store_preview(self, scan_id: str, packed: Packed) -> str:
        """Returns the store that holds it."""

        async def put(store: str) -> None:
            await self._stores.put_preview(store, scan_id, packed.name, packed.blob)
            self._usage.returned_bytes += len(packed.blob)  # Or a link that previews fill would look idle, or slow.

        return (await self._hedger.ask(self._candidates(scan_id, "tier"), put, len(packed.blob))).popitem()[0]

    def _candidates(self, scan_id: str, zone: Placement) -> list[str]:
        """The store on this machine, then others in the zone, then the tier; but suspects after all of those."""

        def rank(name: str) -> tuple[bool, ...]:
            store = self._stores.members[name]
            return (
                self._hedger.suspects(name),
                store.zone != zone,
                zone == "tier" or self._stores.members.machine_of(name) != self._machine,
                self._stores.is_away_from(scan_id, name),
            )

        names = [name for name, store in self._stores.members.items() if store.zone in (zone, "tier")]
        return sorted(self._hedger.best_first(names), key=rank)
