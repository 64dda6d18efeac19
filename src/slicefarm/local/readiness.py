"""Waiting until a new cluster takes scans on all its nodes, or a running one can spare a node again."""

import contextlib
import functools
import http.client
import logging
import math
import socket
import ssl
import time

import msgspec

from slicefarm.client.access import Access, operator_access
from slicefarm.ledger.protocol import Status
from slicefarm.ledger.spares import fit_members, slow_members
from slicefarm.local.processes import Supervised
from slicefarm.model.api import ClusterStatus
from slicefarm.model.changes import Changes, Members, Nodes
from slicefarm.model.config import ClusterConfig
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.health import Retirement
from slicefarm.model.nodes import Node
from slicefarm.net.handshake import VERSION_HEADER, Handshake, IncompatibleError
from slicefarm.net.tls import trusting

log, _handshake = logging.getLogger(__name__), Handshake()

_TIMEOUT_S = 60
_TIMEOUT_S_PER_PROCESS = 1
_NAMED = 10
_STEADY_S = 1.5
"""Longer than it takes the leader to miss a store, or a standby to miss the leader."""
_NOTHING_TO_SPARE = {"taking_over", "ledger_down", "standby_down", "cannot_save", "store_trouble", "out_of_reach"}
"""Codes of alarms about nodes that run, but could not stand in for another."""


def wait_until_ready(config: ClusterConfig, workers: list[str], processes: Supervised) -> None:
    access, timeout_s = operator_access(config), _TIMEOUT_S + _TIMEOUT_S_PER_PROCESS * len(processes.programs)
    deadline = time.monotonic() + timeout_s
    while lacking := _lacking(config, access, workers) if processes.all_running() else "its processes":
        if time.monotonic() > deadline:
            advice = f" See the logs in {processes.programs[0].log_file.parent}." if processes.programs else ""
            raise unavailable(f"After {timeout_s} s the cluster still waits for {lacking}.{advice}")
        _forget_those_that_left(config, access)
        time.sleep(0.05)


def retire(config: ClusterConfig, workers: list[str]) -> None:
    body = msgspec.json.encode(Retirement(workers))
    _ask(config.coordinators[0], operator_access(config), "POST", "/v1/cluster/retire", body)


def wait_until_whole(config: ClusterConfig, timeout_s: float) -> None:
    """Until every listed node serves, and everything saved has two copies. Waiting does not cure lost frames."""
    access = operator_access(config)
    began, steady_since = time.monotonic(), math.inf
    while True:
        asked_at, lacking, loss = time.monotonic(), "", None
        try:
            lacking = _ledgers_lacking(config, access) or _lacking(config, access, [], repaired=True)
        except Problem as problem:
            if problem.code != "data_lost":
                raise
            loss = problem  # The operator then stops the next store, so this verdict must be steady too.
        if lacking:
            steady_since = math.inf
            if time.monotonic() - began > timeout_s:
                # Without a leader nobody would say which stores are down as well.
                silent = ", ".join(store.name for store in config.membership.values() if not _listens(store))
                also = f" There is no answer from {silent}." if silent else ""
                raise unavailable(f"After {timeout_s:g} s the cluster still waits for {lacking}.{also}")
            _forget_those_that_left(config, access)
        elif asked_at - (steady_since := min(steady_since, time.monotonic())) >= _STEADY_S:
            if loss:
                raise loss
            return  # Only good answers count. Time also passes while a busy leader is being asked.
        time.sleep(0.1)


