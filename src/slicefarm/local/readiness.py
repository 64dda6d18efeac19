"""Waiting until a new cluster takes scans on all its nodes."""

import contextlib
import http.client
import socket
import time

import msgspec

from slicefarm.client.access import Access, operator_access
from slicefarm.local.processes import Supervised
from slicefarm.model.api import ClusterStatus
from slicefarm.model.config import ClusterConfig, Node
from slicefarm.model.errors import unavailable
from slicefarm.net.tls import trusting

_PATIENCE_S = 60
_PATIENCE_S_PER_PROCESS = 1


def wait_until_ready(config: ClusterConfig, workers: list[str], processes: Supervised) -> None:
    patience_s = _PATIENCE_S + _PATIENCE_S_PER_PROCESS * len(processes.programs)
    deadline = time.monotonic() + patience_s
    while lacking := _lacking(config, workers) if processes.all_running() else "its processes":
        if time.monotonic() > deadline:
            advice = f" See the logs in {processes.programs[0].log_file.parent}." if processes.programs else ""
            raise unavailable(f"After {patience_s} s the cluster still waits for {lacking}.{advice}")
        time.sleep(0.05)


def _lacking(config: ClusterConfig, workers: list[str]) -> str:
    """What is not ready yet, or nothing."""
    if silent := [node.name for node in [*config.ledgers, *config.coordinators] if not _listens(node)]:
        return ", ".join(silent)
    access = operator_access(config)
    status = next(filter(None, (_status(node, access) for node in config.coordinators)), None)
    if status is None or not status.admitting:
        return "a coordinator that admits scans"
    healthy = {node.name for node in status.workers if node.healthy} | {
        node.name for node in status.stores if node.healthy
    }
    return ", ".join(name for name in [*(store.name for store in config.stores), *workers] if name not in healthy)


def _listens(node: Node) -> bool:
    with socket.socket() as probe:
        probe.settimeout(2)
        return probe.connect_ex((node.host, node.port)) == 0


def _status(coordinator: Node, access: Access) -> ClusterStatus | None:
    # A blocking client, since the caller may be inside an event loop already.
    place = coordinator.host, coordinator.port
    connection = (
        http.client.HTTPSConnection(*place, timeout=2, context=trusting(access.authority))
        if access.authority
        else http.client.HTTPConnection(*place, timeout=2)
    )
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("GET", "/v1/cluster", headers={"Authorization": f"Bearer {access.token}"})
        with connection.getresponse() as response:
            if response.status == 200:
                return msgspec.json.decode(response.read(), type=ClusterStatus)
    return None
