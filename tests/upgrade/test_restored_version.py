"""A restore neither undoes `finalize` nor does it."""

import asyncio
import shutil

import msgspec

from slicefarm.ledger.client import open_ledger
from slicefarm.ledger.formats import stamp_folder
from slicefarm.ledger.joining import VERSION_KEY, join
from slicefarm.model.config import load_config
from slicefarm.model.nodes import Node
from slicefarm.model.records import LOSS_KEY
from slicefarm.model.versions import KNOWN
from slicefarm.net.handshake import Handshake
from tests.coordinator.memory_ledger import MemoryLedger
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_rebuilding import lose_ledger, running, succeeds
from tests.waiting import eventually


def test_a_backup_from_before_finalize_leaves_the_cluster_its_version_and_engine(tmp_path):
    async def version_in_ledger(**put):
        async with open_ledger(load_config(config), Node(name="test", port=1, data_dir=str(folder / "test"))) as ledger:
            return msgspec.msgpack.decode((await ledger.transact(put=put, read=[VERSION_KEY])).values[VERSION_KEY])

    def engine_of_a_new_scan():
        farm.run(scan := random_scan())
        return farm.get(f"{scan_path(scan.name)}/recipe").json()["engine"]

    with running(folder := tmp_path / "farm", 1) as farm:
        engine, config = engine_of_a_new_scan(), folder / "config.toml"
        asyncio.run(version_in_ledger(**{VERSION_KEY: msgspec.msgpack.encode(KNOWN.oldest)}))
        succeeds("backup", "--config", config, "--out", tmp_path / "backup")
    lose_ledger(folder, tmp_path / "backup")
    shutil.rmtree(folder / "coordinator-0")  # Only the stores remember.
    with running(folder, 1) as farm:
        assert engine_of_a_new_scan() == engine
        eventually(lambda: asyncio.run(version_in_ledger()) == KNOWN.newest)


async def test_a_restore_with_no_backup_does_not_finalize_an_upgrade(tmp_path):
    await (ledger := MemoryLedger()).transact(put={LOSS_KEY: b"once"})
    stamp_folder(tmp_path, KNOWN.oldest)
    await join(ledger, handshake := Handshake(), tmp_path, is_coordinator=True)
    assert handshake.version == msgspec.msgpack.decode(ledger.values[VERSION_KEY]) == KNOWN.oldest


async def test_a_restore_onto_an_empty_coordinator_takes_the_version_from_the_stores(tmp_path):
    await (ledger := MemoryLedger()).transact(put={LOSS_KEY: b"once"})
    for name in ("store", "coordinator"):
        (tmp_path / name).mkdir()
    stamp_folder(tmp_path / "store", KNOWN.newest - 1)
    await join(ledger, store := Handshake(), tmp_path / "store", is_coordinator=False)
    await join(ledger, coordinator := Handshake(), tmp_path / "coordinator", is_coordinator=True)
    coordinator.check(store.header, str)
    assert coordinator.version == KNOWN.newest - 1