def _lacking(config: ClusterConfig, access: Access, workers: list[str], repaired: bool = False) -> str:
    """What is not ready yet, or nothing."""
    members = config.membership
    if silent := [node.name for node in [*members.ledgers, *members.coordinators] if not _listens(node)]:
        return ", ".join(silent)
    bodies = {node.name: _ask(node, access, "GET", "/v1/cluster") for node in members.coordinators}
    if (body := next(filter(None, bodies.values()), None)) is None or not (
        status := msgspec.json.decode(body, type=ClusterStatus)
    ).admitting:
        return "a coordinator that admits scans"
    healthy = {node.name for node in status.workers if node.healthy}
    healthy |= {node.name for node in status.stores if node.healthy}
    absent = ", ".join(name for name in [*config.membership, *workers] if name not in healthy)
    if not repaired:
        return absent or ("the probes of its disks and link" if status.measuring else "")
    if status.lost_scans and not (absent or status.repairs_pending):
        detail = "Each one's status says what it lacks, and what to do."
        raise Problem(500, "data_lost", f"Data is LOST in {_named(status.lost_scans, status.some_lost)}. {detail}")
    # The leader may already list a standby that is being added, which starts last.
    down = {name for role in status.health.roles for name in role.down}
    codes = set(_NOTHING_TO_SPARE) - ({"standby_down"} if down.isdisjoint(bodies) else set())
    lacks = [
        absent,
        ", ".join(name for name in bodies if not bodies[name]),
        *(f"the end of this: {it.detail.rstrip('.')}" for it in status.health.alarms if it.code in codes),
        status.health.unproven and f"every node to reach {', '.join(status.health.unproven)}",
        status.unreachable_scans and f"unreachable data in {_named(status.unreachable_scans, status.some_unreachable)}",
        status.lost_scans and f"LOST data in {_named(status.lost_scans, status.some_lost)}",
        status.repairs_pending and not absent and f"the repair of {status.repairs_pending} scans",
    ]
    return "; ".join(lack for lack in lacks if isinstance(lack, str) and lack)


def _forget_those_that_left(config: ClusterConfig, access: Access) -> None:
    """The file may still list them."""
    members = config.membership
    bodies = (_ask(node, access, "GET", "/v1/cluster/members") for node in members.coordinators)
    if body := next(filter(None, bodies), None):
        left = msgspec.json.decode(body, type=Members).left
        members.change(
            (members.changes or Changes()).replacing([it for it in members.nodes if it.name in left], Nodes())
        )


def _named(count: int, some: list[str]) -> str:
    return ", ".join(some[:_NAMED]) + (f" and {count - _NAMED} more" if count > _NAMED else "")


def _ledgers_lacking(config: ClusterConfig, access: Access) -> str:
    key = Credentials(config.secret).of("coordinator")

    def status(member: Node) -> Status:
        as_node = msgspec.structs.replace(access, token=key.token_for(member.role, member.host))
        body = _ask(member, as_node, "POST", "/status")
        return msgspec.msgpack.decode(body, type=Status) if body else Status()

    statuses = {member.name: status(member) for member in config.ledgers}
    fit, slow = fit_members(statuses, config.uses_etcd), slow_members(statuses)
    # A very slow member commits only now and then, and is not to be called absent in between.
    if absent := [name for name in statuses if name not in fit and name not in slow]:
        return ", ".join(absent)
    spare = len(statuses) - len(slow) - (len(statuses) // 2 + 1)
    if not slow or (spare > 0 and len(fit) == len(statuses)):
        return ""
    return ", and ".join(slow.values()) + ". A slow member can be stopped to mend it" * (spare >= 0)


def _listens(node: Node) -> bool:
    with contextlib.suppress(OSError), socket.create_connection((node.host, node.port), timeout=2):
        return True
    return False


def _ask(node: Node, access: Access, method: str, path: str, body: bytes | None = None) -> bytes | None:
    # A blocking client, since the caller may be inside an event loop already.
    connection = (
        http.client.HTTPSConnection(node.host, node.port, timeout=2, context=trusting(access.authority))
        if access.authority and node.uses_tls
        else http.client.HTTPConnection(node.host, node.port, timeout=2)
    )
    try:
        with contextlib.closing(connection):
            headers = {"Authorization": f"Bearer {access.token}", VERSION_HEADER: Handshake().header}
            connection.request(method, path, body, headers)
            with connection.getresponse() as response:
                if response.status == 200:
                    return response.read()
                if response.status in (401, 403):
                    _warn_once(f"{node.name} refuses this configuration's credentials. Is its secret the same?")
                elif offer := response.headers.get(VERSION_HEADER):
                    _handshake.check(offer, lambda: node.name)  # It logs which release must be upgraded.
    except (ConnectionError, TimeoutError, ssl.SSLEOFError, http.client.HTTPException, IncompatibleError):
        pass  # It is down or still starting, which the caller reports.
    except OSError as error:
        _warn_once(f"Cannot ask {node.name}: {error}")
    return None


@functools.cache
def _warn_once(text: str) -> None:
    log.warning("%s", text)
