"""How a store tells true tokens from false ones."""

from unittest.mock import AsyncMock

import msgspec

from slicefarm.access.proofs import Proofs, publish, publish_missing
from slicefarm.access.register import Register
from slicefarm.access.tokens import Holder, TokenRecord, seal, unseal
from slicefarm.model.credentials import Credentials
from tests.coordinator.memory_ledger import MemoryLedger

OURS, HOLDER = Credentials("x" * 32), Holder("g01", "a", "5a17")
OF_0_7_0 = "sf.ZzAx.a.a382fba54ebaea48e9b45395758bc160ff5551aae67dcae4902716dcb6b75cf6"


async def test_a_store_does_not_ask_the_ledger_again_about_the_same_false_token():
    await publish(ledger := MemoryLedger(), [OURS], HOLDER)
    proofs, false = Proofs(ledger, [OURS.links]), seal(Credentials("y" * 32), HOLDER)
    ledger.transact = AsyncMock(wraps=ledger.transact)
    for _ in range(100):
        assert await proofs.holder_of(false) is None
    assert ledger.transact.await_count < 10
    assert await proofs.holder_of(seal(OURS, HOLDER)) == HOLDER


async def test_a_token_of_an_earlier_release_works_and_is_given_again_when_its_request_is_repeated():
    holder = unseal(OURS, OF_0_7_0)
    ledger = MemoryLedger({holder.key: msgspec.msgpack.encode(TokenRecord("g01", "a", "", 1.0))})
    await publish_missing(ledger, [OURS])
    assert await Proofs(ledger, [OURS.links]).holder_of(OF_0_7_0) == holder
    assert await Register(ledger).in_force(holder)
    assert seal(OURS, (await Register(ledger).issue(HOLDER, ""))[1]) == OF_0_7_0


async def test_a_token_of_the_next_secret_is_known_by_stores_that_have_either_and_an_old_one_ends_with_its_secret():
    await publish(ledger := MemoryLedger(), [OURS, newer := Credentials("y" * 32)], HOLDER)
    for known in ([OURS], [OURS, newer], [newer, OURS], [newer]):
        proofs = Proofs(ledger, [each.links for each in known])
        assert await proofs.holder_of(seal(OURS, HOLDER)) == (HOLDER if OURS in known else None)
        assert await proofs.holder_of(seal(newer, HOLDER)) == HOLDER
