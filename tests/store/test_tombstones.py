"""What a disk may do with a deletion that it has only inherited, and that may be a trial's."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch

import msgspec
import pytest

from slicefarm.blobs.protocol import Erasure
from slicefarm.model.errors import Problem
from slicefarm.model.labels import Tombstone
from slicefarm.store.keeping.tombstones import Tombstones
from slicefarm.store.serving.peers import PeerService

MOMENT = ("trial", 7)


async def test_it_erases_only_in_the_run_of_the_ledger_that_told_it_and_vouches_only_for_what_it_never_had(tmp_path):
    ledger, disk = SimpleNamespace(attended={}, last_call=("first", 1), require_served=AsyncMock()), Mock()
    tombstones = Tombstones(tmp_path, ledger.require_served, lambda: ledger.last_call[0])
    peers = PeerService(disk, None, Mock(), None, ledger, tombstones)

    async def call(handler, message):
        with patch(f"{handler.__module__}.read_message", AsyncMock(return_value=message)):
            return msgspec.msgpack.decode((await handler(None)).body)

    await call(tombstones._bury, Tombstone("5c", "g/a", None, MOMENT))
    erasure = Erasure("5c", MOMENT, may_inherit=True)
    assert await call(peers._erase, erasure) and disk.erase.call_count == 1
    ledger.last_call = ("second", 1)
    with pytest.raises(Problem, match="had no part"):
        await call(peers._erase, erasure)
    disk.may_have.return_value = False
    assert await call(peers._erase, erasure) and not await call(peers._erase, Erasure("5c", MOMENT))
    await call(tombstones._bury, Tombstone("5c", "g/a", None))
    assert not await call(peers._erase, erasure) and disk.erase.call_count == 1
