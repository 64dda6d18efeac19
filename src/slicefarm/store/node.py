"""Puts a store together and runs it."""

import contextlib
from collections.abc import Coroutine
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from aiohttp import web
from prometheus_client import Gauge

from slicefarm.archive.identity import follow_move
from slicefarm.archive.opening import open_archive
from slicefarm.blobs.client import Stores
from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.ledger.client import Ledger, open_ledger
from slicefarm.ledger.formats import STAMP_FILE, claim_folder
from slicefarm.ledger.joining import join, keep_stamped
from slicefarm.ledger.places import LedgerPlaces
from slicefarm.model.config import ClusterConfig, node_named
from slicefarm.model.nodes import StoreNode
from slicefarm.net.accepting import accepting
from slicefarm.net.calls import node_session
from slicefarm.net.cpus import usable_cores
from slicefarm.net.expiry import Expiry
from slicefarm.net.greeter import GREET_EVERY_S
from slicefarm.net.leader import LeaderClient
from slicefarm.net.loops import run_together
from slicefarm.net.metrics import Meter
from slicefarm.net.server import health_route
from slicefarm.net.threads import Threads
from slicefarm.store.archiving.service import ArchiveService
from slicefarm.store.archiving.source import source_for
from slicefarm.store.joining.parts import PartService
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.keeping.housekeeping import keep_measuring, keep_scrubbing
from slicefarm.store.keeping.revocations import Revocations
from slicefarm.store.keeping.tombstones import Tombstones
from slicefarm.store.measuring.heartbeat import Outbox, keep_reporting, keep_timing_link
from slicefarm.store.measuring.probes import ProbeService
from slicefarm.store.receiving.intake import Intake
from slicefarm.store.receiving.pending import tell_pending
from slicefarm.store.saving.commits import Committer
from slicefarm.store.saving.copies import CopyWriter
from slicefarm.store.saving.drains import Drains
from slicefarm.store.saving.receipts import Receipts
from slicefarm.store.serving.bands import BAND_THREADS, BandService
from slicefarm.store.serving.deletions import Deletions
from slicefarm.store.serving.peers import PeerService
from slicefarm.store.serving.readers import READER_THREADS, Previews, ReaderService
from slicefarm.store.viewing.channel import Channel
from slicefarm.store.viewing.service import ViewService

_WRITER_THREADS = _MOST_CORES = 16
_TIER_GREETS_EVERY_S, _MOST_GREETINGS_PER_S = 2.0, 4
"""Frames depend on the ways between its stores. Where those are many, each matters less and is tried less often."""


def start_store(config: ClusterConfig, name: str) -> Coroutine[Any, Any, None]:
    """No loop or thread may be running yet. Returns what this process must run."""
    keep_freed_memory()
    node = node_named([*config.membership.values()], name)
    return _own(config, node, Channel(config, node, cores_of(node)))


async def _own(config: ClusterConfig, node: StoreNode, viewing: Channel) -> None:
    with claim_folder(Path(node.data_dir)):
        await _serve(config, node, viewing)


def cores_of(node: StoreNode) -> int:
    return node.cores or min(_MOST_CORES, usable_cores())


