"""Showing which release each node runs, and finalising an upgrade."""

import asyncio
import logging

from aiohttp import web
from msgspec.structs import replace

from slicefarm import engine
from slicefarm.coordinator.core.fleet import LEASE_S
from slicefarm.coordinator.term import Term
from slicefarm.ledger.joining import raise_version
from slicefarm.model.engines import version_at
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.nodes import Node
from slicefarm.model.versions import ACCOUNTS, NodeVersion, Versions
from slicefarm.net.calls import greet, handshake_of
from slicefarm.net.server import json_response

log = logging.getLogger(__name__)

_ANSWER_S = 1.0


def require_version(term: Term, version: int, what: str) -> None:
    """For something that nodes of the release before it would get wrong."""
    if handshake_of(term.stores.session).version < version:
        raise invalid(f"{what} needs cluster version {version}. Upgrade every node, and run `slicefarm finalize`.")


async def get_versions(term: Term, _: web.Request) -> web.Response:
    return json_response(await _survey(term))


async def finalize(term: Term, _: web.Request) -> web.Response:
    found = await _survey(term)
    if obstacles := found.obstacles():
        named = ", ".join(obstacles[:10]) + " and more" * (len(obstacles) > 10)
        detail = f"The cluster stays at version {found.version}, since {named}. Upgrade and start every node first."
        raise Problem(409, "conflict", detail)
    if found.newest > found.version and term.farm.fleet.now_s < LEASE_S:
        raise unavailable("This coordinator has just taken over, and may not have heard from every worker yet.")
    if found.version < ACCOUNTS <= found.newest:
        term.farm.upkeep.keeping_begins()
        await term.settle()
    engines = await asyncio.to_thread(engine.fingerprints)
    handshake_of(term.stores.session).learn(version := await raise_version(term.ledger, found.newest))
    term.farm.staffing.engine = engines[version_at(version)]
    if version > found.version:
        log.info("The cluster has version %d now.", version, extra={"event": "finalized", "version": version})
        for scan_id in term.farm.catalog.running:  # Earlier releases' stores may have taken frames of theirs.
            term.farm.audits.add(scan_id)
        await _survey(term)  # Its greetings tell the other nodes.
    return json_response(replace(found, version=version))


async def _survey(term: Term) -> Versions:
    nodes, fleet = await asyncio.gather(*(_ask(term, node) for node in term.farm.config.nodes)), term.farm.fleet
    reports = [worker.report for worker in fleet.workers.values() if fleet.is_running(worker)]
    workers = [NodeVersion(report.name, "worker", report.release, report.newest_version) for report in reports]
    return Versions(handshake_of(term.stores.session).version, [*nodes, *sorted(workers, key=lambda it: it.name)])


async def _ask(term: Term, node: Node) -> NodeVersion:
    try:
        offer = await greet(term.stores.session, node.url, _ANSWER_S)
    except Problem:
        return NodeVersion(node.name, node.role)
    return NodeVersion(node.name, node.role, offer.release, offer.span.newest)
