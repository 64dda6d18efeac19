"""Takes one safeguard out of the product, to show that seeds then fail."""

from collections.abc import Callable
from typing import Any

from checker.sim import scenario
from checker.sim.system import replace
from slicefarm.archive.folder import FolderArchive
from slicefarm.ledger.client import Ledger
from slicefarm.model.records import LEADER_KEY
from slicefarm.store.keeping import pack
from slicefarm.store.saving.copies import CopyWriter
from slicefarm.store.saving.receipts import Receipts
from slicefarm.worker.known_scan import KnownScan


def _nothing(*_: object) -> None:
    pass


def _take_out_the_second_copy() -> None:
    """Only on the way in. Repairs still make theirs."""

    async def one_copy(self: CopyWriter, write: Any, *_: object) -> tuple[str, str]:
        await write(here := self._node.name)
        return here, min(set(self._stores.members.in_zone(self._node.zone)) - {here})

    replace(CopyWriter, on_two=one_copy)


def _take_out_the_fence() -> None:
    """A leader's writes land, whoever has taken over since."""
    transact: Callable[..., Any] = Ledger.transact

    async def unfenced(self: Ledger, **txn: Any) -> Any:
        is_fenced = LEADER_KEY in txn.get("expect", ()) and LEADER_KEY in txn.get("read", ())
        return await transact(self, **txn | {"expect": {}} if is_fenced else txn)

    replace(Ledger, transact=unfenced)


SAFEGUARDS: dict[str, tuple[Callable[[], None], list[str], list[str]]] = {
    "sync of a pack's folder": (lambda: replace(pack, sync_directory=_nothing), ["blackout"], ["detector"]),
    "sync of the archive's folders": (lambda: replace(FolderArchive, sync=_nothing), ["blackout"], ["scientist"]),
    "second copy": (_take_out_the_second_copy, ["empty"], ["detector"]),
    "fence": (_take_out_the_fence, ["pause"], ["detector", "readers"]),
    "beginning again": (lambda: replace(KnownScan, is_overturned_by=_nothing), ["late"], ["detector", "rivals"]),
    "receipts": (lambda: replace(Receipts, _append=_nothing), [], ["detector", "rebuild"]),
}
"""How to take each out, and the faults and the work that should miss it."""


async def without(safeguard: str) -> None:
    take_out, faults, work = SAFEGUARDS[safeguard]
    take_out()
    await scenario.run(faults, work)