async def _serve(config: ClusterConfig, node: StoreNode, viewing: Channel) -> None:
    outbox, previews = Outbox(node.name), Previews()
    places = LedgerPlaces(config.ledgers, node, config.membership)
    archive = open_archive(config) if config.archive_dir and node.zone == "tier" else None
    disk = Disk(Path(node.data_dir), outbox.copy_written, outbox.to_repair.add)
    free = Gauge("slicefarm_disk_free_bytes", "Free for this store, above the reserve", registry=None)
    free.set_function(lambda: disk.last_free_bytes)
    archived = source_for(archive, outbox.to_repair.add) if archive else None
    with (
        Threads(_WRITER_THREADS) as write_pool,
        Threads(BAND_THREADS) as band_pool,
        Threads(READER_THREADS) as read_pool,
        Threads(1) as looker,
        ThreadPoolExecutor(2) as pulse_pool,
    ):
        async with (
            node_session(config, behind_link=node.zone == "nodes") as session,
            open_ledger(config, node, node.zone) as ledger,
            contextlib.aclosing(LeaderClient(session, config, node.zone)) as leader,
        ):
            ledger.watching = outbox.timing_ledger
            stores, committer = Stores(session, config, node.zone), Committer(ledger, outbox, config.membership)
            disk.version = lambda: stores.handshake.version
            writer = CopyWriter(node, disk, stores, Drains(ledger.transact, config.membership.change), write_pool)
            receipts = Receipts(node, writer, stores, committer.commit, ledger.keep_mark)
            tell = partial(tell_pending, node.name, writer.recent, outbox)
            intake = Intake(config, node, stores, ledger, writer, receipts.commit, Meter(free), cores_of(node), tell)
            parts = PartService(node.name, disk, writer, intake.receiver, stores)
            deletions = Deletions(ledger, intake.ingest.name_of)
            readers = ReaderService(
                config,
                disk,
                previews,
                read_pool,
                deletions.require_kept,
                archived,
                parts,
                intake.tally,
                intake.gate.step,
            )
            bands = BandService(writer.recent, disk, band_pool, intake.urgency, intake.tally, archived).routes()
            tombstones = Tombstones(Path(node.data_dir), ledger.require_served, lambda: ledger.last_call[0])
            views = ViewService(viewing, config.membership, disk, intake.gate.step, deletions.require_kept)
            routes = [
                *PeerService(disk, intake.receiver, previews, stores, ledger, tombstones).routes(),
                *tombstones.routes(),
                *receipts.routes(),
                *Revocations(Path(node.data_dir)).routes(),
                health_route(lambda: ledger.is_in_touch and not (disk.pulse.trouble or writer.partners.trouble)),
                *parts.routes(),
                *bands,
                *readers.routes(),
                *views.routes(),
                *ProbeService(Path(node.data_dir), disk).routes(),
                *(ArchiveService(archive, disk, places, ledger.require_served).routes() if archive else ()),
                web.get("/metrics", intake.meter.report),
            ]
            async with contextlib.aclosing(intake.front(routes)) as front:
                with accepting(node, partial(front.adopt, context=intake.context), once_heard=True):
                    await run_together(
                        _join(node, ledger, stores),
                        ledger.keep_checking_mark(outbox.note_ledger),
                        ledger.run_unless_refused(  # A store on a wrong disk counts as down.
                            lambda: keep_reporting(
                                node,
                                cores_of(node),
                                leader,
                                stores,
                                outbox,
                                disk,
                                writer,
                                intake.tally,
                                intake.obey,
                                views.is_silent,
                            )
                        ),
                        *([places.keep_following(session, partial(follow_move, archive))] if archive else []),
                        *([places.keep_marking(ledger)] if archive else []),
                        Expiry(node, config.authority, outbox.complaints).keep_complaining(),
                        intake.run(),
                        committer.run(),
                        receipts.run(),
                        writer.drains.keep_current(),
                        writer.partners.keep_checking(),
                        deletions.run(),
                        views.keep_probing(),
                        keep_measuring(
                            disk, looker, writer.recent.expire, partial(readers.expire, intake.urgency.is_listed)
                        ),
                        keep_timing_link(node, stores, outbox),
                        disk.pulse.run(pulse_pool, disk.folder / STAMP_FILE),
                        parts.keep_expiring(intake.urgency.is_listed),
                        keep_scrubbing(disk, intake.gate.is_short_of_cpu),
                        _keep_greeting(node, stores),
                        leader.keep_greeting(),
                    )


async def _join(node: StoreNode, ledger: Ledger, stores: Stores) -> None:
    await join(ledger, stores.handshake, Path(node.data_dir), is_coordinator=False)
    await keep_stamped(Path(node.data_dir), stores.handshake)


async def _keep_greeting(node: StoreNode, stores: Stores) -> None:
    def peers() -> set[str]:
        return {*stores.members.in_zone("tier"), *stores.members.in_zone(node.zone)} - {node.name}

    every_s = min(max(_TIER_GREETS_EVERY_S, len(peers()) / _MOST_GREETINGS_PER_S), GREET_EVERY_S)
    await stores.greeter.keep_greeting(stores.members, peers, every_s if node.zone == "tier" else GREET_EVERY_S)
