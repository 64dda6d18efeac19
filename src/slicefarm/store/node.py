"""Puts a store together and runs it."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from slicefarm.access.door import serving_clients
from slicefarm.blobs.client import Stores
from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.ledger.client import open_ledger
from slicefarm.ledger.formats import claim_folder
from slicefarm.model.config import ClusterConfig, node_named
from slicefarm.net.calls import node_session
from slicefarm.net.leader import LeaderLine
from slicefarm.net.loops import run_together
from slicefarm.store.archive import ArchiveService
from slicefarm.store.archive_shelf import ArchiveShelf
from slicefarm.store.bands import BAND_THREADS, BandService
from slicefarm.store.copies import CopyWriter
from slicefarm.store.disk import Disk
from slicefarm.store.gate import Gate
from slicefarm.store.heartbeat import Outbox, keep_reporting
from slicefarm.store.housekeeping import keep_measuring, keep_scrubbing
from slicefarm.store.ingest import Ingest
from slicefarm.store.metrics import StoreFigures
from slicefarm.store.peers import PeerService
from slicefarm.store.probes import ProbeService
from slicefarm.store.readers import READER_THREADS, Previews, ReaderService
from slicefarm.store.saving import Saver
from slicefarm.store.tally import Tally
from slicefarm.store.threads import Threads
from slicefarm.store.urgency import Urgency

_WRITER_THREADS = 16
_PACKER_THREADS = 16
"""They never touch the disk, so a store whose disk hangs still passes frames on."""
_MAX_MESSAGE_BYTES = 16_000_000


async def run_store(config: ClusterConfig, name: str) -> None:
    keep_freed_memory()
    node = node_named(config.stores, name)
    claim_folder(Path(node.data_dir))
    outbox, previews = Outbox(), Previews()
    archive = Path(config.archive_dir) if config.archive_dir and node.zone == "tier" else None
    disk = Disk(Path(node.data_dir), outbox.copy_written, outbox.to_repair.add)
    archived = ArchiveShelf(archive, outbox.to_repair.add) if archive else None
    with (
        Threads(_WRITER_THREADS) as write_pool,
        Threads(_PACKER_THREADS) as packers,
        Threads(BAND_THREADS) as band_pool,
        ThreadPoolExecutor(READER_THREADS) as read_pool,
    ):
        async with (
            node_session(config, behind_link=node.zone == "nodes") as session,
            open_ledger(config, node, node.zone) as ledger,
        ):
            stores = Stores(session, config, node.zone)
            writer = CopyWriter(node, disk, stores, write_pool)
            saver, gate = Saver(ledger, writer, outbox), Gate(urgency := Urgency(), tally := Tally())
            readers = ReaderService(config, disk, previews, read_pool, archived)
            routes = [
                *Ingest(ledger, saver, gate, urgency, tally, packers, stores).routes(),
                *PeerService(disk, writer, gate, previews, stores).routes(),
                *BandService(writer.recent, disk, band_pool, urgency, tally, archived).routes(),
                *readers.routes(),
                *ProbeService(Path(node.data_dir), disk).routes(),
                *(ArchiveService(archive, disk).routes() if archive else ()),
            ]
            async with (
                serving_clients(config, node, ledger, routes, _MAX_MESSAGE_BYTES, StoreFigures(disk)),
                contextlib.aclosing(LeaderLine(session, config, node.zone)) as leader,
            ):
                await run_together(
                    keep_reporting(node, leader, outbox, disk, writer, stores, urgency, tally),
                    saver.run(),
                    gate.run(),
                    tally.keep_timing_the_loop(),
                    keep_measuring(disk),
                    readers.keep_expiring(urgency.is_listed),
                    keep_scrubbing(disk),
                    stores.keep_connected(node.zone),
                )
