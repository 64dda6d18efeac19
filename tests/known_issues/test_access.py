"""Open bugs in who can read or burden what."""

import re
from unittest.mock import AsyncMock

from slicefarm.access.proofs import Proofs, publish
from slicefarm.access.tokens import Holder, seal
from slicefarm.model.credentials import Credentials
from tests.access.rehearsal import DEPLOY
from tests.coordinator.memory_ledger import MemoryLedger
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
async def test_a_store_does_not_ask_the_ledger_again_about_the_same_false_token():
    ledger, ours, holder = MemoryLedger(), Credentials("x" * 32), Holder("g01", "a")
    await publish(ledger, ours, holder)
    proofs, false = Proofs(ledger, ours.links), seal(Credentials("y" * 32), holder)
    ledger.transact = AsyncMock(wraps=ledger.transact)
    for _ in range(100):
        assert await proofs.holder_of(false) is None
    with the_bug():
        assert ledger.transact.await_count < 10


@open_bug
def test_the_units_keep_a_worker_out_of_the_account_that_reads_the_secret():
    (user,) = re.findall(r"(?m)^User=(.*)", (DEPLOY / "slicefarm-ROLE@.service").read_text())
    with the_bug():
        assert user.replace("%j", "worker") != user.replace("%j", "coordinator")
